package runstore

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
)

func coldPager() *pager.Pager {
	store, p := segment.NewMemory(), &pager.Pager{}
	store.SegmentBytes = 1
	p.Use(segment.NewWriter(store))
	return p
}

func warmUp(p *pager.Pager, read func()) {
	for !p.Try(read) {
		for _, ref := range p.TakeWanted() {
			p.Arrived(ref, p.View().Read(ref))
		}
	}
}

func chill(l *List, newestWins bool) {
	for !l.Saved() {
		l.Save(1, newestWins, 7)
	}
	*l = OpenList(l.pages.pager, string(l.AppendRoot(nil)))
	l.pages.pager.Rotate()
	l.pages.pager.Rotate()
}

func TestATallColdListAgreesWithASliceAndReadsOnlyWhatWasTouched(t *testing.T) {
	r, p := rand.New(rand.NewPCG(1, 1)), coldPager()
	list, tallest, last := NewList(p), 0, Position(0)
	var want []Place
	for step := range 3000 {
		s := Span{Cell: Cell{fmt.Sprint(r.IntN(2)), r.Int64N(60)}, First: last + 1}
		var added []Place
		if len(want) == 0 || r.IntN(3000) > step {
			for range 1 + r.IntN(8) {
				last++
				added, s.Last = append(added, Place{s.Cell, last}), last
			}
		} else {
			s = want[r.IntN(len(want))].Span()
			s.Last += Position(r.IntN(1 + step))
			added = []Place{s.FirstPlace()}[:r.IntN(2)]
		}
		var packed []byte
		for _, at := range added {
			packed = AppendRecord(packed, at, 1, &Facts{}, []File{{Name: "f", Blob: strings.Repeat("b", r.IntN(1<<r.IntN(14)))}})
		}
		old, before := list.Frozen(), want
		warmUp(p, func() { list.Touch(s) })
		if got := placesOf(list.Around(s, 1, nil)); !slices.Equal(got, aroundInSlice(want, s, 1)) {
			t.Fatalf("step %d: around %v are %v", step, s, got)
		}
		list.Splice(s.FirstPlace(), s.LastPlace(), string(packed))
		if _, stalls := p.Counts(); stalls > 0 {
			t.Fatalf("step %d stalled", step)
		}
		want = slices.DeleteFunc(slices.Clone(want), func(at Place) bool { return at.Cell == s.Cell && s.Holds(at.Position) })
		want = slices.Insert(want, sort.Search(len(want), func(i int) bool { return s.FirstPlace().Less(want[i]) }), added...)
		if tallest = max(tallest, list.pages.height); r.IntN(4) == 0 {
			chill(&list, false)
		}
		if step%50 == 0 {
			if err := cmp.Or(list.Verify(), p.Writer().Check(list.EachRef)); err != nil || !slices.Equal(allPlaces(list.Frozen()), want) || !slices.Equal(allPlaces(old), before) {
				t.Fatalf("step %d: the list or its copy is wrong: %v", step, err)
			}
		}
	}
	if list.Discard(len(want)); tallest < 3 || p.DirtyBytes() != 0 || p.Writer().Check(list.EachRef) != nil {
		t.Errorf("it reached a height of %d, and leaves %d dirty bytes, or some items", tallest, p.DirtyBytes())
	}
}

// restingCells adds cells of which a few are not at rest, and returns the unrest of each.
func restingCells(r *rand.Rand, list *List, newestWins bool, cells int) (unrest []Unrest) {
	var last Position
	for window := range int64(cells) {
		counter, bytes := NewUnrestCounter(newestWins), uint64(1<<40)
		for range 1 + r.IntN(8) {
			last++
			facts := Facts{Rows: bytes, Files: 1, ArrivedMs: int64(last), TombstoneMs: Never, Full: bytes > 1<<(32+window%12)}
			if r.IntN(300) == 0 {
				facts.Tombstones, facts.TombstoneMs = PossibleTombstones, facts.ArrivedMs
			}
			record := string(AppendRecord(nil, Place{Cell{Window: window}, last}, bytes, &facts, []File{{Name: "f", Blob: strings.Repeat("b", r.IntN(1500))}}))
			run := First(record)
			counter.See(&run, &facts)
			list.Splice(run.Place, run.Place, record)
			if bytes /= 10; r.IntN(40) == 0 {
				bytes = bytes * uint64(40+r.IntN(12)) / 10
			}
		}
		unrest = append(unrest, counter.Unrest())
	}
	return unrest
}

func TestSkippingMissesNoRestlessCellWhereverPagesEnd(t *testing.T) {
	wants := []func(Unrest) bool{
		func(u Unrest) bool { return u.SmallMs != Never },
		func(u Unrest) bool { return min(u.SmallMs, u.FullMs) < 2000 },
		func(u Unrest) bool { return u.TombstoneMs != Never },
		func(u Unrest) bool { return u.Forcible < 100 },
	}
	for seed := range uint64(16) {
		p, newestWins, want := coldPager(), seed%2 == 0, wants[seed/2%4]
		list := NewList(p)
		unrest := restingCells(rand.New(rand.NewPCG(seed, 2)), &list, newestWins, 1000)
		if seed < 12 {
			chill(&list, newestWins)
		}
		found := map[int64]bool{}
		for next, more := (Cell{}), true; more; next.Window++ {
			from := next
			warmUp(p, func() { next, more = list.SkipResting(from, newestWins, want) })
			found[next.Window] = found[next.Window] || more
		}
		for window, u := range unrest {
			if want(u) && !found[int64(window)] {
				t.Fatalf("seed %d: cell %d was skipped, with %+v", seed, window, u)
			}
		}
		if reads, _ := p.Counts(); !slices.ContainsFunc(unrest, want) || len(found) > len(unrest)/4 || reads > 500 {
			t.Errorf("seed %d: it stopped at %d cells after %d reads, or none was wanted", seed, len(found), reads)
		}
	}
}

func TestALongSearchOfColdCellsIsTriedFewTimes(t *testing.T) {
	const cells = 2000
	p, tries := coldPager(), 0
	list := NewList(p)
	restingCells(rand.New(rand.NewPCG(1, 3)), &list, false, cells)
	chill(&list, false)
	warmUp(p, func() {
		tries++
		for window := range int64(cells) {
			list.Around(Place{Cell: Cell{Window: window}}.Span(), 8, nil)
		}
	})
	if tries > 100 {
		t.Errorf("it took %d tries", tries)
	}
}
