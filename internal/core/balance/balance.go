// Package balance spreads the leaders of the shards over the members, by measured load.
//
// A Balancer is a step machine, and every member runs one. Once a second it tells all the others which shards its
// member holds and leads, how busy those are, and how long its work waits for a processor. So every balancer has the
// same picture of the cluster, and the same memory of it. Only the one whose member leads shard 0 decides anything,
// and when that changes, the next one carries on where it stopped. The exception is a member that alone cannot reach the store,
// which has no time to wait for that one, and gives its shards away itself.
//
// A member that is still short of CPU once it leads nothing sends its clients to the others, since that is all the load
// that it has left to give. A member with a bad network gives up both at once: see links.go and standback.go.
//
// Nothing here is needed for safety. A decision only asks a leader to hand over, which Raft makes safe at any time,
// and the leader does so only if its successor is caught up at that moment. Reports may be lost, late or repeated.
//
// What needs care is stability, since each handover delays a shard for some milliseconds. Four rules prevent flapping:
//
//   - A move must leave its target clearly less loaded than its source was, so no move can justify its reverse.
//   - An imbalance must last for a few seconds before anything moves.
//   - A shard that was moved does not go back for a while, unless its new leader is short of CPU.
//   - A member that is short of CPU loses weight quickly, and regains it slowly and only while it is clearly at ease.
//     One that is often late for a few seconds, as under Go's collector, must be so for longer to count as short.
//
// journal/balancer.md and journal/bad-networks.md have the measurements, and the designs that were set aside.
package balance

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Members report, and the picture is updated, this often.
	period = time.Second
	// A member whose ticks or disk stood still for stallAfter is given no shard for stallMemory. Nor is one
	// that was so starved that its replicas would hand over.
	stallAfter  = 500 * time.Millisecond
	stallMemory = 15 * time.Second
	// The leader of this shard decides.
	decidingShard = 0
)

// Self is the state of the balancer's own member.
type Self struct {
	// Replicas has the status of each replica that the member holds. It may be a fraction of a second old.
	Replicas []*tampv1.ShardStatus
	// DiskWait is the age of the write that is under way.
	DiskWait time.Duration
	// Leaving is true while the member stops, or is being removed.
	Leaving bool
	Store   StoreHealth
	// Trips has the round trips to other members that were timed since the last call.
	Trips []*wire.Trips
	// Paused is the cluster's setting, as the member's replica of shard 0 has it.
	Paused bool
}

// StoreHealth says how the store serves a member.
type StoreHealth struct {
	// Lacks is true while the store refuses the member or keeps it waiting, so that it could save no shard's log.
	Lacks bool
	// Other is true while the member's address for the store leads to another store than the cluster's.
	Other bool
	// LastWait is how long the member last waited for the store to serve it.
	LastWait time.Duration
	// Waiting is how long its present wait has lasted, and SinceServed how long ago the store last served it. Each is 0 if there is none.
	Waiting, SinceServed time.Duration
}

// Env is the outside world. No call blocks or calls back.
type Env interface {
	// Self is called once a second.
	Self() Self
	// Broadcast sends a report to every other member. It may be lost.
	Broadcast(load *wire.Load)
	// HandOver asks the member's replica of a shard to hand over to another member, if it still leads.
	HandOver(shard uint32, to uint64)
	// ShedClients says whether the member's door should send its clients to other members. It is called once a second.
	ShedClients(shed bool)
	// MemberName returns a member's name, for the operator.
	MemberName(member uint64) string
}

// A Balancer is one member's part in balancing. One goroutine calls all its methods.
type Balancer struct {
	id  uint64
	env Env
	picture

	// The member's own measurements since its last report.
	tickedAt, reportedAt time.Duration
	late, longestLate    time.Duration
	ticks                int
	// applied holds, by shard, how many commands the member's replica had applied at the last report.
	applied      map[uint32]uint64
	stalledUntil time.Duration
	lateness     timing.Lateness
	standing     standing

	paused bool
	// unevenSince is when a worthwhile move was first seen, or 0 if there is none.
	unevenSince time.Duration
	// decidedAt is when any member last asked for a handover, since the next to decide must await its outcome too.
	decidedAt time.Duration
	// wanted is the first move of the latest plan, whether or not it was asked for yet.
	wanted    *wire.LeaderChange
	handovers uint64
}

// New returns the balancer of a member.
func New(now time.Duration, member uint64, shards uint32, env Env) *Balancer {
	return &Balancer{id: member, env: env, picture: newPicture(shards), tickedAt: now, reportedAt: now}
}

// Tick is due at each multiple of timing.Tick. How much later it comes is the measure of a shortage of CPU, so the
// driver must let it wait its turn among the member's other work. It reports whether Status has changed.
func (b *Balancer) Tick(now time.Duration) (changed bool) {
	due := b.tickedAt.Truncate(timing.Tick) + timing.Tick
	late := max(0, now-due)
	if b.lateness.Tick(now); late >= stallAfter || b.lateness.Starved() {
		b.stalledUntil = now + stallMemory
	}
	b.tickedAt, b.late, b.ticks = now, b.late+min(late, stallAfter), b.ticks+1
	b.longestLate = max(b.longestLate, late)
	if now-b.reportedAt < period {
		return false
	}
	self := b.env.Self()
	load := b.measure(now, self)
	b.paused = self.Paused
	b.hear(now, b.id, load)
	b.update(now)
	b.standing.review(now, &b.picture, b.id)
	load.Unfit = b.unfit(now, self) // The others need not wait a period to hear of a change.
	load.Changes = b.decide(now)
	b.carryOut(now, load.GetChanges())
	b.env.Broadcast(load)
	b.env.ShedClients(!b.paused && b.shedsClients(now, b.id))
	return true
}

// Receive takes another member's report.
func (b *Balancer) Receive(now time.Duration, from uint64, load *wire.Load) {
	b.hear(now, from, load)
	b.carryOut(now, load.GetChanges())
}

// measure makes the member's report, and begins the next period.
func (b *Balancer) measure(now time.Duration, self Self) *wire.Load {
	if self.DiskWait >= stallAfter {
		b.stalledUntil = now + stallMemory
	}
	load := &wire.Load{LateUs: uint32(b.late.Microseconds() / int64(b.ticks)), Unfit: b.unfit(now, self)}
	load.StoreWaitMs = uint32(self.Store.LastWait.Milliseconds())
	load.StoreWaitingMs, load.StoreServedMs = uint32(min(self.Store.Waiting, time.Hour).Milliseconds()), uint32(min(self.Store.SinceServed, time.Hour).Milliseconds())
	load.LongestLateUs, load.Trips = uint32(min(b.longestLate, time.Minute).Microseconds()), self.Trips
	applied := make(map[uint32]uint64, len(self.Replicas))
	for _, replica := range self.Replicas {
		s := &wire.ShardLoad{Shard: replica.GetShard()}
		load.Shards, applied[s.GetShard()] = append(load.Shards, s), replica.GetAppliedCommands()
		if replica.GetState() != tampv1.ReplicaState_REPLICA_STATE_LEADER {
			continue
		}
		s.Term, s.KeepingUp = replica.GetTerm(), replica.GetKeepingUp()
		if before, known := b.applied[s.GetShard()]; known && before <= replica.GetAppliedCommands() {
			s.CommandsPerSecond = uint32(float64(replica.GetAppliedCommands()-before) / (now - b.reportedAt).Seconds())
		}
	}
	b.applied, b.reportedAt, b.late, b.longestLate, b.ticks = applied, now, 0, 0, 0
	return load
}

func (b *Balancer) unfit(now time.Duration, self Self) string {
	catchingUp := func(replica *tampv1.ShardStatus) bool {
		return replica.GetReplaying() || replica.GetState() == tampv1.ReplicaState_REPLICA_STATE_RECOVERING
	}
	switch {
	case self.Leaving:
		return "is leaving"
	case self.Store.Other:
		return hasOtherStore
	case self.Store.Lacks:
		return lacksStore
	case b.standing.back:
		return badNetwork
	case slices.ContainsFunc(self.Replicas, catchingUp):
		return "is catching up"
	case now < b.stalledUntil:
		return "has lately stalled"
	}
	return ""
}

// Decider returns the member that leads shard 0 by the latest reports, or 0.
func (b *Balancer) Decider() uint64 { return b.shards[decidingShard].leader }

// StoresDiffer reports whether some member has said that it has another store than the rest.
func (b *Balancer) StoresDiffer() bool {
	return slices.ContainsFunc(b.members, func(m *member) bool { return m.load.GetUnfit() == hasOtherStore })
}

func (b *Balancer) deciding() bool { return b.Decider() == b.id }

// decide returns the handovers to ask for now.
func (b *Balancer) decide(now time.Duration) []*wire.LeaderChange {
	var changes []*wire.LeaderChange
	switch {
	case b.paused:
	case b.deciding():
		changes = b.plan(now, b.env.MemberName)
	case b.member(b.id).cannotSave():
		changes = slices.DeleteFunc(b.plan(now, b.env.MemberName), func(c *wire.LeaderChange) bool {
			return c.GetFrom() != b.id || !b.member(b.id).aloneLacksStore(b.member(c.GetTo()))
		})
	}
	if len(changes) == 0 {
		b.unevenSince, b.wanted = 0, nil
		return nil
	}
	if b.unevenSince == 0 {
		b.unevenSince = now
	}
	b.wanted = changes[0]
	// A bad network or trouble with the store has lasted for some seconds by the time that its member says so.
	urgent := slices.ContainsFunc(changes, func(c *wire.LeaderChange) bool { return b.member(c.GetFrom()).givesAllTo(b.member(c.GetTo())) })
	if now-b.unevenSince < patience && !urgent || now-b.decidedAt < betweenPlans {
		return nil
	}
	return changes
}

// carryOut notes every handover that was asked for, and starts those that are this member's to make.
func (b *Balancer) carryOut(now time.Duration, changes []*wire.LeaderChange) {
	for _, change := range changes {
		if int(change.GetShard()) >= len(b.shards) {
			continue
		}
		s := &b.shards[change.GetShard()]
		if s.term != change.GetTerm() {
			continue
		}
		s.asked, s.askedAt, b.decidedAt = change, now, now
		if change.GetFrom() == b.id {
			b.handovers++
			b.env.HandOver(change.GetShard(), change.GetTo())
		}
	}
}
