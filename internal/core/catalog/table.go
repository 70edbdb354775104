package catalog

import (
	"math"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Table is a named set of files. Its fields are in the order that lets prefetch.go fetch what a command needs in
// one piece: first those that only jobs use, and then those that ingests use too.
type Table struct {
	// The runs that are quarantined, and the jobs that have gone wrong, which is nil until one does.
	quarantinedRuns Positions
	troubled        *btree.Map[JobID, *Job]
	suspected       int64             // How many of those runs are only suspected.
	pins            btree.Set[uint64] // Their counters.
	merges          []*Merge          // By rising id.
	ranked          table.TimedID
	digested        uint64 // Its part of the sum over the tables.

	reserved Positions // The runs that jobs and merges hold.
	jobList  []*Job    // In no order.

	image         *table.Image // Nil if the table has changed since the last was made.
	history       *history     // Nil unless a reader follows the table on this replica.
	changedIn     uint64       // The last entry that raised the version.
	stale         bool         // It is in the catalog's stale list.
	undigested    bool         // It is in the digests' list of changed tables.
	used          bool         // It was looked up or changed since the last sweep.
	producerBytes int          // What countProducers has told the pager.
	unsaved       bool         // It is in the catalog's unsaved list.
	shelved       bool         // Its shelf has its header as it is.
	asleep        bool         // It is not the catalog's own, and must not change.
	checksum      checksum
	state         table.State
}

// Around returns the runs in s and up to margin more of the same cell on each side, reusing buf.
func (t *Table) Around(s Span, margin int, buf []Run) []Run {
	return t.state.RunList.Around(s, margin, buf)
}

// Newest returns the facts of a cell's newest run, if it has any.
func (t *Table) Newest(cell Cell) (Facts, bool) {
	var buf [32]Run
	runs := t.state.RunList.Around(Place{Cell: cell, Position: math.MaxUint64}.Span(), 1, buf[:0])
	if len(runs) == 0 {
		return Facts{}, false
	}
	return runs[len(runs)-1].Facts(), true
}

// IsOldest reports whether no run of its cell is before a place.
func (t *Table) IsOldest(at Place) bool {
	for run := range t.RunsIn(at.Cell) {
		return !run.Less(at)
	}
	return true
}

// OpenMerges returns how many merges in parts the table has.
func (t *Table) OpenMerges() int { return len(t.merges) }

// Quarantined reports whether the run at a position is quarantined, or has a file that is.
func (t *Table) Quarantined(position Position) bool {
	return t.state.QuarantinedCount > 0 && t.quarantinedRuns.Has(position)
}

// Reserved reports whether a job holds the run at a position.
func (t *Table) Reserved(position Position) bool { return t.reserved.Has(position) }

// Info describes the table at once. While it has marks, the totals still count the runs under them: see Descriptions.
func (t *Table) Info() *tampv1.Table { return t.state.StoredInfo() }

func (ap *applier) addTable(id TableID, spec *tampv1.TableSpec) *Table {
	t := &Table{}
	t.state.Load(&wire.TableHeader{Id: uint64(id), Spec: spec, LowestWindow: math.MaxInt64}, ap.tables.common())
	t.state.RunList = runstore.NewList(ap.pager)
	ap.tables.awake.Set(id, t)
	ap.tables.awakeInOrder.Set(id, t)
	ap.touch(t)
	ap.changeLog.note(t, ChangedWholly)
	return t
}

// touch precedes every change to a table's state. All replicas must call it alike: see undo.go.
func (ap *applier) touch(t *Table) {
	undoing.of(ap.parts).noteTable(t, ap.Level())
	t.used = true
	ap.changeLog.noteTouch(t)
	ap.digests.openChecksum(t)
	if !t.undigested {
		t.undigested = true
		ap.digests.changed = append(ap.digests.changed, t)
	}
	ap.tables.noteUnsaved(t)
}

// noteUnsaved goes with every change to a table's stored header.
func (ts *tableSet) noteUnsaved(t *Table) {
	if t.asleep {
		panic("catalog: a table was changed without being woken")
	}
	if t.shelved = false; !t.unsaved && ts.pager.HasDisk() {
		t.unsaved = true
		ts.unsaved = append(ts.unsaved, t)
	}
	ts.dropImage(t)
}

func (ts *tableSet) dropImage(t *Table) {
	t.image = nil
	if !t.stale {
		t.stale = true
		ts.stale = append(ts.stale, t)
		ts.images.Delete(t.state.TableID)
	}
}

// raiseVersion gives the table a new version, once for each share.
func (ap *applier) raiseVersion(t *Table) {
	ap.touch(t)
	if t.changedIn != ap.entries {
		t.changedIn = ap.entries
		t.state.Version = max(t.state.Version, ap.versionFloor()) + 1
		t.history.wake()
		ap.changeLog.note(t, ChangedRuns)
	}
}

func (ts *tableSet) setSize(t *Table, s table.Size, pairs int64) {
	ts.gauges.files += int64(s.Files - t.state.Size.Files)
	ts.gauges.pairs += pairs - t.state.Pairs
	t.state.Size, t.state.Pairs = s, pairs
}

// replaceRuns is how live runs change, except in a drop: those in s go, and packed ones come. It returns the
// new runs with up to one neighbour on each side, which last until it is next called.
func (ap *applier) replaceRuns(t *Table, s Span, packed []byte) []Run {
	added := string(packed)
	runs := ap.accountFor(t, s, added)
	t.state.RunList.Splice(s.FirstPlace(), s.LastPlace(), added)
	return runs
}

// accountFor is replaceRuns for a caller that then changes the table's list itself.
func (ap *applier) accountFor(t *Table, s Span, added ...string) []Run {
	ap.runs = t.state.RunList.Around(s, 1, ap.runs)
	old := ap.runs
	ap.raiseVersion(t)
	ap.noteChange(t, s)
	first, end := 0, len(old)
	if first < end && old[first].Position < s.First {
		first++
	}
	if first < end && old[end-1].Position > s.Last {
		end--
	}
	runs := ap.newRuns[:0]
	runs = append(runs, old[:first]...)
	for _, rest := range added {
		for rest != "" {
			runs = append(runs, Run{})
			rest = runs[len(runs)-1].Cut(rest)
		}
	}
	undoing.of(ap.parts).noteSwap(t, old[first:end], runs[first:])
	runs = append(runs, old[end:]...)
	sizeBefore, pairsBefore := t.state.MeasureRuns(old)
	sizeAfter, pairsAfter := t.state.MeasureRuns(runs)
	// The difference may wrap around, and the sum is right all the same.
	ap.tables.setSize(t, t.state.Size.Minus(sizeBefore.Minus(sizeAfter)), t.state.Pairs-pairsBefore+pairsAfter)
	ap.newRuns = runs
	return runs
}
