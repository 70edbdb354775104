package replica

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Hellos and fetches are repeated this often.
	resendTicks = 4
	// A copy gives up on a donor that is silent for this long.
	donorTicks = 120
)

type copying struct {
	*recovery.Copy
	// askedAt and heardAt are ticks. wait is how long the request has before it is sent again.
	askedAt, heardAt, wait uint64
}

// Generations returns the random name of each member's latest generation, as far as this replica knows.
func (r *Replica) Generations() []uint64 {
	nonces := make([]uint64, len(r.generations))
	for i, generation := range r.generations {
		nonces[i] = generation.GetNonce()
	}
	return nonces
}

// admit reports whether a message is between the latest generations of its two members.
func (r *Replica) admit(p *peer, m *wire.ReplicaMessage) bool {
	r.learn(p, m.GetFrom())
	if r.generations.Learn(r.self, m.GetTo()) {
		// Someone has recovered in this member's name since its disk was written.
		r.beginRecovery()
		return false
	}
	current := recovery.CompareGenerations(m.GetFrom(), r.generations[p.place]) == 0 &&
		(m.GetHello() != nil || recovery.CompareGenerations(m.GetTo(), r.generations[r.self]) == 0)
	if !current && m.GetBody() != nil {
		r.sendSynced(p, &wire.ReplicaMessage{})
	}
	return current
}

func (r *Replica) learn(p *peer, generation *wire.Generation) {
	if r.generations.Learn(p.place, generation) {
		r.disk.dirty, p.barrier, p.owed = true, position{}, false
	}
}

// beginRecovery starts a new generation. Its first write removes the sync marker, before anyone hears of it.
func (r *Replica) beginRecovery() {
	r.stopRaft()
	r.dropFetch()
	r.copying = nil
	r.generations.Begin(r.self, r.random.Uint64())
	r.disk.dirty = true
	r.census = recovery.NewCensus(r.cfg.ID, r.cfg.Members, r.standing())
	r.sendHellos()
	r.copyIfProven()
}

func (r *Replica) standing() *wire.Standing {
	return &wire.Standing{Term: r.log.term, Last: r.log.last().Wire(), Origin: r.origin, Generations: slices.Clone(r.generations)}
}

func (r *Replica) sendHellos() {
	for _, p := range r.peers {
		r.sendSynced(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Hello{Hello: &wire.Hello{}}})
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

func (r *Replica) receiveHello(p *peer) {
	p.owed = true
	// In a group of three, a barrier would need both of the others, as the census does.
	if r.leads() && len(r.peers) > 2 && p.barrier.Term != r.log.term && r.propose(nil) {
		p.barrier = r.log.last()
	}
}

// answerHellos runs between writes, so that a stalled disk gathers no replies.
func (r *Replica) answerHellos() {
	for _, p := range r.peers {
		if !p.owed {
			continue
		}
		p.owed = false
		s := r.standing()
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
	for _, p := range r.peers {
		r.learn(p, s.GetGenerations()[p.place])
	}
	r.census.Record(from.id, s)
	r.copyIfProven()
}

func (r *Replica) copyIfProven() {
	if proof, ok := r.census.Proof(); ok && r.copying == nil {
		r.beginCopy(proof)
	}
}

func (r *Replica) beginCopy(proof recovery.Proof) {
	r.copying = &copying{Copy: recovery.NewCopy(proof, r.log.last(), r.log.at(r.log.commit), r.random.Uint64())}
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
	r.send(r.peer(c.Donor), &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Fetch{Fetch: c.Request()}})
}

// receiveFetch serves a copy. Any member does, one that is itself recovering included.
func (r *Replica) receiveFetch(p *peer, m *wire.Fetch) {
	after := recovery.PositionOf(m.GetAfter())
	answer := &wire.Fetched{Id: m.GetId(), Term: r.log.term, Found: r.log.holds(after)}
	if answer.GetFound() {
		answer.Entries = entriesToWire(r.log.after(after.Index, maxMessageBytes))
		r.hold(p, after.Index)
	} else if r.log.snapshot != nil {
		answer.Offer = r.offer()
		r.hold(p, answer.GetOffer().GetIndex())
	}
	r.send(p, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Fetched{Fetched: answer}})
}

func (r *Replica) receiveFetched(p *peer, m *wire.Fetched) {
	switch c := r.copying; {
	case c == nil:
		r.receiveAlignment(p, m)
	case !c.Expects(p.id, m):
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
	if r.census != nil {
		r.census.Forget(donor)
	} else {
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
	r.log.term, r.log.vote = max(r.log.term, c.Term), r.cfg.ID
	r.origin, r.census, r.copying = wire.Origin_ORIGIN_RECOVERED, nil, nil
	r.startAfterWrite()
}
