package catalog

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A commit may replace cells that its writer has read. The guard is each cell's "written": the version of its last
// change other than a merge. A position would not do, since a merge gives late rows an older one.
//
// A cell has no record of its own. Each run has the version that added it, a merge's runs take the greatest of their
// inputs', and the cell's is the greatest among its runs. emptied.go has what is kept when the last one goes.

// The guard is checked in one step, so its size is bounded.
const (
	maxReplacedRuns = 50_000
	// Each partition in the range costs a search or two, whether or not it has a window there.
	maxReplacementSeeks = 2*rules.MaxReplacedCells + 1
)

func conflict(format string, args ...any) *wire.Outcome {
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_CONFLICT, 0, fmt.Sprintf(format, args...))
}

// judgeReplacement returns nil if the cells are as they were read and the packed runs may take their place, and
// otherwise the answer.
func (ap *applier) judgeReplacement(t *Table, r *tampv1.Replacement, runs string) *wire.Outcome {
	if TableID(r.GetTableId()) != t.state.TableID || r.GetIncarnation() != t.state.Incarnation {
		return conflict("the cells were read from another table, or before a restore or an override: read them again")
	}
	if cut := t.state.CutBy(r.GetCells()); cut != "" {
		return invalid("nothing was replaced, since %s", cut)
	}
	if from, to, may := t.mayMoveKeys(r, runs); may {
		return invalid("the table is newest wins, and this could move keys from %s to %s, where later writes to the first would not hide them: "+
			"keep each key in its cell, and replace one cell at a time, or roll up into another table", from.Describe(), to.Describe())
	}
	if answer := t.judgeAfterDeletions(r); answer != nil {
		return answer
	}
	scan := t.scanCells(r.GetCells(), maxReplacedRuns, maxReplacementSeeks)
	ap.hiddenWork += scan.work()
	if !scan.whole {
		return invalid("the cells to replace have over %d runs, or lie among over %d partitions: replace fewer at a time", maxReplacedRuns, rules.MaxReplacedCells)
	}
	now, unsure := t.withEmptied(r, &scan)
	for i, read := range r.GetRead() {
		cell := rules.CellRead(read)
		switch {
		case i == len(now) || now[i].Compare(cell) > 0:
			return conflict("%s was emptied after it was read: read the cells again", cell.Describe())
		case now[i].Cell != cell || now[i].written != Version(read.GetWritten()):
			return now[i].conflict()
		}
	}
	if len(now) > len(r.GetRead()) {
		return now[len(r.GetRead())].conflict()
	}
	if unsure && r.Version == nil { // Reading again would not help.
		return invalid(`these cells may have been written to and emptied since the read: add the listing's "version" to "replace", or upgrade the client`)
	}
	if r.Version != nil && Version(r.GetVersion()) < t.state.Emptied.Level1 {
		return conflict("the table changed between the read and the end of an upgrade, so a write to these cells cannot be ruled out: read them again")
	}
	if unsure {
		return conflict("so many cells have been emptied since the read, or it is so old, that a write to these cannot be ruled out: read them again")
	}
	if ap.Level() < wire.Level5 {
		return nil
	}
	if err := t.state.CheckRangeStart(r.GetCells()); err != nil {
		return invalid("nothing was replaced, since %v", err)
	}
	return t.judgeRemovedRows(r, scan.rows, runs)
}

// judgeRemovedRows refuses a replacement that brings fewer rows than its cells have, unless its writer has agreed to that.
// Suppose that a program reads 1,000 rows, corrects them, and dies when it has written 10. The guard is still good,
// since nobody else has written to the cells, so only the count shows that 990 rows are about to be erased.
func (t *Table) judgeRemovedRows(r *tampv1.Replacement, stored uint64, runs string) *wire.Outcome {
	had := stored
	if t.NewestWins() && r.RowsRead != nil {
		had = r.GetRowsRead()
	}
	var files []rules.CountedFile
	var inFiles uint64
	for run := range runstore.Each(runs) {
		number := len(files)
		for f := range run.EachFile() {
			files = append(files, rules.CountedFile{Cell: run.Cell, Run: number, MinKey: f.MinKey, MaxKey: f.MaxKey, Rows: f.Rows, Tombstones: f.Tombstones})
		}
		inFiles += rowsBesideTombstones(run)
	}
	gets := rules.SureRows(files, t.NewestWins())
	if gets >= had || r.GetRemoveRows() {
		return nil
	}
	reason := fmt.Sprintf("nothing was replaced, since the cells have %d rows and the replacement has %d: if rows are meant to go, set remove_rows", had, gets)
	if gets < inFiles {
		reason += ". Of its runs whose key ranges overlap, only the largest counts, since they may have the same keys"
	}
	if t.NewestWins() && r.RowsRead == nil {
		reason += ". If the others are only overwritten ones, give rows_read"
	}
	return invalid("%s", reason)
}

func rowsBesideTombstones(run *Run) (rows uint64) {
	for f := range run.EachFile() {
		rows += f.Rows - f.Tombstones
	}
	return rows
}

// mayMoveKeys finds two cells between which a replacement could move a key of a newest-wins table. The catalog sees no
// rows, so that is any cell that was read, and any other that is written, unless the writer vouches for its keys.
func (t *Table) mayMoveKeys(r *tampv1.Replacement, runs string) (from, to Cell, may bool) {
	if t.state.CachedSpec.AppendOnly || r.GetKeysStay() {
		return from, to, false
	}
	for run := range runstore.Each(runs) {
		// The cells that were read differ, so this ends by the second.
		for _, read := range r.GetRead() {
			if from = rules.CellRead(read); t.state.HomeCell(from) != t.state.HomeCell(run.Cell) {
				return from, run.Cell, true
			}
		}
	}
	return from, to, false
}

type cellVersion struct {
	Cell
	written Version
	merged  bool // It has no runs, and a merge took the last.
}

// noteVersion takes the runs of cells in order.
func noteVersion(versions []cellVersion, cell Cell, written Version) []cellVersion {
	if len(versions) == 0 || versions[len(versions)-1].Cell != cell {
		return append(versions, cellVersion{Cell: cell, written: written})
	}
	last := &versions[len(versions)-1]
	last.written = max(last.written, written)
	return versions
}

func (v cellVersion) conflict() *wire.Outcome {
	return conflict("%s was written to at version %d, after it was read: read the cells again", v.Describe(), v.written)
}

// A cellScan is what some cells hold now, and what it took to find out.
type cellScan struct {
	versions    []cellVersion
	untidied    []cellVersion // By the runs that are dropped, and still stored.
	rows        uint64        // Those of the live runs, but for tombstones.
	runs, seeks int
	whole       bool // It ended within its limits.
}

func (s *cellScan) work() int { return (s.runs + s.seeks*table.RunsPerSeek) / runsPerWork }

func (t *Table) scanCells(cells *tampv1.Cells, maxRuns, maxSeeks int) (s cellScan) {
	visit := func(run *Run) bool {
		if t.Live(run) {
			s.versions = noteVersion(s.versions, run.Cell, run.Facts().Written)
			s.rows += rowsBesideTombstones(run)
		} else {
			s.untidied = noteVersion(s.untidied, run.Cell, run.Facts().Written)
		}
		s.runs++
		return s.runs <= maxRuns
	}
	s.seeks, s.whole = t.state.RunList.Stretches(cells, maxSeeks, visit)
	return s
}

// dropReplaced precedes the adding of a result's runs.
func (ap *applier) dropReplaced(t *Table, req *wire.Result, from Origin) {
	if len(req.Rare.GetReplace().GetRead()) == 0 {
		return
	}
	ap.refilled = map[Cell]bool{}
	for run := range runstore.Each(req.Runs) {
		ap.refilled[run.Cell] = true
	}
	ap.dropMarked(t, runstore.Mark{Cells: req.Rare.GetReplace().GetCells(), Successor: runstore.SuccessorIn(req.Runs, from)})
	ap.refilled = nil
}
