package roster_test

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const kept, deleted = true, false

func inCluster(t *testing.T, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(newCluster(t, chores.Machine{})) })
}

func TestAStoreThatIsEmptyForAWhileCostsNoBackup(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		id := c.backUp()
		c.drop()
		own := c.store.mount(disk{})
		time.Sleep(5 * time.Minute)
		c.wantTrouble("empty")
		if written := c.store.mount(own); len(written) > 0 {
			t.Errorf("the wrong store was given %v", written)
		}
		c.wantAfterAWhile(kept, files...)
		c.wantTrouble("")
		c.wantBackup(id)

		// Only a backup that goes from the right store lets go of its files.
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestAStampThatLandsInAnotherStoreDoesNotMakeItTheRightOne(t *testing.T) {
	inCluster(t, func(c *cluster) {
		var own disk
		c.store.with(func() {
			c.store.afterPut = func(path string) error {
				c.store.with(func() {
					delete(c.store.disk, path)
					own, c.store.disk, c.store.afterPut = c.store.disk, disk{path: nil}, nil
				})
				return nil
			}
		})
		time.Sleep(2 * time.Minute)
		c.wantTrouble("empty")
		c.store.with(func() { c.store.disk = own })
		time.Sleep(time.Minute)
		c.wantTrouble("")
	})
}

func TestARolledBackStoreKeepsWhatCameBack(t *testing.T) {
	inCluster(t, func(c *cluster) {
		inputs := c.ingest(2)
		id := c.backUp()
		old := c.store.copyOfDisk()
		c.merge()
		c.backUp()
		c.wantAfterAWhile(deleted, inputs...)
		c.store.mount(old)
		c.wantAfterAWhile(kept, inputs...)
		c.wantTrouble("rolled back")

		// Even once the store is accepted and the table is given up, the backup that came back holds its files.
		c.acceptStore()
		c.drop()
		c.wantAfterAWhile(kept, inputs...)
		c.wantTrouble("")
		c.wantBackup(id)
		c.deleteBackup(id)
		time.Sleep(2 * time.Hour)
		c.wantAfterAWhile(deleted, inputs...)
	})
}

func TestATableWithAMissingFileLosesNoOrphan(t *testing.T) {
	inCluster(t, func(c *cluster) {
		inputs, output := c.ingest(2), c.merge()
		c.wantAfterAWhile(deleted, inputs...)
		c.store.with(func() {
			delete(c.store.disk, output)
			maps.Copy(c.store.disk, disk{inputs[0]: nil, inputs[1]: nil})
		})
		c.ingest(1)
		c.wantAfterAWhile(kept, inputs...)
		c.store.with(func() { c.store.disk[output] = []byte("rows") })
		c.ingest(1)
		c.wantAfterAWhile(deleted, inputs...)
	})
}

func TestACopyOfARunningShardDeletesNothing(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		id := c.backUp()
		state := c.snapshot()
		// A real copy waits for this long after it has started.
		time.Sleep(time.Minute)
		copied := start(c.T, chores.Machine{}, c.store, c.genesis, state)
		copied.beginBackup()
		copied.drop()
		copied.wantAfterAWhile(kept, files...)
		copied.wantTrouble("a copy of the cluster")
		c.wantTrouble("")
		if infos, _ := c.vault().List(c.Context()); len(infos) != 1 || infos[0].ID != id {
			t.Errorf("the backups are %+v", infos)
		}
	})
}

func TestABackupThatAnOverrideForgotHoldsItsFiles(t *testing.T) {
	inCluster(t, func(c *cluster) {
		// The one later backup that the schedule makes does not expire it.
		c.keepBackups(2)
		files, old := c.ingest(2), c.snapshot()
		id := c.backUp()
		c = c.override(old)
		c.resumeDeleting()
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.deleteBackup(id)
		c.wantAfterAWhile(deleted, files...)
	})
}

func TestExportsAndRevocationsOutliveALossOfHistory(t *testing.T) {
	for _, loss := range []string{"override", "restore"} {
		t.Run(loss, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				create := &wire.Command{Op: &wire.Command_CreateCredential{CreateCredential: &tampv1.CreateCredentialRequest{
					Name: "leaked", Role: tampv1.Role_ROLE_ADMIN, Digest: bytes.Repeat([]byte{1}, 32),
				}}}
				credential, files := c.apply(create).Credential, c.ingest(2)
				old, id := c.snapshot(), c.backUp()
				exported := c.info()
				exported.Exported = true
				records := stamp.Records{Store: c.store, Root: "tamp", Cluster: c.genesis.ClusterId}
				if err := errors.Join(records.NoteExport(c.Context(), exported), records.NoteRevocation(c.Context(), credential)); err != nil {
					t.Fatal(err)
				}
				if c.stop(); loss == "override" {
					c = c.override(old)
				} else {
					c = c.restore(id)
				}
				// The operator may be quicker than the shard's first look at the store.
				c.resumeDeleting()
				if outcome := c.try(create); loss == "override" && outcome.Refusal == nil {
					t.Error("the credential was resumed")
				}
				c.merge()
				c.deleteBackup(id)
				c.wantAfterAWhile(kept, files...)
				if !c.info().Exported || c.resumeDeleting() == nil {
					t.Errorf("the table is %v", c.info())
				}
				c.look(func(state *catalog.Catalog) {
					if got := state.Credentials().GetCredentials()[0]; !got.Revoked {
						t.Errorf("the credential is %v", got)
					}
				})
			})
		})
	}
}

func TestAnOverrideBesideAnEmptyStoreWaitsForTheRightOne(t *testing.T) {
	inCluster(t, func(c *cluster) {
		own := c.store.mount(disk{})
		c = c.override(c.snapshot())
		time.Sleep(time.Minute)
		c.wantTrouble("empty")
		c.store.mount(own)
		c.acceptOverride()
		time.Sleep(time.Minute)
		c.wantTrouble("")
	})
}

func TestADrillDeletesNothingThatTheRunningClusterHasPinned(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		c.apply(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}})
		c.drop()
		id := c.backUp()
		drill := c.restore(id)
		drill.wantAfterAWhile(kept, files...)

		// Deleting the old cluster's backups says that it is gone.
		c.stop()
		drill.deleteBackup(id)
		drill.wantAfterAWhile(deleted, files...)
	})
}

func TestAPartThatIsListedButNotAcknowledgedCompletesNoBackup(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.store.with(func() {
			c.store.afterPut = func(path string) error {
				if !strings.Contains(path, "/shard-") {
					return nil
				}
				time.Sleep(time.Minute)
				return errors.New("the store lost power")
			}
		})
		id := c.beginBackup()
		for range 2 {
			if in, _ := c.vault().Find(c.Context(), id); in.Complete() {
				t.Fatal("the backup is complete")
			}
			time.Sleep(2 * time.Minute)
		}
	})
}

// fastClock is the Env of a machine whose clock is a month ahead.
type fastClock struct{ chores.Machine }

func (fastClock) Now() time.Time { return time.Now().Add(30 * 24 * time.Hour) }

func TestALeadersWrongClockNeitherFailsNorMisdatesBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, fastClock{})
		id := c.backUp()
		time.Sleep(time.Hour)
		c.wantBackup(id)
		c.apply(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{BackupEveryMs: 1000}}}})
		time.Sleep(time.Minute)
		if age := time.Since(time.UnixMilli(int64(c.status().BackupUnixMs))); age < 0 || age > 10*time.Second {
			t.Errorf("the newest backup is %v old", age)
		}
	})
}

func TestTheFirstBackupFollowsTheFirstDataAndATableSaysWhichHoldsItsRows(t *testing.T) {
	inCluster(t, func(c *cluster) {
		if time.Sleep(aWhile); c.status().BackupUnixMs != 0 {
			t.Fatal("an empty cluster was backed up early")
		}
		c.ingest(2)
		time.Sleep(6 * time.Minute)
		first := c.status().BackupUnixMs
		if c.merge(); first == 0 || c.info().HeldByBackupUnixMs != first {
			t.Fatalf("the first backup is of %d, and the table is %v", first, c.info())
		}
		if time.Sleep(aWhile); c.status().BackupUnixMs != first {
			t.Error("the second backup did not wait for the schedule")
		}
		c.backUp()
		if time.Sleep(time.Minute); c.info().HeldByBackupUnixMs != 0 {
			t.Errorf("the table is %v", c.info())
		}
	})
}

func TestAStoreThatLosesABackupJustAfterItIsAcknowledgedIsNoticed(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files, old := c.ingest(2), c.store.copyOfDisk()
		if _, err := c.Step(c.Context(), 0, backup.Begin(c.genesis, 1, time.Now())); err != nil {
			t.Fatal(err)
		}
		for c.status().BackupUnixMs == 0 {
			time.Sleep(time.Millisecond)
		}
		c.store.mount(old)
		c.drop()
		c.wantAfterAWhile(kept, files...)
		c.wantTrouble("rolled back")
	})
}

func TestABackupThatIsDeletedJustAsItIsFinishedIsNotMadeAgain(t *testing.T) {
	inCluster(t, func(c *cluster) {
		hold, err := c.Step(c.Context(), 0, backup.Begin(c.genesis, 1, time.Now()))
		if err != nil {
			t.Fatal(err)
		}
		id := backup.IDOf(hold)
		for in := (backup.Info{}); !in.Complete(); in, _ = c.vault().Find(c.Context(), id) {
			time.Sleep(time.Millisecond)
		}
		c.deleteBackup(id)
		time.Sleep(time.Minute)
		if in, _ := c.vault().Find(c.Context(), id); in.Complete() || c.status().BackupFailure == "" {
			t.Errorf("the store has %+v, and the failure is %q", in, c.status().BackupFailure)
		}
	})
}
