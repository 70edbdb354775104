package shipper_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/salvage"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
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
	if got := c.Status(0).GetEarlierUploads(); got != uint64(len(paths)) {
		c.T.Errorf("status counts %d earlier uploads, want %d", got, len(paths))
	}
	salvager := salvage.Salvager{Env: chores.Machine{}, Shards: 1, Cluster: c}
	if _, err := salvager.EarlierUploads(c.T.Context(), true); err != nil {
		c.T.Fatal(err)
	}
	want(0, paths...)
}

// The original never sees the image, but finds that the store has lost links of its own.
func TestAClusterThatFindsARollbackKeepsWhatAnImageAcknowledged(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		c.Ingest(1)
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		earlier := c.Store.Copy()
		time.Sleep(20 * time.Second)
		asked, rolledBack := make(chan struct{}), make(chan struct{})
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb != "PUT" {
				return nil
			}
			c.Store.Before(nil)
			close(asked)
			<-rolledBack
			return onebox.ErrDown
		})
		<-asked
		image := c.Image().Start(c.T).Table("t")
		time.Sleep(time.Second)
		if !acknowledges(image, upload) {
			c.T.Error("setup: not acknowledged")
		}
		image.Stop()
		c.Store.Mount(earlier)
		close(rolledBack)
		c.Do(upload.Release)
		time.Sleep(aWhile)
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

// The original knows that it left no seal.
func TestAMoveWithNoSealKeepsEarlierUploads(t *testing.T) {
	old, next, moved := onebox.NewStore(), onebox.NewStore(), &tampv1.Store{Endpoint: "http://new.invalid"}
	o := onebox.Options{Shipper: noHints, Stores: map[string]*onebox.Store{onebox.Endpoint: old, moved.Endpoint: next}}
	inCluster(t, o, func(c onebox.Table) {
		c.Ingest(1)
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		next.Mount(old.Copy())
		old.Before(down)
		if _, err := c.Operator().Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: &tampv1.Settings{Store: moved}, OldStoreGone: true}); err != nil {
			c.T.Fatal(err)
		}
		c.Ask(upload.Release)
		time.Sleep(2 * aWhile)
		wantSparedIn(c, next, upload.Path)
	})
}
