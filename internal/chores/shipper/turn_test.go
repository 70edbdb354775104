package shipper_test

import (
	"context"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/proof/fakes/onebox"
)

func TestALeaderThatWasReplacedWhileItReadTheStoreClaimsAboveItsSuccessor(t *testing.T) {
	inCluster(t, threeMembers, func(c onebox.Table) {
		lead := func(member uint64) {
			c.On(c.Leader(0), 0, func(s *shard.Shard) { s.HandOver(member) })
			time.Sleep(2 * time.Second)
		}
		first := c.Leader(0)
		slow := first%3 + 1
		// The search for a note of a move is the last request before a claim.
		var held atomic.Bool
		holding, answer := context.WithCancel(c.T.Context())
		defer answer()
		c.Store.After(func(r onebox.Request) error {
			if strings.Contains(r.Path, "/left/0/") && !held.Swap(true) {
				<-holding.Done()
			}
			return nil
		})
		lead(slow)
		lead(first)
		lead(slow)
		named := chain.Name(chainOf(c).SettledLink)
		c.Store.Requests()
		answer()
		files := c.Ingest(1)
		time.Sleep(10 * time.Second)
		for _, r := range c.Store.Requests() {
			if claim := chain.Name(path.Base(r.Path)); r.Verb == "PUT" && claim.Valid() && claim.Turn() <= named.Turn() {
				c.T.Errorf("%s was written after %s", claim, named)
			}
		}
		wantRestorable(c, files...)
	})
}

// The copy has the output, so the shard claims a turn there, but its head still has the inputs as live files.
func TestACondemnationThatARollbackTookIsNotConfirmedByANewClaim(t *testing.T) {
	inCluster(t, onebox.Options{}, func(c onebox.Table) {
		time.Sleep(10 * time.Second) // The first backup has none of these files.
		inputs := c.Ingest(2)
		time.Sleep(10 * time.Second)
		output := c.Merge()
		earlier := c.Store.Copy()
		c.Store.After(func(r onebox.Request) error {
			if r.Path == output {
				c.Store.After(nil)
				c.Store.Before(onlyClaims)
				c.Store.Mount(earlier)
				time.Sleep(time.Minute)
			}
			return nil
		})
		time.Sleep(2 * aWhile)
		wantRestorable(c, inputs...)
		c.WantFiles(kept, inputs...)
		c.Store.Before(nil)
		time.Sleep(aWhile)
		c.WantFiles(deleted, inputs...)
	})
}

func onlyClaims(r onebox.Request) error {
	if strings.HasSuffix(r.Path, "-00000000") {
		return nil
	}
	return noWrites(r)
}
