package roster_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (c *cluster) confirmExport(watch *backup.ParentWatch) error {
	return watch.Confirm(c.Context(), chores.Machine{}, c.vault(), c.genesis, c.info())
}

// loseADrillsExport rolls the store back to just before a drill's export, and clears the drill away.
func (c *cluster) loseADrillsExport(id backup.ID) {
	drill := c.restore(id)
	time.Sleep(time.Minute + 100*time.Millisecond)
	before := c.store.copyOfDisk()
	drill.setExported(true)
	c.must(drill.confirmExport(new(backup.ParentWatch)))
	drill.stop()
	c.store.mount(before)
	c.deleteBackup(id)
}

func TestARollbackThatTakesADrillsExportIsNoticed(t *testing.T) {
	inCluster(t, func(c *cluster) {
		files := c.ingest(2)
		c.loseADrillsExport(c.backUp())
		c.merge()
		c.wantAfterAWhile(kept, files...)
		c.wantTrouble("rolled back")
	})
}

func TestADrillsExportIsRefusedBesideAStoppedCluster(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		c.stop()
		drill := c.restore(id).settled()
		drill.setExported(true)
		var watch backup.ParentWatch
		if err := drill.confirmExport(&watch); !errors.Is(err, backup.ErrSilentParent) {
			t.Fatalf("the export gave %v", err)
		}
		start(c.T, chores.Machine{}, c.store, c.genesis, c.snapshot()).settled()
		c.must(drill.confirmExport(&watch))
	})
}

func TestTheExportOfADrillsBackupNeedsItsParentToo(t *testing.T) {
	inCluster(t, func(c *cluster) {
		drill := c.restore(c.backUp()).settled()
		time.Sleep(time.Minute)
		id := drill.backUp()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.must(c.vault().ConfirmExport(c.Context(), chores.Machine{}, id))
		c.stop()
		if err := c.vault().ConfirmExport(c.Context(), chores.Machine{}, id); !errors.Is(err, backup.ErrUnconfirmed) {
			t.Errorf("beside a stopped parent the export gave %v", err)
		}
	})
}

func TestARestoredClusterWaitsForNoParentThatIsGoneAndNoticesALostRecord(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		c.stop()
		c = c.restore(id).settled()
		c.deleteBackup(id)
		c.setExported(true)
		var watch backup.ParentWatch
		began := time.Now()
		c.must(c.confirmExport(&watch))
		if waited := time.Since(began); waited != 0 {
			t.Errorf("the export waited %v", waited)
		}
		c.stop()
		if c.remove("exports/"); c.confirmExport(&watch) == nil {
			t.Error("the export succeeded with no record")
		}
	})
}

func TestTheExportOfADrillsDrillNeedsEveryForebear(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		drill := c.restore(id).settled()
		time.Sleep(time.Minute)
		second := drill.restore(drill.backUp()).settled()
		time.Sleep(time.Minute)
		second.setExported(true)
		var watch backup.ParentWatch
		c.must(second.confirmExport(&watch))
		c.stop()
		if err := second.confirmExport(&watch); !errors.Is(err, backup.ErrSilentParent) {
			t.Errorf("beside a stopped grandparent the export gave %v", err)
		}
		c.deleteBackup(id)
		c.must(second.confirmExport(&watch))
	})
}

func TestAnExportIsRefusedBeforeItsMarkThoughTheParentWasHeardJustNow(t *testing.T) {
	inCluster(t, func(c *cluster) {
		drill := c.restore(c.backUp()).settled()
		var watch backup.ParentWatch
		expect := func() error { return watch.Expect(c.Context(), chores.Machine{}, c.vault(), drill.genesis) }
		c.must(expect())
		c.stop()
		if err := expect(); !errors.Is(err, backup.ErrSilentParent) {
			t.Errorf("the export gave %v", err)
		}
	})
}

func TestADrillsExportsDoNotQueueForTheirParentsStamps(t *testing.T) {
	inCluster(t, func(c *cluster) {
		drill := c.restore(c.backUp()).settled()
		drill.setExported(true)
		var watch backup.ParentWatch
		var exports sync.WaitGroup
		for range 40 {
			time.Sleep(330 * time.Millisecond)
			exports.Go(func() {
				began := time.Now()
				err := errors.Join(watch.Expect(c.Context(), chores.Machine{}, c.vault(), drill.genesis), drill.confirmExport(&watch))
				// This is virtual time. Each of the two needs one stamp.
				if waited := time.Since(began); err != nil || waited > 10*time.Second {
					t.Errorf("an export took %v, and gave %v", waited, err)
				}
			})
		}
		exports.Wait()
	})
}

func TestNoExportIsConfirmedDuringAMovesLastLook(t *testing.T) {
	inCluster(t, func(c *cluster) {
		id := c.backUp()
		stepFence := func(count uint64) {
			c.apply(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreFence: count}}}})
		}
		stepFence(1)
		c.must(c.vault().ClaimForExport(c.Context(), id))
		if err := c.vault().ConfirmExport(c.Context(), chores.Machine{}, id); !errors.Is(err, backup.ErrUnconfirmed) {
			t.Errorf("the export gave %v", err)
		}
		records := stamp.Records{Store: c.store, Root: "tamp", Cluster: id.Cluster}
		if runs, err := records.StillRuns(c.Context(), chores.Machine{}, nil); !runs || err != nil {
			t.Errorf("the cluster passes for stopped: %v", err)
		}
		stepFence(2)
		c.must(c.vault().ConfirmExport(c.Context(), chores.Machine{}, id))
	})
}

func TestARestoredClusterNoticesARollbackThatTakesAnExportOfItsGoneParentsBackup(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.keepBackups(2)
		files, id, source := c.ingest(2), c.backUp(), c.backUp()
		c.stop()
		c = c.restore(source).settled()
		c.resumeDeleting()
		c.merge()
		time.Sleep(time.Minute + 100*time.Millisecond)
		before := c.store.copyOfDisk()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.must(c.vault().ConfirmExportBesideAGoneCluster(c.Context(), chores.Machine{}, id))
		c.store.mount(before)
		// Neither is exported now, so clearing away the old cluster's backups takes both.
		c.deleteBackup(id)
		c.deleteBackup(source)
		c.wantAfterAWhile(kept, files...)
		c.wantTrouble("rolled back")
	})
}

func TestAnExportOfAGoneParentsBackupFailsWhileItsHeirIsStopped(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.keepBackups(2)
		c.ingest(2)
		id, source := c.backUp(), c.backUp()
		c.stop()
		c = c.restore(source).settled()
		c.stop()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		confirm := func(alsoGone ...string) error {
			return c.vault().ConfirmExportBesideAGoneCluster(c.Context(), chores.Machine{}, id, alsoGone...)
		}
		if err := confirm(); !errors.Is(err, backup.ErrSilentRelative) {
			t.Errorf("the export gave %v", err)
		}
		c.must(confirm(tampv1.FormatClusterID(c.genesis.GetClusterId())))
		c.deleteBackup(source)
		if err := confirm(); !errors.Is(err, backup.ErrSilentRelative) {
			t.Errorf("once no backup knew of the heir, the export gave %v", err)
		}
	})
}

func TestAnExportOfAGoneClustersBackupNeedsNoDrillThatWasClearedAway(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.keepBackups(2)
		c.ingest(2)
		source := c.backUp()
		c.restore(source).settled().stop()
		id := c.backUp()
		c.deleteBackup(source)
		c.stop()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		c.must(c.vault().ConfirmExportBesideAGoneCluster(c.Context(), chores.Machine{}, id))
	})
}

func TestAnExportOfAGoneClustersBackupNeedsOnlyItsParentNamed(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.keepBackups(2)
		c.ingest(2)
		source := c.backUp()
		c.stop()
		c = c.restore(source).settled()
		id := c.backUp()
		c.stop()
		c.must(c.vault().ClaimForExport(c.Context(), id))
		confirm := func(alsoGone uint64) error {
			return c.vault().ConfirmExportBesideAGoneCluster(c.Context(), chores.Machine{}, id, tampv1.FormatClusterID(alsoGone))
		}
		if err := confirm(id.Cluster); !errors.Is(err, backup.ErrSilentRelative) {
			t.Errorf("with no word of the parent, the export gave %v", err)
		}
		c.must(confirm(source.Cluster))
	})
}
