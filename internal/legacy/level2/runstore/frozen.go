package runstore

import (
	"sync"

	"github.com/tidwall/btree"
)

// A frozen list is a copy that never changes, and that any goroutine may read. Taking one copies no run: it shares the
// tree's nodes until they change, and the slabs' bytes, which never do. Its first reader puts those slabs' runs
// into the copy's own tree. So a reader pays for its reading, and the list's owner goes on with its slabs as they were.

// Frozen returns a copy of the whole list.
func (l *List) Frozen() List { return l.frozenWith(l.slabs.all) }

func (l *List) frozenWith(slabs []*Slab) List {
	frozen := List{pages: l.pages.Copy(), Marks: l.Marks, sum: l.sum, highestWindow: l.highestWindow, frozen: true}
	if len(slabs) == 0 {
		return frozen
	}
	runs, pages := appendRunsOf(make([]slabRuns, 0, len(slabs)), slabs), frozen.pages
	for i := range runs {
		frozen.highestWindow = max(frozen.highestWindow, runs[i].first.Window)
	}
	frozen.settle = sync.OnceValue(func() struct{} {
		(&List{pages: pages}).insert(runs)
		return struct{}{}
	})
	return frozen
}

// tree returns the pages, for reading a list that may be frozen.
func (l *List) tree() *btree.BTreeG[page] {
	if l.settle != nil {
		l.settle()
	}
	return l.pages
}
