package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An entrance says how a run comes to its cell, where that changes the rules. The zero one is a plain ingest's, or a salvage's.
type entrance struct {
	// A replacement may refill the folded cells that it empties.
	replace *tampv1.Replacement
	// An import may bring a joined run, and folded rows.
	imported *tampv1.Run
	dryRun   bool
}

// closedCell says why a cell takes no new run, or returns "". Every way into a table asks it, so a new rule of cells belongs here.
func (ss *shardState) closedCell(t *Table, cell Cell, by entrance) string {
	if by.imported != nil {
		return cmp.Or(t.closedWindows(cell.Window, by.imported.LastWindow()), ss.overwritesFolded(t, cell, by.dryRun))
	}
	return cmp.Or(t.closedWindows(cell.Window, cell.Window), t.state.Uncorrectable(cell, by.replace))
}

// closedRuns gives closedCell's reasons for each of an ingest's runs, in a form that its writer can act on.
func (t *Table) closedRuns(req *wire.Result) (closed []*tampv1.ClosedRun) {
	var index uint32
	for run := range runstore.Each(req.Runs) {
		switch {
		case t.state.Expired(run.Window) != "":
			closed = append(closed, &tampv1.ClosedRun{Index: index, Closure: tampv1.Closure_CLOSURE_EXPIRED, Cutoff: t.state.Cutoff()})
		case t.state.ImpossibleWindow(run.Window) != "":
			closed = append(closed, &tampv1.ClosedRun{Index: index, Closure: tampv1.Closure_CLOSURE_IMPOSSIBLE_WINDOW})
		case t.state.Uncorrectable(run.Cell, req.Rare.GetReplace()) != "":
			closed = append(closed, &tampv1.ClosedRun{Index: index, Closure: tampv1.Closure_CLOSURE_DOWNSAMPLED, Cutoff: t.state.FirstUnfoldedWindow()})
		}
		index++
	}
	return closed
}

func (t *Table) closedWindows(first, last int64) string {
	return cmp.Or(t.state.Expired(last), t.state.ImpossibleWindow(first))
}

// overwritesFolded says why an imported run could hide a folded row of its cell, or returns "". Folded rows come by imports,
// restores and clones too, and nothing marks them then, so any run from before this import may have some.
func (ss *shardState) overwritesFolded(t *Table, cell Cell, dryRun bool) string {
	if reason := t.state.Uncorrectable(cell, nil); reason != "" && t.state.MergedBytes > 0 {
		return reason
	}
	// A door makes a dry run of each import, which changes nothing and so needs no level.
	if !dryRun && ss.Level() < wire.Level4 || t.state.Spec.GetDownsampling() == nil || !t.NewestWins() || cell.Window > t.state.LastFoldedWindow() {
		return ""
	}
	if !slices.ContainsFunc(t.Around(t.beforeImport(cell), 1, nil), func(run Run) bool { return run.Position <= t.beforeImport(cell).Last }) {
		return ""
	}
	return fmt.Sprintf("%s, and has rows of window %d that may be folded, which an imported row could not overwrite", t.state.DescribeFolded(), cell.Window)
}

// beforeImport returns the last place in a window's cell that is older than the import which is under way, or about to begin.
func (t *Table) beforeImport(cell Cell) Span {
	if t.state.Importing {
		return Place{Cell: t.state.HomeCell(cell), Position: t.state.ImportBegan}.Span()
	}
	return endOf(t.state.HomeCell(cell))
}
