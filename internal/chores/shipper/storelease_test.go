package shipper_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const storeLease = 30 * time.Second

// lists reports whether any replica would list the table now.
func lists(c onebox.Table) (would bool) {
	eachMember(c, func(member uint64) {
		c.On(member, c.Shard, func(s *shard.Shard) {
			state := s.Readable()
			would = would || state.Reader().RefuseRead() == nil && state.Reader().RefuseIfStale() == nil
		})
	})
	return would
}

// servesFor returns how long the table goes on being listed, up to a minute.
func servesFor(c onebox.Table) time.Duration {
	began := time.Now()
	for lists(c) && time.Since(began) < time.Minute {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began)
}

func wantService(c onebox.Table, during time.Duration) {
	c.T.Helper()
	wantReads(c, during)
	c.Ingest(1)
}

func wantReads(c onebox.Table, during time.Duration) {
	c.T.Helper()
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		eachMember(c, func(member uint64) {
			c.On(member, c.Shard, func(s *shard.Shard) {
				if refusal := s.Readable().Reader().RefuseIfStale(); refusal != nil {
					c.T.Fatalf("member %d refuses a listing: %v", member, refusal)
				}
			})
		})
	}
}

func setStoreLease(c onebox.Table, length time.Duration) {
	c.T.Helper()
	change := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreLeaseMs: new(uint64(length.Milliseconds()))}}
	c.Do(&wire.Command{Op: &wire.Command_Configure{Configure: change}})
}

// beginRestore starts a restore that has the store, and returns a function that waits for its takeover.
func beginRestore(c onebox.Table) (restored onebox.Table, await func()) {
	restored = c.BeginRestoreIn(onebox.Endpoint, fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId())).Table(c.Name)
	done := make(chan error, 1)
	go func() {
		_, err := restored.Operator().Takeover(c.T.Context(), &tampv1.TakeoverRequest{AcceptDataLoss: true})
		done <- err
	}()
	return restored, func() {
		if err := <-done; err != nil {
			c.T.Fatal(err)
		}
	}
}

// wantNoOverlap has a restore succeed a cluster that runs on, and fails if that one serves once the restore does.
func wantNoOverlap(old onebox.Table) (waited time.Duration) {
	old.T.Helper()
	restored, await := beginRestore(old)
	began := time.Now()
	for !lists(restored) {
		if time.Sleep(50 * time.Millisecond); time.Since(began) > time.Hour {
			old.T.Fatalf("the restore does not serve: %v", chainOf(restored))
		}
	}
	waited = time.Since(began)
	wantNoService(old, time.Minute)
	await()
	restored.Ingest(1)
	return waited
}

// withAWorker gives every member of the first cluster a worker that reaches the store.
func withAWorker(o onebox.Options, first *atomic.Pointer[onebox.Cluster]) onebox.Options {
	o.Lookout = func(_ uint64, l *shipper.Lookout) {
		l.Helpers = func() []shipper.Looker {
			if c := first.Load(); c != nil {
				return []shipper.Looker{c.LookAtStore}
			}
			return nil
		}
	}
	return o
}

func TestAClusterThatIsCutOffHasStoppedBeforeItsSuccessorServes(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3, Shards: 4}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		c.CutOff(true)
		wantNoOverlap(c)
		if acknowledges(c, upload) {
			c.T.Error("it acknowledged a commit")
		}
		if why := c.Try(c.T.Context(), c.Shard, c.BeginIngest()).GetRefusal().GetReason(); !strings.Contains(why, "the store lease has ended") || !strings.Contains(why, onebox.ErrDown.Error()) {
			c.T.Errorf("a writer hears %q", why)
		}
	})
}

// To the original, the store is only down. To the restore, which cannot reach it, the original is gone.
func TestAClusterThatNobodyReachesAcknowledgesNoChangeAfterARestore(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Ingest(1)
		time.Sleep(aWhile)
		c.CutOff(true)
		c.Restore(fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId()), &tampv1.TakeoverRequest{})
		drop := &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: c.Name, Id: c.Info().GetId()}}}
		if outcome := c.Try(c.T.Context(), c.Shard, drop); outcome.GetRefusal() == nil || c.Info().GetFiles() != 1 {
			c.T.Errorf("a drop gave %v", outcome)
		}
	})
}

func TestAWorkersLooksKeepAClusterServingUntilItHasASuccessor(t *testing.T) {
	var first atomic.Pointer[onebox.Cluster]
	inCluster(t, withAWorker(onebox.Options{Members: 3, Shards: 4}, &first), func(c onebox.Table) {
		first.Store(c.Cluster)
		time.Sleep(aWhile)
		c.CutOff(true)
		wantService(c, 5*time.Minute)
		wantNoOverlap(c)
	})
}

// The other shards' folders show nothing, so only the notice can tell this shard.
func TestASuccessorInOneShardEndsTheLeaseThatOtherShardsLooksRenew(t *testing.T) {
	var first atomic.Pointer[onebox.Cluster]
	inCluster(t, withAWorker(onebox.Options{Shards: 24}, &first), func(c onebox.Table) {
		first.Store(c.Cluster)
		time.Sleep(aWhile)
		c.CutOff(true)
		time.Sleep(time.Minute)
		restored := c.BeginRestoreIn(onebox.Endpoint, fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId())).Table(c.Name)
		// No other shard of the restore can save anything.
		mine, notices := folderOf(c).Prefix(), folderOf(c).NoticesRange().GetPrefix()
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && !strings.HasPrefix(r.Path, mine) && !strings.HasPrefix(r.Path, notices) {
				return onebox.ErrDown
			}
			return nil
		})
		restored.TakeOver(&tampv1.TakeoverRequest{})
		if !lists(restored) {
			c.T.Fatalf("the restore does not serve: %v", chainOf(restored))
		}
		wantNoService(c, time.Minute)
	})
}

func TestOneMembersLooksKeepAllServing(t *testing.T) {
	var only atomic.Uint64
	options := onebox.Options{Members: 3, Shards: 4, LacksStore: func(member uint64) bool { return only.Load() != 0 && member != only.Load() }}
	inCluster(t, options, func(c onebox.Table) {
		for member := range uint64(3) {
			only.Store(member + 1)
			wantReads(c, 2*time.Minute)
			c.Ingest(1)
			// The balancer would have that member lead, so that the write is saved.
			c.On(c.Leader(c.Shard), c.Shard, func(s *shard.Shard) { s.HandOver(member + 1) })
			wantService(c, 10*time.Second)
			time.Sleep(aWhile)
		}
	})
}

func TestABrownoutStopsNothing(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3, Shards: 4}, func(c onebox.Table) {
		for i := range 8 {
			time.Sleep(storeLease + time.Duration(i)*1300*time.Millisecond)
			c.Store.Before(down)
			wantService(c, 16*time.Second)
			c.Store.Before(nil)
		}
		time.Sleep(storeLease)
		c.Store.Before(takes(4 * time.Second))
		wantService(c, 3*time.Minute)
		c.Store.Before(nil)
		time.Sleep(time.Minute)
	})
}

func TestAnEmptyOrRolledBackStoreEndsTheLeaseAtOnce(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3, Shards: 4, Settings: &tampv1.Settings{StoreLeaseMs: new(uint64(3_600_000))}}, func(c onebox.Table) {
		earlier := c.Store.Copy()
		empty := inShard(c, (c.Shard+1)%4) // Its shard misses no file in any store.
		for _, wrong := range []onebox.Disk{{}, earlier} {
			c.Ingest(1)
			time.Sleep(time.Minute)
			right := c.Store.Mount(wrong)
			// Shard 0 looks every 5 s.
			if served := servesFor(c); served > 6*time.Second {
				c.T.Errorf("it served for %v beside the wrong store", served)
			}
			wantNoService(empty, time.Minute)
			wantNoService(c, time.Minute)
			if why := chainOf(c).GetNoStoreLease(); !strings.Contains(why, "empty, rolled back or another store") {
				c.T.Errorf("status says %q", why)
			}
			c.Store.Mount(right)
			time.Sleep(12 * time.Second)
			wantService(c, time.Minute)
		}
	})
}

func TestLeasesAndPinsStandStillWithoutTheStoreLease(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3, Settings: &tampv1.Settings{LeaseMs: 40_000, MaxPinMs: 60_000}}, func(c onebox.Table) {
		c.Ingest(2)
		result, upload := c.BeginMerge(), c.Upload(c.Do(c.BeginIngest()), 1)
		pin := c.Do(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: c.Name}}})
		c.Store.Before(down)
		servesFor(c)
		// Entries that need no lease go on being logged, and a new leader takes over.
		for i := range 3000 {
			if time.Sleep(510 * time.Millisecond); i == 1000 {
				c.On(c.Leader(0), 0, func(s *shard.Shard) { s.HandOver(0) })
			}
			c.Try(c.T.Context(), 0, &wire.Command{Op: &wire.Command_Chain{Chain: &wire.ChainStep{Step: &wire.ChainStep_Ask{Ask: true}}}})
		}
		c.Store.Before(nil)
		time.Sleep(3 * time.Second)
		if !acknowledges(c, upload) || !acknowledges(c, result) {
			c.T.Error("a result was lost")
		}
		if renewed := c.Do(&wire.Command{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: pin.GetLease().GetToken()}}}); renewed.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_LATE {
			c.T.Errorf("the pin has ended: %v", renewed)
		}
	})
}

func TestTheStoreLeaseEndsByWhicheverClockSaysSoFirst(t *testing.T) {
	for name, change := range map[string]func(was, now outbox.Instant) outbox.Instant{
		"the monotonic clock stands still, as in a suspended machine": func(was, now outbox.Instant) outbox.Instant {
			return outbox.Instant{Monotonic: was.Monotonic, Wall: now.Wall}
		},
		"the wall clock is set back": func(_, now outbox.Instant) outbox.Instant {
			return outbox.Instant{Monotonic: now.Monotonic, Wall: now.Wall - time.Hour}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var since atomic.Pointer[outbox.Instant]
			var clock func() outbox.Instant
			options := onebox.Options{Lookout: func(_ uint64, l *shipper.Lookout) {
				clock = l.Clock
				l.Clock = func() outbox.Instant {
					if was := since.Load(); was != nil {
						return change(*was, clock())
					}
					return clock()
				}
			}}
			inCluster(t, options, func(c onebox.Table) {
				c.Store.Before(down)
				since.Store(new(clock()))
				if served := servesFor(c); served > storeLease || served < storeLease/2 {
					c.T.Errorf("it served for %v", served)
				}
			})
		})
	}
}

func TestAnAnswerWaitsIfTheLeaseEndsAfterItsRequestWasTaken(t *testing.T) {
	// So many more readings of the clock show the right time. The first is made as the request is taken.
	var readings atomic.Int64
	readings.Store(1 << 60)
	options := onebox.Options{Lookout: func(_ uint64, l *shipper.Lookout) {
		clock := l.Clock
		l.Clock = func() outbox.Instant {
			now := clock()
			if readings.Add(-1) < 0 {
				now.Wall += time.Hour
			}
			return now
		}
	}}
	inCluster(t, options, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Store.Before(down)
		time.Sleep(7 * time.Millisecond) // Nothing else reads the clock at this instant.
		readings.Store(1)
		answer := make(chan *wire.Outcome, 1)
		go func() { answer <- c.Try(context.WithoutCancel(c.T.Context()), c.Shard, upload.Commit) }()
		if time.Sleep(time.Minute); len(answer) > 0 || c.Info().GetFiles() != 1 {
			c.T.Errorf("there are %d answers, and %d files", len(answer), c.Info().GetFiles())
		}
		c.Store.Before(nil)
		if outcome := <-answer; outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
			c.T.Errorf("the writer heard %v", outcome)
		}
	})
}

func TestALongerLeaseCountsOnlyOnceTheChainHasIt(t *testing.T) {
	for _, saved := range []bool{false, true} {
		t.Run(fmt.Sprint("saved: ", saved), func(t *testing.T) {
			inCluster(t, onebox.Options{}, func(c onebox.Table) {
				time.Sleep(time.Minute)
				c.CutOff(!saved)
				setStoreLease(c, 5*time.Minute)
				time.Sleep(time.Second)
				c.CutOff(true)
				if waited := wantNoOverlap(c); waited > 5*time.Minute != saved {
					c.T.Errorf("the restore waited for %v", waited)
				}
			})
		})
	}
}

func TestAShorterLeaseCountsAtOnce(t *testing.T) {
	inCluster(t, onebox.Options{Settings: &tampv1.Settings{StoreLeaseMs: new(uint64(600_000))}}, func(c onebox.Table) {
		setStoreLease(c, 2*time.Second)
		time.Sleep(time.Second)
		c.CutOff(true)
		if served := servesFor(c); served > 2*time.Second {
			c.T.Errorf("it served for %v", served)
		}
	})
}

// The second restore finds a chain whose lease is short, and the first cluster still holds its long one.
func TestARestoreOfARestoreWaitsForTheClusterBeforeBoth(t *testing.T) {
	inCluster(t, onebox.Options{Settings: &tampv1.Settings{StoreLeaseMs: new(uint64(600_000))}}, func(c onebox.Table) {
		time.Sleep(time.Minute)
		c.CutOff(true)
		between := c.BeginRestoreIn(onebox.Endpoint, fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId())).Table(c.Name)
		brief, cancel := context.WithTimeout(c.T.Context(), time.Minute)
		defer cancel()
		if _, err := between.Operator().Takeover(brief, &tampv1.TakeoverRequest{AcceptDataLoss: true}); err == nil || !chainOf(between).GetAwaitsPredecessor() {
			c.T.Fatalf("the restore did not wait: %v", chainOf(between))
		}
		setStoreLease(between, time.Second)
		time.Sleep(10 * time.Second)
		between.Stop()
		wantNoOverlap(c)
	})
}

func TestTheLeaseCanBeTurnedOffAndOnWhileTheStoreIsDown(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		c.Store.Before(down)
		time.Sleep(storeLease)
		wantNoService(c, 5*time.Second)
		setStoreLease(c, 0)
		time.Sleep(time.Second)
		wantService(c, 2*time.Minute)
		setStoreLease(c, time.Hour)
		time.Sleep(time.Second)
		wantNoService(c, 5*time.Second)
	})
}

func TestAClusterWithoutItsLeaseCanMoveToACopyOfItsStore(t *testing.T) {
	withASecondStore(t, func(c onebox.Table, next *onebox.Store) {
		c.Ingest(1)
		time.Sleep(aWhile)
		next.Mount(c.Store.Copy())
		c.Store.Before(down)
		time.Sleep(storeLease)
		wantNoService(c, time.Second)
		moveWithNoSeal(c)
		time.Sleep(time.Second)
		wantService(c, time.Minute)
	})
}

func TestThereIsNoStoreLeaseBelowLevel5(t *testing.T) {
	inCluster(t, onebox.Options{Level: wire.Level4}, func(c onebox.Table) {
		c.Store.Before(down)
		wantService(c, 2*time.Minute)
	})
}

func TestAStrayWithALinksNameEndsNoLease(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3, Shards: 2}, func(c onebox.Table) {
		c.Store.Edit(func(d onebox.Disk) {
			for id := range uint32(2) {
				d[folderOf(c).OfShard(id).Prefix()+"0000000000000fff-0000000000000001-00000001"] = []byte("not a link")
			}
		})
		wantService(c, 2*time.Minute)
	})
}

func TestTheLeaseCostsAnIdleClusterTwoListingsInTenSeconds(t *testing.T) {
	inCluster(t, onebox.Options{Members: 5, Shards: 24}, func(c onebox.Table) {
		time.Sleep(time.Minute)
		c.Store.Requests()
		time.Sleep(2 * time.Minute)
		looks := 0
		for _, r := range c.Store.Requests() {
			if r.Path == folderOf(c).NoticesRange().GetPrefix() {
				looks++
			}
		}
		if looks < 11 || looks > 13 {
			c.T.Errorf("it looked %d times in two minutes", looks)
		}
	})
}

// The member misses a move. The old store has no seal, so its looks there still pass.
func TestALookInAStoreThatWasLeftGivesNoLeaseInTheNext(t *testing.T) {
	old, next := onebox.NewStore(), onebox.NewStore()
	inCluster(t, onebox.Options{Members: 3, Stores: map[string]*onebox.Store{onebox.Endpoint: old, secondStore: next}}, func(c onebox.Table) {
		time.Sleep(aWhile)
		behind := c.Leader(0)%3 + 1
		old.Before(noWrites)
		time.Sleep(time.Second)
		c.Crash(behind) // Its chores go on.
		next.Mount(old.Copy())
		moveWithNoSeal(c)
		next.Before(down)
		time.Sleep(aWhile)
		c.Resume(behind)
		time.Sleep(2 * time.Second)
		wantNoService(c, time.Minute)
	})
}

func TestAClusterThatNeverSavedALinkDoesNotServeBesideItsSuccessor(t *testing.T) {
	store := onebox.NewStore()
	store.Before(noWrites)
	inCluster(t, onebox.Options{Stores: map[string]*onebox.Store{onebox.Endpoint: store}}, func(c onebox.Table) {
		c.CutOff(true)
		copied := c.Image().Start(c.T).Table(c.Name)
		state, err := chores.AskChain(c.T.Context(), copied, 0)
		if err == nil {
			_, err = chores.LogChain(c.T.Context(), copied, 0, &wire.ChainStep{Tenure: state.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}})
		}
		if store.Before(nil); err != nil {
			c.T.Fatal(err)
		}
		began := time.Now()
		if copied.TakeOver(&tampv1.TakeoverRequest{}); time.Since(began) < storeLease {
			c.T.Errorf("the takeover waited only %v", time.Since(began))
		}
		copied.Ingest(1)
		if lists(c) {
			c.T.Error("the original lists its table without the successor's file")
		}
	})
}

func TestAWorkerThatStartsWhileLooksHangBringsReadsBackAtOnce(t *testing.T) {
	var first atomic.Pointer[onebox.Cluster]
	var hangs atomic.Bool
	silent := onebox.NewStore()
	silent.Before(func(onebox.Request) error { return onebox.ErrSilent })
	options := withAWorker(onebox.Options{StoreOf: func(uint64) *onebox.Store { return map[bool]*onebox.Store{true: silent}[hangs.Load()] }}, &first)
	inCluster(t, options, func(c onebox.Table) {
		hangs.Store(true)
		for round := range 4 {
			time.Sleep(2*storeLease + time.Duration(round)*4*time.Second)
			if lists(c) {
				c.T.Fatal("the lease has not ended")
			}
			first.Store(c.Cluster)
			if time.Sleep(3500 * time.Millisecond); !lists(c) {
				c.T.Errorf("round %d: the table is not listed", round)
			}
			first.Store(nil)
		}
		hangs.Store(false)
		time.Sleep(storeLease)
	})
}

func TestAnUploadThatWentToAWrongStoreIsNotCommittedOnceTheRightOneIsBack(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3, Shards: 2}, func(c onebox.Table) {
		c.Ingest(1)
		time.Sleep(aWhile)
		lease, fromABlock := c.Do(c.BeginIngest()), tokenFromABlock(c)
		right := c.Store.Mount(onebox.Disk{})
		time.Sleep(time.Minute)
		uploads := []onebox.Upload{c.Upload(lease, 1), c.Upload(fromABlock, 1)}
		if acknowledges(c, uploads[0]) {
			c.T.Fatal("the commit did not wait")
		}
		c.Store.Mount(right)
		time.Sleep(time.Minute)
		for _, upload := range uploads {
			if verdict := c.Ask(upload.Commit).GetVerdict(); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_LATE {
				c.T.Errorf("the store lacks %s, and its commit got %v", upload.Path, verdict)
			}
		}
		wantService(c, time.Second)
	})
}

func TestAShardThatWasDownWhileTheStoreWasWrongEndsItsUploadsToo(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2, FailsCallsToCrashedShards: true}, func(c onebox.Table) {
		inShard(c, 0).Ingest(1)
		c = inShard(c, 1)
		lease := c.Do(c.BeginIngest())
		time.Sleep(aWhile)
		c.CrashShard(1)
		right := c.Store.Mount(onebox.Disk{})
		time.Sleep(10 * time.Minute)
		upload := c.Upload(lease, 1)
		c.Store.Mount(right)
		c.Resume(1)
		if time.Sleep(10 * time.Second); acknowledges(c, upload) {
			c.T.Errorf("the store lacks %s, and its commit was acknowledged", upload.Path)
		}
	})
}
