package catalog

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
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
			return !t.DeletionsPaused() && len(t.state.DeletionsIn(cell, math.MaxUint64)) > 0
		},
		// Where rows hide others, all of a key's must go in one commit.
		inPlace: func(t *Table) bool { return !t.NewestWins() },
		terms:   (*Merge).lastDeletion,
		tests:   (*Merge).testsOfDeletions,
		wanted: func(m *Merge) func(Position, *File) bool {
			return m.Table.state.WantedBy(m.Span().Cell, m.lastDeletion())
		},
		describe: func(j *Job) *tampv1.Rewrite {
			rewrite := &tampv1.Rewrite{}
			for _, d := range j.Table.state.DeletionsIn(j.spans[0].Cell, j.terms) {
				if table.FenceOf(d) >= j.positions[0] {
					rewrite.Deletes = append(rewrite.Deletes, filterIn(d, j.spans[0].Cell))
				}
			}
			return rewrite
		},
		stamp: func(j *Job, outputs []File) { setCleared(outputs, j.terms) },
	}
}

// lastDeletion returns the number of the latest deletion that the merge can carry out, with all before it.
// In a newest-wins table it must hold every run that those cover.
func (m *Merge) lastDeletion() uint64 {
	t, s, last := m.Table, m.Span(), m.Table.state.Deletions.GetLast()
	if !t.NewestWins() {
		return last
	}
	for _, run := range t.Around(s, 1, nil) {
		if s.Holds(run.Position) {
			continue
		}
		for _, d := range t.state.DeletionsIn(s.Cell, last) {
			if run.Position <= table.FenceOf(d) {
				last = min(last, d.Shown.Number-1)
			}
		}
	}
	return last
}

// inheritCleared gives a job's outputs what all its inputs had.
func (j *Job) inheritCleared(outputs []File) {
	if len(j.Table.state.Deletions.GetOpen()) == 0 {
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
	if open := t.state.Deletions.GetOpen(); len(open) > 0 && t.Quarantined(position) {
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
	if t.state.Deletions == nil {
		return nil
	}
	if d := t.state.DeletionOver(r.GetCells()); d != nil {
		return conflict("deletion %d is taking rows out of these cells: read them again once it is done", d.Shown.Number)
	}
	read, deleted := r.GetVersion(), t.state.Deletions.ForgottenVersion
	for _, cell := range r.GetRead() {
		read = max(read, cell.GetWritten())
	}
	for _, d := range t.state.AllDeletions() {
		if table.CellsOverlap(d.Shown.Cells, r.GetCells()) {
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
func (ap *applier) keepInputs(j *Job) {
	ap.endJob(j)
	edits, at := ap.editsIn(j.Table, j.spans[0]), 0
	for run := range runstore.Each(j.inputs) {
		for edits[at].Position != run.Position {
			at++
		}
		files := run.AppendFiles(nil)
		setCleared(files, j.terms)
		edits[at].Edit = j.removalOf(run)
		edits[at].Inserts = files
	}
	ap.saveEdits(j.Table, j.spans[0], edits)
	if j.merge.BetweenRounds() {
		ap.observer.RoundEnded(j.merge)
	}
}
