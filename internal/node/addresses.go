package node

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
)

// Address returns where a member is now. The node must have a genesis.
func (n *Node) Address(member uint64) string { return n.member.Load().addresses.Address(member) }

// openAddressBook keeps what it learns in the member file, so that members find each other even after all have moved.
func (n *Node) openAddressBook(m *member, identity *wire.Identity) {
	save := func() {
		n.savingMoves.Lock()
		defer n.savingMoves.Unlock()
		if n.ctx.Err() != nil {
			return
		}
		updated := proto.CloneOf(identity)
		updated.Moves = m.addresses.Moves()
		for _, move := range updated.Moves {
			n.cfg.Logger.Info("a member is at a new address", "member", m.name(move.Member), "address", move.Address)
		}
		if err := n.folder.UpdateIdentity(updated); err != nil {
			n.fail(n.diskFault("store a member's new address", err))
		}
	}
	m.addresses = transport.NewAddressBook(identity, n.cfg.PeerAddresses, save)
	if m.addresses.Settle(n.cfg.Advertise, uint64(max(0, time.Now().UnixMilli()))) {
		save()
	}
}
