package shipper_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
	"github.com/quarrystone/tamp/internal/wire"
)

// dateACommit makes one just after a failover, while the store is down. It then stops the cluster for a minute,
// and returns how many files the table had a second before that commit, and a second after.
func dateACommit(c onebox.Table) (files [2]uint64) {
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
	for i, offset := range []time.Duration{-time.Second, time.Second} {
		then, err := folder.LoadAt(c.T.Context(), committed.Add(offset).UnixMilli(), "")
		if err != nil {
			c.T.Fatal(err)
		}
		files[i] = then.Table(c.Name).Info().GetFiles()
	}
	return files
}

func TestACommitKeepsItsTimeThoughItsLeaderNeverReachedTheStore(t *testing.T) {
	for _, level := range []uint32{wire.BaseLevel, wire.Level4} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			inCluster(t, onebox.Options{Members: 3, Level: level}, func(c onebox.Table) {
				time.Sleep(aWhile)
				if files := dateACommit(c); files != [2]uint64{0, 1} {
					c.T.Errorf("before and after the commit, the table has %v files", files)
				}
			})
		})
	}
}
