package replica

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Raft knows only seats, which never change. The driver knows only members. A replica learns who holds each
// seat from the messages that it gets, and falls back on the placement, which may be newer or older.

// SetSeats takes a newer placement of the group. The member must still be a claimant of the same seat.
func (r *Replica) SetSeats(seats []*tampv1.Seat) {
	r.growTo(tampv1.GrowthOf(seats))
	seats = withAddedSeats(seats, r.log.growth)
	if seats[slices.Index(r.log.seats, r.seat)].GetEpoch() != r.placed(r.seat).GetEpoch() {
		clear(r.handover.replies)
	}
	r.seats = seats
	r.route()
	switch {
	case !r.isOwedSeat():
	case r.handover.tenure == wire.Tenure_TENURE_HOLDING:
		// A move was cancelled before this replica stopped.
		r.adoptEpoch()
	case r.handover.tenure == wire.Tenure_TENURE_DEPARTED && !r.awaitsGrantee():
		r.beginArrival()
	}
}

// Holders returns the member in each voting seat, as far as this replica knows.
func (r *Replica) Holders() []uint64 {
	holders := make([]uint64, len(r.log.voters()))
	for i, seat := range r.log.voters() {
		holders[i] = r.memberIn(seat)
	}
	return holders
}

// claimedSeat returns the seat for which a member keeps a replica, or nil.
func (r *Replica) claimedSeat(member uint64) *tampv1.Seat {
	for _, seat := range r.seats {
		if seat.GetHolder() == member || slices.Contains(seat.GetFormer(), member) {
			return seat
		}
	}
	return nil
}

func (r *Replica) placed(seat uint64) *tampv1.Seat { return r.seats[slices.Index(r.log.seats, seat)] }

func (r *Replica) isMoving(p *peer) bool { return r.placed(p.id).IsMoving() }

// isOwedSeat reports whether the placement gives this member its seat at an epoch in which nobody is known to have held it.
func (r *Replica) isOwedSeat() bool {
	seat := r.placed(r.seat)
	return seat.GetHolder() == r.cfg.ID && seat.GetEpoch() > r.generations[r.self].GetEpoch()
}

// adoptEpoch makes this replica's generation its own, at the latest epoch that it has been given.
func (r *Replica) adoptEpoch() {
	epoch := r.generations[r.self].GetEpoch()
	if r.isOwedSeat() {
		epoch = r.placed(r.seat).GetEpoch()
	}
	r.generations.Assign(r.self, r.cfg.ID, epoch)
	r.disk.dirty = true
}

// memberIn returns the member that holds a seat, or 0 for no seat.
func (r *Replica) memberIn(seat uint64) uint64 {
	if seat == r.seat {
		return r.cfg.ID
	}
	if p := r.peer(seat); p != nil {
		return p.member
	}
	return 0
}

// route decides where each seat's messages go.
func (r *Replica) route() {
	for _, p := range r.peers {
		known, seat := r.generations[p.place], r.placed(p.id)
		if claimants := seat.Claimants(); known.GetEpoch() > seat.GetEpoch() || slices.Contains(claimants, known.GetHolder()) {
			p.member = known.GetHolder()
		} else {
			p.member = claimants[0]
		}
	}
}

// announceSeat tells every member that may hold another seat where this one is.
func (r *Replica) announceSeat() {
	for _, p := range r.peers {
		for _, member := range r.placed(p.id).Claimants() {
			r.sendSynced(&peer{member: member, place: p.place}, &wire.ReplicaMessage{})
		}
	}
}

// tickSeats repeats the announcement while a move may be why no leader is heard: each side may be writing to the other's former holder.
func (r *Replica) tickSeats() {
	unled := r.handover.tenure == wire.Tenure_TENURE_HOLDING && r.election.leader == 0
	if unled && r.ticks%resendTicks == 0 && slices.ContainsFunc(r.seats, (*tampv1.Seat).IsMoving) {
		r.announceSeat()
	}
}

// isFormerHolder reports whether a generation is that of a member which no longer has the seat. Such a member may boot from
// an old disk and begin a recovery. Ignoring it is as safe as losing its messages, and keeps it from unseating the rightful holder.
func (r *Replica) isFormerHolder(p *peer, generation *wire.Generation) bool {
	seat := r.placed(p.id)
	return recovery.CompareHolders(generation, r.generations[p.place]) < 0 || !seat.IsMoving() && generation.GetEpoch() < seat.GetEpoch()
}

// SeatOnDisk returns the seat to which a member's stored state belongs.
func SeatOnDisk(state *wire.DiskState, member uint64) uint64 {
	if seat := state.GetSeat(); seat != 0 {
		return seat
	}
	return member
}
