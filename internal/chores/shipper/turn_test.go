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
			if strings.Contains(r.Path, "/left/") && !held.Swap(true) {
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
