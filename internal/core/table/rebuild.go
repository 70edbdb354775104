package table

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CellsAround returns the cells in which the live files of a listed cell may be stored.
func (t *State) CellsAround(cell runstore.Cell) *tampv1.Cells {
	cell = cell.Detached()
	return t.Widened(&tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window})
}
