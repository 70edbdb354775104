package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

// LostImport names an import that a takeover has left out. Any import that adds a run takes its place.
const LostImport = "lost in a takeover"

// awaitLostImports gives a state that is being adopted an unfinished import in each table of which the local one had imported more.
// Otherwise readers would take it for whole, and its first write would shut out the import's repeat.
func (c *Catalog) awaitLostImports(local *Catalog) {
	if c.Level() < wire.Level4 {
		return
	}
	for lost := range local.TablesAfter(0) {
		if lost.state.Dropped || lost.state.ImportedRuns == 0 || c.byName[lost.state.Spec.GetName()] != lost.state.TableID {
			continue
		}
		if t := c.peek(lost.state.TableID); t.Phase() == table.PhaseOpen && t.state.TakesImports() && t.state.ImportedRuns < lost.state.ImportedRuns {
			t = c.table(t.state.TableID)
			c.touch(t)
			t.state.Importing, t.state.ImportName, t.state.ImportBegan = true, LostImport, t.state.LastPosition
		}
	}
}
