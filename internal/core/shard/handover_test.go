package shard

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/legacy"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A trio is shard 0 of four members. The first three hold it, and their messages arrive at once.
type trio [3]*trioMember

type trioMember struct {
	lone
	trio *trio
}

func (m *trioMember) Send(to uint64, message *wire.ReplicaMessage) {
	m.trio[to-1].Replica().Receive(m.now, m.cfg.Replica.ID, message)
}

func newTrio() *trio {
	g := &trio{}
	genesis := &tampv1.Genesis{Members: []*tampv1.Member{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}, Shards: 4, Replicas: 3}
	for i := range g {
		id := uint64(i + 1)
		cfg := Config{OldLevels: legacy.Opener{}, Genesis: genesis, Placement: placement.Initial(genesis), Replica: replica.Config{ID: id, Seed: id}}
		g[i] = &trioMember{trio: g}
		g[i].Shard = New(0, cfg, replica.Boot{State: replica.Birth().State}, g[i])
	}
	return g
}

// run has member 1's door send a Forward at every tick, and returns who then leads.
func (g *trio) run(d time.Duration) (leader uint64) {
	for range d / replica.TickInterval {
		for _, m := range g {
			m.sync(replica.TickInterval)
		}
	}
	return g[0].Status().GetLeader()
}

func TestALeaderHandsOverOnlyToAMemberOfItsShard(t *testing.T) {
	g := newTrio()
	g.run(time.Second)
	g[0].HandOver(4)
	stayed := g.run(time.Second)
	g[0].HandOver(3)
	if moved := g.run(time.Second); stayed != 1 || moved != 3 {
		t.Errorf("member %d leads, and then member %d", stayed, moved)
	}
}
