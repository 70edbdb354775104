package roster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/wire"
)

func (c *cluster) wantMissing(ids ...backup.ID) {
	c.Helper()
	if got := c.missingBackups(); !slices.Equal(got, ids) {
		c.Fatalf("the missing backups are %v, want %v", got, ids)
	}
}

func TestAnExportedBackupPastTheCountHoldsItsFilesWhileItIsMissing(t *testing.T) {
	for _, expiredBy := range []string{"nothing", "an earlier release"} {
		t.Run(expiredBy, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				files, id := c.ingest(2), c.backUp()
				c.must(c.vault().ClaimForExport(c.Context(), id))
				c.merge()
				c.backUp()
				if expiredBy != "nothing" {
					_, err := c.Step(c.Context(), 0, &wire.BackupStep{Kind: wire.BackupStep_KIND_EXPIRE, Number: id.Number})
					c.must(err)
				}
				time.Sleep(time.Minute)
				c.takeAway(id)
				c.wantAfterAWhile(kept, files...)
				c.wantMissing(id)
				c.deleteBackup(id)
				c.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestABackupWithOnlyItsMarkIsMissing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		taken, mark := c.takeAway(id), "tamp/backups/"+id.String()+"/complete"
		c.putBack(disk{mark: taken[mark]})
		c.wantAfterAWhile(kept, files...)
		c.wantMissing(id)
		c.fill()
		c.wantAfterAWhile(kept, files...)
	})
}

func TestABackupThatLosesItsPartsInAFullStoreHoldsItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		c.fill()
		c.remove("backups/" + id.String() + "/shard-")
		c.wantAfterAWhile(kept, files...)
		c.deleteBackupInAFullStore(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestARelativesExportedBackupHoldsItsFilesWhileItIsMissing(t *testing.T) {
	for _, end := range []string{"deleting", "accepting"} {
		t.Run(end, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.keepBackups(2)
				files, source, exported := c.ingest(2), c.backUp(), c.backUp()
				c.must(c.vault().ClaimForExport(c.Context(), exported))
				c.stop()
				c = c.restore(source).settled()
				c.resumeDeleting()
				own := append(c.ingest(1), c.merge())
				c.deleteBackup(source)
				time.Sleep(time.Minute)
				c.takeAway(exported)
				c.ingest(1)
				c.merge()
				c.wantAfterAWhile(kept, files...)
				c.wantAfterAWhile(deleted, own[1])
				c.wantMissing(exported)
				if end == "deleting" {
					c.deleteBackup(exported)
				} else {
					c.acceptStore()
				}
				c.wantAfterAWhile(deleted, files...)
				c.wantMissing()
			})
		})
	}
}

func TestARelativesBackupThatGoesJustAfterItsExportHoldsItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.keepBackups(2)
		files, source, exported := c.ingest(2), c.backUp(), c.backUp()
		c.stop()
		c = c.restore(source).settled()
		c.resumeDeleting()
		c.merge()
		c.must(c.vault().ClaimForExport(c.Context(), exported))
		c.takeAway(exported)
		c.deleteBackup(source)
		c.wantAfterAWhile(kept, files...)
		c.wantMissing(exported)
		c.deleteBackup(exported)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestADrillThatWasClearedAwayInAFullStoreIsLeftOutOfARestore(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		drill := c.restore(id).settled()
		drill.setExported(true)
		its := drill.backUp()
		drill.stop()
		c.fill()
		c.deleteBackupInAFullStore(its)
		c.store.with(func() { c.store.afterPut = nil })
		c.deleteBackup(id)
		time.Sleep(time.Minute)
		later := c.backUp()
		c.stop()
		if c.restore(later).settled().info().Exported {
			t.Error("the restored cluster took over the drill's export")
		}
	})
}

func TestAMoveBringsBackNoExportThatHasEnded(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.setExported(true)
		copied := c.store.copyOfDisk()
		c.setExported(false)
		c.store.mount(copied)
		c.must(c.records().NoteMove(c.Context(), 9, "http://moved.invalid"))
		c.moveStore()
		id := c.settled().backUp()
		c.stop()
		if c.restore(id).settled().info().Exported {
			t.Error("the restored cluster has the table as exported")
		}
	})
}

func TestForgottenBackupsExpireThoughMoreWereKeptThanTheSurvivorKnew(t *testing.T) {
	inCluster(t, func(c *cluster) {
		old := c.snapshot()
		c.keepBackups(3)
		first, _, _ := c.backUp(), c.backUp(), c.backUp()
		c = c.override(old).settled()
		c.backUp()
		c.wantAfterAWhile(deleted, "tamp/backups/"+first.String()+"/complete")
	})
}
