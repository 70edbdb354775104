package node

import (
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A loop that has not ticked for this long gets a stand-in, well before its peers would give up on it.
	standInEvery = 100 * time.Millisecond
	// After this many repeats the loop may be stuck. The group still has time to replace it within a failover's 2 s.
	maxStandIns = 14
	// An older heartbeat means that the replica has stopped sending them, and not that it is busy.
	freshTicks = 3
)

// A standIn repeats a replica's last heartbeats, or its replies to them, while one round of its loop takes long.
// On a starved machine a full entry takes longer than an election timeout, and a new leader would be slower
// still, since every door resends to it. To Raft a repeat is only a duplicate, such as any network may make.
type standIn struct {
	send func(to uint64, m *wire.ReplicaMessage)

	mu      sync.Mutex
	timer   *time.Timer
	ticks   uint64
	repeats int // How many are left.
	last    map[uint64]heartbeat
}

type heartbeat struct {
	message *wire.ReplicaMessage
	tick    uint64
}

func newStandIn(send func(to uint64, m *wire.ReplicaMessage)) *standIn {
	s := &standIn{send: send, last: map[uint64]heartbeat{}}
	s.timer = time.AfterFunc(time.Hour, s.repeat)
	s.timer.Stop()
	return s
}

// note sees every message that the replica sends.
func (s *standIn) note(to uint64, m *wire.ReplicaMessage) {
	beats := replica.IsHeartbeat(m)
	if !beats && m.GetResign() == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if beats {
		s.last[to] = heartbeat{m, s.ticks}
	} else {
		delete(s.last, to)
	}
}

func (s *standIn) tick() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ticks, s.repeats = s.ticks+1, maxStandIns
	s.timer.Reset(standInEvery)
}

func (s *standIn) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.repeats = 0
	s.timer.Stop()
}

func (s *standIn) repeat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.repeats == 0 {
		return
	}
	s.repeats--
	for to, beat := range s.last {
		if s.ticks-beat.tick <= freshTicks {
			s.send(to, beat.message)
		}
	}
	s.timer.Reset(standInEvery)
}
