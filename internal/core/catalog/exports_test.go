package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARequestThatNamesNoUseOfABackupEndsAtMostOne(t *testing.T) {
	t.Parallel()
	for name, uses := range map[string][2]*tampv1.BackupUses{
		"exports": {{Exports: []int64{1000}}, {Exports: []int64{2000}}},
		"clones":  {{Clones: []uint64{1}}, {Clones: []uint64{2}}},
	} {
		c := newBackedUp()
		c.do(c.backUp()...)
		take := func(kind wire.BackupStep_Kind, uses *tampv1.BackupUses) (refused bool) {
			step := stepOf(kind, 1)
			step.GetBackup().Uses, step.GetBackup().Delete = uses, &tampv1.DeleteBackupRequest{Exported: true, Cloned: true}
			return c.do(step).GetRefusal() != nil
		}
		take(wire.BackupStep_KIND_KEEP, uses[0])
		take(wire.BackupStep_KIND_KEEP, uses[1])
		if name == "exports" && !take(wire.BackupStep_KIND_UNKEEP, &tampv1.BackupUses{Exported: true}) {
			t.Error("KeepBackup ended two exports, and named neither")
		}
		if !take(wire.BackupStep_KIND_DELETE, nil) || len(c.Reader().Backups().GetHolds()) != 1 {
			t.Errorf("a backup with two %s was deleted", name)
		}
		if take(wire.BackupStep_KIND_UNKEEP, uses[0]); name == "exports" && !take(wire.BackupStep_KIND_UNKEEP, &tampv1.BackupUses{Exported: true}) {
			t.Error("a late request for the first export has ended the second")
		}
		if take(wire.BackupStep_KIND_DELETE, nil) || len(c.Reader().Backups().GetHolds()) != 0 {
			t.Errorf("a backup stays for the last of its %s", name)
		}
	}
}
