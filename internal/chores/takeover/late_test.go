package takeover_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestARestoreToATimeIsRefusedIfAShardAloneWasCutOff(t *testing.T) {
	t.Parallel()
	for shard := range uint32(2) {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			t.Parallel()
			inEstate(t, func(e *estate) {
				saved, idle := e.tables(), time.Now().Add(time.Second)
				time.Sleep(aMoment)
				e.old.Before(e.noLinksOf(shard))
				e.tableIn(shard).Ingest(1)
				then := time.Now().Add(time.Second)
				time.Sleep(aMoment)
				e.tableIn(2).Ingest(1)
				time.Sleep(aMoment)
				e.cutPower()
				wantRefusal(e.T, e.restore(e.at(then)), fmt.Sprintf("shard %d may have had commits", shard))
				stopped := e.old.Copy()
				must(e.T, e.takeOver(&tampv1.TakeoverRequest{GiveUpCommits: true}))
				e.wantTables(saved)

				e.Stop()
				e.old.Mount(stopped)
				must(e.T, e.restore(e.latest()))
				wantRefusal(e.T, e.restore(e.at(then.Add(10*time.Second))), "it has none between")
				must(e.T, e.restore(e.at(idle)))
				e.wantTables(saved)
			})
		})
	}
}

func TestAShardThatHasCaughtUpPassesForIdleAgain(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		e.old.Before(e.noLinksOf(1))
		e.tableIn(1).Ingest(1)
		time.Sleep(aMoment)
		e.old.Before(nil)
		saved, then := e.tables(), time.Now().Add(aMoment)
		time.Sleep(2 * aMoment)
		e.loseDisks(onebox.Endpoint, e.at(then))
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{}))
		e.wantTables(saved)
	})
}

func TestATimeJustBeforeTheLossIsRefusedUnlessEveryShardIsKnownToHaveSavedIt(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		saved := e.tables()
		time.Sleep(aMoment)
		e.old.Before(e.noLinksOf(1))
		e.tableIn(1).Ingest(1)
		then := time.Now().Add(time.Millisecond)
		time.Sleep(10 * time.Millisecond)
		must(e.T, chores.Settle(e.T.Context(), e, 0))
		e.cutPower()
		wantRefusal(e.T, e.restore(e.at(then.Add(time.Second))), "may have had commits")
		wantRefusal(e.T, e.restore(e.at(then)), "--give-up-commits takes it for idle")
		must(e.T, e.takeOver(&tampv1.TakeoverRequest{GiveUpCommits: true}))
		e.wantTables(saved)
	})
}

func TestHalfARestoreIsUndoneThoughAShardHadMoreToSave(t *testing.T) {
	t.Parallel()
	inEstate(t, func(e *estate) {
		earlier := e.backUp()
		e.write()
		saved := e.tables()
		e.old.Before(e.noLinksOf(1))
		e.tableIn(1).Ingest(1)
		time.Sleep(aMoment)
		e.cutPower()
		e.old.Before(e.noLinksOf(0))
		_ = e.restore(earlier.String()) // It never ends.
		e.cutPower()
		if !e.recoverAsAdvised(onebox.Endpoint, true) {
			e.T.Error("the restore was not left half done")
		}
		e.wantTables(saved)
	})
}

func TestKnownBugBelowLevel4ATimeAtWhichAShardWasIdleNeedsConsent(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 2, Level: 3}, func(c onebox.Table) {
		files := c.Ingest(1)
		time.Sleep(aMoment)
		then := time.Now()
		time.Sleep(aMoment)
		c.Stop()
		restored := c.BeginRestore(fmt.Sprintf("%016x-at-%d", c.Genesis.GetClusterId(), then.UnixMilli()))
		_, refusal := restored.Operator().Takeover(c.T.Context(), consent)
		known.Bug(c.T, refusal)
		wantRefusal(c.T, refusal, "--give-up-commits takes it for idle")
		restored.TakeOver(&tampv1.TakeoverRequest{GiveUpCommits: true})
		wantLive(restored.Table(c.Name), files...)
	})
}
