package cli

import (
	"strings"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheHoldOfAColdStartBeforeAnyBackupIsNotCalledOverdue(t *testing.T) {
	got := describeHold(&tampv1.Table{HeldByBackupUnixMs: 1}, &tampv1.Settings{BackupsKept: 24, BackupEveryMs: 3_600_000})
	if !strings.HasSuffix(got, "until the cluster has made 24 newer backups") {
		t.Error(got)
	}
}
