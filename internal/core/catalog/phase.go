package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// PhaseOf returns the phase of a table that a node has described.
func PhaseOf(t *tampv1.Table) table.Phase {
	return table.PhaseOf(false, t.GetImporting(), t.GetSpec().GetRestoring() != "", t.GetExported())
}
