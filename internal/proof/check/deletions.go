package check

import (
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion of rows takes effect among the ingests at some moment of its call, and each row then goes at some moment
// before it is seen to be done. Where the history leaves either open, a listing may have the row or lack it.
type deletion struct {
	*RowDeletion
	// When it was first sent and first acknowledged, when a cancel was first sent, and when it was first seen to have ended.
	sent, acknowledged, cancelSent, ended time.Duration
	done                                  stamp
}

func (c *Checker) addDeletion(at stamp, e *RowDeletion) {
	t := c.table(e.GetTableId())
	i := slices.IndexFunc(t.deletions, func(d *deletion) bool { return d.GetRequest() == e.GetRequest() })
	if i < 0 {
		i, t.deletions = len(t.deletions), append(t.deletions, &deletion{e, never, never, never, never, stamp{received: never}})
	}
	d := t.deletions[i]
	if d.sent = min(d.sent, at.sent); e.GetCancel() {
		d.cancelSent = min(d.cancelSent, at.sent)
	}
	switch e.GetState() {
	case tampv1.DeletionState_DELETION_STATE_DONE, tampv1.DeletionState_DELETION_STATE_ERASED:
		if at.received < d.done.received {
			d.done = at
		}
		fallthrough
	case tampv1.DeletionState_DELETION_STATE_CANCELLED:
		d.ended = min(d.ended, at.received)
		fallthrough
	case tampv1.DeletionState_DELETION_STATE_OPEN:
		d.acknowledged = min(d.acknowledged, at.received)
	default:
	}
}

func (d *deletion) covers(in *cellKey) bool {
	return d.GetCells() == nil || coversCell(filterOf(d.GetCells()), *in)
}

func (d *deletion) matches(in *cellKey, r row) bool {
	inRange := func(k *tampv1.KeyRange) bool {
		return string(k.GetMinKey()) <= r.key && (k.MaxKey == nil || r.key <= string(k.GetMaxKey()))
	}
	return d.covers(in) && (len(d.GetKeys()) == 0 || slices.ContainsFunc(d.GetKeys(), inRange)) &&
		(d.ValuesBelow == nil || r.value < d.GetValuesBelow())
}

// A deletedRows says which rows of a cell are deleted in one listing.
type deletedRows struct {
	deletions []*deletion
	cell      *cellKey
	listing   stamp
}

func (t *table) deletedIn(cell *cellKey, listing stamp) deletedRows {
	return deletedRows{slices.DeleteFunc(slices.Clone(t.deletions), func(d *deletion) bool { return d.sent > listing.received }), cell, listing}
}

// judge reports whether a row may have gone, and whether it must have.
func (v deletedRows) judge(r arrivedRow) (may, must bool) {
	for _, d := range v.deletions {
		if ingest := r.in.lease; ingest.result.first.sent <= d.acknowledged && d.matches(v.cell, r.row) {
			may, must = true, must || ingest.acknowledged.received < d.sent && d.done.received < v.listing.sent
		}
	}
	return may, must
}

// mayBeDeleting reports whether a deletion may have been open in some of these cells, at some moment between two times.
func (t *table) mayBeDeleting(cells *tampv1.ListFilesRequest, from, to time.Duration) bool {
	return slices.ContainsFunc(t.deletions, func(d *deletion) bool { return d.mayBeOpen(from, to) && d.overlaps(cells) })
}

func (d *deletion) overlaps(b *tampv1.ListFilesRequest) bool {
	a := d.GetCells()
	precedes := func(last, first *int64) bool { return last != nil && first != nil && *last < *first }
	return a == nil || (a.Partition == nil || b.Partition == nil || a.GetPartition() == b.GetPartition()) &&
		!precedes(a.MaxWindow, b.MinWindow) && !precedes(b.MaxWindow, a.MinWindow)
}

func (d *deletion) mayBeOpen(from, to time.Duration) bool { return d.sent <= to && from <= d.ended }

// mayBeFenced is mayBeDeleting for the cells of a job's inputs, where a deletion's fence holds merges back.
func (l *lease) mayBeFenced(from, to time.Duration) bool {
	return slices.ContainsFunc(l.table.deletions, func(d *deletion) bool {
		return d.mayBeOpen(from, to) && slices.ContainsFunc(l.inputRuns, func(r shownRun) bool { return d.covers(r.cell) })
	})
}

// endedByDeletionFrom is when a deletion may first have ended a job: a cancel ends the merges that carry one out, and
// a new one takes a run out of quarantine.
func (l *lease) endedByDeletionFrom() time.Duration {
	from := never
	for _, d := range l.table.deletions {
		if d.ended < l.lastOpen.sent {
			continue
		}
		if l.isPart() {
			from = min(from, d.cancelSent)
		}
		if l.mayBeSuspected() {
			from = min(from, d.sent)
		}
	}
	return from
}

// checkReadAfterDeletions follows a replacement of cells, whose writer could have copied any row that it read.
func (p *replay) checkReadAfterDeletions(l *lease) {
	s := l.result.swap
	for _, d := range p.table.deletions {
		hadRows := func(r *read) bool {
			return r.version == s.version && r.received < d.sent && slices.ContainsFunc(r.runs, func(shown shownRun) bool {
				return coversCell(s.cells, *shown.cell) && d.matchesAny(shown)
			})
		}
		if d.acknowledged < s.sent && d.done.answered() && slices.ContainsFunc(p.table.reads, hadRows) {
			p.violate(3, "deleted rows replaced", by(l.result.first, d.done), "%v replaced cells of %v that were read before a deletion", l.token, p.table)
		}
	}
}

func (d *deletion) matchesAny(shown shownRun) bool {
	return slices.ContainsFunc(shown.files, func(f *file) bool {
		return f.object.contents != nil && slices.ContainsFunc(f.object.contents.rows, func(r row) bool { return d.matches(shown.cell, r) })
	})
}

func (l *lease) leavesInputs() bool { return l.result != nil && l.result.unchanged }

// replacers returns the takers that may have taken the file away.
func (f *file) replacers() []*lease {
	leavesIt := func(l *lease) bool { return l.leavesInputs() || l.slice != nil }
	if !slices.ContainsFunc(f.takers, leavesIt) {
		return f.takers
	}
	return append(slices.DeleteFunc(slices.Clone(f.takers), leavesIt), f.wholeTakers...)
}
