package roster_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestARestoreKeepsTheFilesOfAMissingBackup(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.merge()
		c.takeAway(id)
		c.wantMissing(id)
		source := c.backUp()
		c.stop()
		c = c.restore(source).settled()
		c.resumeDeleting()
		c.wantMissing(id)
		c.deleteBackup(source)
		c.wantAfterAWhile(kept, files...)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestARestoreKeepsTheFilesOfAMissingBackupThatAnEarlierReleaseExpired(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.merge()
		_, err := c.Step(c.Context(), 0, &wire.BackupStep{Kind: wire.BackupStep_KIND_EXPIRE, Number: id.Number})
		c.must(err)
		c.takeAway(id)
		c.wantMissing(id)
		source := c.backUp()
		c.stop()
		c = c.restore(source).settled()
		c.resumeDeleting()
		c.deleteBackup(source)
		c.wantAfterAWhile(kept, files...)
		c.wantMissing(id)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestAnOldDrillsMissingBackupHoldsItsParentsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, source := c.ingest(2), c.backUp()
		drill := c.restore(source).settled()
		id := drill.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		drill.retireAsOld()
		c.merge()
		c.deleteBackup(source)
		time.Sleep(time.Minute)
		c.takeAway(id)
		c.wantMissing(id)
		c.wantAfterAWhile(kept, files...)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestAnExpiredExportedBackupThatGoesInPartHoldsItsFiles(t *testing.T) {
	for _, part := range []string{"/shard-", "/complete"} {
		t.Run(part[1:], func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				files, id := c.ingest(2), c.backUp()
				c.must(c.vault().ClaimForExport(c.Context(), id))
				c.merge()
				c.backUp()
				_, err := c.Step(c.Context(), 0, &wire.BackupStep{Kind: wire.BackupStep_KIND_EXPIRE, Number: id.Number})
				c.must(err)
				c.remove("backups/" + id.String() + part)
				c.remove("backups/" + id.String() + "/exported")
				c.wantAfterAWhile(kept, files...)
				c.wantMissing(id)
				c.deleteBackup(id)
				c.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestAnExportedBackupThatAnOverrideForgotHoldsItsFilesWhileItIsMissing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		old := c.snapshot()
		id := c.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c = c.override(old).settled()
		c.resumeDeleting()
		c.merge()
		c.backUp()
		time.Sleep(time.Minute)
		c.takeAway(id)
		c.wantAfterAWhile(kept, files...)
		c.wantMissing(id)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestTheRecordOfAnOldBackupsDeletionStaysForRelativesToSee(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.backUp()
		c.deleteBackup(id)
		time.Sleep(time.Minute)
		records, err := c.store.List(c.Context(), "tamp/backups/"+id.String(), "")
		if err != nil || len(records) != 1 {
			c.Fatalf("the deletion left %v: %v", records, err)
		}
		others := disk{}
		for later := id; len(others) < 300; {
			later.Number++
			others[strings.Replace(records[0].Path, id.String(), later.String(), 1)] = nil
		}
		c.putBack(others)
		c.wantAfterAWhile(kept, records[0].Path)
	})
}

func TestAnExportedBackupThatLosesItsMarkDoesNotExpire(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.merge()
		c.backUp()
		mark := "backups/" + id.String() + "/exported"
		c.remove(mark)
		c.wantAfterAWhile(kept, append(files, "tamp/"+mark)...)
		c.wantBackup(id)
		c.fill()
		c.remove(mark)
		c.wantAfterAWhile(kept, files...)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestARestoreKeepsTheFilesOfAnExportedBackupThatWentWithItsCluster(t *testing.T) {
	for _, made := range []string{"before", "after"} {
		t.Run(made, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.keepBackups(2)
				files, id, source := c.ingest(2), c.backUp(), c.backUp()
				if made == "after" {
					id, source = source, id
				}
				c.must(c.vault().ClaimForExport(c.Context(), id))
				c.stop()
				c.takeAway(id)
				c = c.restore(source).settled()
				c.resumeDeleting()
				c.merge()
				c.deleteBackup(source)
				c.wantAfterAWhile(kept, files...)
				c.wantMissing(id)
				c.deleteBackup(id)
				c.wantAfterAWhile(deleted, files...)
			})
		})
	}
}

func TestAnExportedBackupThatFailedOnOfferHoldsItsFilesWhileItIsMissing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		id, release := c.offerBackup()
		_, err := c.Step(c.Context(), 0, &wire.BackupStep{Kind: wire.BackupStep_KIND_FAIL, Number: id.Number})
		c.must(err)
		release()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.merge()
		c.takeAway(id)
		c.wantAfterAWhile(kept, files...)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}
