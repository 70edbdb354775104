package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A stretch is two or more adjacent runs that are mergeable and unreserved.
//
// Invariant: every stretch of a merging table holds a hint. A fresh hint is yet to be examined.
// A resting one was, gave no job, and becomes fresh and quiet when the table's quiet time has passed.
type hint struct {
	catalog.Place
	quiet bool
	since time.Duration // When it became fresh.
}

// freshHints are examined oldest first. Removing one only takes it out of the set, which is all
// that a follower ever needs to do; the queue drops it later.
type freshHints struct {
	set   catalog.Positions
	size  int
	queue []hint
}

func (f *freshHints) first() (hint, bool) {
	for ; len(f.queue) > 0; f.queue = f.queue[1:] {
		if f.set.Has(f.queue[0].Position) {
			return f.queue[0], true
		}
	}
	return hint{}, false
}

func (t *table) addFresh(h hint) {
	f := &t.fresh
	if f.set.Has(h.Position) {
		return
	}
	if len(f.queue) == cap(f.queue) && len(f.queue) > 2*f.size {
		f.queue = slices.DeleteFunc(f.queue, func(h hint) bool { return !f.set.Has(h.Position) })
	}
	h.Cell = h.Detached()
	f.set.Set(h.Position, true)
	f.queue = append(f.queue, h)
	f.size++
	t.format.chances++
	t.enqueue()
}

func (t *table) removeFresh(position uint64) {
	if t.fresh.set.Set(position, false) {
		t.format.chances--
		if t.fresh.size--; t.fresh.size == 0 {
			t.fresh.queue = nil
		}
	}
}

func (d *Dispatcher) removeHint(t *table, position uint64) {
	t.removeFresh(position)
	if len(t.resting) == 0 {
		return
	}
	if r, ok := t.resting[position]; ok {
		delete(t.resting, position)
		d.resting.Delete(r)
	}
}

// A rest is a resting hint.
type rest struct {
	catalog.Place
	table *table
	wakes time.Duration
}

func (a *rest) less(b *rest) bool {
	switch {
	case a.wakes != b.wakes:
		return a.wakes < b.wakes
	case a.table != b.table:
		return a.table.ID() < b.table.ID()
	}
	return a.Position < b.Position
}

// rest leaves one resting hint in a stretch. So each change to the stretch starts its quiet time anew.
func (d *Dispatcher) rest(t *table, h hint, stretch []catalog.Run) {
	for i := range stretch {
		d.removeHint(t, stretch[i].Position)
	}
	r := &rest{h.Place, t, d.now + time.Duration(t.Spec().GetPolicy().GetQuietMs())*time.Millisecond}
	if t.resting == nil {
		t.resting = map[uint64]*rest{}
	}
	t.resting[h.Position] = r
	d.resting.Set(r)
}

func (d *Dispatcher) wake(r *rest) {
	d.removeHint(r.table, r.Position)
	r.table.addFresh(hint{Place: r.Place, quiet: true, since: d.now})
}

func (d *Dispatcher) wakeRested() {
	for range maxMisses {
		r, ok := d.resting.Min()
		if !ok || r.wakes > d.now {
			return
		}
		d.wake(r)
	}
}

// free reports whether a run could be an input of a new job.
func free(t *catalog.Table, run *catalog.Run) bool {
	return t.Mergeable(run) && !t.Reserved(run.Position)
}

// A stretchFinder is shown runs in a listing's order, and leaves a fresh hint at the start of each stretch.
type stretchFinder struct {
	previous catalog.Place
	length   int
}

func (s *stretchFinder) see(d *Dispatcher, of *catalog.Table, run *catalog.Run) {
	if run.Cell != s.previous.Cell {
		s.length = 0
	}
	if !free(of, run) {
		s.length = 0
	} else if s.length++; s.length == 2 {
		d.table(of).addFresh(hint{Place: s.previous, since: d.now})
	}
	s.previous = run.Place
}

// Freed implements catalog.Observer.
func (d *Dispatcher) Freed(of *catalog.Table, around []catalog.Run) {
	if !of.Merging() {
		return
	}
	var stretches stretchFinder
	for i := range around {
		stretches.see(d, of, &around[i])
	}
	if !pressed(of) {
		return
	}
	if t := d.table(of); len(t.resting) > 0 {
		for _, position := range slices.Sorted(maps.Keys(t.resting)) {
			d.wake(t.resting[position])
		}
	}
}

// Reserved implements catalog.Observer. The job may have taken the hints of what is left on either side.
func (d *Dispatcher) Reserved(of *catalog.Table, s catalog.Span, around []catalog.Run) {
	t := d.table(of)
	for i := range around {
		if run := &around[i]; s.Holds(run.Position) {
			d.removeHint(t, run.Position)
			t.tentative.Set(run.Position, false)
		} else if t.Merging() && free(of, run) {
			t.addFresh(hint{Place: run.Place, since: d.now})
		}
	}
}

// TableChanged implements catalog.Observer. It derives the table's hints afresh.
func (d *Dispatcher) TableChanged(of *catalog.Table) {
	t := d.table(of)
	for _, r := range t.resting {
		d.resting.Delete(r)
	}
	t.format.chances -= t.fresh.size
	t.fresh, t.resting = freshHints{}, nil
	if !t.Merging() {
		return
	}
	var stretches stretchFinder
	for run := range t.Runs {
		stretches.see(d, of, run)
	}
}
