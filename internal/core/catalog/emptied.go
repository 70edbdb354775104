package catalog

import (
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A cell's "written" lives in its runs, and the guard of a replacement needs it also after the last has gone. So
// a table remembers its latest emptied cells. Of the others it keeps the greatest "written", and a replacement
// that was read before that version is a conflict, since Tamp cannot tell whether the write was to one of its cells.

const (
	maxEmptiedCells = 4096
	emptiedMemoryMs = 24 * 3600 * 1000
)

// noteEmptied follows the raising of the table's version.
func (ap *applier) noteEmptied(t *Table, cell Cell, written Version, merged bool) {
	ap.forgetEmptied(t, maxEmptiedCells-1)
	t.state.Emptied.Add(&wire.EmptiedCell{
		Partition: strings.Clone(cell.Partition), Window: cell.Window, Written: uint64(written), Merged: merged, Version: uint64(t.state.Version), AgeMs: ap.ageMs,
	})
}

func (ap *applier) forgetEmptied(t *Table, keep int) {
	e := &t.state.Emptied
	for len(e.Latest) > keep || len(e.Latest) > 0 && e.Latest[0].AgeMs < ap.ageMs-emptiedMemoryMs {
		e.Sum -= table.DigestOfEmptied(e.Latest[0])
		e.Forgotten, e.Latest = max(e.Forgotten, Version(e.Latest[0].Written)), e.Latest[1:]
	}
	if len(e.Latest) == 0 {
		e.Latest = nil
	}
}

// noteIfMergedAway follows a job's commit. The job's runs had this "written".
func (ap *applier) noteIfMergedAway(t *Table, cell Cell, written Version, around []Run) {
	if len(around) == 0 {
		ap.noteEmptied(t, cell, written, true)
	}
}

// noteDropped follows the tidying of some packed runs. It passes over the cells that have, or are about to get, newer runs.
func (ap *applier) noteDropped(t *Table, packed string) {
	if t.state.Dropped {
		return
	}
	ap.forgetEmptied(t, maxEmptiedCells)
	var recent []cellVersion
	for run := range runstore.Each(packed) {
		switch facts := run.Facts(); {
		case ap.refilled[run.Cell]:
		case facts.ArrivedMs < ap.ageMs-emptiedMemoryMs:
			t.state.Emptied.Forgotten = max(t.state.Emptied.Forgotten, facts.Written) // So retention fills no memory.
		default:
			recent = noteVersion(recent, run.Cell, facts.Written)
		}
	}
	for _, v := range recent {
		if _, hasRuns := t.Newest(v.Cell); !hasRuns {
			ap.noteEmptied(t, v.Cell, v.written, false)
		}
	}
}

// emptiedSince returns the last write to each of some cells that has been emptied after a version, in order.
// It is given those whose dropped runs are not yet tidied.
func (t *Table) emptiedSince(cells *tampv1.Cells, since Version, untidied []cellVersion) []cellVersion {
	found := untidied
	for _, e := range slices.Backward(t.state.Emptied.Latest) {
		if Version(e.Version) <= since {
			break
		}
		if cell := (Cell{Partition: e.Partition, Window: e.Window}); cell.In(cells) {
			found = append(found, cellVersion{Cell: cell, written: Version(e.Written), merged: e.Merged})
		}
	}
	slices.SortStableFunc(found, func(a, b cellVersion) int { return a.Compare(b.Cell) })
	last := found[:0]
	for _, v := range found {
		if n := len(last); n == 0 || last[n-1].Cell != v.Cell {
			last = append(last, v)
		} else if v.written > last[n-1].written || v.written == last[n-1].written && v.merged {
			last[n-1] = v
		}
	}
	return last
}

// withEmptied returns what a replacement's read must equal: the cells that have runs, those of the read that a merge has
// emptied, and those that were written to after the read and are empty again.
// It also reports whether it cannot tell: a write is forgotten, or the read gives no version and a write may be older or newer.
func (t *Table) withEmptied(r *tampv1.Replacement, scan *cellScan) (now []cellVersion, unsure bool) {
	since := Version(r.GetVersion())
	for _, read := range r.GetRead() {
		since = max(since, Version(read.GetWritten()))
	}
	live := scan.versions
	now, unsure = live, since < t.state.Emptied.Forgotten || r.Version == nil && since < t.state.Emptied.Level1
	for _, v := range t.emptiedSince(r.GetCells(), since, scan.untidied) {
		_, hasRuns := slices.BinarySearchFunc(live, v.Cell, cellVersion.Compare)
		_, wasRead := slices.BinarySearchFunc(r.GetRead(), v.Cell, func(read *tampv1.CellVersion, cell Cell) int { return rules.CellRead(read).Compare(cell) })
		switch later := !wasRead && v.written > since; {
		case hasRuns:
		case later && r.Version == nil:
			unsure = true
		case later, wasRead && v.merged:
			now = append(now, v)
		}
	}
	if len(now) > len(live) {
		slices.SortFunc(now, func(a, b cellVersion) int { return a.Compare(b.Cell) })
	}
	return now, unsure
}
