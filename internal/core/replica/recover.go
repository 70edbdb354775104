package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Hellos and fetches are repeated this often.
	resendTicks = 4
	// A copy gives up on a donor that is silent for this long.
	donorTicks = 120
	// A trusted disk is relied on only once the census has waited this long for every member.
	trustTicks = 80
)

type copying struct {
	*recovery.Copy
	// from is the donor. It is nil if that is this replica, which then has nothing to copy.
	from *peer
	// askedAt and heardAt are ticks. wait is how long the request has before it is sent again.
	askedAt, heardAt, wait uint64
}

// Generation returns this replica's own among Generations, or 0 if it has no vote.
func (r *Replica) Generation() uint64 {
	if r.self >= len(r.log.voters()) {
		return 0
	}
	return r.generations[r.self].GetNonce()
}

// Generations returns the random name of each voting member's latest generation, as far as this replica knows.
func (r *Replica) Generations() []uint64 {
	nonces := make([]uint64, len(r.log.voters()))
	for i, generation := range r.generations[:len(nonces)] {
		nonces[i] = generation.GetNonce()
	}
	// A trusted disk may have started without some members. Their old generations must not hide a cold start.
	for _, p := range r.peers {
		if r.cfg.TrustDisk && !p.heard && p.place < len(nonces) {
			nonces[p.place] = r.generations[r.self].GetNonce()
		}
	}
	return nonces
}

// admit reports whether a message is between the latest generations of its two seats.
func (r *Replica) admit(from uint64, p *peer, m *wire.ReplicaMessage) bool {
	if r.handover.tenure != wire.Tenure_TENURE_HOLDING || m.GetTo().GetSeat() != r.seat {
		return false
	}
	if !r.isFormerHolder(p, m.GetFrom()) {
		r.learn(p, m.GetFrom())
	}
	if !r.isStillHolder(m.GetTo()) {
		return false
	}
	current := recovery.CompareGenerations(m.GetFrom(), r.generations[p.place]) == 0 &&
		(m.GetHello() != nil || recovery.CompareGenerations(m.GetTo(), r.generations[r.self]) == 0)
	if !current && m.GetBody() != nil {
		// The sender may not be the seat's holder.
		r.sendSynced(&peer{member: from, place: p.place}, &wire.ReplicaMessage{})
	}
	return current
}

// isStillHolder takes a peer's word on this replica's own seat. If that has moved on, it stops or recovers, and returns false.
func (r *Replica) isStillHolder(known *wire.Generation) bool {
	own := r.generations[r.self]
	if recovery.CompareHolders(known, own) > 0 {
		if known.GetHolder() != r.cfg.ID {
			r.departUnasked(known)
			return false
		}
	} else if recovery.CompareGenerations(known, own) <= 0 {
		return true
	}
	// This disk is from before a recovery of the seat, or before an epoch in which this member held it.
	r.generations.Learn(r.self, known)
	r.generations.Assign(r.self, r.cfg.ID, max(own.GetEpoch(), known.GetEpoch()))
	r.beginRecovery()
	return false
}

func (r *Replica) learn(p *peer, generation *wire.Generation) {
	if known := r.generations[p.place]; r.generations.Learn(p.place, generation) {
		r.disk.dirty, p.barrier, p.owed = true, position{}, nil
		p.beforePredecessor, p.predecessor, p.vouchesFor = p.predecessor, nil, nil
		if r.raft != nil {
			p.predecessor = known
		}
		if r.census != nil {
			r.census.Forget(p.id) // The disk that replied may be lost, and with it the refusal of this seat's earlier generations.
		}
		r.route()
		if !recovery.SameGeneration(known, generation) {
			r.discount(p)
		}
	}
}

// learnAll takes another member's word on the peers' seats. Every message brings it, and it is taken first. So a member learns
// of a recovery before it counts a reply from one that knows of it, and before it stores its barrier, which every later leader has.
func (r *Replica) learnAll(generations []*wire.Generation) {
	for _, p := range r.peers {
		if p.place < len(generations) {
			r.learn(p, generations[p.place])
		}
	}
}

// discount keeps a seat's earlier generation out of any majority that is not yet whole. The members that would complete it may
// have answered the seat's census before they voted or stored the entry. Raft cannot take back one reply, so it starts again.
func (r *Replica) discount(p *peer) {
	switch {
	case r.leads() && r.raft.Status().Progress[p.id].Match > r.log.commit:
		r.resign()
	case r.election.state == raft.StateCandidate && p.votedIn == r.log.term:
		r.startRaft()
	}
}

// beginRecovery starts a new generation. Its first write removes the sync marker, before anyone hears of it.
func (r *Replica) beginRecovery() {
	r.trusted = false
	r.beginCensus()
}

func (r *Replica) beginCensus() {
	r.stopRaft()
	r.dropFetch()
	r.dropVoucher()
	r.copying = nil
	r.handover.lateRequest = 0
	for _, p := range r.peers {
		p.predecessor, p.vouchesFor = nil, nil
	}
	if r.censusAt = r.ticks; r.trusted {
		r.generations.Continue(r.self, r.random.Uint64())
	} else {
		r.generations.Begin(r.self, r.random.Uint64())
	}
	r.adoptEpoch()
	r.disk.dirty = true
	r.census = r.newCensus()
	r.sendHellos()
	r.copyIfProven()
}

// HoldsSeat reports whether this replica takes itself for its seat's holder, with a good disk.
func (r *Replica) HoldsSeat() bool {
	return r.handover.tenure == wire.Tenure_TENURE_HOLDING && r.origin == wire.Origin_ORIGIN_RECOVERED
}

// Distrust takes word that the disk on which this replica booted was an old copy.
func (r *Replica) Distrust() {
	if r.HoldsSeat() {
		r.origin = wire.Origin_ORIGIN_OLD
		r.beginRecovery()
	}
}

func (r *Replica) standing() *wire.Standing {
	return &wire.Standing{Term: r.log.term, Last: r.log.last().Wire(), Origin: r.origin, Generations: slices.Clone(r.generations)}
}

func (r *Replica) sendHellos() {
	hello := r.census.Ask()
	hello.NeverRan = r.handover.neverRan
	for _, p := range r.peers {
		r.sendSynced(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hello{Hello: hello}})
	}
}

func (r *Replica) tickRecovery() {
	switch c := r.copying; {
	case c == nil:
		if r.census != nil && r.ticks%resendTicks == 0 {
			r.sendHellos()
		}
	case c.Offer != nil: // The fetch has its own patience.
	case r.ticks-c.heardAt >= donorTicks:
		r.abandonCopy()
	case r.ticks-c.askedAt >= c.wait:
		// Answers are large, so a slow link must not be asked for many copies of one.
		r.askDonor(2 * c.wait)
	}
}

func (r *Replica) receiveHello(p *peer, hello *wire.Hello) {
	p.owed = hello
	if isAmong(p.predecessor, hello.GetNeverRan()) {
		p.predecessor, p.beforePredecessor, r.disk.dirty = p.beforePredecessor, nil, true
	}
	// In a group of three, a barrier would need both of the others, as the census does.
	if r.leads() && len(r.log.firstSeats()) > 3 && p.barrier.Term != r.log.term && r.propose(nil) {
		p.barrier = r.log.last()
	}
}

// answerHellos runs between writes, so that a stalled disk gathers no replies.
func (r *Replica) answerHellos() {
	for _, p := range r.peers {
		if p.owed == nil || r.vouchers.owesClaim() {
			continue
		}
		s := r.standing()
		s.Round, p.owed = p.owed.GetRound(), nil
		s.Predecessor, s.Recovering = p.predecessor, r.census != nil
		if p.barrier.Term == r.log.term && p.barrier.Index != 0 && p.barrier.Index <= r.log.commit {
			s.Barrier = p.barrier.Wire()
		}
		s.Override = p.trusted != nil && recovery.CompareGenerations(p.trusted, r.generations[p.place]) == 0
		r.sendSynced(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Standing{Standing: s}})
	}
}

func (r *Replica) receiveStanding(from *peer, s *wire.Standing) {
	if r.census == nil || len(s.GetGenerations()) != len(r.generations) {
		return
	}
	// A lost disk has forgotten whom to refuse.
	r.learnAll(s.GetGenerations())
	if s.GetPredecessor() != nil {
		from.vouchesFor = s.GetPredecessor()
	}
	r.census.Record(from.id, s)
	r.copyIfProven()
}

func (r *Replica) copyIfProven() {
	proof, ok := r.census.Proof()
	if !ok && r.trusted && r.ticks-r.censusAt >= trustTicks {
		proof, ok = r.census.TrustedProof()
	}
	if ok && r.copying == nil {
		r.dropFetch() // It was for a mend.
		r.beginCopy(r.peer(proof.Donor), proof)
	}
}

func (r *Replica) beginCopy(from *peer, proof recovery.Proof) {
	r.copying = &copying{from: from, Copy: recovery.NewCopy(proof, r.log.last(), r.log.at(r.log.commit), r.random.Uint64())}
	r.continueCopy()
}

func (r *Replica) continueCopy() {
	r.copying.heardAt = r.ticks
	if r.copying.Done() {
		r.finishCopy()
	} else {
		r.askDonor(resendTicks)
	}
}

func (r *Replica) askDonor(wait uint64) {
	c := r.copying
	c.askedAt, c.wait = r.ticks, wait
	r.send(c.from, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Fetch{Fetch: c.Request()}})
}

// receiveFetch serves a copy. Any member does, one that is itself recovering included.
func (r *Replica) receiveFetch(p *peer, m *wire.Fetch) {
	after := recovery.PositionOf(m.GetAfter())
	answer := &wire.Fetched{Id: m.GetId(), Term: r.log.term, Found: r.log.holds(after)}
	if answer.GetFound() {
		answer.Entries = entriesToWire(r.log.after(after.Index, maxMessageBytes))
		r.hold(p, after.Index)
	} else if after == nowhere && !r.mending.damaged || after != nowhere && r.log.snapshot != nil {
		answer.Offer = r.offer()
		r.hold(p, answer.GetOffer().GetIndex())
	}
	r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Fetched{Fetched: answer}})
}

func (r *Replica) receiveFetched(p *peer, m *wire.Fetched) {
	switch c := r.copying; {
	case r.receiveMendOffer(p, m):
	case c == nil:
		r.receiveAlignment(p, m)
	case p != c.from || !c.Expects(p.id, m):
	case !c.Add(m):
		r.abandonCopy()
	case c.Offer != nil:
		r.fetchSnapshot(p, c.Offer)
	default:
		r.continueCopy()
	}
}

func (r *Replica) abandonCopy() {
	donor := r.copying.Donor
	r.copying = nil
	r.dropFetch()
	switch {
	case r.census != nil:
		r.census.Fail(donor)
	case r.handover.tenure == wire.Tenure_TENURE_HOLDING:
		r.startRaft()
	}
}

// finishCopy stores the copied log, the highest term seen and a spent vote, in one write.
func (r *Replica) finishCopy() {
	c := r.copying
	if r.snapshots.fetch != nil {
		r.installFetched()
	} else if c.Whole {
		r.replaceLog(nil, nil)
	}
	r.log.add(entriesFromWire(c.Entries))
	r.log.term, r.log.vote = max(r.log.term, c.Term), r.seat
	r.copying = nil
	if r.handover.tenure == wire.Tenure_TENURE_ARRIVING {
		r.finishCopyAhead(c)
		return
	}
	r.origin, r.census, r.trusted = wire.Origin_ORIGIN_RECOVERED, nil, false
	r.handover.standsIn, r.handover.neverRan = false, nil
	r.startAfterWrite()
}
