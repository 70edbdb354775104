package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/timing"
)

// A job's start takes several turns of its leader, so one that has a turn only now and then must give up the lead, though it keeps
// its term. But a handover makes every door resend, and where all members are short of CPU that only adds to the load.
// So it goes only to a member that has long been on time. The one that gave it up has not, so this rule never gives it back.

const (
	// One pause counts for no more than this, so it takes two in quick succession to be starved.
	maxLateness = 300 * time.Millisecond
	// These are of the moving average.
	starvedLateness, punctualLateness = 100 * time.Millisecond, 15 * time.Millisecond
	punctualTicks                     = uint64(2 * time.Second / timing.Tick)
	// One that has been starved must be on time for this long.
	starvedTicks = uint64(30 * time.Second / timing.Tick)
)

// lateness measures how late a replica's ticks come.
type lateness struct {
	tickedAt, average time.Duration
	// owed is how many more ticks must come on time before the replica is punctual.
	owed uint64
}

func (l *lateness) tick(now time.Duration) {
	if l.tickedAt == 0 {
		l.tickedAt, l.owed = now, punctualTicks
	}
	late := min(max(now-l.tickedAt-timing.Tick, 0), maxLateness)
	l.tickedAt, l.average = now, l.average+(late-l.average)/4
	switch {
	case l.starved():
		l.owed = starvedTicks
	case l.average > punctualLateness:
		l.owed = max(l.owed, punctualTicks)
	case l.owed > 0:
		l.owed--
	}
}

func (l *lateness) starved() bool { return l.average >= starvedLateness }

func (l *lateness) punctual() bool { return l.tickedAt != 0 && l.owed == 0 }

func (r *Replica) handOverIfStarved() {
	if !r.lateness.starved() {
		return
	}
	to := r.transferLeadership(func(p *peer) bool { return p.punctual && r.canServe(p) && r.keepsUp(p) })
	if to == nil {
		return
	}
	// Raft would wait for the last entry's acknowledgement, which costs another turn. On the link, this follows that entry.
	if progress := r.raft.Status().Progress[to.id]; progress.Match < r.log.last().Index && progress.Next > r.log.last().Index {
		r.sendRaft(to, &pb.Message{Type: pb.MsgTimeoutNow.Enum(), Term: new(r.log.term)})
	}
}
