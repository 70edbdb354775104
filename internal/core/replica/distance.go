package replica

import "github.com/quarrystone/tamp/internal/wire"

// A replica measures how far its peers are by the messages that it sends anyway. Each that waits for no sync carries the
// sender's tick, and the receiver's as the sender reckons it from the last that came. That is behind by a round trip.

// A round trip that took longer than this met a stall, and says nothing about the network.
const maxRoundTripTicks = 40

// stamp leaves out a member outside the group, which no timeout is about.
func (r *Replica) stamp(p *peer, m *wire.ReplicaMessage) {
	if p.outside {
		return
	}
	if m.SentTick = r.ticks; p.clockKnown {
		m.EchoTick = r.ticks + p.clockAhead
	}
}

func (r *Replica) measure(p *peer, m *wire.ReplicaMessage) {
	if m.GetSentTick() != 0 {
		p.clockAhead, p.clockKnown = m.GetSentTick()-r.ticks, true
	}
	if echo := m.GetEchoTick(); echo != 0 && r.ticks-echo <= maxRoundTripTicks {
		// It falls at once, and rises only as samples agree. Even the shortest trip may span a tick.
		r.distance = min(2*r.distance+1, max(r.ticks-echo, 1)-1)
	}
}

// RoundTripTicks returns how long the nearest peer has lately taken to answer.
func (r *Replica) RoundTripTicks() uint64 { return r.distance }
