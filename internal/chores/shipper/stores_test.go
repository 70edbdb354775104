package shipper_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
)

func TestAStoreThatIsEmptyForAWhileIsNotTakenForTheClustersOwn(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		files := c.Ingest(2)
		time.Sleep(10 * time.Second)
		own := c.Store.Mount(onebox.Disk{})
		time.Sleep(5 * time.Minute)
		wantTrouble(c, "empty")
		// The one link that was due went there before the look that found the store out.
		if written := c.Store.Mount(own); len(written) > 1 {
			t.Errorf("the wrong store was given %v", slices.Collect(maps.Keys(written)))
		}
		time.Sleep(aWhile)
		wantTrouble(c, "")
		wantRestorable(c, files...)
	})
}

func TestALinkThatLandsInAnotherStoreDoesNotMakeItTheRightOne(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		files, swapped := c.Ingest(1), make(chan onebox.Disk, 1)
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" {
				c.Store.Before(nil)
				swapped <- c.Store.Mount(onebox.Disk{})
			}
			return nil
		})
		time.Sleep(aWhile)
		wantTrouble(c, "empty")
		c.Store.Mount(<-swapped)
		time.Sleep(time.Minute)
		wantTrouble(c, "")
		wantRestorable(c, files...)
	})
}

func TestAStoreThatLosesOnlyItsChainGetsACheckpoint(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		inputs, output := c.Ingest(2), c.Merge()
		c.Store.Edit(func(d onebox.Disk) {
			maps.DeleteFunc(d, func(path string, _ []byte) bool { return strings.HasPrefix(path, "tamp/chain/") })
		})
		time.Sleep(aWhile)
		wantRestorable(c, output)
		c.WantFiles(deleted, inputs...)
	})
}

func TestARolledBackStoreKeepsWhatCameBackUntilTheLiveFilesAreThere(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		inputs := c.Ingest(2)
		time.Sleep(10 * time.Second)
		old, output := c.Store.Copy(), c.Merge()
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
		newer := c.Store.Mount(old)
		// Any write makes the sweep look again, and the inputs are orphans now.
		more := c.Ingest(1)
		time.Sleep(10 * aWhile)
		c.WantFiles(kept, inputs...)
		wantTrouble(c, "rolled back")
		wantPhase(c, chainstate.Open)
		wantRestorable(c, inputs...)
		c.Store.Edit(func(d onebox.Disk) { d[output] = newer[output] })
		time.Sleep(aWhile)
		wantRestorable(c, output, more[0])
		wantSpared(c, inputs...)
		c.WantFiles(kept, output, more[0])
	})
}

func TestGarbageStaysInAStoreThatIsRolledBackPastItsCondemnation(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		inputs := c.Ingest(2)
		time.Sleep(10 * time.Second)
		old, output := c.Store.Copy(), c.Merge()
		// The collector has found the output sound.
		c.Store.After(func(r onebox.Request) error {
			if r.Path == output {
				c.Store.After(nil)
				c.Store.Mount(old)
			}
			return nil
		})
		time.Sleep(aWhile)
		c.WantFiles(deleted, output)
		c.WantFiles(kept, inputs...)
	})
}

func TestATableWithAMissingFileLosesNoOrphan(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		inputs, output := c.Ingest(2), c.Merge()
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
		data := c.Store.Copy()[output]
		c.Store.Edit(func(d onebox.Disk) {
			delete(d, output)
			maps.Copy(d, onebox.Disk{inputs[0]: nil, inputs[1]: nil})
		})
		c.Ingest(1)
		time.Sleep(10 * aWhile)
		c.WantFiles(kept, inputs...)
		c.Store.Edit(func(d onebox.Disk) { d[output] = data })
		c.Ingest(1)
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
	})
}

func TestInputsStayWhileOnlyABackupNeedsTheirRowsAndItsFileIsMissing(t *testing.T) {
	inCluster(t, onebox.Options{Settings: &tampv1.Settings{DeleteDelayMs: 60_000}}, func(c onebox.Table) {
		inputs, output := c.Ingest(2), c.Merge()
		if _, err := backup.Create(c.T.Context(), chores.Machine{}, c, backup.Begin(c.Genesis.ClusterId, 1, time.Now())); err != nil {
			c.T.Fatal(err)
		}
		c.Drop()
		data := c.Store.Copy()[output]
		c.Store.Edit(func(d onebox.Disk) { delete(d, output) })
		time.Sleep(aWhile)
		c.WantFiles(kept, inputs...)
		c.Store.Edit(func(d onebox.Disk) { d[output] = data })
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
		c.WantFiles(kept, output)
	})
}

func TestABackupsLinksStayUntilItsDeletionIsSettled(t *testing.T) {
	o := onebox.Options{Settings: &tampv1.Settings{DeleteDelayMs: 1000}, Shipper: func(cfg *shipper.Config) { cfg.CheckpointLinks = 5 }}
	inCluster(t, o, func(c onebox.Table) {
		ctx := c.T.Context()
		c.Ingest(2)
		hold, err := backup.Create(ctx, chores.Machine{}, c, backup.Begin(c.Genesis.ClusterId, 1, time.Now()))
		if err != nil {
			c.T.Fatal(err)
		}
		var link string
		c.Look(c.Shard, func(state *catalog.Reader) { link = folderOf(c).Prefix() + chain.TagsOf(state)[0].Link })
		time.Sleep(aWhile)
		// Just after a link, so that the trimmer has its turn before the next one.
		for last := chainOf(c).SettledLink; chainOf(c).SettledLink == last; {
			time.Sleep(100 * time.Millisecond)
		}
		c.Store.Before(noWrites)
		if _, err := backup.Log(ctx, c, backup.Delete(backup.IDOf(hold), &tampv1.DeleteBackupRequest{})); err != nil {
			c.T.Fatal(err)
		}
		time.Sleep(aWhile)
		c.WantFiles(kept, link)
		c.Store.Before(nil)
		time.Sleep(aWhile)
		c.WantFiles(deleted, link)
	})
}

func TestInputsOfAMissingOutputStayUntilTheDropOfTheirRowsIsSettled(t *testing.T) {
	inCluster(t, onebox.Options{Settings: &tampv1.Settings{DeleteDelayMs: 10_000}}, func(c onebox.Table) {
		time.Sleep(10 * time.Second) // The first backup has none of these files.
		inputs, output := c.Ingest(2), c.Merge()
		c.Store.Edit(func(d onebox.Disk) { delete(d, output) })
		time.Sleep(aWhile)
		c.Store.Before(noWrites)
		c.Drop()
		time.Sleep(aWhile)
		wantRestorable(c, output)
		c.WantFiles(kept, inputs...)
		c.Store.Before(nil)
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
	})
}

func TestAStrangerUnderTheSameRootHoldsNothingAndLosesNothing(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		stranger := onebox.New(c.T, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: c.Store}}).Create("t")
		theirs := stranger.Ingest(2)
		stranger.Do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", DeletingPaused: new(true), Exported: new(true)}}})
		if _, err := backup.Create(c.T.Context(), chores.Machine{}, stranger, backup.Begin(stranger.Genesis.ClusterId, 1, time.Now())); err != nil {
			c.T.Fatal(err)
		}
		stranger.Stop()
		links := c.Store.Paths(folderOf(stranger).Prefix())
		c.Store.Edit(func(d onebox.Disk) {
			for _, path := range links {
				d[path] = []byte("rot")
			}
		})
		inputs := c.Ingest(2)
		c.Merge()
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
		c.WantFiles(kept, slices.Concat(theirs, links)...)
	})
}
