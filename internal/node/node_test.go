package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAnyDoorWritesAndAnyReplicaReads(t *testing.T) {
	c := threeNodes(t)
	for _, n := range c.nodes {
		c.write(n, 20)
		c.check(c.nodes...)
	}
	if s := c.nodes[2].Status(); s.Id != 3 || s.Shards[0].Tables != 60 || s.Settings == nil || s.Threads == 0 || s.PeakRssBytes < 1<<20 {
		t.Errorf("the status is %v", s)
	}
}

func TestShardsAreSpreadAndAWipedHostOfSeveralRecovers(t *testing.T) {
	c := emptyCluster(t, 5, 4, 3).found()
	c.write(c.nodes[4], 40)
	c.check(c.nodes...)
	for shard := range c.genesis.Shards {
		hosts := 0
		for _, n := range c.nodes {
			if n.Hosts(shard) {
				hosts++
			} else if err := n.Read(t.Context(), shard, nil); !errors.Is(err, ErrNotHosted) {
				t.Errorf("a read of another's shard gave %v", err)
			}
		}
		if hosts != 3 {
			t.Errorf("shard %d has %d replicas", shard, hosts)
		}
	}
	c.wipe(c.nodes[2])
	c.write(c.nodes[0], 40)
	c.start(c.nodes[2])
	c.check(c.nodes...)
}

func TestFailoverLosesNothing(t *testing.T) {
	c := threeNodes(t)
	for range 3 {
		leader, others := c.roles()
		c.write(leader, 10)
		c.check(c.nodes...)
		c.crash(leader)
		c.write(others[0], 10)
		c.check(others...)
		c.start(leader)
		c.check(leader)
	}
}

func TestCloseHandsOverLeadership(t *testing.T) {
	c := threeNodes(t)
	c.write(c.nodes[0], 1)
	c.check(c.nodes...)
	leader, others := c.roles()
	must(t, leader.Close())
	if !slices.ContainsFunc(others, func(n *testNode) bool { return n.Status().Shards[0].State == tampv1.ReplicaState_REPLICA_STATE_LEADER }) {
		t.Error("Close returned with no successor")
	}
	if _, err := leader.OpenSession(1, 0, nil); !errors.Is(err, ErrClosed) {
		t.Errorf("a session after Close gave %v", err)
	}
}

func TestMovedMemberIsReachedAtItsNewAddress(t *testing.T) {
	c := threeNodes(t)
	c.write(c.nodes[0], 5)
	c.crash(c.nodes...)
	moved := c.nodes[2]
	moved.member = &tampv1.Member{Id: 3, Name: "n3", Address: "elsewhere.invalid:1"}
	for _, n := range c.nodes {
		n.cfg.PeerAddresses = map[string]string{"n3": moved.member.Address}
	}
	c.start(c.nodes...)
	c.write(moved, 5)
	c.check(moved)
}

func TestOnlyInitMakesAMember(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3)
	c.start(c.nodes...)
	first, last := c.nodes[0], c.nodes[2]
	if _, err := first.OpenSession(1, 0, nil); !errors.Is(err, ErrNoCluster) {
		t.Errorf("a session before init gave %v", err)
	}
	must(t, errors.Join(first.Init(c.genesis, 1), c.nodes[1].Init(c.genesis, 2)))
	c.checkWaits(first, last)
	if last.Genesis() != nil {
		t.Error("a node joined a cluster whose init had not reached it")
	}
	must(t, errors.Join(last.Init(c.genesis, 3), first.Init(c.genesis, 1)))
	c.write(last, 1)

	other := proto.CloneOf(c.genesis)
	other.ClusterId += 2
	for _, err := range []error{first.Init(other, 1), first.Init(c.genesis, 2), first.Override(t.Context())} {
		if !errors.Is(err, ErrConflict) {
			t.Errorf("got %v, want a conflict", err)
		}
	}
	c.crash(first)
	first.cfg.Name = "n2"
	if _, err := Open(first.cfg); err == nil {
		t.Error("a node opened another member's folder")
	}
}

func TestBadGenesisIsRefused(t *testing.T) {
	c := emptyCluster(t, 3, 1, 3)
	c.start(c.nodes[0])
	for name, spoil := range map[string]func(*wire.Identity){
		"none":             func(i *wire.Identity) { i.Genesis = nil },
		"no cluster id":    func(i *wire.Identity) { i.Genesis.ClusterId = 0 },
		"even replicas":    func(i *wire.Identity) { i.Genesis.Replicas = 2 },
		"too few members":  func(i *wire.Identity) { i.Genesis.Replicas = 5 },
		"no shards":        func(i *wire.Identity) { i.Genesis.Shards = 0 },
		"too many shards":  func(i *wire.Identity) { i.Genesis.Shards = rules.MaxShards + 1 },
		"not a member":     func(i *wire.Identity) { i.Id = 4 },
		"ids out of order": func(i *wire.Identity) { slices.Reverse(i.Genesis.Members) },
		"shared name":      func(i *wire.Identity) { i.Genesis.Members[2].Name = "n2" },
		"shared address":   func(i *wire.Identity) { i.Genesis.Members[2].Address = i.Genesis.Members[1].Address },
		"no port":          func(i *wire.Identity) { i.Genesis.Members[2].Address = "host.invalid" },
		"bad settings":     func(i *wire.Identity) { i.Genesis.Settings = &tampv1.Settings{LeaseMs: 1 << 62} },
	} {
		identity := &wire.Identity{Genesis: proto.CloneOf(c.genesis), Id: 1}
		spoil(identity)
		if err := c.nodes[0].Init(identity.Genesis, identity.Id); !errors.Is(err, ErrBadGenesis) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestStalledShardHoldsUpNeitherStatusNorAnAbandonedRead(t *testing.T) {
	c := emptyCluster(t, 1, 1, 1).found()
	n := c.nodes[0]
	c.write(n, 1)
	stalled, resume, done := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() { done <- n.Inspect(t.Context(), 0, func(*catalog.Reader) { close(stalled); <-resume }) }()
	<-stalled
	if len(n.Status().Shards) != 1 {
		t.Error("the status has no shard")
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := n.Read(ctx, 0, func(*catalog.Reader) { t.Error("a read ran after it had returned") }); !errors.Is(err, context.Canceled) {
		t.Errorf("an abandoned read gave %v", err)
	}
	close(resume)
	must(t, <-done)
	c.check(n)
}

func TestMailboxBoundsMessagesApartFromOtherEvents(t *testing.T) {
	m := (&scheduler{clock: func() time.Duration { return 0 }}).mailbox(nil)
	for _, add := range []func(event){m.post, m.offer} {
		for range 2 * maxMailboxMessages {
			add(func(time.Duration) {})
		}
	}
	if len(m.events) != 3*maxMailboxMessages {
		t.Errorf("the mailbox holds %d events", len(m.events))
	}
}
