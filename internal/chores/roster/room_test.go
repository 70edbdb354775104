package roster_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

// fill makes the store refuse every write from now on.
func (c *cluster) fill() {
	c.store.with(func() {
		c.store.afterPut = func(path string) error {
			c.store.with(func() { delete(c.store.disk, path) })
			return s3store.ErrFull
		}
	})
}

func TestAFullStoreIsFreedByDeletingOrExpiringABackup(t *testing.T) {
	for _, how := range []string{"deleting", "expiring"} {
		t.Run(how, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.keepBackups(2)
				files, id := c.ingest(2), c.backUp()
				c.merge()
				newest := c.backUp()
				if how == "deleting" {
					c.must(c.vault().ClaimForExport(c.Context(), id))
					c.fill()
					c.deleteBackupInAFullStore(id)
				} else {
					c.fill()
					c.keepBackups(1)
				}
				c.wantAfterAWhile(deleted, files...)
				if infos, err := c.vault().List(c.Context()); err != nil || len(infos) != 1 || infos[0].ID != newest {
					t.Errorf("the backups are %+v, %v", infos, err)
				}
			})
		})
	}
}

func TestABackupThatIsBeingPutBackIsNotTakenForDeleted(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		taken, mark := c.takeAway(id), "tamp/backups/"+id.String()+"/complete"
		// Each time, the mark comes first and the parts follow, at another point between two tidyings.
		for range 5 {
			c.takeAway(id)
			time.Sleep(47 * time.Second)
			c.putBack(disk{mark: taken[mark]})
			time.Sleep(20 * time.Second)
			c.putBack(taken)
			time.Sleep(time.Minute)
		}
		c.wantAfterAWhile(kept, files...)
		c.wantBackup(id)
	})
}

func (c *cluster) missingBackups() (ids []backup.ID) {
	time.Sleep(time.Minute)
	infos, err := c.vault().List(c.Context())
	c.must(err)
	for _, in := range infos {
		if in.Missing() {
			ids = append(ids, in.ID)
		}
	}
	return ids
}

func TestAMissingBackupIsListedAndCanBeDeleted(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		taken := c.takeAway(id)
		if got := c.missingBackups(); len(got) != 1 || got[0] != id {
			t.Fatalf("the missing backups are %v", got)
		}
		c.putBack(taken)
		c.wantAfterAWhile(deleted, "tamp/backups/"+id.String()+"/missing")

		c.takeAway(id)
		c.deleteBackup(c.missingBackups()[0])
		c.wantAfterAWhile(deleted, files...)
		if got := c.missingBackups(); len(got) > 0 {
			t.Errorf("the missing backups are %v", got)
		}
	})
}

func TestABackupThatALifecycleRuleRemovesExpires(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, id := c.ingest(2), c.backUp()
		c.merge()
		c.takeAway(id)
		c.backUp()
		c.backUp()
		known.Bug(c.T, c.unlessAfterAWhile(deleted, files[0]))
	})
}

func TestAnExpiryThatIsInterruptedInAFullStoreIsFinished(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.keepBackups(2)
		files, id := c.ingest(2), c.backUp()
		c.merge()
		c.backUp()
		c.stop()
		c.fill()
		_, err := c.Step(c.Context(), 0, &wire.BackupStep{Kind: wire.BackupStep_KIND_EXPIRE, Number: id.Number})
		c.must(err)
		c.remove("backups/" + id.String() + "/complete")
		c = start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot())
		known.Bug(c.T, c.unlessAfterAWhile(deleted, files[0]))
		c.deleteBackupInAFullStore(id)
		c.wantAfterAWhile(deleted, files...)
	})
}
