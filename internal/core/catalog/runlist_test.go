package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The paged list must behave as a sorted slice does, whatever the sizes of its runs.
func TestRunListAgreesWithASlice(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		list, last := newRunList(), uint64(0)
		var want []Place
		pack := func(b []byte, at Place) []byte {
			blob := bytes.Repeat([]byte{'x'}, []int{0, 0, 0, 0, 0, 0, 200, 3000}[r.IntN(8)])
			return appendRun(b, at, origin{1, 1}, []*tampv1.File{{Path: "f", Blob: blob}}, 0)
		}
		for step := range 300 {
			before, old := slices.Clone(want), runList{pages: list.pages.Copy()}
			s := Span{Cell: Cell{fmt.Sprint(r.IntN(2)), int64(r.IntN(1+int(seed%8)) - 2)}, First: last + 1}
			var packed []byte
			var added []Place
			if len(want) == 0 || r.IntN(5) < 3 {
				for range 1 + r.IntN(12) {
					last++
					added = append(added, Place{s.Cell, last})
				}
				s.Last = last
			} else {
				s = want[r.IntN(len(want))].Span()
				if s.Last += uint64(r.IntN(60)); r.IntN(3) > 0 {
					added = append(added, s.first())
				}
			}
			margin := r.IntN(40)
			if got, want := placesOf(list.around(s, margin, nil)), aroundInSlice(want, s, margin); !slices.Equal(got, want) {
				t.Fatalf("seed %d step %d: around(%v, %d) = %v, want %v", seed, step, s, margin, got, want)
			}
			for _, at := range added {
				packed = pack(packed, at)
			}
			list.splice(s.first(), s.last(), string(packed))
			want = slices.DeleteFunc(want, func(at Place) bool { return at.Cell == s.Cell && s.Holds(at.Position) })
			i := slices.IndexFunc(want, s.first().Less)
			if i < 0 {
				i = len(want)
			}
			want = slices.Insert(want, i, added...)
			if !slices.Equal(allPlaces(list), want) || !slices.Equal(allPlaces(old), before) {
				t.Fatalf("seed %d step %d: the list or its copy is wrong after replacing %v", seed, step, s)
			}
		}
	}
}

func placesOf(runs []Run) (places []Place) {
	for _, run := range runs {
		places = append(places, run.Place)
	}
	return places
}

func allPlaces(l runList) (places []Place) {
	for run := range l.stored(firstPlace) {
		places = append(places, run.Place)
	}
	return places
}

func aroundInSlice(all []Place, s Span, margin int) []Place {
	var before, in, after []Place
	for _, at := range all {
		switch {
		case at.Cell != s.Cell:
		case at.Position < s.First:
			before = append(before, at)
		case at.Position > s.Last:
			after = append(after, at)
		default:
			in = append(in, at)
		}
	}
	return slices.Concat(before[max(0, len(before)-margin):], in, after[:min(len(after), margin)])
}

func FuzzUnpack(f *testing.F) {
	f.Add(string(appendRun(nil, Place{Cell{"p", -1}, 7}, origin{1, 2}, []*tampv1.File{{Path: "f", Digest: new(uint64(3))}}, 0)))
	f.Add("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff")
	f.Fuzz(func(t *testing.T, packed string) {
		if runs := Unpack(packed, "root", 1); len(runs) > len(packed) {
			t.Fatalf("%d runs from %d bytes", len(runs), len(packed))
		}
	})
}

func FuzzParsePath(f *testing.F) {
	for _, path := range []string{"a/b/0000002a/64/7-0.sst", "a/b/0000002A/64/7-x", "a/b/0000002a/064/7-x", "0000002a/64/7-x", "a/b/0000002a/64/7-x/y"} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		n, ok := ParsePath("a/b", path)
		if issued := fmt.Sprintf("a/b/%08x/%d/%d-%s", n.Incarnation, n.Table, n.Counter, n.Name); ok != (issued == path && validName(n.Name)) {
			t.Fatalf("ParsePath(%q) = %+v, %v", path, n, ok)
		}
	})
}
