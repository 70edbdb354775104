package replica

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

// A replica whose stored state is damaged copies another's, and keeps its log, term and vote. So it forgets no promise, and
// counts in majorities throughout. Until a peer offers a copy it goes on as far as its reads succeed, since the others may be no better.

// A damaged replica campaigns only once the others have had this long to elect one of themselves.
const deferTicks = 60

// nowhere is in no log, so a Fetch that names it is answered with an offer.
var nowhere = position{Index: math.MaxUint64}

type mending struct {
	// A stateless replica is damaged too.
	damaged, stateless bool
	// unreadable is what SetDamaged last said. A disowned state counts as damaged, until it has been replaced.
	unreadable, disowned, replaced bool
	// asked counts the requests for an offer, so that the peers take turns.
	asked uint64
	// ledAt is the last tick at which a leader was not overdue.
	ledAt uint64
	// soundAt is the last tick without damage, and rebuiltAt that at which the last rebuild ended.
	soundAt, rebuiltAt uint64
	// rebuilding is the file of the one under way, and failure is why the last gave no state.
	rebuilding uint64
	failure    error
}

// MayBootStateless is false during a move of the seat, when no peer would mend the replica.
func MayBootStateless(state *wire.DiskState) bool {
	return state.GetTenure() == wire.Tenure_TENURE_HOLDING
}

// SetDamaged says whether some of what the machine keeps on the disk cannot be read.
func (r *Replica) SetDamaged(damaged bool) {
	m := &r.mending
	m.unreadable = damaged && !r.applier.restoring
	m.damaged = m.stateless || m.unreadable || m.disowned && !m.replaced
}

// LoseState is for the machine's Apply, if that has failed half-way. The machine has then dropped its state, and does not lead.
func (r *Replica) LoseState() {
	r.mending.damaged, r.mending.stateless, r.applier.leading = true, true, 0
	if r.leads() {
		r.resign()
	}
}

// SetDisowned says whether the machine's state is wrong, though it can be read. It is then mended as a damaged one is, once.
func (r *Replica) SetDisowned(disowned bool) {
	if m := &r.mending; m.disowned != disowned {
		m.disowned, m.replaced = disowned, false
		r.SetDamaged(m.unreadable)
	}
}

// Replaced reports whether a disowned state has been.
func (r *Replica) Replaced() bool {
	return r.mending.disowned && r.mending.replaced && !r.applier.restoring
}

// awaitsMend reports whether a copy is on its way, or there is no state without one. The machine stands still meanwhile, so that the log still joins that copy.
func (r *Replica) awaitsMend() bool {
	return r.mending.stateless || r.mending.damaged && r.snapshots.fetch != nil
}

func (r *Replica) defersToSoundPeers() bool {
	return r.awaitsMend() || r.mending.damaged && len(r.peers) > 0 && r.ticks < r.mending.ledAt+deferTicks
}

func (r *Replica) tickMend() {
	m := &r.mending
	if r.election.leader != 0 && r.election.timer > 0 {
		m.ledAt = r.ticks
	}
	switch {
	case !m.damaged:
		m.soundAt, m.failure = r.ticks, nil
	case r.copying != nil || r.ticks%resendTicks != 0:
	case r.leads():
		r.dropFetch()
		r.transferLeadership(func(p *peer) bool { return !p.replaying && r.keepsUp(p) })
		r.askForOffer()
	case r.snapshots.fetch != nil:
	case r.handover.tenure == wire.Tenure_TENURE_ARRIVING:
		r.replaceLog(nil, nil) // It has promised nothing, and copies the holder's again.
		r.handover.caughtUp = false
	case r.keepsOwnLog():
		r.askForOffer()
	}
}

// keepsOwnLog reports whether a state may be put under the log. A census that waits may end in an override, which then needs that.
func (r *Replica) keepsOwnLog() bool {
	return r.raft != nil || r.censusWaits() && r.handover.tenure == wire.Tenure_TENURE_HOLDING && r.ticks >= r.mending.soundAt+rebuildAfterTicks
}

func (r *Replica) askForOffer() {
	if m := &r.mending; len(r.peers) > 0 {
		m.asked++
		r.send(r.peers[m.asked%uint64(len(r.peers))], &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Fetch{Fetch: &wire.Fetch{Id: r.disk.boot, After: nowhere.Wire()}}})
	}
}

// receiveMendOffer reports whether the message answers tickMend.
func (r *Replica) receiveMendOffer(p *peer, m *wire.Fetched) bool {
	if m.GetId() != r.disk.boot {
		return false
	}
	useful := m.GetOffer() != nil && m.GetOffer().GetIndex() >= r.log.snapshot.GetIndex() && recovery.Timeline(m.GetTerm()) == recovery.Timeline(r.log.term)
	if useful {
		p.couldMendAt = r.ticks
	} else {
		p.couldNotMendAt = r.ticks
	}
	if useful && r.mending.damaged && r.snapshots.fetch == nil && r.keepsOwnLog() && !r.leads() {
		r.fetchSnapshot(p, m.GetOffer())
	}
	return true
}

// mendWithFetched puts a copy that has arrived under the log, if that has its last entry. A later one is Raft's to install.
func (r *Replica) mendWithFetched() {
	f := r.snapshots.fetch
	if f == nil || !r.mending.damaged || !r.keepsOwnLog() || r.leads() || recovery.Timeline(f.term) != recovery.Timeline(r.log.term) {
		return
	}
	at := recovery.PositionOf(f.snapshot)
	if at.Index < r.log.snapshot.GetIndex() {
		r.dropFetch() // One that was being saved has overtaken it.
		return
	}
	if !r.log.holds(at) {
		return
	}
	r.snapshots.fetch = nil
	r.retireSnapshot()
	r.log.snapshot = f.snapshot
	r.restartMachine(f.snapshot, f.state)
	if at.Index > r.log.commit {
		r.log.commit = at.Index // The donor has applied it.
		if r.raft != nil {
			r.startRaft()
		}
	}
}
