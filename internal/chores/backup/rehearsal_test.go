package backup_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// To the image there has only been a power cut, after which an admin drops a table. See journal/bugs/image-of-a-stopped-cluster.md.
func TestKnownBugWhatAnImageDropsIsLostOnceItsEpochsBackupExpires(t *testing.T) {
	inWorld(t, func(t *testing.T, original world) {
		file := original.Ingest(1)[0]
		time.Sleep(time.Minute)
		original.Stop()
		rehearsal := original.in(original.Image().Start(t))
		rehearsal.Drop()
		time.Sleep(time.Minute)
		rehearsal.wantBackup(rehearsal.epochs()[0], file)
		rehearsal.backUp()
		time.Sleep(aWhile)
		var wrong error
		if len(original.Store.Paths(file)) == 0 {
			wrong = errors.New("the stopped original's file was deleted")
		}
		known.Bug(t, wrong)
	})
}

func TestWhatARehearsedRestoreDropsStaysUntilAnOperatorDeletesItsBackup(t *testing.T) {
	inWorld(t, func(t *testing.T, original world) {
		file := original.Ingest(1)[0]
		time.Sleep(time.Minute)
		rehearsal := original.restoreLatest()
		rehearsal.PauseDeleting(false)
		rehearsal.Drop()
		for range 3 {
			time.Sleep(time.Minute)
			rehearsal.backUp()
		}
		rehearsal.wantAfterAWhile(true, file)
		if got := rehearsal.Status(0).GetChain().GetOverdueRecoveryBackups(); got != 1 {
			t.Fatalf("status tells of %d backups that wait to be deleted", got)
		}
		rehearsal.wantBackup(rehearsal.epochs()[0], file)
		rehearsal.deleteBackup(rehearsal.epochs()[0])
		rehearsal.wantAfterAWhile(false, file)
	})
}
