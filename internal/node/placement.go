package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Shard 0 decides each placement, and members pass it to each other. Each stores it before acting on it, so a
// member boots without shard 0, and a move that has begun ends without it.

const (
	// Members tell each other of a new placement at once. They repeat it this often for one that was cut off and removed.
	gossipEvery = 10 * time.Second
	// A lone replica has no peers. After a reboot, only gossip can tell it that its folder is an old copy.
	loneGossipEvery = time.Second
	// For this long after such a boot, it takes the word of a member that it does not know.
	doubtAfterBoot = time.Minute
	// A member tries a silent one this often. One that is leaving asks this often too, since the others hang up once it is removed.
	gossipRetry    = 500 * time.Millisecond
	gossipPatience = 2 * time.Second
	// A node that is being added has this long for each answer.
	invitePatience = 5 * time.Second
)

var errForgotten = errors.New("this member was added by a change that an override has lost; empty its data folder, and run `tamp node add` again")

func (m *member) placement() *tampv1.Placement { return m.addresses.Placement() }

// Placement returns the newest placement that this node knows, or nil before init. It must not be changed.
func (n *Node) Placement() *tampv1.Placement {
	if m := n.member.Load(); m != nil {
		return m.placement()
	}
	return nil
}

// PlacementChanged returns a channel that is closed at the next change, or move of a member. Take it before Placement. The node must have a genesis.
func (n *Node) PlacementChanged() <-chan struct{} { return *n.member.Load().placementChanged.Load() }

// LearnPlacement stores a placement that shard 0 has decided, and acts on it, unless the node has a newer one.
func (n *Node) LearnPlacement(p *tampv1.Placement) error {
	m, err := n.running()
	if err != nil || !p.Supersedes(m.placement()) {
		return err
	}
	if len(p.Shards) != int(m.genesis.Shards) {
		return fmt.Errorf("a placement of %d shards cannot be this cluster's", len(p.Shards))
	}
	n.savingIdentity.Lock()
	defer n.savingIdentity.Unlock()
	if !p.Supersedes(m.placement()) {
		return nil
	}
	if p.Member(m.id).GetAddress() != m.placement().Member(m.id).GetAddress() {
		// Its id is free, or another node's, whose seats it would take for its own.
		n.fail(errForgotten)
		return errForgotten
	}
	if err := n.saveIdentity(m, p); err != nil {
		return err
	}
	if p.Member(m.id).IsRemoved() {
		n.fail(ErrRemoved)
		return nil
	}
	m.transport.SetPlacement(p)
	m.announceChange()
	return nil
}

func (m *member) announceChange() { close(*m.placementChanged.Swap(new(make(chan struct{})))) }

// gossip exchanges placements with every other member, until the node stops.
func (n *Node) gossip(m *member) {
	for n.ctx.Err() == nil {
		changed := n.PlacementChanged()
		p := m.placement()
		ctx, cancel := context.WithCancel(n.ctx)
		var telling sync.WaitGroup
		for _, other := range p.Current() {
			if other.Id != m.id {
				telling.Go(func() { n.gossipWith(ctx, m, other.Id, p) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
		cancel()
		telling.Wait()
	}
}

func (n *Node) gossipWith(ctx context.Context, m *member, other uint64, p *tampv1.Placement) {
	for {
		asking, cancel := context.WithTimeout(ctx, gossipPatience)
		err := n.exchangePlacements(asking, m, other, p)
		cancel()
		rest := gossipEvery
		if err != nil || p.Member(m.id).IsLeaving() {
			rest = gossipRetry
		} else if m.genesis.Replicas == 1 {
			rest = loneGossipEvery
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(rest):
		}
	}
}

// exchangePlacements tells a member of a placement, and learns that member's if it is newer.
func (n *Node) exchangePlacements(ctx context.Context, m *member, other uint64, p *tampv1.Placement) error {
	reply, err := wire.NewMembershipClient(m.transport.Conn(other)).Gossip(ctx, &wire.PlacementGossip{ClusterId: m.genesis.ClusterId, Member: m.id, Placement: p})
	return errors.Join(err, n.LearnPlacement(reply.GetPlacement()))
}

// hearPlacement takes a caller's word that there is a newer placement. The caller may be of a copy of this cluster.
func (n *Node) hearPlacement(ctx context.Context, m *member, theirs *wire.PlacementGossip) error {
	own := m.placement()
	switch {
	case !theirs.Placement.Supersedes(own), theirs.Member == m.id:
		return nil
	case own.Member(theirs.Member) != nil:
		// Only the process at that member's address speaks for it.
		return n.exchangePlacements(ctx, m, theirs.Member, own)
	case !placement.HoldsASeat(theirs.Placement, theirs.Member):
		// A node that was added to a copy, and calls the original's addresses, has never reached a replica of the copy.
	case !n.Serving(), m.genesis.Replicas == 1 && n.now() < doubtAfterBoot && slices.ContainsFunc(m.hosted(), func(h *shardHost) bool { return h.unvouched.Load() }):
		// All the members that it knows may have been replaced while it was down, or since its folder was copied.
		return n.LearnPlacement(theirs.Placement)
	}
	return nil
}

// Describe asks the node at an address what it is.
func (n *Node) Describe(ctx context.Context, address string) (description *wire.NodeDescription, err error) {
	err = n.callNode(ctx, address, func(ctx context.Context, c wire.MembershipClient) (err error) {
		description, err = c.Describe(ctx, &wire.DescribeRequest{})
		return err
	})
	return description, err
}

// Invite makes the empty node at a member's address that member. This node must have a genesis.
func (n *Node) Invite(ctx context.Context, member uint64) error {
	m := n.member.Load()
	return n.callNode(ctx, m.addresses.Address(member), func(ctx context.Context, c wire.MembershipClient) error {
		_, err := c.Invite(ctx, m.identityOf(member, m.placement()))
		return err
	})
}

func (n *Node) callNode(ctx context.Context, address string, call func(context.Context, wire.MembershipClient) error) error {
	conn, err := transport.Dial(address, n.cfg.DialOptions)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, invitePatience)
	defer cancel()
	return call(ctx, wire.NewMembershipClient(conn))
}

// membershipService implements wire.MembershipServer.
type membershipService struct {
	wire.UnimplementedMembershipServer
	node *Node
}

func (s membershipService) Gossip(ctx context.Context, theirs *wire.PlacementGossip) (*wire.PlacementGossip, error) {
	n := s.node
	if genesis := n.Genesis(); genesis == nil || genesis.ClusterId != theirs.ClusterId {
		return nil, status.Error(codes.PermissionDenied, "that node is not in the caller's cluster")
	}
	if err := n.hearPlacement(ctx, n.member.Load(), theirs); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	reply := &wire.PlacementGossip{ClusterId: theirs.ClusterId}
	if own := n.Placement(); own.Supersedes(theirs.Placement) {
		reply.Placement = own
	}
	return reply, nil
}

func (s membershipService) Describe(context.Context, *wire.DescribeRequest) (*wire.NodeDescription, error) {
	n := s.node
	description := &wire.NodeDescription{Name: n.cfg.Name, Zone: n.cfg.Zone, Level: wire.Level, Process: n.process}
	if m := n.member.Load(); m != nil {
		description.ClusterId, description.Member, description.Unmet = m.genesis.ClusterId, m.id, m.founding.Load().GetUnmet()
		description.DoorTerms = m.door.heardTerms()
	}
	return description, nil
}

func (s membershipService) Invite(_ context.Context, identity *wire.Identity) (*wire.InviteResponse, error) {
	if damage := s.node.damaged; damage != nil && s.node.Genesis() == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "its data folder is not empty: %v", damage)
	}
	if err := s.node.adopt(identity, false); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &wire.InviteResponse{}, nil
}
