package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// This file handles an import that a takeover has left out, wholly or in part.
//
// Say that this cluster imported 100 runs into a table, and that the adopted history has only the first 60. Readers
// would take those 60 for the whole table. And a table takes no more imports once a writer has committed to it, so the
// first write would prevent the repair. So the table is marked as still importing, which refuses reads and writes until
// the import is repeated.

// LostImport names an import that a takeover has left out. Any import that adds a run takes its place.
const LostImport = "lost in a takeover"

// awaitLostImports gives a state that is being adopted an unfinished import in each table of which the local one had imported more.
// Otherwise readers would take it for whole, and its first write would shut out the import's repeat.
func (ap *applier) awaitLostImports(local *Catalog) {
	if ap.Level() < wire.Level4 {
		return
	}
	for lost := range local.state.tables.TablesAfter(0) {
		if lost.state.Dropped || lost.state.ImportedRuns == 0 || ap.tables.byName[lost.state.Spec.GetName()] != lost.state.TableID {
			continue
		}
		if t := ap.tables.peek(lost.state.TableID); t.Phase() == table.PhaseOpen && t.state.TakesImports() && t.state.ImportedRuns < lost.state.ImportedRuns {
			t = ap.tables.table(t.state.TableID)
			ap.touch(t)
			t.state.Importing, t.state.ImportName, t.state.ImportBegan = true, LostImport, t.state.LastPosition
		}
	}
}
