package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ledTrio has a table, and has been at rest for a while.
func ledTrio() (g *trio, leader, follower *trioMember) {
	g = newTrio()
	for _, m := range g {
		m.outcomes = map[uint64]*wire.Outcome{}
	}
	id := g.run(5 * time.Second)
	g[id-1].send(createTable("t"))
	g.run(5 * time.Second)
	return g, g[id-1], g[id%3]
}

func (m *trioMember) damage() {
	m.catalog.Apply(&wire.Entry{Commands: []*wire.Command{createTable("never made")}})
}

func TestARestingShardIsComparedWithoutAnyEntry(t *testing.T) {
	g, leader, follower := ledTrio()
	restedAt := leader.replica.Status().Last
	if g.run(time.Minute); leader.replica.Status().Last != restedAt {
		t.Fatal("the shard goes on logging")
	}
	follower.damage()
	if g.run(compareRestingEvery + time.Second); !slices.Equal(leader.catalog.Reader().Diverged(), []uint64{follower.cfg.Replica.ID}) {
		t.Errorf("members %v are named", leader.catalog.Reader().Diverged())
	}
}

func TestAReplicaWhoseTimeHasJumpedIsNamedInABusyShard(t *testing.T) {
	g, leader, follower := ledTrio()
	// A pin keeps the shard's clock running.
	leader.send(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}})
	g.run(time.Second)
	follower.catalog.Apply(&wire.Entry{TimeMs: follower.catalog.Reader().TimeMs() | 1<<33})
	g.run(compareBusyAfter + time.Second)
	if !leader.catalog.Reader().HasDeadline() || !slices.Equal(leader.catalog.Reader().Diverged(), []uint64{follower.cfg.Replica.ID}) {
		t.Errorf("members %v are named", leader.catalog.Reader().Diverged())
	}
}

func TestWhoIsNamed(t *testing.T) {
	// A digest of 0 is not heard, and one of 100 or more is that less 100, from a copy.
	for _, test := range []struct {
		name          string
		digests       [3]uint64
		before, named []uint64
	}{
		{"all agree", [3]uint64{7, 7, 7}, nil, nil},
		{"a follower differs", [3]uint64{7, 9, 7}, nil, []uint64{2}},
		{"the leader differs", [3]uint64{9, 7, 7}, nil, []uint64{1}},
		{"two differ and the third is down", [3]uint64{7, 6, 0}, nil, []uint64{1, 2}},
		{"one was outvoted, and then a sound one stops", [3]uint64{7, 6, 0}, []uint64{2}, []uint64{2}},
		{"two differ, and the third is still down", [3]uint64{7, 6, 0}, []uint64{1, 2}, []uint64{1, 2}},
		{"one was outvoted, and now all differ", [3]uint64{7, 6, 5}, []uint64{2}, []uint64{1, 2, 3}},
		{"nobody else is heard", [3]uint64{7, 0, 0}, nil, nil},
		{"the named member is down", [3]uint64{7, 7, 0}, []uint64{3}, []uint64{3}},
		{"the named member is replaced", [3]uint64{7, 7, 107}, []uint64{3}, nil},
		{"the third has copied one of two that differ", [3]uint64{6, 7, 106}, []uint64{1, 2}, []uint64{1, 2}},
		{"two have copied the third, and there is no chain", [3]uint64{7, 107, 107}, []uint64{2, 3}, nil},
		{"the named member has left the shard", [3]uint64{7, 7, 7}, []uint64{4}, nil},
	} {
		g := newTrio()
		l := g[g.run(20*replica.TickInterval)-1].leader
		l.jury = jury{ballots: map[uint64][]*wire.Ballot{}, named: test.before}
		for i, digest := range test.digests {
			if digest != 0 {
				l.hearBallot(uint64(i+1), &wire.Ballot{Index: 99, Digest: digest % 100, Voteless: digest >= 100})
			}
		}
		if !slices.Equal(l.jury.named, test.named) {
			t.Errorf("%s: members %v are named, want %v", test.name, l.jury.named, test.named)
		}
	}
}
