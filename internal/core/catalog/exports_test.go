package catalog

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugABareRequestDeletesABackupWithTwoExports(t *testing.T) {
	t.Parallel()
	c := newBackedUp()
	c.do(c.backUp()...)
	for _, at := range []int64{1000, 2000} {
		export := stepOf(wire.BackupStep_KIND_KEEP, 1)
		export.GetBackup().Uses = &tampv1.BackupUses{Exported: true, Exports: []int64{at}}
		c.do(export)
	}
	deletion := stepOf(wire.BackupStep_KIND_DELETE, 1)
	c.do(deletion)
	if holds := c.Backups().GetHolds(); len(holds) != 1 || len(ExportsOf(holds[0].GetUses())) != 2 {
		t.Fatalf("after a deletion that allows for no export, the holds are %v", holds)
	}
	// This is what the fourth release's "tamp backup delete --exported" sends.
	deletion.GetBackup().Delete = &tampv1.DeleteBackupRequest{Exported: true}
	var wrong error
	if c.do(deletion); len(c.Backups().GetHolds()) == 0 {
		wrong = errors.New("a request that names no export ended both")
	}
	known.Bug(t, wrong)
}
