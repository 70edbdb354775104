package replica

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

// A census that stands in for a handover waits for members that may die, while the silent holder may return with its disk intact.
// The others refuse the holder's generation by then. But its state can still be passed on, to run as the census's generation:
//
//  1. The holder hears that it has been superseded, and stops. It remembers that it gave its state to nobody.
//  2. Each member that answers the census names the seat's generation that it knew just before.
//  3. Once enough to make a majority with the seat have named the holder's, the new holder asks, and the holder grants one request.
//     The rest is an ordinary handover.
//
// No generation between the two can have run, or ever will, since its census needs a reply from one of those members. The
// census's own has not, or it would be over. So the holder's state is the seat's latest.
//
// A new holder that restarts begins another generation. Its sync marker shows that the last never ran, so the others look past
// that one, and a grant to it is void. The other members store what they knew, so a restart of their
// processes changes nothing. A holder or a member without its marker leaves the census to wait.

// A census remembers this many of its earlier generations.
const maxNeverRan = 16

func isAmong(generation *wire.Generation, some []*wire.Generation) bool {
	return slices.ContainsFunc(some, func(other *wire.Generation) bool { return recovery.SameGeneration(generation, other) })
}

// storedPredecessors returns what a late handover may yet need of this replica's memory.
func (r *Replica) storedPredecessors() (stored []*wire.Predecessors) {
	for _, p := range r.peers {
		ofAnother := func(g *wire.Generation) bool { return g != nil && g.GetHolder() != r.generations[p.place].GetHolder() }
		if ofAnother(p.predecessor) || ofAnother(p.beforePredecessor) {
			stored = append(stored, &wire.Predecessors{Seat: p.id, Last: p.predecessor, Before: p.beforePredecessor})
		}
	}
	return stored
}

// recallPredecessors is only for a disk that the sync marker vouches for. An older one may have missed a generation that ran.
func (r *Replica) recallPredecessors(stored []*wire.Predecessors) {
	for _, s := range stored {
		if p := r.peer(s.GetSeat()); p != nil {
			p.predecessor, p.beforePredecessor = s.GetLast(), s.GetBefore()
		}
	}
}

// departUnasked leaves the group on a peer's word that another member has the seat.
func (r *Replica) departUnasked(successor *wire.Generation) {
	if r.census == nil && r.HoldsSeat() && !r.vouchers.owesClaim() {
		r.handover.unclaimed = r.generations[r.self]
	}
	r.depart(successor, 0)
}

// vouchedPredecessor returns the seat's last generation that can have run before this census's, or nil if that is not known.
func (r *Replica) vouchedPredecessor() *wire.Generation {
	for _, p := range r.peers {
		agree := 0
		for _, other := range r.peers {
			if recovery.SameGeneration(p.vouchesFor, other.vouchesFor) {
				agree++
			}
		}
		if agree >= len(r.seats)/2 && !r.log.grows() {
			return p.vouchesFor
		}
	}
	return nil
}

func (r *Replica) censusWaits() bool { return r.census != nil && r.copying == nil }

func (r *Replica) tickLateHandover() {
	seat, h := r.placed(r.seat), &r.handover
	if r.ticks%resendTicks != 0 || !r.censusWaits() || seat.GetHolder() != r.cfg.ID || !seat.IsMoving() {
		return
	}
	predecessor := r.vouchedPredecessor()
	if predecessor == nil {
		return
	}
	if h.lateRequest == 0 {
		h.lateRequest = r.random.Uint64() | 1
	}
	request := &wire.SeatRequest{Epoch: seat.GetEpoch(), Handover: h.lateRequest, Predecessor: predecessor, Successor: r.generations[r.self], NeverRan: h.neverRan}
	for _, member := range seat.GetFormer() {
		r.sendSynced(r.outsider(member), &wire.ReplicaMessage{Body: &wire.ReplicaMessage_SeatRequest{SeatRequest: request}})
	}
}

func (r *Replica) grantLate(m *wire.SeatRequest) {
	ungranted := r.handover.request == 0 || isAmong(r.generations[r.self], m.GetNeverRan())
	if ungranted && m.GetSuccessor().GetSeat() == r.seat && recovery.SameGeneration(r.handover.unclaimed, m.GetPredecessor()) {
		r.depart(m.GetSuccessor(), m.GetHandover())
	}
}

// takeLateGrant ends the census, and has the replica arrive again, if the reply grants its request.
func (r *Replica) takeLateGrant(m *wire.SeatReply) {
	request, generations := r.handover.lateRequest, m.GetStanding().GetGenerations()
	if !r.censusWaits() || request == 0 || m.GetGranted() != request || len(generations) != len(r.generations) {
		return
	}
	// The holder may know that a member which vouched is a machine that has been replaced.
	r.learnAll(generations)
	if recovery.SameGeneration(r.vouchedPredecessor(), m.GetRequest().GetPredecessor()) {
		outsiders := r.handover.outsiders
		r.census = nil
		r.dropFetch()
		r.beginArrival()
		r.handover.request, r.handover.outsiders = request, outsiders
	}
}
