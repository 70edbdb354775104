package catalog

import (
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// refuseUnsaveable refuses a command that is acknowledged only once the store has it, if the shard saves nothing to the store.
// Suppose that a cluster runs on copied disks, and so leaves the store alone. A deletion of rows that it applied would
// take the rows away, although its caller could never be told that it had succeeded.
//
// The revocation of a credential and the cancelling of a deletion are not refused, since they prevent harm even if they
// hold only in this cluster. Their callers hear that the outcome is unknown.
func (ap *applier) refuseUnsaveable(cmd *wire.Command) *wire.Outcome {
	switch op := cmd.GetOp().(type) {
	case *wire.Command_DeleteRows, *wire.Command_BeginEdition:
	case *wire.Command_AlterTable:
		if op.AlterTable.Exported == nil {
			return nil
		}
	default:
		return nil
	}
	if ap.Level() < wire.Level5 || !ap.HasStore() || ap.history.chain.MayShip() || ap.history.chain.Phase() == chainstate.Migrating && ap.history.chain.GetHeldUp() == "" {
		return nil
	}
	return ap.refusalOfPhase()
}
