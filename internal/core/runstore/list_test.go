package runstore

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The paged list must behave as a sorted slice does, whatever the sizes of its runs.
func TestRunListAgreesWithASlice(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 1))
		list, last := NewList(new(pager.Pager)), uint64(0)
		var want []Place
		pack := func(b []byte, at Place) []byte {
			blob := bytes.Repeat([]byte{'x'}, []int{0, 0, 0, 0, 0, 0, 200, 3000}[r.IntN(8)])
			return AppendRun(b, at, Origin{1, 1}, []*tampv1.File{{Path: "f", Blob: blob}}, 0)
		}
		for step := range 300 {
			before, old := slices.Clone(want), list.Frozen()
			s := Span{Cell: Cell{fmt.Sprint(r.IntN(2)), int64(r.IntN(1+int(seed%8)) - 2)}, First: Position(last + 1)}
			var packed []byte
			var added []Place
			if len(want) == 0 || r.IntN(5) < 3 {
				for range 1 + r.IntN(12) {
					last++
					added = append(added, Place{s.Cell, Position(last)})
				}
				s.Last = Position(last)
			} else {
				s = want[r.IntN(len(want))].Span()
				if s.Last += Position(r.IntN(60)); r.IntN(3) > 0 {
					added = append(added, s.FirstPlace())
				}
			}
			margin := r.IntN(40)
			if got, want := placesOf(list.Around(s, margin, nil)), aroundInSlice(want, s, margin); !slices.Equal(got, want) {
				t.Fatalf("seed %d step %d: around(%v, %d) = %v, want %v", seed, step, s, margin, got, want)
			}
			for _, at := range added {
				packed = pack(packed, at)
			}
			list.Splice(s.FirstPlace(), s.LastPlace(), string(packed))
			want = slices.DeleteFunc(want, func(at Place) bool { return at.Cell == s.Cell && s.Holds(at.Position) })
			i := slices.IndexFunc(want, s.FirstPlace().Less)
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

func allPlaces(l List) (places []Place) {
	for run := range l.Stored(FirstPlaceIn(&tampv1.Cells{})) {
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

func TestAFrozenListHasItsSlabsForEveryReaderWhileTheListMovesOn(t *testing.T) {
	var pool Pool
	list, last := NewList(new(pager.Pager)), Position(0)
	ingest := func() Place {
		last++
		at, facts := Place{Cell{Window: int64(last % 50)}, last}, &Facts{}
		record := AppendRecord(nil, at, 1, facts, []File{{Name: "f"}})
		list.SlabFor(&pool, 1, at.Cell, true).Add(nil, new(firstRecord(string(record))).Rest(), last, 1, facts)
		return at
	}
	var want []Place
	var readers sync.WaitGroup
	for round := range 20 {
		for range 70 {
			want = append(want, ingest())
		}
		slices.SortFunc(want, func(a, b Place) int { return cmp.Or(a.Compare(b.Cell), cmp.Compare(a.Position, b.Position)) })
		frozen, then := list.Frozen(), slices.Clone(want)
		for range 3 {
			readers.Go(func() {
				if !slices.Equal(allPlaces(frozen), then) {
					t.Errorf("the copy of round %d is wrong", round)
				}
			})
		}
		if round%3 == 0 {
			list.FlushAll()
		}
	}
	readers.Wait()
}
