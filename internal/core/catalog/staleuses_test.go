package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheLateEndOfARestoresUseLeavesALaterOnes(t *testing.T) {
	t.Parallel()
	c, uses := newBackedUp(), &tampv1.BackupUses{Copies: []string{"copy"}}
	c.state.holds.backups.Change().Holds = []*wire.BackupHold{{Id: 1, State: wire.BackupState_BACKUP_STATE_COMPLETE}}
	end := &wire.BackupStep{Kind: wire.BackupStep_KIND_UNKEEP, Uses: uses, CopyUses: c.Reader().Backups().CopyUses}
	c.applier.takeBackupStep(&wire.BackupStep{Kind: wire.BackupStep_KIND_KEEP, Id: 1, Uses: uses})
	if got := c.applier.takeBackupStep(end); got.GetRefusal().GetReason() != LaterRestore || c.Reader().Backups().Holds[0].Uses == nil {
		t.Fatalf("an end from before the use got %v", got)
	}
	end.CopyUses = c.Reader().Backups().CopyUses
	if got := c.applier.takeBackupStep(end); c.Reader().Backups().Holds[0].Uses != nil {
		t.Errorf("an end from after the use got %v", got)
	}
}
