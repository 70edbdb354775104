package shipper_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/salvage"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func wantSpared(c onebox.Table, paths ...string) {
	c.T.Helper()
	wantSparedIn(c, c.Store, paths...)
}

// wantSparedIn checks that sweeps take a new orphan but not these, that status counts them, and that an operator can remove them.
func wantSparedIn(c onebox.Table, store *onebox.Store, paths ...string) {
	c.T.Helper()
	want := func(count int, paths ...string) {
		c.T.Helper()
		for _, path := range paths {
			if got := len(store.Paths(path)); got != count {
				c.T.Fatalf("the store has %d of %s, want %d", got, path, count)
			}
		}
	}
	orphan := c.Upload(c.Do(c.BeginIngest()), 1)
	store.Edit(func(d onebox.Disk) { d[orphan.Path] = []byte("orphan") })
	c.Do(orphan.Release)
	time.Sleep(aWhile)
	want(0, orphan.Path)
	want(1, paths...)
	if got := c.Status(c.Shard).GetEarlierUploads(); got != uint64(len(paths)) {
		c.T.Errorf("status counts %d earlier uploads, want %d", got, len(paths))
	}
	salvager := salvage.Salvager{Env: chores.Machine{}, Shards: c.Genesis.GetShards(), Cluster: c}
	if _, err := salvager.EarlierUploads(c.T.Context(), true); err != nil {
		c.T.Fatal(err)
	}
	want(0, paths...)
}

// cutOff leaves the cluster's shippers waiting for the store, which others can still reach. After the mending, shard 0 waits longest.
func cutOff(c onebox.Table) (mend func()) {
	first, mended := folderOf(c), make(chan struct{})
	first.Shard = 0
	c.Store.Before(func(r onebox.Request) error {
		if <-mended; strings.HasPrefix(r.Path, first.Prefix()) {
			time.Sleep(time.Minute)
		}
		return onebox.ErrDown
	})
	time.Sleep(aWhile)
	c.Store.Before(nil)
	return func() { close(mended) }
}

// commitInAnImageAndRollBack ends when the original, which has seen nothing of the image, reaches the store again.
func commitInAnImageAndRollBack(c onebox.Table, rolledBackBy time.Duration) onebox.Upload {
	c.T.Helper()
	upload := c.Upload(c.Do(c.BeginIngest()), 1)
	time.Sleep(aWhile)
	if err := chores.Settle(c.T.Context(), c, 0); err != nil {
		c.T.Fatal(err)
	}
	earlier := c.Store.Copy()
	time.Sleep(rolledBackBy)
	mend := cutOff(c)
	image := c.Image().Start(c.T).Table(c.Name)
	time.Sleep(20 * time.Second)
	if !acknowledges(image, upload) {
		c.T.Error("the image did not acknowledge the upload")
	}
	image.Stop()
	c.Store.Mount(earlier)
	mend()
	return upload
}

func inShard(c onebox.Table, shard uint32) onebox.Table {
	for c.Shard != shard {
		c = c.Create(c.Name + "t")
	}
	return c
}

// Only shard 0 finds that the store has lost links of its own, since the other is idle.
func TestAClusterThatFindsARollbackKeepsWhatAnImageAcknowledged(t *testing.T) {
	for shard := range uint32(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			inCluster(t, onebox.Options{Shards: 2}.WithoutStoreLease(), func(c onebox.Table) {
				c = inShard(c, shard)
				c.Ingest(1)
				upload := commitInAnImageAndRollBack(c, 20*time.Second)
				c.Do(upload.Release)
				time.Sleep(2 * aWhile)
				wantSpared(c, upload.Path)
			})
		})
	}
}

func TestAShardThatWasNotToldOfARollbackAsksBeforeItSweeps(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
		upload, other := c.Upload(c.Do(c.BeginIngest()), 1), 1-c.Shard
		step := &wire.ChainStep{Step: &wire.ChainStep_Rollback{Rollback: &wire.Rollback{Shard: other, Mark: 1}}}
		if _, err := chores.LogChain(c.T.Context(), c, other, step); err != nil {
			c.T.Fatal(err)
		}
		c.Do(upload.Release)
		time.Sleep(aWhile)
		wantSpared(c, upload.Path)
	})
}

// The other shard is told at once, so that it does not spare later uploads too.
func TestARollbackThatOnlyOneLookHasSeenCounts(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
		first := folderOf(inShard(c, 0)).Prefix()
		c = inShard(c, 1)
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		aside := c.Store.Copy()
		time.Sleep(20 * time.Second)
		synctest.Wait()
		swapOnce := func() onebox.Hook {
			swap := sync.OnceFunc(func() { aside = c.Store.Mount(aside) })
			return func(r onebox.Request) error {
				if r.Verb == "LIST" && r.Path == first {
					swap()
				}
				return nil
			}
		}
		c.Store.After(swapOnce())
		c.Store.Before(swapOnce())
		time.Sleep(aWhile)
		later := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Do(upload.Release)
		c.Do(later.Release)
		wantSpared(c, upload.Path)
	})
}

// The original has seen the image win, so this run is not like one with no image.
func TestALoserThatGoesOnKeepsWhatItsRivalAcknowledged(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		c.Ingest(1)
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		if err := chores.Settle(c.T.Context(), c, 0); err != nil {
			t.Fatal(err)
		}
		earlier, image := c.Store.Copy(), c.Image().Start(c.T).Table("t")
		time.Sleep(time.Second)
		if !acknowledges(image, upload) {
			c.T.Fatal("setup: not acknowledged")
		}
		time.Sleep(2 * time.Minute)
		wantPhase(c, chainstate.Lost)
		c.WantFiles(kept, upload.Path)
		image.Stop()
		c.Store.Mount(earlier)
		time.Sleep(2 * time.Minute)
		wantPhase(c, chainstate.Open)
		c.Ask(upload.Release)
		time.Sleep(aWhile)
		wantSpared(c, upload.Path)
	})
}

const secondStore = "http://new.invalid"

func withASecondStore(t *testing.T, test func(c onebox.Table, next *onebox.Store)) {
	t.Helper()
	stores := map[string]*onebox.Store{onebox.Endpoint: onebox.NewStore(), secondStore: onebox.NewStore()}
	inCluster(t, onebox.Options{Shipper: noHints, Stores: stores}, func(c onebox.Table) { test(c, stores[secondStore]) })
}

func moveWithNoSeal(c onebox.Table) {
	c.T.Helper()
	moved := &tampv1.Store{Endpoint: secondStore}
	if _, err := c.Operator().Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: moved}, OldStoreGone: true}); err != nil {
		c.T.Fatal(err)
	}
}

// The original knows that it left no seal.
func TestAMoveWithNoSealKeepsEarlierUploads(t *testing.T) {
	withASecondStore(t, func(c onebox.Table, next *onebox.Store) {
		c.Ingest(1)
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		next.Mount(c.Store.Copy())
		c.Store.Before(down)
		moveWithNoSeal(c)
		c.Ask(upload.Release)
		time.Sleep(2 * aWhile)
		wantSparedIn(c, next, upload.Path)
	})
}

func TestStatusTellsOfACopyThatWentOnInTheOldStoreUntilThatIsEmptied(t *testing.T) {
	withASecondStore(t, func(c onebox.Table, next *onebox.Store) {
		wantFork := func(in string) {
			time.Sleep(aWhile)
			if got := chainOf(c).GetForkedIn(); got != in {
				c.T.Errorf("status tells of a fork in %q, want %q", got, in)
			}
		}
		time.Sleep(aWhile)
		disks := c.Image()
		next.Mount(c.Store.Copy())
		c.Store.Before(noNotes)
		moveWithNoSeal(c)
		image := disks.Start(c.T)
		wantFork("")
		c.Store.Before(nil)
		wantFork(onebox.Endpoint)
		image.Stop()
		c.Stop()
		c = c.Image().Start(c.T).Table(c.Name)
		wantFork(onebox.Endpoint)
		c.Store.Mount(onebox.Disk{})
		wantFork("")
	})
}

func TestTheCopyThatStayedInTheOldStoreIsToldOfTheMoveUntilTheNoteIsDeleted(t *testing.T) {
	withASecondStore(t, func(c onebox.Table, next *onebox.Store) {
		wantLeftFor := func(of onebox.Table, want string) {
			time.Sleep(2 * time.Minute)
			if got := chainOf(of).GetLeftFor(); got != want {
				c.T.Errorf("status tells of a move to %q, want %q", got, want)
			}
		}
		time.Sleep(aWhile)
		disks := c.Image()
		next.Mount(c.Store.Copy())
		c.Store.Before(noNotes)
		moveWithNoSeal(c)
		image := disks.Start(c.T).Table(c.Name)
		wantLeftFor(image, "")
		c.Store.Before(nil)
		var movedTo string
		c.Look(0, func(state *catalog.Reader) { movedTo = state.ChainStore().GetEndpoint() })
		wantLeftFor(image, movedTo)
		notes := slices.DeleteFunc(c.Store.Paths(""), func(path string) bool { return !strings.Contains(path, "/left/") })
		// So the mover finds it if it comes back.
		next.Edit(func(d onebox.Disk) { d[notes[0]] = []byte("http://third.invalid") })
		wantLeftFor(c, "")
		c.Stop()
		c.Store.Delete(c.T.Context(), notes)
		wantLeftFor(image, "")
	})
}

func noNotes(r onebox.Request) error {
	if r.Verb == "PUT" && strings.Contains(r.Path, "/left/") {
		return onebox.ErrDown
	}
	return nil
}

func TestRemovingUploadsDeletesNoObjectThatOnlyLooksLikeOne(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		folder := upload.Path[:strings.LastIndex(upload.Path, "/")+1]
		foreign := []string{folder + "2026-report.csv", folder + "a26-notes.txt", folder + "1767366245000000-dump.parquet"}
		for _, path := range foreign {
			c.Store.Edit(func(d onebox.Disk) { d[path] = []byte("not Tamp's") })
		}
		for range 2 {
			c.Stop()
			c = c.Image().Start(c.T).Table(c.Name)
			time.Sleep(aWhile)
		}
		c.Do(upload.Release)
		salvager := salvage.Salvager{Env: chores.Machine{}, Shards: c.Genesis.GetShards(), Cluster: c}
		if _, err := salvager.EarlierUploads(c.T.Context(), true); err != nil {
			c.T.Fatal(err)
		}
		c.WantFiles(false, upload.Path)
		c.WantFiles(true, foreign...)
	})
}
