package catalog

import "github.com/quarrystone/tamp/internal/wire"

// LostImport names an import that a takeover has left out. Any import that adds a run takes its place.
const LostImport = "lost in a takeover"

// awaitLostImports gives a state that is being adopted an unfinished import in each table of which the local one had imported more.
// Otherwise readers would take it for whole, and its first write would shut out the import's repeat.
func (c *Catalog) awaitLostImports(local *Catalog) {
	if c.Level() < wire.Level4 {
		return
	}
	for lost := range local.TablesAfter(0) {
		if lost.dropped || lost.importedRuns == 0 || c.byName[lost.spec.GetName()] != lost.table {
			continue
		}
		if t := c.peek(lost.table); t.Phase() == PhaseOpen && t.takesImports() && t.importedRuns < lost.importedRuns {
			t = c.table(t.table)
			c.touch(t)
			t.importing, t.importName, t.importBegan = true, LostImport, t.lastPosition
		}
	}
}
