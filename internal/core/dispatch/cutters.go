package dispatch

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// Full runs, and jobs with cut keys, are only for cutters: workers that honour cut keys. When another worker's claim
// meets such work, it is set aside, and offered to cutters alone. Each claim of a cutter then brings a little of it
// back. So a fleet without cutters looks at it once, and a fleet of cutters never sets anything aside.

// cellsForCutters is where a format has cells whose full runs were passed over.
type cellsForCutters struct {
	aside btree.Map[catalog.TableID, *asideCells]
	// The next cutter's claim looks in the first table from this one on.
	asideTurn catalog.TableID
}

// asideCells are those of one table. It may have millions, so only their range is kept.
type asideCells struct {
	// The scan that cutters' claims are taking forward, and the range of the next. Either may be nil.
	scan *scan
	next *cellRange
}

// all returns a range that holds them.
func (a *asideCells) all() cellRange {
	if a.scan == nil {
		return *a.next
	}
	return cellRange{a.scan.next.Cell, a.scan.last, a.scan.toEnd}.with(a.next)
}

// with returns a range that also holds another, which may be nil.
func (r cellRange) with(other *cellRange) cellRange {
	if other == nil {
		return r
	}
	if other.first.Compare(r.first) < 0 {
		r.first = other.first
	}
	if other.toEnd || r.endsBefore(other.last) {
		r.last, r.toEnd = other.last, other.toEnd
	}
	return r
}

func (t *table) listForCutters() {
	if !t.listedAside {
		t.listedAside = true
		t.format.forCutters = append(t.format.forCutters, t)
	}
}

func (f *cellsForCutters) setAside(table catalog.TableID, cells cellRange) {
	a, ok := f.aside.Get(table)
	if !ok {
		a = &asideCells{}
		f.aside.Set(table, a)
	}
	a.next = new(cells.with(a.next))
}

// noteCutter brings some work back for a cutter's claim. It returns its table, or nil.
func (d *Dispatcher) noteCutter(f *format) *table {
	f.cutterSeen, f.hadCutter = d.now, true
	if len(f.forCutters) == 0 {
		return d.bringCellBack(f)
	}
	t := popFirst(&f.forCutters)
	if t.listedAside = false; t.Dropped() {
		return nil
	}
	t.enqueue()
	d.bringCellBack(f)
	return t
}

// bringCellBack scans for the next cell that may have work. It does so now, or another worker's claim could set the
// cell aside again before this one saw it.
func (d *Dispatcher) bringCellBack(f *format) *table {
	id, a, ok := f.aside.Min()
	if !ok {
		return nil
	}
	f.aside.Ascend(f.asideTurn, func(next catalog.TableID, cells *asideCells) bool {
		id, a = next, cells
		return false
	})
	t := d.table(d.catalog.TableByID(id))
	if a.scan == nil {
		a.scan, a.next = newScan(t, workForCutters, *a.next), nil
	}
	s, ready := a.scan, t.turns.len
	s.table = t
	_, end := d.scanTurn(s, func(s *scan, runs []seenRun, endsCell bool) int {
		if work := d.noteRuns(s, runs, endsCell); !endsCell || t.turns.len == ready {
			return work
		}
		return scanTurnWork
	})
	s.table, f.asideTurn = nil, id+1 // The leader may forget the table meanwhile.
	switch {
	case end == scanReads:
		f.asideTurn = id
	case end == scanEnded && a.next == nil:
		f.aside.Delete(id)
	case end == scanEnded:
		a.scan = nil
	}
	return t
}
