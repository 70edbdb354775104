package shipper_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/salvage"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func noHints(cfg *shipper.Config) { cfg.Watch, cfg.WaitForFirst = 0, 0 }

func TestACopyOfARunningClusterLosesAndHarmsNothing(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 4}, func(c onebox.Table) {
		files := c.Ingest(2)
		time.Sleep(10 * time.Second)
		// Every shard of the image has the head, so only the hints favour the original.
		copied := c.Image().Start(c.T).Table("t")
		copied.Drop()
		time.Sleep(aWhile)
		c.WantFiles(kept, files...)
		for id := range uint32(4) {
			if ours, theirs := c.Status(id).GetChain(), copied.Status(id).GetChain(); ours.Phase != chainstate.Open || theirs.Phase == chainstate.Open {
				t.Errorf("shard %d: the original says %v, and the copy %v", id, ours, theirs)
			}
		}
		if rival := copied.Status(0).GetChain().GetRival(); rival.GetWriter() != "n1" || rival.GetSinceUnixMs() == 0 {
			t.Errorf("the copy's rival is %v", rival)
		}
		create := &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}}
		refusals := []*wire.Outcome{copied.Ask(create)}
		copied.Look(copied.Shard, func(state *catalog.Reader) { refusals = append(refusals, state.RefuseRead()) })
		for _, outcome := range refusals {
			if !strings.Contains(outcome.GetRefusal().GetReason(), "tamp recover") {
				t.Errorf("the copy answered %v", outcome)
			}
		}
		if chores.Settle(c.T.Context(), copied, copied.Shard) == nil && copied.Shard == 0 {
			t.Error("the copy made a promise")
		}
		files = append(files, c.Ingest(1)...)
		time.Sleep(10 * time.Second)
		wantRestorable(c, files...)
	})
}

func TestAStaleImageLosesWithoutAClaimEvenIfItsOriginalIsStopped(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		c.Ingest(2)
		image := c.Image()
		output := c.Merge()
		time.Sleep(aWhile)
		c.Stop()
		c.Store.Requests()
		stale := image.Start(c.T).Table("t")
		time.Sleep(aWhile)
		wantPhase(stale, chainstate.Lost)
		for _, r := range c.Store.Requests() {
			if r.Verb == "PUT" || r.Verb == "DELETE" {
				t.Errorf("it sent %v", r)
			}
		}
		wantRestorable(c, output)
	})
}

func TestAnOriginalThatItsImageOvertakesDeletesNothingMore(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		files := c.Ingest(2)
		if err := chores.Settle(c.T.Context(), c, 0); err != nil {
			t.Fatal(err)
		}
		winner := c.Image().Start(c.T).Table("t")
		time.Sleep(time.Second)
		// It has yet to look.
		c.Drop()
		time.Sleep(aWhile)
		wantPhase(c, chainstate.Lost)
		wantPhase(winner, chainstate.Open)
		c.WantFiles(kept, files...)
		wantRestorable(winner, files...)
	})
}

func TestAnImageSweepsNothingThatItsOriginalMayHaveCommitted(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(10 * time.Second)
		image := c.Image()
		c.Store.Before(down)
		c.Do(upload.Commit)
		c.Stop()
		c.Store.Before(nil)
		winner := image.Start(c.T).Table("t")
		winner.Do(upload.Release)
		own := winner.Upload(winner.Do(winner.BeginIngest()), 1)
		winner.Do(own.Release)
		time.Sleep(aWhile)
		c.WantFiles(deleted, own.Path)
		c.WantFiles(kept, upload.Path)
	})
}

func TestAnIngestUnderAnEarlierEpochsTokenIsAcknowledgedOnlyOnceSettled(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Stop()
		c.Store.Before(noWrites)
		c = c.Image().Start(c.T).Table("t")
		// The second is answered from the verdict that the first left, and a release is told that verdict too.
		for _, cmd := range []*wire.Command{upload.Commit, upload.Commit, upload.Release} {
			if outcome := c.Ask(cmd); outcome != nil {
				t.Errorf("with a store that takes no link, it heard %v", outcome)
			}
		}
		fresh := c.Ingest(1)
		c.Store.Before(nil)
		ctx, cancel := context.WithTimeout(c.T.Context(), 20*time.Second)
		defer cancel()
		if outcome := c.Try(ctx, 0, upload.Commit); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
			t.Fatalf("with the store back, it heard %v", outcome)
		}
		wantRestorable(c, upload.Path, fresh[0])
	})
}

// The entry may have been on one disk when the image was taken, and the original may have dropped it since.
func TestAnIngestAtTheEndOfAnEarlierEpochsLogIsAcknowledgedOnlyOnceSettled(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Store.Before(noWrites)
		c.Do(upload.Commit)
		c.Stop()
		c = c.Image().Start(c.T).Table("t")
		if outcome := c.Ask(upload.Commit); outcome != nil {
			t.Errorf("with a store that takes no link, it heard %v", outcome)
		}
		c.Store.Before(nil)
		time.Sleep(20 * time.Second)
		if outcome := c.Ask(upload.Commit); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
			t.Errorf("with the store back, it heard %v", outcome)
		}
	})
}

// A new leader has applied that entry a moment before the one that begins its epoch.
func TestSuchAnIngestIsNotAcknowledgedJustBeforeTheEpochBegins(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Store.Before(noWrites)
		c.Do(upload.Commit)
		c.Stop()
		c = c.Image().Start(c.T).Table("t")
		ctx, cancel := context.WithTimeout(c.T.Context(), 20*time.Second)
		defer cancel()
		// The call is waiting when the leader is elected.
		if outcome := c.Try(ctx, 0, upload.Commit); outcome != nil {
			c.T.Errorf("with a store that takes no link, it heard %v", outcome)
		}
	})
}

func TestAnOriginalSweepsNothingThatItsWinningImageHasCommitted(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		if err := chores.Settle(c.T.Context(), c, 0); err != nil {
			t.Fatal(err)
		}
		winner := c.Image().Start(c.T).Table("t")
		time.Sleep(time.Second)
		winner.Do(upload.Commit)
		c.Do(upload.Release)
		time.Sleep(aWhile)
		c.WantFiles(kept, upload.Path)
	})
}

func TestAnImageCannotCommitWhatItsOriginalHasSwept(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		if err := chores.Settle(c.T.Context(), c, 0); err != nil {
			t.Fatal(err)
		}
		image, swept := c.Image(), make(chan struct{})
		c.Store.After(func(r onebox.Request) error {
			if r == (onebox.Request{Verb: "DELETE", Path: upload.Path}) {
				close(swept)
			}
			return nil
		})
		c.Do(upload.Release)
		<-swept
		c.Stop()
		twin := image.Start(c.T).Table("t")
		for range 10 {
			if kind := twin.Ask(upload.Commit).GetVerdict().GetKind(); kind == tampv1.VerdictKind_VERDICT_KIND_COMMITTED || kind == tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
				t.Fatal("a file that is gone was acknowledged")
			}
		}
		wantPhase(twin, chainstate.Lost)
	})
}

func TestALoserGoesOnOnceItsRivalsLinksAreGone(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2, Shipper: noHints}, func(c onebox.Table) {
		files := c.Ingest(1)
		time.Sleep(time.Minute)
		c.Stop()
		image, before := c.Image(), c.Store.Copy()
		rehearsal := image.Start(c.T)
		time.Sleep(time.Minute)
		rehearsal.Stop()
		c = image.Start(c.T).Table("t")
		time.Sleep(time.Minute)
		wantPhase(c, chainstate.Lost)
		// An empty store is no sign that the rival has gone.
		c.Store.Mount(onebox.Disk{})
		time.Sleep(time.Minute)
		wantPhase(c, chainstate.Lost)
		c.Store.Mount(before)
		time.Sleep(time.Minute)
		files = append(files, c.Ingest(1)...)
		time.Sleep(10 * time.Second)
		wantRestorable(c, files...)
	})
}

func TestACopyThatStartsWhileTheStoreIsDownStillLetsItsOriginalGoFirst(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Ingest(1)
		time.Sleep(10 * time.Second)
		// The store answers reads some seconds before it takes the original's link.
		c.Store.Before(down)
		time.Sleep(10 * time.Second)
		copied := c.Image().Start(c.T).Table("t")
		time.Sleep(aWhile)
		c.Store.Before(onlyClaims)
		time.Sleep(4 * time.Second)
		if claims := slices.DeleteFunc(c.Store.Paths("tamp/chain/"), func(path string) bool { return !strings.HasSuffix(path, "-00000000") }); len(claims) > 1 {
			t.Errorf("the copy has claimed: %v", claims)
		}
		c.Store.Before(nil)
		time.Sleep(aWhile)
		wantPhase(c, chainstate.Open)
		wantPhase(copied, chainstate.Lost)
	})
}

func TestEveryRoundOfDeletingLooksAtTheChainFirst(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
		// Shard 0 would find out by its own links.
		for i := 0; c.Shard == 0; i++ {
			c = c.Create(fmt.Sprint("t", i))
		}
		// These leave looks that a later round could go by.
		for range 2 {
			c.Ingest(2)
			c.Merge()
			time.Sleep(15 * time.Second)
		}
		files, output := c.Ingest(2), c.Merge()
		// A rival claims while the output is read, and then keeps the shard from claiming again.
		c.Store.After(func(r onebox.Request) error {
			if r.Path == output {
				c.Store.Edit(func(d onebox.Disk) { d[folderOf(c).Prefix()+string(chain.Claim(9000, 1))] = nil })
				c.Store.Before(noWrites)
			}
			return nil
		})
		time.Sleep(aWhile)
		c.WantFiles(kept, files...)
	})
}

func TestAShardWithNoTableHasAChainAndWritesNothingWhileItWatchesForATwin(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
		empty := c
		empty.Shard = 1 - c.Shard
		wantRestorable(empty)
		c.Stop()
		before := c.Store.Paths("")
		c.Image().Start(c.T)
		if time.Sleep(6500 * time.Millisecond); !slices.Equal(c.Store.Paths(""), before) {
			t.Errorf("the store had %v, and has %v", before, c.Store.Paths(""))
		}
		if time.Sleep(5 * time.Second); slices.Equal(c.Store.Paths(""), before) {
			t.Error("no link follows the watch")
		}
	})
}

func TestALinkThatSettlesWhileAClaimIsOnItsWayIsNotPassedOver(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		c.Ingest(2)
		if err := chores.Settle(c.T.Context(), c, 0); err != nil {
			c.T.Fatal(err)
		}
		sent, land := make(chan struct{}), make(chan struct{})
		c.Store.Before(func(r onebox.Request) error {
			if r.Verb == "PUT" && strings.HasSuffix(r.Path, "-00000000") {
				c.Store.Before(nil)
				close(sent)
				<-land
			}
			return nil
		})
		image := c.Image().Start(c.T).Table("t")
		<-sent
		output := c.Merge()
		time.Sleep(aWhile)
		c.Stop()
		close(land)
		time.Sleep(aWhile)
		wantPhase(image, chainstate.Lost)
		wantRestorable(image, output)
	})
}

func TestAStaleImageDoesNotGoOnFromAHeadThatHasOnlyFallenBackToIt(t *testing.T) {
	inCluster(t, onebox.Options{Shipper: noHints}, func(c onebox.Table) {
		inputs := c.Ingest(2)
		if err := chores.Settle(c.T.Context(), c, 0); err != nil {
			c.T.Fatal(err)
		}
		image, next := c.Image(), chain.Name(chainOf(c).SettledLink).Next()
		c.Merge()
		time.Sleep(aWhile)
		c.Stop()
		c.WantFiles(deleted, inputs...)
		c.Store.Edit(func(d onebox.Disk) { delete(d, folderOf(c).Prefix()+string(next)) })
		before, stale := c.Store.Paths(""), image.Start(c.T).Table("t")
		time.Sleep(aWhile)
		if wantTrouble(stale, "lacks"); !slices.Equal(c.Store.Paths(""), before) {
			t.Error("it has written to the store")
		}
	})
}

func TestAnOrphanIsJudgedByAFreshLookAtTheChain(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
		// Shard 0 would find out by its own links.
		for i := 0; c.Shard == 0; i++ {
			c = c.Create(fmt.Sprint("t", i))
		}
		// This leaves a look that the next sweep could go by.
		swept := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Do(swept.Release)
		time.Sleep(aWhile)
		c.WantFiles(deleted, swept.Path)

		// A rival claims once the release is settled and the sweep has found the orphan.
		orphan, claimed := unlistedOrphan(c), make(chan struct{})
		c.Store.After(func(r onebox.Request) error {
			if r.Verb == "LIST" && strings.HasPrefix(orphan, r.Path) {
				c.Store.After(nil)
				c.Store.Edit(func(d onebox.Disk) { d[folderOf(c).Prefix()+string(chain.Claim(9000, 1))] = nil })
				c.Store.Before(noWrites)
				close(claimed)
			}
			return nil
		})
		<-claimed
		time.Sleep(aWhile)
		c.WantFiles(kept, orphan)
	})
}

// unlistedOrphan returns the path of an upload whose release is settled, and that no sweep has found yet.
func unlistedOrphan(c onebox.Table) string {
	for {
		var listed atomic.Bool
		c.Store.After(func(r onebox.Request) error {
			if r.Verb == "LIST" && !strings.Contains(r.Path, "/chain/") {
				listed.Store(true)
			}
			return nil
		})
		orphan := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Do(orphan.Release)
		if err := chores.Settle(c.T.Context(), c, c.Shard); err != nil {
			c.T.Fatal(err)
		}
		if synctest.Wait(); !listed.Load() {
			return orphan.Path
		}
		time.Sleep(aWhile)
	}
}

func TestAnImageFromTheMiddleOfATakeoverDoesNotTakeItsRunningOriginalsStore(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2}, func(c onebox.Table) {
		files, stale := c.Ingest(2), c.Image()
		time.Sleep(time.Minute)
		c.Stop()
		c = stale.Start(c.T).Table("t")
		time.Sleep(time.Minute)
		c.Store.Before(noWrites)
		c.TakeOver(&tampv1.TakeoverRequest{})
		wantPhase(c, chainstate.Arriving)
		image := c.Image()
		c.Store.Before(nil)
		time.Sleep(time.Minute)

		twin := image.Start(c.T).Table("t")
		time.Sleep(aWhile)
		wantPhase(c, chainstate.Open)
		wantPhase(twin, chainstate.Lost)
		wantRestorable(c, files...)
	})
}

// A writer took its block of tokens to an image, and used one for a table that only the image has made.
func TestAnUploadForATableOfAnImageIsCountedAndRemovedWithTheEarlierOnes(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		lease := c.Do(c.BeginIngest())
		lease.TableId += 10 * rules.MaxShards
		upload := c.Upload(lease, 1)
		c.Do(upload.Release)
		time.Sleep(aWhile)
		c.WantFiles(kept, upload.Path)
		salvager := salvage.Salvager{Env: chores.Machine{}, Shards: 1, Cluster: c}
		if counted, err := salvager.EarlierUploads(c.T.Context(), false); counted.GetObjects() != 1 {
			c.T.Fatalf("the count is %v, %v", counted, err)
		}
		if _, err := salvager.EarlierUploads(c.T.Context(), true); err != nil {
			c.T.Fatal(err)
		}
		c.WantFiles(deleted, upload.Path)
	})
}

func TestNoReplicaTellsASequenceJustBeforeTheEpochBegins(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		tells := func(member uint64) (told bool) {
			c.On(member, 0, func(s *shard.Shard) { told = s.Readable().Reader().MayTellSequences() })
			return told
		}
		c.Store.Before(down)
		c.Ingest(2)
		if time.Sleep(time.Second); !tells(1) {
			c.T.Error("it tells none in its own epoch")
		}
		c.Stop()
		c = c.Image().Start(c.T).Table("t")
		for range 1000 {
			if time.Sleep(time.Millisecond); tells(1) || tells(2) || tells(3) {
				c.T.Fatal("it tells one with the store down")
			}
		}
		c.Store.Before(nil)
		if time.Sleep(20 * time.Second); !tells(1) {
			c.T.Error("it tells none with the store back")
		}
	})
}
