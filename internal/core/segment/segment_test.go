package segment

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func checkpointOf(w *Writer, root string) []byte {
	var file bytes.Buffer
	must(w.Checkpoint(strings.NewReader(root)).WriteTo(&file))
	return file.Bytes()
}

func walk(refs ...Ref) func(func(Ref)) {
	return func(visit func(Ref)) {
		for _, r := range refs {
			visit(r)
		}
	}
}

func TestEveryItemSurvivesCleaningAndReopeningInBoundedSpace(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 2)), NewMemory()
	store.SegmentBytes = 2048
	w, refs, want := NewWriter(store), map[uint64]Ref{}, map[uint64]string{}
	put := func(owner uint64, item string) {
		w.Free(refs[owner])
		refs[owner], want[owner] = w.Put(Lane(owner%2), owner, item), item
	}
	for round := range 500 {
		before, refsBefore, wantBefore := w.Set(), maps.Clone(refs), maps.Clone(want)
		for range random.IntN(2 + round%40*(round/100%2)) {
			put(random.Uint64N(1+random.Uint64N(256)), strings.Repeat(string(rune('a'+round%26)), random.IntN(200)))
		}
		for id, _ := w.Victim(false); id != 0; id, _ = w.Victim(false) {
			for _, item := range must(w.Set().Items(id)) {
				if refs[item.Owner] == item.Ref {
					put(item.Owner, item.Data)
				}
			}
		}
		if stored, live := w.Bytes(); stored > live*3/2+2*2048 || len(w.Set().Segments()) > 100 {
			t.Fatalf("round %d: %d segments take %d bytes for %d", round, len(w.Set().Segments()), stored, live)
		}
		if file := bufio.NewReader(bytes.NewReader(checkpointOf(w, "root"))); round%7 == 0 {
			if w = must(Open(file, store)); string(must(io.ReadAll(file))) != "root" {
				t.Fatal("the root was lost")
			}
		}
		put(0, "not yet sealed")
		if err := w.Check(walk(slices.Collect(maps.Values(refs))...)); err != nil {
			t.Fatalf("round %d: %v", round, err)
		}
		for owner, ref := range refsBefore {
			if must(before.Read(ref)) != wantBefore[owner] {
				t.Fatalf("round %d: item %d is wrong", round, owner)
			}
		}
	}
}

func twoItems(store Store) (w *Writer, a, b Ref) {
	w = NewWriter(store)
	a, b = w.Put(Pages, 1, "one"), w.Put(Pages, 2, "two")
	w.Checkpoint(nil)
	return w, a, b
}

func TestEveryFlippedByteIsFound(t *testing.T) {
	store := NewMemory()
	w, _, ref := twoItems(store)
	data := store.Segments[ref.Segment]
	for i := range data {
		data[i] ^= 1
		if _, err := w.Set().Items(ref.Segment); !errors.Is(err, ErrDamaged) {
			t.Errorf("byte %d, in the segment: %v", i, err)
		}
		if _, err := w.Set().Read(ref); errors.Is(err, ErrDamaged) != (i >= int(ref.Offset)) {
			t.Errorf("byte %d, in the item: %v", i, err)
		}
		data[i] ^= 1
	}
}

func TestFreeingOneItemTwiceDoesNotDropItsNeighbour(t *testing.T) {
	w, a, _ := twoItems(NewMemory())
	w.Free(a)
	defer func() {
		if recover() == nil {
			t.Error("the segment passed for empty")
		}
	}()
	w.Free(a)
}

func TestCheckFindsWrongCounts(t *testing.T) {
	w, a, b := twoItems(NewMemory())
	for _, refs := range [][]Ref{{}, {a}, {a, a}, {a, b, {Segment: 1}}} {
		if w.Check(walk(refs...)) == nil {
			t.Errorf("%v passed", refs)
		}
	}
}

type anyStore struct{ Store }

func (anyStore) Open(Info) (File, error) { return FileOf(nil), nil }

func FuzzManifest(f *testing.F) {
	w, _, _ := twoItems(NewMemory())
	f.Add(checkpointOf(w, ""))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, _ := Open(bufio.NewReader(bytes.NewReader(data)), anyStore{})
		if w != nil && !bytes.HasPrefix(data, checkpointOf(w, "")) {
			t.Error("the manifest is written otherwise than it was read")
		}
	})
}
