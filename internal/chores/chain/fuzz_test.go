package chain

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
)

func FuzzNames(f *testing.F) {
	name := Claim(1, 2).Next()
	for _, seed := range []string{string(name), name.checkpoint(), name.piece(3), string(name.Claim()), "1-2-3", ""} {
		f.Add(seed, string(Claim(2, 1)))
	}
	f.Fuzz(func(t *testing.T, a, b string) {
		first, ours := ownerOf(a)
		second, theirs := ownerOf(b)
		if !ours || !theirs {
			return
		}
		numbers := func(n Name) []uint64 {
			turn, random, number := n.parts()
			return []uint64{turn, random, number}
		}
		if order := slices.Compare(numbers(first), numbers(second)); order != 0 && (order < 0) != (a < b) {
			t.Errorf("%q and %q do not sort by their numbers", a, b)
		}
	})
}

// FuzzObjects frames its input too, since few others would pass the checksums.
func FuzzObjects(f *testing.F) {
	name, folder := Claim(1, 2).Next(), Folder{ID: 1}
	header := must((&wire.LinkHeader{Chain: 1, Name: string(name)}).MarshalVT())
	link, _ := frame(linkMagic, header, joinEntries([][]byte{{1, 2}, {}}))
	f.Add(link)
	f.Add(header)
	f.Add(joinEntries([][]byte{{1, 2}, {}}))
	f.Add(must((&wire.Manifest{Link: string(name), Pieces: []*wire.Piece{{Object: name.piece(0)}}}).MarshalVT()))
	f.Fuzz(func(t *testing.T, data []byte) {
		framed, hash := frame(linkMagic, data, data)
		for _, object := range [][]byte{data, framed} {
			header, body, _, err := unframe(linkMagic, object)
			if err != nil {
				continue
			}
			if h, err := folder.decodeHeader(header, name); err == nil && before(h) >= name {
				t.Errorf("a link follows %s", before(h))
			}
			if entries, err := splitEntries(body); err == nil && len(joinEntries(entries)) > len(data) && bytes.HasSuffix(object, hash) {
				t.Errorf("%d bytes gave %d entries", len(data), len(entries))
			}
		}
		manifest, _ := frame(manifestMagic, data, nil)
		if m, err := decodeManifest(manifest, name); err == nil && Name(m.Link) != name {
			t.Errorf("a manifest is of %s", m.Link)
		}
	})
}
