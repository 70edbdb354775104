package roster_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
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
		c.deleteBackupInAFullStore(id)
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

// A sureStamper takes any store for the shard's own.
type sureStamper struct{}

func (sureStamper) Check(context.Context) error { return nil }
func (sureStamper) Hurry()                      {}

// An override of another shard leaves it without a hold that shard 0 still has.
func TestAShardThatForgotAnExportedBackupHoldsItsFilesWhileItIsMissing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		forgetful := &cluster{T: c.T, catalog: c.snapshot()}
		id := c.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		time.Sleep(time.Minute)
		c.takeAway(id)
		open := func(*tampv1.Settings) (*backup.Vault, error) { return c.vault(), nil }
		needed, err := backup.NewClaims(chores.Machine{}, c.genesis, 0, forgetful, sureStamper{}, open).Needed(c.Context(), true)
		c.must(err)
		if needed(files[0]) == nil {
			t.Error("nothing holds the file")
		}
	})
}

func TestARequestedBackupOutlastsALeaderThatLacksTheFrozenState(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.ingest(2)
		c.settled().stop()
		const request = 7
		first, _, err := backup.Ask(c.Context(), c.genesis, request, time.Now(), c.Step)
		c.must(err)
		c = start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot())
		// The last is a client's repeat, after the second backup is complete.
		var hold *wire.BackupHold
		for range 2 {
			time.Sleep(time.Minute)
			hold, _, err = backup.Ask(c.Context(), c.genesis, request, time.Now(), c.Step)
			c.must(err)
		}
		if hold.GetState() != wire.BackupState_BACKUP_STATE_COMPLETE || hold.GetNumber() == first.GetNumber() {
			t.Errorf("the request began %v, and ended with %v", first, hold)
		}
	})
}

// Its note is all that is left of it, so it may have been exported by an earlier release, or restored from.
func TestARestoreKeepsTheFilesOfALaterBackupThatIsListedAsMissing(t *testing.T) {
	for _, end := range []string{"deleting", "accepting"} {
		t.Run(end, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.keepBackups(2)
				files, source, id := c.ingest(2), c.backUp(), c.backUp()
				c.takeAway(id)
				c.wantMissing(id)
				c.stop()
				c = c.restore(source).settled()
				c.resumeDeleting()
				c.merge()
				c.deleteBackup(source)
				c.wantAfterAWhile(kept, files...)
				c.wantMissing(id)
				if end == "deleting" {
					c.deleteBackup(id)
				} else {
					c.acceptStore()
				}
				c.wantAfterAWhile(deleted, files...)
				c.wantMissing()
			})
		})
	}
}
