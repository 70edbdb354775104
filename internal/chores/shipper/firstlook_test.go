package shipper_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// wantNoService fails if any replica would list the table, or the leader would change it, during some time.
func wantNoService(c onebox.Table, during time.Duration) {
	c.T.Helper()
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if outcome := c.Ask(c.BeginIngest()); outcome.GetLease() != nil {
			c.T.Fatal("it began an ingest")
		}
		for _, member := range c.Genesis.GetMembers() {
			c.On(member.GetId(), c.Shard, func(s *shard.Shard) {
				if state := s.Readable(); state.Reader().RefuseRead() == nil && state.Reader().RefuseIfStale() == nil {
					c.T.Errorf("member %d would list the table", member.GetId())
				}
			})
		}
	}
}

func TestOldDisksServeNothingHoweverLongTheStoreIsSilent(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		c.Ingest(1)
		old := c.Image()
		c.Ingest(1)
		time.Sleep(10 * time.Second)
		c.Stop()
		c.Store.Before(down)
		c = old.Start(c.T).Table("t")
		wantNoService(c, 2*time.Minute)
		change := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{BackupsKept: 1}}
		if outcome := c.Ask(&wire.Command{Op: &wire.Command_Configure{Configure: change}}); outcome != nil {
			c.T.Errorf("a change of settings gave %v", outcome)
		}
		c.Store.Before(nil)
		wantNoService(c, 10*time.Second)
		wantPhase(c, chainstate.Lost)
	})
}

func TestAShardWithItsOwnHeadServesNothingIfShard0HasARival(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 4}, func(c onebox.Table) {
		for name := "u"; c.Shard == 0; name += "u" {
			c = c.Create(name)
		}
		time.Sleep(time.Minute)
		old := c.Image()
		time.Sleep(10 * time.Second)
		first := folderOf(c).OfShard(0).Prefix()
		c.Store.Before(func(r onebox.Request) error {
			if strings.HasPrefix(r.Path, first) {
				return onebox.ErrDown
			}
			return nil
		})
		copied := old.Start(c.T).Table(c.Name)
		wantNoService(copied, 5*time.Second)
		c.Store.Before(nil)
		wantNoService(copied, 20*time.Second)
	})
}

func TestKnownCopiesStopServingOnceTheirOriginalGoesOn(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		time.Sleep(10 * time.Second)
		c.Stop()
		copied := c.Image().Start(c.T).Table("t")
		state, err := chores.AskChain(c.T.Context(), copied, 0)
		if err == nil {
			_, err = chores.LogChain(c.T.Context(), copied, 0, &wire.ChainStep{Tenure: state.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.Copy}})
		}
		if time.Sleep(time.Minute); err != nil {
			c.T.Fatal(err)
		}
		copied.Ingest(1)
		c.Image().Start(c.T)
		time.Sleep(20 * time.Second)
		wantPhase(copied, chainstate.Lost)
	})
}

func TestTheWaitForTheFirstLookCostsNoLease(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		lease := c.Do(c.BeginIngest())
		upload := c.Upload(lease, 1)
		c.Stop()
		c.Store.Before(down)
		c = c.Image().Start(c.T).Table("t")
		time.Sleep(3 * time.Duration(lease.GetLease().GetDurationMs()) * time.Millisecond)
		c.Store.Before(nil)
		if outcome := c.Try(c.T.Context(), 0, upload.Commit); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
			c.T.Errorf("the writer heard %v", outcome)
		}
	})
}

func TestAClusterThatHasLostDisownsNoCommit(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		open := c.Upload(c.Do(c.BeginIngest()), 1)
		old := c.Image()
		later := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Do(open.Commit)
		c.Do(later.Commit)
		time.Sleep(10 * time.Second)
		c.Stop()
		c = old.Start(c.T).Table("t")
		time.Sleep(10 * time.Second)
		wantPhase(c, chainstate.Lost)
		for _, cmd := range []*wire.Command{open.Commit, open.Release, later.Commit} {
			if outcome := c.Ask(cmd); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_TOO_OLD {
				c.T.Errorf("the writer heard %v", outcome)
			}
		}
	})
}

func TestAVerdictThatWasWithheldIsRememberedUntilItCouldBeHeard(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		upload := c.Upload(c.Do(c.BeginIngest()), 1)
		c.Stop()
		c.Store.Before(noWrites)
		c = c.Image().Start(c.T).Table("t")
		if time.Sleep(time.Second / 2); c.Ask(upload.Commit) != nil {
			c.T.Fatal("the answer was not withheld")
		}
		// Readers' pins keep the shard's time going.
		busy := func(during time.Duration) {
			for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(5 * time.Second) {
				c.Do(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: c.Name}}})
			}
		}
		busy(12 * time.Minute)
		c.Store.Before(nil)
		busy(time.Minute)
		if outcome := c.Ask(upload.Commit); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
			c.T.Errorf("the writer heard %v", outcome)
		}
		busy(12 * time.Minute)
		if outcome := c.Ask(upload.Commit); outcome.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_TOO_OLD {
			c.T.Errorf("much later, the writer heard %v", outcome)
		}
	})
}

func TestAJobsResultDoesNotWaitForAnIngestInDoubt(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Ingest(2)
		result, upload := c.BeginMerge(), c.Upload(c.Do(c.BeginIngest()), 1)
		c.Stop()
		c.Store.Before(noWrites)
		c = c.Image().Start(c.T).Table("t")
		if time.Sleep(time.Second / 2); c.Ask(upload.Commit) != nil {
			c.T.Fatal("the ingest's answer was not withheld")
		}
		c.Do(result.Commit)
	})
}

func TestOldDisksServeNothingBesideAnEmptyStore(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		c.Ingest(1)
		time.Sleep(10 * time.Second)
		c.Stop()
		c.Store.Mount(onebox.Disk{})
		wantNoService(c.Image().Start(c.T).Table("t"), time.Minute)
	})
}

func TestOneReplicasLookLetsTheOthersServe(t *testing.T) {
	var only atomic.Uint64
	options := threeMembers
	options.LacksStore = func(member uint64) bool { return only.Load() != 0 && member != only.Load() }
	inCluster(t, options, func(c onebox.Table) {
		time.Sleep(10 * time.Second)
		c.Stop()
		only.Store(4)
		c = c.Image().Start(c.T).Table("t")
		only.Store(c.Leader(0)%3 + 1)
		c.Ingest(1)
	})
}
