package roster_test

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// takeAway removes a backup's objects, as a fault of the store would, and returns them.
func (c *cluster) takeAway(id backup.ID) disk {
	taken := c.store.copyOfDisk()
	maps.DeleteFunc(taken, func(path string, _ []byte) bool { return !strings.Contains(path, "/backups/"+id.String()) })
	c.store.with(func() {
		maps.DeleteFunc(c.store.disk, func(path string, _ []byte) bool { return strings.Contains(path, "/backups/"+id.String()) })
	})
	return taken
}

func (c *cluster) putBack(objects disk) { c.store.with(func() { maps.Copy(c.store.disk, objects) }) }

// offerBackup returns a backup that is complete in the store, while the register has it as running. No stamp is written until release.
func (c *cluster) offerBackup() (id backup.ID, release func()) {
	c.store.with(func() {
		c.store.afterPut = func(path string) error {
			if strings.Contains(path, "/stamps/") && !strings.Contains(path, "/watched-") {
				return errors.New("the store is slow")
			}
			return nil
		}
	})
	return c.backUp(), func() { c.store.with(func() { c.store.afterPut = nil }) }
}

func TestABackupThatIsOnlyAbsentHoldsItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		taken := c.takeAway(id)
		c.wantAfterAWhile(kept, files...)
		c.putBack(taken)
		c.wantAfterAWhile(kept, files...)
		c.wantBackup(id)

		// It may have been exported, so not even later backups end it.
		c.takeAway(id)
		c.backUp()
		c.wantAfterAWhile(kept, files...)
		c.acceptStore()
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestTheBackupThatAClusterCameFromHoldsItsFilesWhileItIsAbsent(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, expired := c.ingest(2), c.backUp()
		id := c.backUp()
		c.stop()
		c.takeAway(expired)
		c = c.restore(id).settled()
		c.resumeDeleting()
		c.merge()
		taken := c.takeAway(id)
		c.wantAfterAWhile(kept, files...)
		c.putBack(taken)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestARollbackPastABackupOfAColdStartsMinuteFreesNoFile(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		c.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}})
		before := c.store.copyOfDisk()
		c.backUp()
		c.merge()
		c.store.mount(before)
		c.drop()
		c.wantAfterAWhile(kept, files...)
	})
}

func TestAnOutageFailsNoBackupThatIsOnOffer(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.ingest(2)
		id, release := c.offerBackup()
		own := c.store.mount(disk{})
		time.Sleep(time.Minute)
		c.store.mount(own)
		release()
		time.Sleep(aWhile)
		c.wantBackup(id)
		if status := c.status(); status.BackupUnixMs != id.Number {
			t.Errorf("the backup failed: %s", status.BackupFailure)
		}
	})
}

// The backup is exported while it waits for a stamp. A rollback then takes the mark, and only a stamp that the log does not have.
func TestABackupOnOfferOutlastsAnOutageAndTheLossOfItsMark(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		id, release := c.offerBackup()
		c.merge()
		own := c.store.mount(disk{})
		time.Sleep(time.Minute)
		c.store.mount(maps.Clone(own))
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.store.mount(own)
		release()
		c.wantAfterAWhile(kept, files...)
		c.wantBackup(id)
	})
}

// A new leader of another shard may fail it, since it cannot know that the backup is on offer.
func TestABackupThatFailsOnceItIsOnOfferLastsUntilItExpires(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		id, release := c.offerBackup()
		_, err := c.Step(c.Context(), 0, &wire.BackupStep{Kind: wire.BackupStep_KIND_FAIL, Number: id.Number})
		c.must(err)
		release()
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.wantBackup(id)
		c.backUp()
		c.wantAfterAWhile(deleted, files...)
	})
}

// The store hides a backup while it is failed and forgotten, and has it again before its files are due.
func TestABackupThatComesBackAfterItWasForgottenHoldsItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		id, release := c.offerBackup()
		c.merge()
		taken := c.takeAway(id)
		// Other garbage has the collector look at the store meanwhile.
		c.ingest(1)
		c.merge()
		time.Sleep(5 * time.Second)
		_, err := c.Step(c.Context(), 0, &wire.BackupStep{Kind: wire.BackupStep_KIND_FAIL, Number: id.Number})
		c.must(err)
		for holds := 1; holds > 0; time.Sleep(10 * time.Millisecond) {
			c.look(func(state *catalog.Catalog) { holds = len(state.Backups().GetHolds()) })
		}
		c.takeAway(id)
		c.putBack(taken)
		release()
		c.wantAfterAWhile(kept, files...)
		c.wantBackup(id)
	})
}

func TestAFrozenLeadersLateWritesOfferNoBackupThatHasExpired(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		late := c.takeAway(id)
		c.putBack(late)
		c.merge()
		c.backUp()
		c.wantAfterAWhile(deleted, files...)
		c.putBack(late)
		if in, err := c.vault().FindComplete(c.Context(), id); err == nil {
			t.Errorf("the store offers %+v", in)
		}
		time.Sleep(time.Minute)
		if infos, _ := c.vault().List(c.Context()); len(infos) != 1 {
			t.Errorf("the backups are %+v", infos)
		}
	})
}

func TestTheRecordsOfDeletionsDoNotPileUp(t *testing.T) {
	inCluster(t, func(c *cluster) {
		for range 300 {
			c.backUp()
		}
		time.Sleep(time.Minute)
		records := c.store.copyOfDisk()
		maps.DeleteFunc(records, func(path string, _ []byte) bool { return !strings.HasSuffix(path, "/deleted") })
		if len(records) != 256 {
			t.Errorf("the store has %d", len(records))
		}
	})
}

func TestARollbackThatTakesAnExportsMarkIsNoticed(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		before := c.store.copyOfDisk()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.must(c.vault().ConfirmExport(c.Context(), chores.Machine{}, id))
		c.store.mount(before)
		c.beginBackup()
		c.wantAfterAWhile(kept, files...)
		c.wantTrouble("rolled back")
	})
}

func TestAnExportFailsIfItsMarkIsLostBeforeTheNextStamp(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id, before := c.backUp(), c.store.copyOfDisk()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.store.mount(before)
		if err := c.vault().ConfirmExport(c.Context(), chores.Machine{}, id); err == nil {
			t.Error("the export succeeded")
		}
	})
}

func TestAnExportWaitsOutAColdStart(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		c.apply(&wire.Command{Op: &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: []uint64{1}}}})
		before := c.store.copyOfDisk()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.must(c.vault().ConfirmExport(c.Context(), chores.Machine{}, id))
		c.store.mount(before)
		c.beginBackup()
		c.wantAfterAWhile(kept, files...)
		c.wantTrouble("rolled back")
	})
}

func TestAnExportFailsIfItsClusterIsStopped(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		c.stop()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		if err := c.vault().ConfirmExport(c.Context(), chores.Machine{}, id); !errors.Is(err, backup.ErrUnconfirmed) {
			t.Errorf("the export gave %v", err)
		}
	})
}

func TestARestoredClusterMarksItsBackupAgain(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		c.restore(id) // This leaves no such mark.
		time.Sleep(time.Minute)
		if in, err := c.vault().Find(c.Context(), id); len(in.RestoredAs) != 1 {
			t.Errorf("the store has %+v, %v", in, err)
		}
	})
}
