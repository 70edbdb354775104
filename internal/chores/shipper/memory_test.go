package shipper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var threeMembers = onebox.Options{Members: 3, SnapshotFloor: 512, Shipper: func(cfg *shipper.Config) { cfg.CheckpointLinks = 2 }}

// damage makes one replica take the table for dropped, and so all its files for garbage.
func damage(c onebox.Table, member uint64) {
	drop := &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: c.Name, Id: c.Info().GetId()}}}
	c.On(member, 0, func(s *shard.Shard) { s.Catalog().Apply(&wire.Entry{Commands: []*wire.Command{drop}}) })
}

// replaceByCopy gives a member an empty disk.
func replaceByCopy(c onebox.Table, member uint64) {
	c.Crash(member)
	time.Sleep(time.Second)
	c.Replace(member)
}

func wantNamed(c onebox.Table, want ...uint64) {
	c.T.Helper()
	if got := c.Status(0).GetDiverged(); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		c.T.Errorf("members %v are named, want %v", got, want)
	}
}

func TestADamagedLeaderNeitherDeletesNorSavesItsState(t *testing.T) {
	for name, prepare := range map[string]func(c onebox.Table, leader uint64) (named []uint64){
		"all are up": func(_ onebox.Table, leader uint64) []uint64 { return []uint64{leader} },
		"one is down, so the chain breaks the tie": func(c onebox.Table, leader uint64) []uint64 {
			c.Crash(leader%3 + 1)
			return []uint64{leader}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, threeMembers, func(c onebox.Table) {
				files, leader := c.Ingest(2), c.Leader(0)
				named := prepare(c, leader)
				time.Sleep(10 * time.Second)
				damage(c, leader)
				for range 20 {
					time.Sleep(5 * time.Second)
					wantRestorable(c, files...)
				}
				c.WantFiles(kept, files...)
				if wantNamed(c, named...); c.Leader(0) == leader {
					t.Error("it still leads")
				}
			})
		})
	}
}

func TestACopyOfADamagedReplicaDoesNotOutvoteTheSoundOne(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		files, leader := c.Ingest(2), c.Leader(0)
		sound, copier := leader%3+1, (leader+1)%3+1
		time.Sleep(10 * time.Second)
		// With the store down nothing breaks the tie, so the leader goes on giving its state to others.
		c.Store.Before(down)
		c.Crash(copier)
		damage(c, leader)
		time.Sleep(20 * time.Second)
		wantNamed(c, leader, sound)
		replaceByCopy(c, copier)
		time.Sleep(time.Minute)
		c.On(copier, 0, func(s *shard.Shard) {
			if !s.Replica().Copied() || s.Catalog().Reader().Table("t") != nil {
				t.Error("the test has not copied the damaged state")
			}
		})
		if named := c.Status(0).GetDiverged(); len(named) == 1 {
			t.Errorf("only member %v is named", named)
		}
		c.Store.Before(nil)
		time.Sleep(aWhile)
		wantNamed(c, leader, copier)
		c.WantFiles(kept, files...)
		if wantRestorable(c, files...); c.Leader(0) != sound {
			t.Errorf("member %d leads, and not %d", c.Leader(0), sound)
		}
		// The runbook's remedy.
		for _, member := range []uint64{leader, copier} {
			replaceByCopy(c, member)
			time.Sleep(time.Minute)
		}
		wantNamed(c)
		// By now a backup holds the first ones.
		files = c.Ingest(2)
		c.Merge()
		time.Sleep(aWhile)
		c.WantFiles(deleted, files...)
	})
}

// replaysAmong counts the reads of a piece that follow one of its link. Reading back takes the pieces first.
func replaysAmong(requests []onebox.Request) (replays int) {
	gets := slices.DeleteFunc(requests, func(r onebox.Request) bool { return r.Verb != "GET" })
	for i := 1; i < len(gets); i++ {
		if strings.HasPrefix(gets[i].Path, gets[i-1].Path+".piece") {
			replays++
		}
	}
	return replays
}

func TestCopiesAreProvedByTheChainAndThenVote(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3, SnapshotFloor: 512}, func(c onebox.Table) {
		files, leader := c.Ingest(2), c.Leader(0)
		copier := leader%3 + 1
		replaceByCopy(c, copier)
		for copied, began := false, time.Now(); !copied && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			c.On(copier, 0, func(s *shard.Shard) {
				copied = s.Replica().Copied() && s.Status().State == tampv1.ReplicaState_REPLICA_STATE_FOLLOWER
			})
		}
		c.Crash(copier%3 + 1)
		c.Store.Requests()
		c.Merge()
		time.Sleep(aWhile)
		c.WantFiles(deleted, files...)
		if replays := replaysAmong(c.Store.Requests()); replays != 1 {
			t.Errorf("the chain was replayed %d times", replays)
		}
		c.Look(0, func(state *catalog.Reader) {
			if chain := state.Chain(); !chain.IsAgreed(chain.GetNamed() - 1) {
				t.Errorf("the shard says %v", chain)
			}
		})
	})
}
