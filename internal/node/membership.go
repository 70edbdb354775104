package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/node/logstore"
	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	maxNameBytes = 255
	joinEvery    = 200 * time.Millisecond
)

// resume starts the member to which the disk belongs, or leaves the node waiting to become one.
func (n *Node) resume() error {
	identity, err := n.folder.Identity()
	switch {
	case identity != nil:
		if err := cmp.Or(checkIdentity(identity), n.checkName(identity)); err != nil {
			return fmt.Errorf("%s: %w", n.cfg.DataDir, err)
		}
		if err := n.upgrade(identity); err != nil {
			return err
		}
		n.start(identity)
		return nil
	// A single address may be this node's own, and a cluster of one has nobody to recover from.
	case errors.Is(err, logstore.ErrCorrupt) && len(n.cfg.Join) > 1:
		n.damaged = err
		n.cfg.Logger.Error("the data folder is damaged; it will be set aside once a peer answers, if its shards have other replicas", "cause", err)
	case errors.Is(err, logstore.ErrCorrupt):
		return fmt.Errorf("%w; to recover from the other members, restart with --name and with all their addresses in --join", err)
	case err != nil:
		return err
	default:
		n.cfg.Logger.Info("the data folder is empty; waiting for `tamp init`, `tamp recover`, `tamp node add`, or a peer in --join", "data", n.cfg.DataDir)
	}
	if len(n.cfg.Join) > 0 {
		n.wg.Go(n.join)
	}
	return nil
}

// Init makes an empty node a member of a new cluster. Repeating it changes nothing.
func (n *Node) Init(genesis *tampv1.Genesis, id uint64) error {
	return n.adopt(&wire.Identity{Genesis: proto.CloneOf(genesis), Id: id}, true)
}

// adopt is not founding if the node joins a cluster that is already founded.
func (n *Node) adopt(identity *wire.Identity, founding bool) error {
	if err := checkIdentity(identity); err != nil {
		return fmt.Errorf("%w: %w", ErrBadGenesis, err)
	}
	if err := n.checkName(identity); err != nil {
		return fmt.Errorf("%w: %w", ErrConflict, err)
	}
	n.membership.Lock()
	defer n.membership.Unlock()
	switch m, err := n.running(); {
	case errors.Is(err, ErrClosed):
		return err
	case m != nil && m.id == identity.Id && proto.Equal(m.genesis, identity.Genesis):
		return nil
	case m != nil:
		return fmt.Errorf("%w: it is already member %s of cluster %016x; a new cluster needs empty data folders", ErrConflict, m.name(m.id), m.genesis.ClusterId)
	case founding && n.damaged != nil:
		return fmt.Errorf("%w: its data folder is not empty: %w", ErrConflict, n.damaged)
	}
	if founding {
		identity.Founding = foundingOf(identity)
		if err := n.checkUnborn(identity); err != nil {
			return err
		}
	} else if n.hasOnlyReplica(identity) {
		return n.refuseToJoin()
	}
	err := n.folder.Adopt(identity, func() error {
		if founding {
			return n.markBirth(identity)
		}
		return nil
	})
	if err != nil {
		err = n.diskFault("store the genesis", err)
		n.fail(err)
		return err
	}
	n.start(identity)
	return nil
}

// hasOnlyReplica reports whether a member holds a shard that it could get from no other, or its damaged folder may.
func (n *Node) hasOnlyReplica(identity *wire.Identity) bool {
	p := placement.Stored(identity)
	return identity.Genesis.Replicas == 1 && (placement.HoldsASeat(p, identity.Id) || n.damaged != nil && len(placement.ShardsOf(p, identity.Id)) > 0)
}

// refuseToJoin leaves the folder as it is. An empty one may only be a disk that is not mounted.
func (n *Node) refuseToJoin() error {
	if n.damaged == nil {
		return status.Error(codes.DataLoss, "the data folder is empty, and this member's shards have no other replica to recover from: "+
			"restart it with its disk, or restore a backup")
	}
	err := fmt.Errorf("this node cannot start: %w", withoutOtherReplica(n.damaged))
	n.fail(err)
	return err
}

func (n *Node) markBirth(identity *wire.Identity) error {
	var births []logstore.Write
	for _, id := range placement.ShardsOf(placement.Initial(identity.Genesis), identity.Id) {
		births = append(births, logstore.Write{Shard: id, Write: replica.Birth()})
	}
	log, _, err := n.folder.OpenLog(logstore.LogConfig{Shards: identity.Genesis.Shards})
	if err != nil {
		return err
	}
	return errors.Join(log.Write(births...), log.Close())
}

// join asks around for the genesis until the node has one.
func (n *Node) join() {
	addresses := slices.Clone(n.cfg.Join)
	warned, request := map[string]bool{}, &wire.JoinRequest{Name: n.cfg.Name}
	for {
		for _, address := range addresses {
			reply, err := transport.Join(n.ctx, address, request, n.cfg.DialOptions)
			identity := &wire.Identity{Genesis: reply.GetGenesis(), Id: reply.GetId(), Moves: reply.GetMoves(), Placement: reply.GetPlacement()}
			known := transport.NewAddressBook(identity, n.cfg.PeerAddresses, nil)
			// Only a node that announces an address can take the place of a member that runs.
			if reply.GetFounded() && n.cfg.Advertise != "" {
				_, err = transport.AskWhetherVacant(n.ctx, known, &wire.Process{ClusterId: reply.Genesis.GetClusterId(), Member: reply.Id}, n.cfg.DialOptions)
			}
			if reply.GetFounded() && err == nil {
				identity.Founding = reply.GetFounding()
				if err = n.adopt(identity, false); err == nil {
					n.cfg.Logger.Info("learnt the cluster from a peer; recovering from the other members", "address", address)
					return
				}
			}
			// Only a member that shares a shard with this one can vouch for it, and --join may name none.
			for _, m := range known.Placement().Current() {
				other := known.Address(m.Id)
				if m.Id != reply.Id && !slices.Contains(addresses, other) && len(addresses) < len(n.cfg.Join)+placement.MaxMembers {
					addresses = append(addresses, other)
				}
			}
			expected := []codes.Code{codes.OK, codes.Canceled, codes.Unavailable, codes.FailedPrecondition}
			if !slices.Contains(expected, status.Code(err)) && !warned[address] && n.Genesis() == nil {
				warned[address] = true
				n.cfg.Logger.Warn("cannot join through a peer", "address", address, "cause", status.Convert(err).Message())
			}
		}
		select {
		case <-n.ctx.Done():
			return
		case <-n.started:
			return
		case <-time.After(joinEvery):
		}
	}
}

func (n *Node) start(identity *wire.Identity) {
	genesis := identity.Genesis
	m := &member{genesis: genesis, id: identity.Id}
	m.founding.Store(identity.Founding)
	m.placementChanged.Store(new(make(chan struct{})))
	n.openAddressBook(m, identity)
	n.cfg.Logger.Info("starting as a member", "name", m.name(m.id), "cluster", fmt.Sprintf("%016x", genesis.ClusterId))
	for name := range n.cfg.PeerAddresses {
		if !slices.ContainsFunc(m.placement().Members, func(m *tampv1.Member) bool { return m.Name == name }) {
			n.cfg.Logger.Warn("--peer-address names no member, and is ignored", "name", name)
		}
	}
	m.scheduler = &scheduler{clock: n.now}
	m.transport = transport.New(transport.Config{
		Genesis: genesis, ID: m.id, Addresses: m.addresses, DialOptions: n.cfg.DialOptions, Logger: n.cfg.Logger, Lost: n.peerLost,
		StoredLevel: n.folder.Level, RaiseLevel: n.raiseFolder, Hints: n.cfg.Join,
	})
	m.log = &logHost{node: n, member: m, wake: make(chan struct{}, 1), forgets: make(chan uint32), forgotten: make(chan struct{}, 1)}
	m.flusher, m.door = newFlusher(m), newDoorHost(m, &n.gathering)
	m.balancer = newBalancerHost(n, m)
	m.door.tickedAt.Store(int64(n.now()))
	hosts := make([]*shardHost, genesis.Shards)
	for _, id := range placement.ShardsOf(m.placement(), m.id) {
		hosts[id] = newShardHost(n, m, id, m.placement())
	}
	m.replicas.Store(newReplicaSet(hosts))
	n.member.Store(m)
	n.wg.Go(func() { n.gossip(m) })
	if n.cfg.Advertise != "" && genesis.Replicas > 1 {
		n.wg.Go(func() { n.claimPlace(m, n.cfg.Advertise) })
	}
	n.wg.Go(func() { n.runMachines(m) })
	n.wg.Go(func() {
		if n.meetFounders(m) {
			m.log.runReplicas(identity)
		}
	})
	n.wg.Go(func() { n.keepReserves(m) })
	close(n.started)
}

func (n *Node) checkName(identity *wire.Identity) error {
	for _, m := range placement.Stored(identity).Members {
		if m.GetId() == identity.Id && n.cfg.Name != "" && n.cfg.Name != m.GetName() {
			return fmt.Errorf("the node was started with --name %s, but would be member %s; correct the name", n.cfg.Name, m.GetName())
		}
	}
	return nil
}

func checkIdentity(identity *wire.Identity) error {
	g := identity.Genesis
	members := len(g.GetMembers())
	switch {
	case g.GetClusterId() == 0:
		return errors.New("it has no cluster id")
	case g.Level > wire.Level:
		return fmt.Errorf("the cluster starts at level %d, and this release knows only level %d: upgrade this node", g.Level, wire.Level)
	case members > placement.MaxMembers:
		return fmt.Errorf("it has %d members; the limit is %d", members, placement.MaxMembers)
	case g.Replicas != 1 && g.Replicas != 3 && g.Replicas != 5:
		return fmt.Errorf("a shard has 1, 3 or 5 replicas, not %d", g.Replicas)
	case int(g.Replicas) > members:
		return fmt.Errorf("%d replicas need as many members, and there are %d", g.Replicas, members)
	case g.Shards == 0 || g.Shards > rules.MaxShards:
		return fmt.Errorf("a cluster has 1 to %d shards, not %d", rules.MaxShards, g.Shards)
	case placement.Stored(identity).Member(identity.Id) == nil:
		return fmt.Errorf("it has no member %d", identity.Id)
	case placement.Stored(identity).Member(identity.Id).IsRemoved():
		return ErrRemoved
	}
	for i, m := range g.Members {
		if err := checkMember(m, g.Members[:i]); err != nil {
			return fmt.Errorf("member %d: %w", i+1, err)
		}
	}
	if g.Settings == nil {
		return nil
	}
	return rules.CheckSettings(g.Settings)
}

func checkMember(m *tampv1.Member, earlier []*tampv1.Member) error {
	if m.GetId() != uint64(len(earlier)+1) {
		return fmt.Errorf("its id is %d, but ids count from 1 in order", m.GetId())
	}
	if m.Name == "" || len(m.Name) > maxNameBytes || len(m.Address) > maxNameBytes {
		return fmt.Errorf("its name and its address need 1 to %d bytes each", maxNameBytes)
	}
	if _, _, err := net.SplitHostPort(m.Address); err != nil {
		return err
	}
	if slices.ContainsFunc(earlier, func(e *tampv1.Member) bool { return e.Name == m.Name || e.Address == m.Address }) {
		return fmt.Errorf("an earlier member has the name %q or the address %q too", m.Name, m.Address)
	}
	return nil
}
