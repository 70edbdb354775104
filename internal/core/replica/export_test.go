package replica

import (
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
)

// SettleForMajority weakens the census: once a majority has replied, the rest count as holding nothing.
func (r *Replica) SettleForMajority() {
	if r.census == nil || len(r.census.Missing()) > len(r.log.seats)/2 {
		return
	}
	for _, id := range r.census.Missing() {
		r.census.Record(id, &wire.Standing{Origin: wire.Origin_ORIGIN_RECOVERED})
	}
	r.copyIfProven()
}

// KeepOwnTermAndVote weakens a recovery that has just ended: it takes the log, but not the term and vote.
// A candidate's own guard against a forgotten vote would hide that, so it is off too.
func (r *Replica) KeepOwnTermAndVote(disk *wire.DiskState) {
	for _, p := range r.peers {
		p.votedIn = 0
	}
	if !r.disk.next.start {
		return
	}
	r.log.term, r.log.vote = disk.GetTerm(), disk.GetVote()
	if last := r.log.last().Term; last > r.log.term {
		r.log.term, r.log.vote = last, 0
	}
}

// GenerationsOnTheWire lets a test address a message to this replica.
func (r *Replica) GenerationsOnTheWire() []*wire.Generation { return r.generations }

// RepeatHandovers weakens a departed replica: it grants its seat again, to whichever request it heard last.
func (r *Replica) RepeatHandovers(request uint64) {
	if r.handover.tenure == wire.Tenure_TENURE_DEPARTED && r.handover.request != 0 && request != 0 {
		r.handover.request = request
	}
}

// KeepRequest weakens an arriving replica: it goes on with the request on its disk, though no marker vouches for that.
func (r *Replica) KeepRequest(request uint64) {
	if r.handover.tenure == wire.Tenure_TENURE_ARRIVING && request != 0 {
		r.handover.request = request
	}
}

// Request returns the name of an arriving replica's request, or 0.
func (r *Replica) Request() uint64 {
	if r.handover.tenure != wire.Tenure_TENURE_ARRIVING {
		return 0
	}
	return r.handover.request
}

// TrustMarkerOverVoucher weakens a boot that has a marker: it starts, and leaves its voucher unspent.
func (r *Replica) TrustMarkerOverVoucher() {
	if r.vouchers.stage == claiming && r.disk.marker != nil {
		r.outbox = nil
		r.dropVoucher()
		r.startAfterWrite()
	}
}

// ForgetClaims weakens a keeper: it grants a voucher again.
func (r *Replica) ForgetClaims() {
	for i, v := range r.vouchers.kept {
		r.vouchers.kept[i] = &wire.Voucher{Of: v.GetOf(), Keeper: v.GetKeeper(), Number: v.GetNumber(), Name: v.GetName()}
	}
}

// IgnoreOthersGrowth weakens a group: its messages carry no step of growth, so a member knows only that of its own disk.
func (r *Replica) IgnoreOthersGrowth() {
	for _, e := range slices.Concat(r.outbox, r.disk.current.messages, r.disk.next.messages) {
		e.message.Growth = 0
		if s := e.message.GetStanding(); s != nil && r.log.growth == grown {
			s.Generations = s.Generations[:3]
		}
	}
}
