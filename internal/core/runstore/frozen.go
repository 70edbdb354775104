package runstore

import (
	"slices"

	"github.com/quarrystone/tamp/internal/memo"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A frozen list is a copy that never changes, and that any goroutine may read. Taking one copies no run: it shares the
// tree's nodes until they change, and the slabs' bytes, which never do. Its first reader puts those slabs' runs
// into the copy's own tree. So a reader pays for its reading, and the list's owner goes on with its slabs as they were.

// Frozen returns a copy of the whole list.
func (l *List) Frozen() List { return l.frozenWith(l.slabs.all) }

// FrozenIn returns a copy that may lack runs outside some cells, and reports whether it is whole.
func (l *List) FrozenIn(cells *tampv1.Cells) (frozen List, whole bool) {
	minWindow, maxWindow := WindowsOf(cells)
	found := make([]*Slab, 0, 16)
	// Looking a cell up costs as much as passing this many windows.
	const windowsPerLookUp = 64
	if width := uint64(maxWindow - minWindow); cells.Partition != nil && width < uint64(len(l.slabs.all)/windowsPerLookUp) {
		for i := range int64(width) + 1 {
			if s := l.slabOf(Cell{cells.GetPartition(), minWindow + i}); s != nil {
				found = append(found, s)
			}
		}
	} else {
		for i, window := range l.slabs.windows {
			if uint64(window-minWindow) <= width && l.slabs.all[i].cell.In(cells) {
				found = append(found, l.slabs.all[i])
			}
		}
	}
	return l.frozenWith(found), len(found) == len(l.slabs.all)
}

// FrozenOutputs returns a copy that has every job's output, and may lack ingested runs that were not flushed.
func (l *List) FrozenOutputs() List { return l.frozenWith(l.slabs.merged) }

func (l *List) frozenWith(slabs []*Slab) List {
	frozen := List{pages: l.pages.copy(), Marks: l.Marks, sum: l.sum, highestWindow: l.highestWindow}
	if len(slabs) == 0 {
		return frozen
	}
	runs, pages := appendRunsOf(make([]slabRuns, 0, len(slabs)), slabs), frozen.pages
	for i := range runs {
		frozen.highestWindow = max(frozen.highestWindow, runs[i].first.Window)
	}
	frozen.unsettled = runs
	var settled memo.Value[*tree]
	frozen.settled = func() *tree {
		return settled.Get(func() *tree {
			own := &List{pages: pages}
			own.insert(slices.Clone(runs))
			return &own.pages
		})
	}
	return frozen
}

// Slabs yields the packed runs of each slab that a frozen list was taken with.
func (l *List) Slabs(yield func(string) bool) {
	for _, s := range l.unsettled {
		if checkSum(sumRecords(s.packed), s.sum); !yield(s.packed) {
			return
		}
	}
}

// LoadSlabs puts what Slabs has yielded into the tree of a list that was just opened. It waits for the disk.
func (l *List) LoadSlabs(packed []string) {
	runs := make([]slabRuns, len(packed))
	for i, s := range packed {
		runs[i] = slabRuns{First(s).Place, s, sumRecords(s)}
		l.sum += runs[i].sum
	}
	l.insert(runs)
}

// tree returns the pages, for reading a list that may be frozen.
func (l *List) tree() *tree {
	if l.settled != nil {
		return l.settled()
	}
	return &l.pages
}
