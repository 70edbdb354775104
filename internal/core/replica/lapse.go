package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/wire"
)

// A group whose replicas were all stopped, paused or without a leader may have been given up for lost, and replaced.
// Each of them has then lapsed. A leader that has lapsed confirms no read, until its machine has ruled that out and ended
// the lapse. Word from a replica that has not lapsed ends it too, so the faults of a minority cost nothing.

const (
	// A recovery waits longer for a sign of the old cluster.
	lapseAfter = 5 * time.Second
	// For this long after a pause, a message may be from before it.
	backlogTime = time.Second
	// So much of a lapse counts after a further pause. That leaves the machine time to look again.
	maxCarried = 15 * time.Second
)

type lapse struct {
	// The number of the latest, from 1, and whether it lasts.
	number uint64
	lasts  bool
	// Until this time, only a vote in a later term is known to be new.
	backlogUntil time.Duration
	term         uint64
	// When the replica last ran and knew of a leader.
	ledAt time.Duration
	// For how long it has done so since it lapsed.
	led time.Duration
}

// Lapse returns the number of the present one, or 0.
func (r *Replica) Lapse(now time.Duration) uint64 {
	l := &r.lapse
	if r.cfg.Lapses && now-l.ledAt > lapseAfter {
		if !l.lasts {
			l.term, l.led = r.log.term, 0
		}
		l.number, l.lasts, l.backlogUntil, l.led = l.number+1, true, now+backlogTime, min(l.led, maxCarried)
	} else if l.lasts && r.election.leader != raft.None {
		l.led += max(0, now-l.ledAt)
	}
	if r.election.leader != raft.None {
		l.ledAt = max(l.ledAt, now)
	}
	if !l.lasts {
		return 0
	}
	return l.number
}

// LapsedFor returns how long the group has been running since this replica lapsed, under whichever leaders.
func (r *Replica) LapsedFor() time.Duration { return r.lapse.led }

// EndLapse does nothing if another has begun since.
func (r *Replica) EndLapse(number uint64) { r.lapse.lasts = r.lapse.lasts && number != r.lapse.number }

func (r *Replica) hearOfLapse(now time.Duration, m *wire.ReplicaMessage) {
	if r.Lapse(now) == 0 || m.GetLapsed() {
		return
	}
	if vote := m.GetRaft(); now >= r.lapse.backlogUntil || vote.GetType() == int32(pb.MsgVoteResp) && vote.GetTerm() > r.lapse.term {
		r.lapse.lasts = false
	}
}
