package shipper_test

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

func TestACommitKeepsItsTimeThoughItsLeaderNeverReachedTheStore(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3}, func(c onebox.Table) {
		time.Sleep(aWhile)
		c.Store.Before(down)
		c.Crash(c.Leader(0))
		time.Sleep(5 * time.Second)
		c.Ingest(1)
		committed, image := time.Now(), c.Image()
		c.Stop()
		time.Sleep(time.Minute)
		c.Store.Before(nil)
		image.Start(c.T)
		time.Sleep(15 * time.Second)
		folder := chain.Folder{Env: chores.Machine{}, Store: c.Store, Root: "tamp", ID: c.Genesis.GetClusterId()}
		for offset, want := range map[time.Duration]uint64{-time.Second: 0, time.Second: 1} {
			then, err := folder.LoadAt(c.T.Context(), committed.Add(offset).UnixMilli(), "")
			if err != nil {
				c.T.Fatal(err)
			}
			if got := then.Table(c.Name).Info().GetFiles(); got != want {
				c.T.Errorf("%v after the commit, the table has %d files", offset, got)
			}
		}
	})
}
