package catalog

import (
	"math"
	"sort"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion covers the rows that were committed before it. A row carries no time, so the table's last position then
// is a fence, in each cell that may still have such rows.
//
// Invariant: there, a run at or below the fence has only earlier rows, and one above it has none that the deletion must take.
// So no plain merge crosses a fence, and the runs on each side go on merging. A rewrite may, and puts its outputs above it.
//
// A file's Cleared only spares work: a deletion that is carried out again below its fence finds nothing.

func init() {
	rewriteKinds[wire.RewriteKind_REWRITE_KIND_DELETE] = &rewriteKind{
		capability: "+delete",
		admits: func(t *Table, cell Cell) bool {
			return !t.DeletionsPaused() && len(t.deletionsIn(cell, math.MaxUint64)) > 0
		},
		// Where rows hide others, all of a key's must go in one commit.
		inPlace: func(t *Table) bool { return !t.NewestWins() },
		terms:   (*Merge).lastDeletion,
		tests:   (*Merge).testsOfDeletions,
		wanted: func(m *Merge) func(Position, *File) bool {
			return m.Table.wantedBy(m.Span().Cell, m.lastDeletion())
		},
		describe: func(j *Job) *tampv1.Rewrite {
			rewrite := &tampv1.Rewrite{}
			for _, d := range j.Table.deletionsIn(j.spans[0].Cell, j.terms) {
				if fenceOf(d) >= j.positions[0] {
					rewrite.Deletes = append(rewrite.Deletes, filterIn(d, j.spans[0].Cell))
				}
			}
			return rewrite
		},
		stamp: func(j *Job, outputs []File) { setCleared(outputs, j.terms) },
	}
}

func fenceOf(d *wire.SavedDeletion) Position { return Position(d.Filter.GetThrough()) }

func endsOf(r *wire.CellRange) (first, last Cell) {
	return Cell{Partition: r.GetFirstPartition(), Window: r.GetFirstWindow()}, Cell{Partition: r.GetLastPartition(), Window: r.GetLastWindow()}
}

// isLeft reports whether a cell may still have rows of an open deletion.
func isLeft(d *wire.SavedDeletion, cell Cell) bool {
	first, last := endsOf(d.Left)
	return cell.In(reachOf(d)) && (d.Left == nil || first.Compare(cell) <= 0 && cell.Compare(last) <= 0)
}

// deletionsIn returns the open deletions up to a number that may have rows in a cell, oldest first.
func (t *tableState) deletionsIn(cell Cell, last uint64) (found []*wire.SavedDeletion) {
	for _, d := range t.deletions.GetOpen() {
		if d.Shown.Number <= last && isLeft(d, cell) {
			found = append(found, d)
		}
	}
	return found
}

// fenceBelow returns a cell's highest fence under a position, or 0.
func (t *tableState) fenceBelow(cell Cell, position Position) Position {
	open := t.deletions.GetOpen()
	for i := sort.Search(len(open), func(i int) bool { return fenceOf(open[i]) >= position }) - 1; i >= 0; i-- {
		if isLeft(open[i], cell) {
			return fenceOf(open[i])
		}
	}
	return 0
}

// Fenced reports whether a span has rows from both before and after a deletion, which no plain merge may mix.
func (t *tableState) Fenced(s Span) bool {
	return t.deletions != nil && t.fenceBelow(s.Cell, s.Last) >= s.First
}

// Deleting reports whether an open deletion may have rows in some cells.
func (t *tableState) Deleting(cells *tampv1.Cells) bool { return t.deletionOver(cells) != nil }

func (t *tableState) deletionOver(cells *tampv1.Cells) *wire.SavedDeletion {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	for _, d := range t.deletions.GetOpen() {
		first, last := endsOf(d.Left)
		partition := first.Partition
		if cells.Partition != nil {
			partition = cells.GetPartition()
		}
		isOnePartition := d.Left != nil && (cells.Partition != nil || first.Partition == last.Partition)
		outside := last.Compare(Cell{Partition: partition, Window: minWindow}) < 0 || first.Compare(Cell{Partition: partition, Window: maxWindow}) > 0
		if cellsOverlap(d.Shown.Cells, cells) && (!isOnePartition || !outside) {
			return d
		}
	}
	return nil
}

func cellsOverlap(a, b *tampv1.Cells) bool {
	minA, maxA := runstore.WindowsOf(a)
	minB, maxB := runstore.WindowsOf(b)
	return minA <= maxB && minB <= maxA && (a.Partition == nil || b.Partition == nil || a.GetPartition() == b.GetPartition())
}

// mayHaveRows is false only if a file has none of a deletion's, nor their values. Only the leader's planning asks, so the answer may get sharper at any level.
func (t *tableState) mayHaveRows(d *wire.SavedDeletion, at Place, f *File) bool {
	if at.Position > fenceOf(d) || f.Cleared >= d.Shown.Number {
		return false
	}
	if t.mayHaveOthersValues(f) {
		return true
	}
	if !at.In(d.Shown.Cells) || !d.Filter.HasKeysBetween(f.MinKey, f.MaxKey) {
		return false
	}
	_, seconds := t.HomeOf(at.Cell)
	return d.Filter.Condition == nil || predicate.MayMatch(d.Filter.Condition, &predicate.File{
		Cell: predicate.Cell{Partition: at.Partition, First: at.Window, Last: at.Window + max(seconds, t.cached.windowSeconds) - 1}, MinKey: f.MinKey, MaxKey: f.MaxKey, Bounds: f.Bounds,
	})
}

// lastDeletion returns the number of the latest deletion that the merge can carry out, with all before it.
// In a newest-wins table it must hold every run that those cover.
func (m *Merge) lastDeletion() uint64 {
	t, s, last := m.Table, m.Span(), m.Table.deletions.GetLast()
	if !t.NewestWins() {
		return last
	}
	for _, run := range t.Around(s, 1, nil) {
		if s.Holds(run.Position) {
			continue
		}
		for _, d := range t.deletionsIn(s.Cell, last) {
			if run.Position <= fenceOf(d) {
				last = min(last, d.Shown.Number-1)
			}
		}
	}
	return last
}

// inheritCleared gives a job's outputs what all its inputs had.
func (j *Job) inheritCleared(outputs []File) {
	if len(j.Table.deletions.GetOpen()) == 0 {
		return
	}
	cleared := uint64(math.MaxUint64)
	for run := range runstore.Each(j.inputs) {
		for f := range run.EachFile() {
			cleared = min(cleared, f.Cleared)
		}
	}
	setCleared(outputs, cleared)
}

func setCleared(files []File, number uint64) {
	for i := range files {
		if f := &files[i]; number > f.Cleared {
			f.Cleared, f.Flags = number, f.Flags|runstore.HasCleared
		}
	}
}

// yieldingJob returns the job that keeps a run in quarantine, if a deletion has been requested since it began, or nil. So each
// deletion tries such a run once: its bad file may not be wanted, or be sound by itself.
func (t *Table) yieldingJob(position Position) *Job {
	if open := t.deletions.GetOpen(); len(open) > 0 && t.Quarantined(position) {
		for j := range t.Troubled {
			if j.Trouble.GetQuarantined() && j.positions[0] == position && uint64(j.ID) <= open[len(open)-1].LastJob {
				return j
			}
		}
	}
	return nil
}

// judgeAfterDeletions refuses a replacement that could write deleted rows again.
func (t *Table) judgeAfterDeletions(r *tampv1.Replacement) *wire.Outcome {
	if t.deletions == nil {
		return nil
	}
	if d := t.deletionOver(r.GetCells()); d != nil {
		return conflict("deletion %d is taking rows out of these cells: read them again once it is done", d.Shown.Number)
	}
	read, deleted := r.GetVersion(), t.deletions.ForgottenVersion
	for _, cell := range r.GetRead() {
		read = max(read, cell.GetWritten())
	}
	for _, d := range t.allDeletions() {
		if cellsOverlap(d.Shown.Cells, r.GetCells()) {
			deleted = max(deleted, d.Version)
		}
	}
	switch {
	case read >= deleted:
		return nil
	case r.Version == nil:
		return invalid(`rows may have been deleted from these cells since the read: add the listing's "version" to "replace", or upgrade the client`)
	}
	return conflict("rows were deleted from these cells after they were read: read them again")
}

// mayKeepInputs takes a job, or nil.
func (j *Job) mayKeepInputs(result *wire.Result) bool {
	return j != nil && j.RewriteKind() == wire.RewriteKind_REWRITE_KIND_DELETE && result.Runs == "" && result.Drops == wire.Drops{}
}

// keepInputs ends a job whose files have none of its deletions' rows after all.
func (c *Catalog) keepInputs(j *Job) {
	c.endJob(j)
	edits, at := c.editsIn(j.Table, j.spans[0]), 0
	for run := range runstore.Each(j.inputs) {
		for edits[at].Position != run.Position {
			at++
		}
		files := run.AppendFiles(nil)
		setCleared(files, j.terms)
		edits[at].Edit = runstore.Edit{Removes: true, MinKey: files[0].MinKey, MaxKey: files[len(files)-1].MaxKey, Inserts: files}
	}
	c.saveEdits(j.Table, j.spans[0], edits)
	if j.merge.BetweenRounds() {
		c.observer.RoundEnded(j.merge)
	}
}
