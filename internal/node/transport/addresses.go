package transport

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An AddressBook says where the members are now. A member announces its own move when it greets another,
// and each passes on the moves that it knows, so no quorum is needed to find one. It is safe for concurrent use.
type AddressBook struct {
	placement atomic.Pointer[tampv1.Placement]
	self      uint64
	overrides map[string]string
	changed   func()

	mu    sync.Mutex
	moves map[uint64]*wire.Move
}

// NewAddressBook starts from a member's stored moves. Overrides, by member name, win over everything.
// changed is called after each move that is learnt.
func NewAddressBook(identity *wire.Identity, overrides map[string]string, changed func()) *AddressBook {
	b := &AddressBook{self: identity.Id, overrides: overrides, changed: changed, moves: map[uint64]*wire.Move{}}
	b.placement.Store(placement.Stored(identity))
	for _, move := range identity.Moves {
		b.moves[move.Member] = move
	}
	return b
}

// Placement returns the newest placement that the book has been given. It lists the members.
func (b *AddressBook) Placement() *tampv1.Placement { return b.placement.Load() }

// Address returns where to dial a member.
func (b *AddressBook) Address(member uint64) string {
	return cmp.Or(b.overrides[b.Placement().Name(member)], b.Advertised(member))
}

// Advertised returns where a member is by its own word, or else where it was added.
func (b *AddressBook) Advertised(member uint64) string {
	return cmp.Or(b.move(member).GetAddress(), b.Placement().Member(member).GetAddress())
}

// Moves returns the latest move of each member that has moved.
func (b *AddressBook) Moves() []*wire.Move {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.SortedFunc(maps.Values(b.moves), func(x, y *wire.Move) int { return cmp.Compare(x.Member, y.Member) })
}

// Settle records that this member is at an address.
// The address given at init counts as a move too, so that a member which was replaced by mistake can take its place back.
// The clock only has to order this move after one that this member has not heard of.
func (b *AddressBook) Settle(address string, unixMs uint64) {
	b.mu.Lock()
	last := b.moves[b.self]
	moved := address != "" && address != last.GetAddress()
	if moved {
		b.moves[b.self] = &wire.Move{Member: b.self, Address: address, Number: max(last.GetNumber()+1, unixMs)}
	}
	b.mu.Unlock()
	if moved {
		b.changed()
	}
}

// Own returns this member's latest move, or nil.
func (b *AddressBook) Own() *wire.Move { return b.move(b.self) }

// Withdraw makes an earlier move of this member, or nil, its latest again.
func (b *AddressBook) Withdraw(former *wire.Move) {
	b.mu.Lock()
	withdrawn := b.moves[b.self] != former
	if withdrawn {
		delete(b.moves, b.self)
		if former != nil {
			b.moves[b.self] = former
		}
	}
	b.mu.Unlock()
	if withdrawn {
		b.changed()
	}
}

// HasAnnounced reports whether this member's latest move is to an address.
func (b *AddressBook) HasAnnounced(address string) bool {
	return b.move(b.self).GetAddress() == address
}

// Reclaim makes this member's own move the latest again, if a peer knows a later one.
func (b *AddressBook) Reclaim(known []*wire.Move) {
	i := slices.IndexFunc(known, func(move *wire.Move) bool { return move.Member == b.self })
	b.mu.Lock()
	own := b.moves[b.self]
	replaced := i >= 0 && own != nil && known[i].Number > own.Number
	if replaced {
		b.moves[b.self] = &wire.Move{Member: b.self, Address: own.Address, Number: known[i].Number + 1}
	}
	b.mu.Unlock()
	if replaced {
		b.changed()
	}
}

func (b *AddressBook) move(member uint64) *wire.Move {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.moves[member]
}

// learn ignores moves of this member itself: a machine that was replaced must not pass for its successor.
func (b *AddressBook) learn(moves ...*wire.Move) { b.learnExcept(b.self, moves...) }

func (b *AddressBook) learnExcept(member uint64, moves ...*wire.Move) {
	learnt := false
	b.mu.Lock()
	for _, move := range moves {
		id := move.GetMember()
		if id != 0 && id != member && move.Number > b.moves[id].GetNumber() {
			b.moves[id], learnt = move, true
		}
	}
	b.mu.Unlock()
	if learnt {
		b.changed()
	}
}
