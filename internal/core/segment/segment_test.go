package segment

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// A shelf is a State of items whose first byte is their key.
type shelf struct {
	io.WriterTo
	set   *Set
	refs  map[byte]Ref
	dirty [][]byte
}

func (s *shelf) Base() *Set { return s.set }

func (s *shelf) Save(w *Writer) (func(*Set), error) {
	refs := map[byte]Ref{}
	maps.Copy(refs, s.refs)
	for _, item := range s.dirty {
		w.Free(refs[item[0]])
		refs[item[0]] = w.Put(Pages, item)
	}
	for ref, item := range w.Victims(Pages) {
		if refs[item[0]] == ref {
			refs[item[0]] = w.Keep(ref)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(refs)) {
		_, _ = w.Write(refs[key].Append(nil))
	}
	return func(set *Set) { *s = shelf{set: set, refs: refs} }, nil
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func reopen(c *Checkpoint, store Store) (set *Set, refs []Ref) {
	var file bytes.Buffer
	must(c.WriteTo(&file))
	r := bufio.NewReader(&file)
	set = must(Open(r, store))
	for encoded := range slices.Chunk(must(io.ReadAll(r)), RefBytes) {
		refs = append(refs, ParseRef(encoded))
	}
	return set, refs
}

func walk(refs ...Ref) func(func(Ref)) error {
	return func(visit func(Ref)) error {
		for _, r := range refs {
			visit(r)
		}
		return nil
	}
}

func TestCheckpointsKeepEveryItemInBoundedSpace(t *testing.T) {
	const segmentBytes = 2048
	random, store, s, want := rand.New(rand.NewPCG(1, 2)), NewMemory(), &shelf{}, map[byte][]byte{}
	for round := range 500 {
		for range random.IntN(1 + round%40) {
			item := append([]byte{byte(random.IntN(1 + random.IntN(256)))}, bytes.Repeat([]byte{byte(round)}, random.IntN(200))...)
			s.dirty, want[item[0]] = append(s.dirty, item), item
		}
		must(Save(s, NewMemory(), Options{Seed: random.Uint64()})) // One that is not adopted changes nothing.
		c := must(Save(s, store, Options{Seed: random.Uint64(), SegmentBytes: segmentBytes, Clean: true}))
		c.Adopt()
		set, refs := reopen(c, store)
		if err := set.Check(walk(refs...)); err != nil || len(refs) != len(want) {
			t.Fatalf("round %d: %d items of %d: %v", round, len(refs), len(want), err)
		}
		for _, ref := range refs {
			if got := must(set.Read(ref)); !bytes.Equal(got, want[got[0]]) {
				t.Fatalf("round %d: item %d is wrong", round, got[0])
			}
		}
		if stored, live := set.Bytes(); stored > live*3/2+4*segmentBytes || len(set.Segments()) > 70 {
			t.Fatalf("round %d: %d segments take %d bytes for %d", round, len(set.Segments()), stored, live)
		}
	}
}

func twoItems(store Store) *shelf {
	s := &shelf{dirty: [][]byte{[]byte("a one"), []byte("b two")}}
	must(Save(s, store, Options{})).Adopt()
	return s
}

func TestEveryFlippedByteIsFound(t *testing.T) {
	store := NewMemory()
	s := twoItems(store)
	ref := s.refs['b']
	for i := range store[ref.Segment] {
		store[ref.Segment][i] ^= 1
		if _, err := s.set.ReadSegment(ref.Segment, nil); !errors.Is(err, ErrDamaged) {
			t.Errorf("byte %d, in the segment: %v", i, err)
		}
		if _, err := s.set.Read(ref); errors.Is(err, ErrDamaged) != (i >= int(ref.Offset)) {
			t.Errorf("byte %d, in the item: %v", i, err)
		}
		store[ref.Segment][i] ^= 1
	}
}

func TestFreeingOneItemTwiceDoesNotDropItsNeighbour(t *testing.T) {
	s := twoItems(NewMemory())
	w := newWriter(s.set, nil, Options{})
	w.Free(s.refs['a'])
	defer func() {
		if recover() == nil {
			t.Error("the segment passed for empty")
		}
	}()
	w.Free(s.refs['a'])
}

func TestCheckFindsWrongCounts(t *testing.T) {
	s := twoItems(NewMemory())
	a, b := s.refs['a'], s.refs['b']
	for _, refs := range [][]Ref{{a}, {a, a}, {a, b, {Segment: 1}}} {
		if s.set.Check(walk(refs...)) == nil {
			t.Errorf("%v passed", refs)
		}
	}
}

type anyStore struct{ Store }

func (anyStore) Open(Info) (File, error) { return memoryFile{}, nil }

func FuzzManifest(f *testing.F) {
	f.Add(twoItems(NewMemory()).set.appendManifest(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		set, _ := Open(bufio.NewReader(bytes.NewReader(data)), anyStore{})
		if set != nil && !bytes.HasPrefix(data, set.appendManifest(nil)) {
			t.Error("the manifest is written otherwise than it was read")
		}
	})
}
