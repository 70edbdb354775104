package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// This file keeps the backup from the start of a recovery until an operator deletes it.
//
// Tamp cannot tell a real recovery from a rehearsal that was given the real store while the real cluster was stopped.
// Suppose that such a rehearsal drops a table. When the real cluster returns, it must go on from the rehearsal's
// history, and that backup is the only way to get the table back. So the backup never expires by itself.

// tagsAtRecovery follows the start of a takeover's epoch. One that starts a chain, as a clone's does, takes it from nobody.
func (ap *applier) tagsAtRecovery() {
	if ap.Level() < wire.Level4 || ap.history.chain.GetNamed() == 0 || UnregisteredTag(ap.holds.backups.Backups) == nil {
		return
	}
	for _, h := range ap.holds.backups.Change().Holds {
		h.Recovery = h.Recovery || h.Id == 0
	}
}

// IsOfRecovery reports whether a complete backup in the register is one of those.
func IsOfRecovery(h *wire.BackupHold) bool {
	return slices.ContainsFunc(h.GetParts(), (*wire.TagLink).GetRecovery)
}

// overdueRecoveryBackups counts those that would otherwise have expired.
func (hs *holdSet) overdueRecoveryBackups() (overdue uint32) {
	var newer uint32
	for _, h := range slices.Backward(hs.backups.GetHolds()) {
		switch {
		case h.State != wire.BackupState_BACKUP_STATE_COMPLETE:
		case !h.Epoch:
			newer++
		case IsOfRecovery(h) && newer >= hs.Settings().GetBackupsKept() && h.Uses.SizeVT() == 0:
			overdue++
		}
	}
	return overdue
}
