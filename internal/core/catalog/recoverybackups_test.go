package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestBackupsFromBeforeARecoveryStayAsLongAsItsOwn(t *testing.T) {
	register := &wire.Backups{}
	for id := range uint64(5) {
		isRecovery := id == 1
		register.Holds = append(register.Holds, &wire.BackupHold{Id: id + 1, State: wire.BackupState_BACKUP_STATE_COMPLETE, Epoch: isRecovery, Parts: []*wire.TagLink{{Recovery: isRecovery}}})
	}
	settings := &tampv1.Settings{BackupsKept: 2}
	if past := PastTheCount(register, settings, 0, wire.Level6); len(past) != 1 || past[0].Id != 3 {
		t.Errorf("before the recovery is finished, these expire: %v", past)
	}
	register.Holds = append(register.Holds[:1], register.Holds[3:]...)
	if past := PastTheCount(register, settings, 0, wire.Level6); len(past) != 1 || past[0].Id != 1 {
		t.Errorf("afterwards, these expire: %v", past)
	}
}
