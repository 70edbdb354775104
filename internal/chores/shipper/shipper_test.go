package shipper_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	kept, deleted = true, false
	// Long enough for garbage to be condemned, settled and deleted, and for a sweep of the whole folder.
	aWhile = 2 * time.Minute
)

// inCluster runs a test in a bubble, with a table named "t".
func inCluster(t *testing.T, o onebox.Options, test func(onebox.Table)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(onebox.New(t, o).Create("t")) })
}

func down(onebox.Request) error { return onebox.ErrDown }

var noWrites = onebox.NoWrites

func folderOf(c onebox.Table) chain.Folder {
	return chain.Folder{Env: chores.Machine{}, Store: c.Store, Root: "tamp", ID: c.Genesis.ClusterId, Shard: c.Shard}
}

// restorable returns the table's files at the head of its chain.
func restorable(c onebox.Table) (paths []string) {
	c.T.Helper()
	state, _, err := folderOf(c).LoadHead(c.T.Context())
	if err != nil || state == nil {
		c.T.Fatalf("the chain has no head: %v", err)
	}
	if table := state.Reader().Table(c.Name); table != nil {
		for f := range listing.Files(table.Image()) {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

func wantRestorable(c onebox.Table, want ...string) {
	c.T.Helper()
	if got := restorable(c); !slices.Equal(got, want) {
		c.T.Fatalf("the chain's head has %v, want %v. The shard says %v", got, want, chainOf(c))
	}
}

func chainOf(c onebox.Table) *tampv1.ChainStatus { return c.Status(c.Shard).GetChain() }

func wantPhase(c onebox.Table, phase tampv1.ChainPhase) {
	c.T.Helper()
	if got := chainOf(c); got.Phase != phase {
		c.T.Fatalf("the shard says %v, want %v", got, phase)
	}
}

func wantTrouble(c onebox.Table, text string) {
	c.T.Helper()
	if got := chainOf(c).Trouble; !strings.Contains(got, text) || text == "" && got != "" {
		c.T.Fatalf("the shard's trouble is %q, want %q", got, text)
	}
}

func TestEveryCommitIsInTheStoreWithinTenSecondsThroughChangesOfLeader(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3}, func(c onebox.Table) {
		var files []string
		for i := range 12 {
			files = append(files, c.Ingest(2)...)
			if i%3 == 1 {
				leader := c.Leader(0)
				c.Crash(leader)
				time.Sleep(time.Duration(i) * 100 * time.Millisecond)
				c.Replace(leader)
			}
			time.Sleep(10 * time.Second)
			wantRestorable(c, files...)
		}
	})
}

func TestCommitsGoOnWhileTheStoreIsDownAndStatusSaysHowMuchIsNotThere(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		inputs := c.Ingest(2)
		time.Sleep(10 * time.Second)
		c.Store.Before(down)
		output := c.Merge()
		time.Sleep(10 * time.Second)
		if got := chainOf(c); got.UnsettledMs < 9900 || got.UnsettledMs > 10_100 || got.UnsettledBytes == 0 || !got.Late {
			t.Errorf("10 s after a commit, the shard says %v", got)
		}
		wantTrouble(c, "down")
		if err := chores.Settle(c.T.Context(), c, 0); err == nil || !strings.Contains(err.Error(), "down") {
			t.Errorf("a promise gave %v", err)
		}
		c.Store.Requests()
		time.Sleep(time.Minute)
		if requests := c.Store.Requests(); len(requests) > 60 {
			t.Errorf("in a minute, a store that is down gets %v", requests)
		}
		c.Store.Before(nil)
		time.Sleep(10 * time.Second)
		wantRestorable(c, output)
		if got := chainOf(c); got.Trouble != "" || got.Late {
			t.Errorf("with the store back, the shard says %v", got)
		}
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
	})
}

func TestAPromiseIsShippedAtOnce(t *testing.T) {
	inCluster(t, onebox.Options{Settings: &tampv1.Settings{ShipEveryMs: 60_000}}, func(c onebox.Table) {
		files, began := c.Ingest(1), time.Now()
		if err := chores.Settle(c.T.Context(), c, 0); err != nil || time.Since(began) > 300*time.Millisecond {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		wantRestorable(c, files...)
	})
}

func TestWhileMergesGoOnOnlyMuchGarbageGetsALinkBeforeItsTime(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2, Settings: &tampv1.Settings{ShipEveryMs: 60_000}}, func(c onebox.Table) {
		for c.Shard == 0 {
			c = c.Create(c.Name + "t")
		}
		first := c.Ingest(1)
		for _, state := range []bool{kept, deleted} {
			for range 200 {
				c.Ingest(1)
				c.Merge()
				time.Sleep(50 * time.Millisecond)
			}
			c.WantFiles(state, first...)
		}
	})
}

func TestAWriteWhoseAnswerIsLostDoesNoHarm(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: func(cfg *shipper.Config) { cfg.CheckpointLinks = 3 }}, func(c onebox.Table) {
		var files []string
		for range 10 {
			failed := map[string]bool{}
			c.Store.After(func(r onebox.Request) (err error) {
				c.Store.Edit(func(onebox.Disk) {
					if r.Verb == "PUT" && !failed[r.Path] {
						failed[r.Path], err = true, onebox.ErrDown
					}
				})
				return err
			})
			files = append(files, c.Ingest(1)...)
			time.Sleep(10 * time.Second)
			wantRestorable(c, files...)
		}
		wantPhase(c, chainstate.Open)
	})
}

func TestAnIdleClusterMakesUnderOneAndAHalfRequestsASecond(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 24}, func(c onebox.Table) {
		for i := range 100 {
			c.Create(fmt.Sprint("t", i)).Ingest(1)
		}
		time.Sleep(time.Minute)
		c.Store.Requests()
		const window = 2 * time.Minute
		time.Sleep(window)
		requests := slices.DeleteFunc(c.Store.Requests(), func(r onebox.Request) bool {
			return r.Verb == "LIST" && len(strings.Split(r.Path, "/")[1]) == 8 // A sweep of an incarnation's folder.
		})
		if rate := float64(len(requests)) / window.Seconds(); rate >= 1.5 || rate < 0.9 {
			t.Errorf("%.2f requests a second: %v", rate, requests)
		}
	})
}

func TestTheChainStaysShortAndTheDelayStaysRestorable(t *testing.T) {
	o := onebox.Options{Settings: &tampv1.Settings{DeleteDelayMs: 60_000}, Shipper: func(cfg *shipper.Config) { cfg.CheckpointLinks = 5 }}
	inCluster(t, o, func(c onebox.Table) {
		var links []chain.Name
		for range 40 {
			time.Sleep(5 * time.Second)
			links = append(links, chain.Name(chainOf(c).SettledLink))
			oldest := links[max(0, len(links)-11)]
			if _, _, err := folderOf(c).Load(c.T.Context(), oldest); err != nil {
				t.Fatalf("a link of the last minute does not load: %v", err)
			}
		}
		c.WantFiles(deleted, folderOf(c).Prefix()+string(links[0]), folderOf(c).Prefix()+string(links[9]))
		if head, err := folderOf(c).Head(c.T.Context()); err != nil || len(head.Path.Links()) > 7 {
			t.Errorf("a restore would replay %v, %v", head.Path.Links(), err)
		}
	})
}

func TestLinksGoOnWhileACheckpointIsWritten(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: func(cfg *shipper.Config) { cfg.CheckpointLinks = 2 }}, func(c onebox.Table) {
		ctx, release := context.WithCancel(c.T.Context())
		defer release()
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && strings.Contains(r.Path, ".piece") {
				<-ctx.Done()
			}
			return nil
		})
		time.Sleep(time.Minute)
		files := c.Ingest(1)
		time.Sleep(10 * time.Second)
		wantRestorable(c, files...)
	})
}

func TestAStrayOrDamagedObjectIsReportedAndStopsNothing(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		inputs, prefix := c.Ingest(2), folderOf(c).Prefix()
		time.Sleep(20 * time.Second)
		c.Store.Edit(func(d onebox.Disk) { d[prefix+"notes.txt"] = nil })
		damaged := prefix + chainOf(c).SettledLink
		time.Sleep(10 * time.Second)
		c.Store.Edit(func(d onebox.Disk) { d[damaged] = d[damaged][:10] })
		output := c.Merge()
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
		c.WantFiles(kept, prefix+"notes.txt")
		wantRestorable(c, output)
		if got := chainOf(c).Faults; len(got) != 1 || !strings.Contains(got[0], "notes.txt") {
			t.Errorf("status reports %q", got)
		}
	})
}

func TestAFullStoreIsEmptiedByDeletingAndThenTakesLeasesAgain(t *testing.T) {
	inCluster(t, onebox.Options{Settings: &tampv1.Settings{DeleteDelayMs: 600_000}}, func(c onebox.Table) {
		time.Sleep(10 * time.Second)
		inputs, output := c.Ingest(100), c.Merge()
		c.Store.Fill()
		time.Sleep(time.Minute)
		if refusal := c.Ask(c.BeginIngest()).GetRefusal(); !chainOf(c).StoreFull || !strings.Contains(refusal.GetReason(), "full") {
			t.Fatalf("the shard says %v, and an ingest got %v", chainOf(c), refusal)
		}
		wantRestorable(c, output)
		// Only the first backup could still hold the inputs, and it came after the merge.
		time.Sleep(10 * time.Minute)
		c.WantFiles(deleted, inputs...)
		c.Ingest(1)
	})
}

func TestACommitJustAfterAColdStartIsSavedWithinTenSeconds(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		time.Sleep(aWhile)
		image := c.Image()
		c.Stop()
		c = image.Start(c.T).Table(c.Name)
		files := c.Ingest(1)
		time.Sleep(9 * time.Second)
		wantRestorable(c, files...)
	})
}
