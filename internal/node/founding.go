package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Init is repeated to finish one that was interrupted, so it must tell a node that it never reached from one that has lost
// its disk. If every member has every shard, the shards' own census does that. Otherwise a shard can lose all its replicas
// while the cluster lives on, and a second birth would issue its tokens again. So there a founder starts no replica until
// every other member has stored that it was born, and init asks the others before it gives a node a birth.

// A founder asks a member that init has yet to reach this often.
const meetEvery = 50 * time.Millisecond

// foundingOf returns what a founder stores at its birth, or nil if it needs to meet nobody.
func foundingOf(identity *wire.Identity) *wire.Founding {
	if !isSpread(identity.Genesis) {
		return nil
	}
	founding := &wire.Founding{}
	for _, m := range identity.Genesis.Members {
		if m.Id != identity.Id {
			founding.Unmet = append(founding.Unmet, m.Id)
		}
	}
	return founding
}

// isSpread reports whether some of a cluster's founders lack some of its shards.
func isSpread(genesis *tampv1.Genesis) bool { return int(genesis.Replicas) < len(genesis.Members) }

// checkUnborn refuses unless every other founder says that this node has had no birth, or has had none itself.
func (n *Node) checkUnborn(identity *wire.Identity) error {
	addresses, others := transport.NewAddressBook(identity, n.cfg.PeerAddresses, nil), identity.GetFounding().GetUnmet()
	born, unknown := make([]error, len(others)), make([]error, len(others))
	var asking sync.WaitGroup
	for i, other := range others {
		asking.Go(func() {
			switch d, err := n.Describe(n.ctx, addresses.Address(other)); {
			case err != nil:
				unknown[i] = fmt.Errorf("it is still empty, because it cannot ask %s whether the cluster was already made: %s",
					addresses.Address(other), status.Convert(err).Message())
			case d.ClusterId == identity.Genesis.ClusterId && !slices.Contains(d.Unmet, identity.Id):
				born[i] = fmt.Errorf("%w: it is empty, but its cluster was already made; %s", ErrConflict, identity.Genesis.AdviceForEmptyMember(addresses.Address(other)))
			}
		})
	}
	asking.Wait()
	return cmp.Or(slices.Concat([]error{nil}, born, unknown)...)
}

// meetFounders returns true once every other founder has stored that this one was born, and false if the node stops first.
func (n *Node) meetFounders(m *member) bool {
	if m.founding.Load() == nil {
		return true
	}
	var meeting sync.WaitGroup
	for _, other := range m.genesis.Members {
		if other.Id != m.id {
			meeting.Go(func() { n.meet(m, other.Id) })
		}
	}
	meeting.Wait()
	return n.changeFounding(m, func(*wire.Founding) *wire.Founding { return nil }) == nil
}

func (n *Node) meet(m *member, other uint64) {
	request := &wire.MeetRequest{ClusterId: m.genesis.ClusterId, From: m.id, To: other}
	for noticeAt := n.now() + firstRecoveryNotice; !m.placement().Member(other).IsRemoved(); {
		asking, cancel := context.WithTimeout(n.ctx, invitePatience)
		_, err := wire.NewMembershipClient(m.transport.Conn(other)).Meet(asking, request)
		cancel()
		if err == nil {
			return
		}
		if n.now() >= noticeAt {
			noticeAt = n.now() + noticeEvery
			n.cfg.Logger.Warn("waiting for `tamp init` to reach a member", "member", m.name(other), "cause", status.Convert(err).Message())
		}
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(meetEvery):
		}
	}
}

// changeFounding stores a change, unless the founding is over. A failure stops the node.
func (n *Node) changeFounding(m *member, change func(*wire.Founding) *wire.Founding) error {
	n.savingIdentity.Lock()
	defer n.savingIdentity.Unlock()
	if before := m.founding.Load(); before != nil {
		m.founding.Store(change(before))
		return n.saveIdentity(m, m.placement())
	}
	if n.ctx.Err() != nil {
		return ErrClosed // Its end may not have been stored.
	}
	return nil
}

// Founding keeps a founder that lost its disk in an interrupted init from saying that init has reached everybody.
func (r receiver) Founding(id uint64) *wire.Founding {
	m := r.member.Load()
	if founding := m.founding.Load(); len(founding.GetUnmet()) > 0 && id <= uint64(len(m.genesis.Members)) {
		return founding
	}
	return nil
}

// describeFounding tells the operator why a replica has not started.
func (m *member) describeFounding(shard *tampv1.ShardStatus) {
	if founding := m.founding.Load(); founding != nil {
		shard.WaitingFor, shard.Recovery = founding.Unmet, "init has not reached every member. Start them all, and repeat it"
	}
}

func (s membershipService) Meet(_ context.Context, request *wire.MeetRequest) (*wire.MeetResponse, error) {
	m, err := s.node.running()
	if err == nil && (request.ClusterId != m.genesis.ClusterId || request.To != m.id) {
		return nil, status.Error(codes.PermissionDenied, "another node has its address")
	}
	if err == nil {
		err = s.node.changeFounding(m, func(before *wire.Founding) *wire.Founding {
			return &wire.Founding{Unmet: slices.DeleteFunc(slices.Clone(before.Unmet), func(id uint64) bool { return id == request.From })}
		})
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &wire.MeetResponse{}, nil
}
