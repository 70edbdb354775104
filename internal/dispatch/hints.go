package dispatch

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/catalog"
)

// A stretch is two or more adjacent runs that are mergeable and unreserved.
//
// Invariant: every stretch of a merging table holds a hint. A fresh hint is yet to be examined.
// A resting one was, gave no job, and becomes fresh and quiet when the table's quiet time has passed.
type hint struct {
	catalog.Place
	quiet bool
	wakes time.Duration // If it rests.
}

// hints is a set of hints. The zero value is empty.
type hints struct{ tree *btree.BTreeG[hint] }

func (h *hints) add(x hint) (added bool) {
	if h.tree == nil {
		less := func(a, b hint) bool { return a.Less(b.Place) }
		h.tree = btree.NewBTreeGOptions(less, btree.Options{Degree: 8, NoLocks: true})
	}
	_, replaced := h.tree.Set(x)
	return !replaced
}

func (h *hints) from(at catalog.Place) (first hint, ok bool) {
	if h.tree != nil {
		h.tree.Ascend(hint{Place: at}, func(x hint) bool {
			first, ok = x, true
			return false
		})
	}
	return first, ok
}

// after returns the first hint at or after a place, starting again from the beginning if need be.
func (h *hints) after(at catalog.Place) (hint, bool) {
	if x, ok := h.from(at); ok || h.tree == nil {
		return x, ok
	}
	return h.tree.Min()
}

// pop removes the first hint in s.
func (h *hints) pop(s catalog.Span) (hint, bool) {
	x, ok := h.from(catalog.Place{Cell: s.Cell, Position: s.First})
	if !ok || x.Cell != s.Cell || x.Position > s.Last {
		return hint{}, false
	}
	return h.tree.Delete(x)
}

func (t *table) addFresh(h hint) {
	h.Cell = h.Detached()
	if t.fresh.add(h) {
		t.format.chances++
	}
	t.enqueue()
}

func (t *table) removeFresh(s catalog.Span) {
	for {
		if _, ok := t.fresh.pop(s); !ok {
			return
		}
		t.format.chances--
		if s.First == s.Last {
			return
		}
	}
}

func (d *Dispatcher) removeHints(t *table, s catalog.Span) {
	t.removeFresh(s)
	for h, ok := t.resting.pop(s); ok; h, ok = t.resting.pop(s) {
		d.resting.Delete(rest{h, t})
	}
}

// A rest orders resting hints by when they wake.
type rest struct {
	hint
	table *table
}

func (a rest) less(b rest) bool {
	switch {
	case a.wakes != b.wakes:
		return a.wakes < b.wakes
	case a.table != b.table:
		return a.table.ID() < b.table.ID()
	}
	return a.Less(b.Place)
}

// rest leaves one resting hint in a stretch. So each change to the stretch starts its quiet time anew.
func (d *Dispatcher) rest(t *table, h hint, stretch catalog.Span) {
	d.removeHints(t, stretch)
	h.wakes = d.now + time.Duration(t.Spec().GetPolicy().GetQuietMs())*time.Millisecond
	t.resting.add(h)
	d.resting.Set(rest{h, t})
}

func (d *Dispatcher) wake(t *table, h hint) {
	d.removeHints(t, h.Span())
	t.addFresh(hint{Place: h.Place, quiet: true})
}

func (d *Dispatcher) wakeRested() {
	for range maxMisses {
		r, ok := d.resting.Min()
		if !ok || r.wakes > d.now {
			return
		}
		d.wake(r.table, r.hint)
	}
}

// Freed implements catalog.Observer.
func (d *Dispatcher) Freed(of *catalog.Table, around []catalog.Run) {
	if !of.Merging() {
		return
	}
	length := 0
	for i := range around {
		// Only the neighbours at the two ends can be reserved.
		if end := i == 0 || i == len(around)-1; !of.Mergeable(&around[i]) || (end && reserved(of, &around[i])) {
			length = 0
		} else if length++; length == 2 {
			d.table(of).addFresh(hint{Place: around[i-1].Place})
		}
	}
	if pressed(of) {
		t := d.table(of)
		for h, ok := t.resting.after(t.lastCell); ok; h, ok = t.resting.after(t.lastCell) {
			d.wake(t, h)
		}
	}
}

func reserved(t *catalog.Table, run *catalog.Run) bool { return t.Reserved().Overlaps(run.Span()) }

// Reserved implements catalog.Observer. The job may have taken the hints of what is left on either side.
func (d *Dispatcher) Reserved(of *catalog.Table, s catalog.Span, around []catalog.Run) {
	t := d.table(of)
	d.removeHints(t, s)
	for _, run := range [...]*catalog.Run{&around[0], &around[len(around)-1]} {
		if !s.Holds(run.Position) && t.Merging() && t.Mergeable(run) && !reserved(of, run) {
			if h, ok := t.fresh.from(run.Place); !ok || h.Place != run.Place {
				t.addFresh(hint{Place: run.Place})
			}
		}
	}
}

// TableChanged implements catalog.Observer. It derives the table's hints afresh.
func (d *Dispatcher) TableChanged(of *catalog.Table) {
	t := d.table(of)
	for _, set := range []*hints{&t.fresh, &t.resting} {
		for h, ok := set.after(t.lastCell); ok; h, ok = set.after(t.lastCell) {
			d.removeHints(t, h.Span())
		}
	}
	if !t.Merging() {
		return
	}
	var previous catalog.Place
	length := 0
	for run := range t.Runs {
		if run.Cell != previous.Cell {
			length = 0
		}
		if !t.Mergeable(run) || reserved(of, run) {
			length = 0
		} else if length++; length == 2 {
			t.addFresh(hint{Place: previous})
		}
		previous = run.Place
	}
}
