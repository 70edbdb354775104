package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAShardTakesACheckpointOfItsLastChangeAndThenRests(t *testing.T) {
	g := newTrio()
	for _, m := range g {
		m.outcomes = map[uint64]*wire.Outcome{}
	}
	leader := g[g.run(20*time.Second)-1]
	lastCheckpoint := func(m *trioMember) (number uint64) {
		status := &tampv1.ShardStatus{}
		m.catalog.Describe(status)
		for _, checkpoint := range status.GetCheckpoints() {
			number = checkpoint.GetNumber()
		}
		return number
	}
	// The second is how the audit asks for one.
	for _, cmd := range []*wire.Command{createTable("t"), {Op: &wire.Command_Divergence{Divergence: &wire.Divergence{}}}} {
		before := lastCheckpoint(leader)
		leader.send(cmd)
		g.run(6 * time.Second)
		for i, m := range g {
			if lastCheckpoint(m) <= before {
				t.Fatalf("member %d took no checkpoint after %v", i+1, cmd)
			}
		}
		restedAt := leader.catalog.TimeMs()
		if g.run(20 * time.Second); leader.catalog.TimeMs() != restedAt {
			t.Fatalf("the shard goes on logging after %v", cmd)
		}
	}
}
