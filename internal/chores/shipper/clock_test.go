package shipper_test

import (
	"fmt"
	"sync/atomic"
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
		files[i] = then.Reader().Table(c.Name).Info().GetFiles()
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

type slowClock struct{ chores.Machine }

func (slowClock) Now() time.Time { return time.Now().Add(-20 * time.Second) }

func TestSlowClocksDoNotMakeACommitPassForEarlier(t *testing.T) {
	var lacksStore [4]atomic.Bool
	options := onebox.Options{Members: 3, Env: slowClock{}, LacksStore: func(member uint64) bool { return lacksStore[member].Load() }}
	inCluster(t, options, func(c onebox.Table) {
		time.Sleep(aWhile)
		c.Stop()
		time.Sleep(time.Minute) // The shard's own clock loses this.
		for member := range lacksStore {
			lacksStore[member].Store(true)
		}
		c = c.Image().Start(c.T).Table(c.Name)
		leader := c.Leader(0)
		lacksStore[leader%3+1].Store(false) // It has the first look.
		time.Sleep(5 * time.Second)
		time.AfterFunc(6*time.Second, func() { lacksStore[leader].Store(false) })
		wantNoLaterCommit(c)
	})
}

func TestASlowAnswerOfTheStoresTimeDoesNotMakeACommitPassForEarlier(t *testing.T) {
	inCluster(t, onebox.Options{Members: 3}, func(c onebox.Table) {
		time.Sleep(aWhile)
		c.Store.After(func(r onebox.Request) error {
			if r.Verb == "LIST" {
				time.Sleep(8 * time.Second)
			}
			return nil
		})
		c.Crash(c.Leader(0))
		time.Sleep(time.Minute)
		c.Store.After(nil)
		time.Sleep(15 * time.Second)
		wantNoLaterCommit(c)
	})
}

// wantNoLaterCommit makes one in 5 s, and reads the state of now.
func wantNoLaterCommit(c onebox.Table) {
	before := time.Now()
	time.Sleep(5 * time.Second)
	c.Ingest(1)
	time.Sleep(15 * time.Second)
	then, err := folderOf(c).LoadAt(c.T.Context(), before.UnixMilli(), "")
	if err != nil || then.Reader().Table(c.Name).Info().GetFiles() != 0 {
		c.T.Errorf("the state from before a commit has it, or fails with %v", err)
	}
}
