package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// Nothing tells a recovery from its rehearsal beside a cluster that is only stopped. The backup from its start is all that
// would bring that cluster's tables back, so it stays until an operator deletes it.

// tagsAtRecovery follows the start of a takeover's epoch. One that starts a chain, as a clone's does, takes it from nobody.
func (c *Catalog) tagsAtRecovery() {
	if c.Level() < wire.Level4 || c.chain.GetNamed() == 0 || UnregisteredTag(c.backups.Backups) == nil {
		return
	}
	for _, h := range c.backups.Change().Holds {
		h.Recovery = h.Recovery || h.Id == 0
	}
}

// IsOfRecovery reports whether a complete backup in the register is one of those.
func IsOfRecovery(h *wire.BackupHold) bool {
	return slices.ContainsFunc(h.GetParts(), (*wire.TagLink).GetRecovery)
}

// overdueRecoveryBackups counts those that would otherwise have expired.
func (c *Catalog) overdueRecoveryBackups() (overdue uint32) {
	var newer uint32
	for _, h := range slices.Backward(c.backups.GetHolds()) {
		switch {
		case h.State != wire.BackupState_BACKUP_STATE_COMPLETE:
		case !h.Epoch:
			newer++
		case IsOfRecovery(h) && newer >= c.Settings().GetBackupsKept() && h.Uses.SizeVT() == 0:
			overdue++
		}
	}
	return overdue
}
