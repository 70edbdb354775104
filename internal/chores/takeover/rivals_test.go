package takeover_test

import (
	"context"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// deciding calls before as a move is about to name its new store.
type deciding struct {
	chores.Logger
	before func()
}

func (d deciding) Log(ctx context.Context, id uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	if commands[0].GetConfigure().GetSettings().GetStore() != nil {
		d.before()
	}
	return d.Logger.Log(ctx, id, commands...)
}

const otherStore = "http://new.invalid"

func withAnotherStore(t *testing.T, o onebox.Options, test func(c onebox.Table, old, other *onebox.Store)) {
	t.Helper()
	o.Stores = map[string]*onebox.Store{onebox.Endpoint: onebox.NewStore(), otherStore: onebox.NewStore()}
	inCluster(t, o, func(c onebox.Table) { test(c, c.Store, o.Stores[otherStore]) })
}

func inOtherStore() *tampv1.Settings {
	return &tampv1.Settings{Store: &tampv1.Store{Endpoint: otherStore}}
}

func down(onebox.Request) error { return onebox.ErrDown }

func latestOf(c onebox.Table) string { return fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId()) }

// interruptAMove has a store go down as the move is decided. It returns the disks of the moment before.
func interruptAMove(c onebox.Table, failing *onebox.Store) (before onebox.Image) {
	c.T.Helper()
	o := operatorOf(c.Cluster)
	o.Cluster = deciding{c.Cluster, func() {
		before = c.Image()
		failing.Before(down)
	}}
	if _, err := o.Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: inOtherStore()}); !strings.Contains(fmt.Sprint(err), "the move is decided") {
		c.T.Fatalf("the move gave %v", err)
	}
	return before
}

// Going on in the new store would leave two stores with no seal between them, and each would forget the other's revocations.
func TestAMoverThatLostTheOldStoreBeforeItsSealDoesNotTakeOverTheNew(t *testing.T) {
	withAnotherStore(t, onebox.Options{}, func(c onebox.Table, old, other *onebox.Store) {
		files := c.Ingest(1)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		image := interruptAMove(c, old)
		mover := c.Image()
		c.Stop()
		old.Before(nil)
		rival := image.Start(c.T).Table(c.Name)
		time.Sleep(aWhile)
		rival.Stop()
		c = mover.Start(c.T).Table(c.Name)
		time.Sleep(aWhile)
		if phase := c.Status(c.Shard).GetChain().GetPhase(); phase != chainstate.Lost {
			t.Fatalf("the mover is in %v", phase)
		}

		if _, err := operatorOf(c.Cluster).Takeover(c.T.Context(), consent); !strings.Contains(fmt.Sprint(err), "--moved-to "+onebox.Endpoint) {
			t.Fatalf("the takeover gave %v", err)
		}
		c.TakeOver(&tampv1.TakeoverRequest{AcceptDataLoss: true, MovedTo: onebox.Endpoint})
		wantLive(c, files...)
	})
}

func TestAnOverrideInTheMiddleOfAMoveLeavesANoteInTheOldStore(t *testing.T) {
	withAnotherStore(t, onebox.Options{}, func(c onebox.Table, old, other *onebox.Store) {
		c.Ingest(1)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		image := interruptAMove(c, old)
		// This stands in for an override.
		for shard := range c.Genesis.GetShards() {
			state, err := chores.AskChain(c.T.Context(), c.Cluster, shard)
			if err == nil {
				_, err = chores.LogChain(c.T.Context(), c.Cluster, shard, &wire.ChainStep{Tenure: state.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		old.Before(nil)
		c.TakeOver(consent)
		time.Sleep(aWhile)
		c.Stop()

		early := image.Start(c.T).Table(c.Name)
		time.Sleep(aWhile)
		if early.Status(c.Shard).GetChain().GetPhase() == chainstate.Open {
			t.Error("disks from before the move go on in the old store")
		}
	})
}

func TestAnInterruptedRestoreRefusesACopyOfTheBucketThatLacksAFile(t *testing.T) {
	withAnotherStore(t, onebox.Options{}, func(c onebox.Table, old, other *onebox.Store) {
		files := c.Ingest(1)
		time.Sleep(aWhile)
		c.Stop()
		partial := old.Copy()
		delete(partial, files[0])
		other.Mount(partial)

		restored := c.BeginRestore(latestOf(c))
		_, err := operatorOf(restored).Takeover(c.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true, MovedTo: otherStore})
		if !strings.Contains(fmt.Sprint(err), files[0]) {
			c.T.Errorf("the takeover gave %v, want a refusal that names %s", err, files[0])
		}
	})
}

func TestARestoreThatEndsAMoveGoesBackByTheSealedStoresHistory(t *testing.T) {
	withAnotherStore(t, onebox.Options{}, func(c onebox.Table, old, other *onebox.Store) {
		files := c.Ingest(1)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		files = append(files, c.Ingest(1)...)
		time.Sleep(time.Minute)
		at := time.Now()
		time.Sleep(time.Minute)
		// The copy gets the later files, and none of the later links.
		for _, path := range append(c.Ingest(1), files...) {
			other.Edit(func(d onebox.Disk) { d[path] = old.Copy()[path] })
		}
		interruptAMove(c, other)
		c.Stop()
		other.Before(nil)

		restored := c.Restore(fmt.Sprintf("%016x-at-%d", c.Genesis.GetClusterId(), at.UnixMilli()), &tampv1.TakeoverRequest{MovedTo: otherStore})
		wantLive(restored.Table(c.Name), files...)
	})
}

// The rehearsal is an image that reaches the real store only after it has moved.
func TestARehearsalsNoteDoesNotStopAnIdleShardOfAClusterThatGoesOn(t *testing.T) {
	withAnotherStore(t, onebox.Options{Shards: 2}, func(c onebox.Table, old, other *onebox.Store) {
		for c.Shard == 0 {
			c = c.Create(c.Name + "t")
		}
		files := c.Ingest(1)
		time.Sleep(10 * aWhile)
		other.Mount(old.Copy())
		rehearsal := c.Image().Start(c.T)
		_, err := operatorOf(rehearsal).Move(c.T.Context(), &tampv1.ConfigureRequest{Settings: inOtherStore(), OldStoreGone: true})
		must(c.T, err)
		time.Sleep(5 * aWhile)
		rehearsal.Stop()

		c.Stop()
		c = c.Image().Start(c.T).Table(c.Name)
		time.Sleep(aWhile)
		files = append(files, c.Ingest(1)...)
		time.Sleep(aWhile)
		c.Stop()
		wantLive(c.Restore(latestOf(c), &tampv1.TakeoverRequest{}).Table(c.Name), files...)
	})
}

// The head is in the rehearsal's past, and the takeover's backup would be from after its drops.
func TestATakeoverDoesNotBringARehearsalBackFromItsOwnBucket(t *testing.T) {
	withAnotherStore(t, onebox.Options{}, func(c onebox.Table, old, other *onebox.Store) {
		findCopied := func() {
			state, err := chores.AskChain(c.T.Context(), c, 0)
			must(c.T, err)
			_, err = chores.LogChain(c.T.Context(), c, 0, &wire.ChainStep{Tenure: state.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.Copy}})
			must(c.T, err)
		}
		c.Ingest(1)
		time.Sleep(aWhile)
		findCopied()
		other.Mount(old.Copy())
		c.TakeOver(&tampv1.TakeoverRequest{MovedTo: otherStore})
		c.PauseDeleting(false)
		c.Drop()
		findCopied()
		_, err := operatorOf(c.Cluster).Takeover(c.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true, MovedTo: onebox.Endpoint})
		if !strings.Contains(fmt.Sprint(err), "a copy of this cluster may still need it") {
			c.T.Errorf("the takeover gave %v", err)
		}
	})
}

// A settled ingest is no longer remembered, so no salvage would bring it back.
func TestAMoverDoesNotAdoptARestoreThatLacksWhatItHasSettled(t *testing.T) {
	withAnotherStore(t, onebox.Options{}, func(c onebox.Table, old, other *onebox.Store) {
		files := c.Ingest(1)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		late := c.Ingest(1)[0]
		other.Edit(func(d onebox.Disk) { d[late] = old.Copy()[late] })
		interruptAMove(c, other)
		mover := c.Image()
		c.Stop()
		other.Before(nil)
		old.Before(down)
		c.Restore(latestOf(c), &tampv1.TakeoverRequest{MovedTo: otherStore, GiveUpCommits: true}).Stop()
		old.Before(nil)
		c = mover.Start(c.T).Table(c.Name)
		time.Sleep(aWhile)

		for _, req := range []*tampv1.TakeoverRequest{consent, {AcceptDataLoss: true, AllowMissing: true}} {
			if _, err := operatorOf(c.Cluster).Takeover(c.T.Context(), req); !strings.Contains(fmt.Sprint(err), "no salvage") {
				wantLive(c, append(files, late)...)
				c.T.Fatalf("the takeover gave %v", err)
			}
		}
		c.TakeOver(&tampv1.TakeoverRequest{MovedTo: onebox.Endpoint, OldStoreGone: true})
		wantLive(c, append(files, late, c.Ingest(1)[0])...)
	})
}

// holdNextLink returns once the first link of a turn is on its way to a store.
func holdNextLink(store *onebox.Store) (release func()) {
	sent, released := make(chan struct{}), make(chan struct{})
	store.Before(func(r onebox.Request) error {
		if r.Verb == "PUT" && strings.HasSuffix(r.Path, "-00000001") {
			store.Before(nil)
			close(sent)
			<-released
		}
		return nil
	})
	<-sent
	return sync.OnceFunc(func() { close(released) })
}

// The rival reads the head before the seal lands, and its first link lands after the operator has followed that.
func TestARivalThatBeatsASealStopsAndPointsToTheOtherStore(t *testing.T) {
	beatASeal(t, onebox.Options{}, false)
}

// A look lists the store only from the shard's checkpoint on, which is then above the seal.
func TestARivalThatBeatsASealWithACheckpointStopsToo(t *testing.T) {
	// The rival would give up its link while the takeover waited out a store lease.
	beatASeal(t, onebox.Options{}.WithoutStoreLease(), true)
}

func beatASeal(t *testing.T, options onebox.Options, withCheckpoint bool) {
	withAnotherStore(t, options, func(c onebox.Table, old, other *onebox.Store) {
		c.Ingest(1)
		time.Sleep(aWhile)
		other.Mount(old.Copy())
		image := interruptAMove(c, old)
		seal := holdNextLink(old)
		// A shard that finds the checkpoints damaged writes a whole one with its first link.
		sound := onebox.Disk{}
		old.Edit(func(d onebox.Disk) {
			for path, data := range d {
				if withCheckpoint && strings.HasSuffix(path, ".checkpoint") {
					sound[path], d[path] = data, []byte("damaged")
				}
			}
		})
		rival := image.Start(c.T).Table(c.Name)
		rivalsLink := holdNextLink(old)
		defer rivalsLink()
		old.Edit(func(d onebox.Disk) { maps.Copy(d, sound) })
		seal()
		synctest.Wait()
		c.Stop()

		wantAdviceToFollow := func(restored *onebox.Cluster) {
			if _, err := operatorOf(restored).Takeover(c.T.Context(), consent); !strings.Contains(fmt.Sprint(err), "Add --moved-to") {
				c.T.Fatalf("the takeover gave %v", err)
			}
		}
		restored := c.BeginRestore(latestOf(c))
		wantAdviceToFollow(restored)
		restored.TakeOver(&tampv1.TakeoverRequest{AcceptDataLoss: true, MovedTo: otherStore})
		rivalsLink()
		time.Sleep(aWhile)
		if phase := rival.Status(0).GetChain().GetPhase(); phase != chainstate.AwaitingTakeover {
			c.T.Errorf("the rival is in %v", phase)
		}
		rival.Stop()
		wantAdviceToFollow(c.BeginRestore(latestOf(c)))
	})
}
