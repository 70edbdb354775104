package shipper_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func eachMember(c onebox.Table, do func(member uint64)) {
	for _, member := range c.Genesis.GetMembers() {
		do(member.GetId())
	}
}

func takes(d time.Duration) onebox.Hook {
	return func(onebox.Request) error {
		time.Sleep(d)
		return nil
	}
}

func TestAClusterThatWasPausedThroughARestoreAnswersNothingOnceItResumes(t *testing.T) {
	for _, members := range []uint32{1, 3} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			inCluster(t, onebox.Options{Members: members, Shards: 4}, func(c onebox.Table) {
				upload := c.Upload(c.Do(c.BeginIngest()), 1)
				time.Sleep(aWhile)
				eachMember(c, c.Crash)
				c.Restore(fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId()), &tampv1.TakeoverRequest{}).Table(c.Name).Ingest(1)
				c.Store.Before(takes(2 * time.Second))
				eachMember(c, c.Resume)
				var listed atomic.Bool
				for range 10 {
					eachMember(c, func(member uint64) {
						go c.ReadOn(member, c.Shard, func(state *catalog.Reader) { listed.CompareAndSwap(false, state.RefuseRead() == nil) })
					})
					if acknowledges(c, upload) {
						c.T.Error("it acknowledged a commit")
					}
					time.Sleep(time.Second)
				}
				if listed.Load() {
					c.T.Error("it would list a table without the restored cluster's file")
				}
				c.Store.Before(nil)
				time.Sleep(aWhile)
			})
		})
	}
}

func TestAClusterThatWasPausedGoesOnBesideAStoreThatIsDownOrHangs(t *testing.T) {
	inCluster(t, threeMembers.WithoutStoreLease(), func(c onebox.Table) {
		for _, store := range []onebox.Hook{down, takes(time.Minute)} {
			eachMember(c, c.Crash)
			time.Sleep(aWhile)
			c.Store.Before(store)
			eachMember(c, c.Resume)
			began := time.Now()
			for c.Ask(c.BeginIngest()).GetLease() == nil && time.Since(began) < time.Minute {
				time.Sleep(time.Second)
			}
			if took := time.Since(began); took > 25*time.Second {
				c.T.Errorf("it served nothing for %v", took)
			}
			c.Store.Before(nil)
			time.Sleep(time.Minute)
		}
	})
}

func TestMembersThatArePausedInTurnNeverWaitForTheStore(t *testing.T) {
	inCluster(t, threeMembers.WithoutStoreLease(), func(c onebox.Table) {
		c.Store.Before(takes(time.Minute))
		for range 6 {
			leader := c.Leader(c.Shard)
			c.Crash(leader)
			time.Sleep(6 * time.Second)
			if c.Ask(c.BeginIngest()).GetLease() == nil {
				c.T.Error("the new leader serves nothing")
			}
			c.Resume(leader)
		}
		c.Store.Before(nil)
		time.Sleep(time.Minute)
	})
}

func TestAClusterThatWasPausedThroughARestoreInAnotherStoreHeedsItsNote(t *testing.T) {
	withASecondStore(t, func(c onebox.Table, next *onebox.Store) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		time.Sleep(aWhile)
		eachMember(c, c.Crash)
		time.Sleep(time.Second)
		next.Mount(c.Store.Copy())
		c.Restore(fmt.Sprintf("%016x-latest", c.Genesis.GetClusterId()), &tampv1.TakeoverRequest{MovedTo: "http://new.invalid", OldStoreGone: true})
		time.Sleep(aWhile)
		eachMember(c, c.Resume)
		for range 3 {
			if acknowledges(c, upload) {
				c.T.Fatal("it acknowledged a commit")
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestAChangeOfLeaderDoesNotProlongTheWaitForAStoreThatHangs(t *testing.T) {
	inCluster(t, threeMembers.WithoutStoreLease(), func(c onebox.Table) {
		eachMember(c, c.Crash)
		time.Sleep(aWhile)
		c.Store.Before(takes(time.Minute))
		eachMember(c, c.Resume)
		time.Sleep(12 * time.Second)
		c.Crash(c.Leader(c.Shard))
		time.Sleep(11 * time.Second)
		if c.Ask(c.BeginIngest()).GetLease() == nil {
			c.T.Error("it still serves nothing")
		}
		c.Store.Before(nil)
		time.Sleep(time.Minute)
	})
}

func TestFurtherPausesNeitherProlongNorShortenTheWaitForAStoreThatHangs(t *testing.T) {
	inCluster(t, onebox.Options{}.WithoutStoreLease(), func(c onebox.Table) {
		c.Store.Before(takes(10 * time.Minute))
		for _, serves := range []bool{false, false, true} {
			eachMember(c, c.Crash)
			time.Sleep(time.Minute)
			eachMember(c, c.Resume)
			time.Sleep(7 * time.Second)
			if served := c.Ask(c.BeginIngest()).GetLease() != nil; served != serves {
				c.T.Errorf("does it serve? %t, want %t", served, serves)
			}
		}
		c.Store.Before(nil)
		time.Sleep(10 * time.Minute)
	})
}

func TestAPauseJustBeforeThatWaitEndsLeavesTimeForALook(t *testing.T) {
	inCluster(t, onebox.Options{}.WithoutStoreLease(), func(c onebox.Table) {
		c.Store.Before(takes(10 * time.Minute))
		for _, runs := range []time.Duration{18 * time.Second, 2 * time.Second} {
			eachMember(c, c.Crash)
			time.Sleep(time.Minute)
			eachMember(c, c.Resume)
			if time.Sleep(runs); c.Ask(c.BeginIngest()).GetLease() != nil {
				c.T.Errorf("it serves %v after a pause", runs)
			}
		}
		c.Store.Before(nil)
		time.Sleep(10 * time.Minute)
	})
}
