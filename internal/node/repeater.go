package node

import (
	"sync"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

// All in ticks.
const (
	// An older heartbeat means that the replica has stopped sending them, and not that it is busy.
	freshTicks = 3
	// A replica that has needed a repeat counts as busy for this many of its own ticks, which is 10 s or more.
	busyTicks = 400
)

// A heartbeatRepeater repeats a replica's last heartbeats, or its replies to them, while the replica waits for a turn or
// has a long one. On a starved machine a full entry takes longer than an election timeout, and a new leader would be
// slower still, since every door resends to it. To Raft a repeat is only a duplicate, such as any network may make.
//
// Starvation shows in many turns. So a leader that has not lately been busy, and then stops, is taken to be stuck much sooner.
type heartbeatRepeater struct {
	send func(to uint64, m *wire.ReplicaMessage)

	mu sync.Mutex
	// taken counts the ticks that the replica has taken, and missed those of the node since the last of them.
	taken, missed uint64
	busyUntil     uint64 // A value of taken.
	last          map[uint64]heartbeat
}

type heartbeat struct {
	message *wire.ReplicaMessage
	tick    uint64
}

func newHeartbeatRepeater(send func(to uint64, m *wire.ReplicaMessage)) *heartbeatRepeater {
	return &heartbeatRepeater{send: send, last: map[uint64]heartbeat{}}
}

// note sees every message that the replica sends.
func (r *heartbeatRepeater) note(to uint64, m *wire.ReplicaMessage) {
	beats := replica.IsHeartbeat(m)
	if !beats && m.GetResign() == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if beats {
		r.last[to] = heartbeat{m, r.taken}
	} else {
		delete(r.last, to)
	}
}

// tickTaken says that the replica has had a tick.
func (r *heartbeatRepeater) tickTaken() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.missed >= timing.RepeatTicks {
		r.busyUntil = r.taken + busyTicks
	}
	r.taken, r.missed = r.taken+1, 0
}

// tick is called at each of the node's ticks. It reports whether it sent anything.
func (r *heartbeatRepeater) tick() (sent bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.missed++
	if r.missed%timing.RepeatTicks != 0 || r.missed > timing.MaxRepeatedTicks {
		return false
	}
	stuck := r.missed > timing.SuddenRepeatedTicks && r.taken >= r.busyUntil
	for to, beat := range r.last {
		if r.taken-beat.tick <= freshTicks && (!stuck || !replica.IsLeadersHeartbeat(beat.message)) {
			r.send(to, beat.message)
			sent = true
		}
	}
	return sent
}
