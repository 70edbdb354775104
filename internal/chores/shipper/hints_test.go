package shipper_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

func TestAfterAColdStartAShardSavesItsLogThoughShardZeroIsDown(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 3}, func(c onebox.Table) {
		c = c.Create("events")
		time.Sleep(aWhile)
		image := c.Image()
		c.Stop()
		c = image.Start(c.T).Table(c.Name)
		c.CrashShard(0)
		c.Try(c.T.Context(), c.Shard, c.BeginIngest()) // It returns after the first look.
		files := c.Ingest(1)
		time.Sleep(10 * time.Second)
		wantRestorable(c, files...)
	})
}

func TestACopyWithoutItsShardZeroStillSeesThatItsOriginalRuns(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 3}, func(c onebox.Table) {
		c = c.Create("events")
		time.Sleep(aWhile)
		c.Image().Start(c.T).CrashShard(0)
		time.Sleep(30 * time.Second)
		c.Ingest(1)
		time.Sleep(10 * time.Second)
		wantPhase(c, chainstate.Open)
	})
}

func TestAFailoverDoesNotBeginTheWatchAgain(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3}, func(c onebox.Table) {
		time.Sleep(aWhile)
		image := c.Image()
		c.Stop()
		c = image.Start(c.T).Table(c.Name)
		files := c.Ingest(1)
		time.Sleep(5 * time.Second)
		c.Crash(c.Leader(0))
		time.Sleep(5 * time.Second)
		wantRestorable(c, files...)
	})
}

// commitAfterAColdStart has each request to the store take some time.
func commitAfterAColdStart(c onebox.Table, latency time.Duration) (_ onebox.Table, files []string) {
	c = c.Create("events")
	time.Sleep(aWhile)
	c.Stop()
	c.Store.Before(func(onebox.Request) error { time.Sleep(latency); return nil })
	c = c.Image().Start(c.T).Table(c.Name)
	c.Try(c.T.Context(), c.Shard, c.BeginIngest()) // It returns after the first look.
	return c, c.Ingest(1)
}

func TestAfterAColdStartADistantStoreHasACommitInTime(t *testing.T) {
	inCluster(t, onebox.Options{Shards: 3}, func(c onebox.Table) {
		c, files := commitAfterAColdStart(c, 250*time.Millisecond)
		time.Sleep(8 * time.Second)
		c.Stop()
		c.Store.Before(nil)
		wantRestorable(c, files...)
	})
}
