package node

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Address returns where a member is now. The node must have a genesis.
func (n *Node) Address(member uint64) string { return n.member.Load().addresses.Address(member) }

// AdvertisedAddress is Address without this node's own detours, such as proxies.
func (n *Node) AdvertisedAddress(member uint64) string {
	return n.member.Load().addresses.Advertised(member)
}

// CheckCallee refuses a call that another member meant for a third.
func (n *Node) CheckCallee(ctx context.Context) error {
	return receiver{n}.Transport().CheckCallee(ctx)
}

// openAddressBook keeps what it learns in the member file, so that members find each other even after all have moved.
func (n *Node) openAddressBook(m *member, identity *wire.Identity) {
	save := func() {
		n.savingIdentity.Lock()
		defer n.savingIdentity.Unlock()
		for _, move := range m.addresses.Moves() {
			n.cfg.Logger.Info("a member is at a new address", "member", m.name(move.Member), "address", move.Address)
		}
		_ = n.saveIdentity(m, m.placement()) // A failure stops the node.
		m.announceChange()
	}
	m.addresses = transport.NewAddressBook(identity, n.cfg.PeerAddresses, save)
	// A lone replica is never replaced. A later move of it took its disk along, so this one is a copy.
	if identity.Genesis.Replicas == 1 {
		m.addresses.Settle(n.cfg.Advertise, unixMs())
	}
}

func unixMs() uint64 { return uint64(max(0, time.Now().UnixMilli())) }

// claimPlace is for a member that starts with --advertise. It announces a new address once no peer reaches another process as this member.
// If it has been replaced, and its replacement has stopped, it takes its place back. For that it asks only until some peer has
// answered, so a later restart of the replacement changes nothing.
// If nobody answers, it announces the address all the same, since all may have moved. A refusal then withdraws it.
func (n *Node) claimPlace(m *member, address string) {
	former, settled := m.addresses.Own(), false
	for {
		replies, err := transport.AskWhetherVacant(n.ctx, m.addresses, &wire.Process{ClusterId: m.genesis.ClusterId, Member: m.id, Id: m.transport.Process(m.id)}, n.cfg.DialOptions)
		if err == nil && n.ctx.Err() == nil {
			m.addresses.Settle(address, unixMs())
			settled = true
		} else if settled && status.Code(err) == codes.AlreadyExists {
			m.addresses.Withdraw(former)
			settled = false
		}
		for _, reply := range replies {
			m.addresses.Reclaim(reply.Moves)
		}
		if m.addresses.HasAnnounced(address) && (err != nil || len(replies) > 0 || len(m.placement().Current()) < 2) {
			return
		}
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(joinEvery):
		}
	}
}

// saveIdentity replaces the member file. The caller holds savingIdentity.
func (n *Node) saveIdentity(m *member, p *tampv1.Placement) error {
	if n.ctx.Err() != nil {
		return ErrClosed
	}
	err := n.folder.UpdateIdentity(m.identityOf(m.id, p))
	if err != nil {
		err = n.diskFault("store a change of members", err)
		n.fail(err)
	}
	return err
}

// identityOf returns what a member's file should hold.
func (m *member) identityOf(id uint64, p *tampv1.Placement) *wire.Identity {
	identity := &wire.Identity{Genesis: m.genesis, Id: id, Moves: m.addresses.Moves()}
	if id == m.id {
		identity.Founding = m.founding.Load()
	}
	if p.GetVersion() > 0 {
		identity.Placement = p
	}
	return identity
}

// Addresses returns where clients can reach the members. The node must have a genesis.
func (n *Node) Addresses() *tampv1.AddressList {
	m := n.member.Load()
	p := m.placement()
	list := &tampv1.AddressList{Version: uint64(len(p.Members) - len(m.genesis.Members)), Process: m.transport.Process(m.id)}
	for _, member := range p.Members {
		if address := m.addresses.Advertised(member.Id); placement.HasLeft(p, member.Id) {
			list.FormerAddresses = append(list.FormerAddresses, address)
		} else {
			list.Addresses, list.Processes = append(list.Addresses, address), append(list.Processes, m.transport.Process(member.Id))
		}
	}
	list.Version += uint64(len(list.FormerAddresses))
	var moves uint64
	for _, move := range m.addresses.Moves() {
		if first := p.Member(move.Member).GetAddress(); first != "" && first != move.Address {
			list.FormerAddresses = append(list.FormerAddresses, first)
		}
		moves += move.Number
	}
	if list.Version > 0 || len(list.FormerAddresses) > 0 {
		list.Version += moves
	}
	list.FormerAddresses = slices.DeleteFunc(list.FormerAddresses, func(address string) bool { return slices.Contains(list.Addresses, address) })
	return list
}
