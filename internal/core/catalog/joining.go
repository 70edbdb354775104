package catalog

import (
	"fmt"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (ts *tableSet) setJoining(t *Table, joining *tampv1.Joining) {
	if t.state.Joining = joining; len(joining.GetSteps()) > 0 {
		ts.joiningTables.Insert(t.state.TableID)
	} else {
		ts.joiningTables.Delete(t.state.TableID)
	}
}

// alterJoining lets a table that has had no rows forget which windows its earlier steps reached, so that a backfill goes by the new ones.
func (ap *applier) alterJoining(t *Table, req *tampv1.AlterTableRequest) {
	if req.GetJoining() != nil && ap.Level() >= wire.Level4 && t.state.HasHadNoRows() {
		ap.tables.setJoining(t, table.CombineJoining(req.GetJoining(), nil))
	} else {
		ap.tables.setJoining(t, t.state.JoiningAfter(req))
	}
}

// unjoinedWindows says why a table cannot take an imported run of a joined cell, or returns "".
func unjoinedWindows(joining *tampv1.Joining, run *tampv1.Run) string {
	if start, seconds := joining.HomeOf(run.GetPartition(), run.GetWindow()); run.LastWindow()-start < max(1, seconds) {
		return ""
	}
	return fmt.Sprintf("a run has the windows from %d to %d, which are not joined in this table: import into a new one", run.GetWindow(), run.LastWindow())
}
