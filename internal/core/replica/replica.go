package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/tamp/internal/core/recovery"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Replica is one member of a shard's group.
type Replica struct {
	cfg     Config
	env     Env
	machine Machine
	random  *rand.Rand
	ticks   uint64

	// seat is this replica's id in Raft, and seats the whole group as the latest placement has it.
	seat  uint64
	seats []*tampv1.Seat
	// peers are the other seats, by rising id. self is this seat's place in generations.
	peers       []*peer
	self        int
	generations recovery.Generations
	origin      wire.Origin

	log  memoryLog
	disk disk
	// raft is nil from a boot until the recovered state is on the disk.
	raft *raft.RawNode
	// census is set during a recovery, and copying while a log is being copied.
	census  *recovery.Census
	copying *copying
	// trusted is set during a census that follows only a reboot, if the disk is trusted. It began at tick censusAt.
	trusted  bool
	censusAt uint64

	handover  handover
	vouchers  vouchers
	election  election
	lateness  timing.Lateness
	distance  uint64 // See RoundTripTicks.
	alignment alignment
	applier   applier
	snapshots snapshots
	mending   mending
	reads     reads
	lapse     lapse

	// What Flush hands to Env.
	outbox []envelope
	chores []func()
	// ballots wait for TakeBallots.
	ballots []Ballot
}

// peer is what a replica knows of another seat, or of a member outside the group.
type peer struct {
	// id is the seat's, and member is where its messages go.
	id, member uint64
	place      int
	outside    bool
	// heard is set once the seat has spoken to this boot.
	heard bool
	// repliedIn is the last term in which it answered this replica's entries or heartbeats.
	repliedIn uint64
	// owed is the Hello that awaits its Standing.
	owed *wire.Hello
	// replaying is from the peer's latest message.
	replaying bool
	// So are these.
	punctual, late bool
	// clockAhead is its tick less this replica's, as of the last that came.
	clockAhead uint64
	clockKnown bool
	// trusted is the peer's generation that this member's override covered.
	trusted *wire.Generation
	// predecessor is the seat's generation before its latest, if this replica was running when it heard of that.
	predecessor, beforePredecessor *wire.Generation
	// vouchesFor is what the peer's latest generation has called the predecessor of this replica's census.
	vouchesFor *wire.Generation
	// vouched is its latest reply to this replica's roll call or voucher, which came at tick vouchedAt.
	vouched   *wire.Vouched
	vouchedAt uint64
	// barrier was proposed after a Hello from the peer's latest generation.
	barrier position
	// The peer asked at tick heldAt that the entries after held be kept.
	held, heldAt uint64
	// The last ticks at which it had, and lacked, a state that could mend this replica.
	couldMendAt, couldNotMendAt uint64
	// votedIn is the last term in which the peer gave this replica its vote.
	votedIn uint64
	// Only on a leader: the ticks of the peer's last reply and of the last snapshot offered to it.
	heardAt, offeredAt uint64
	pace               pace
	// Only on a leader: the last commit index that Raft had for the peer, and the notice of it, if that is held back.
	toldCommit uint64
	notice     *pb.Message
}

type envelope struct {
	to      uint64
	message *wire.ReplicaMessage
}

// New starts a replica from what its disk holds.
func New(now time.Duration, cfg Config, boot Boot, env Env, m Machine) *Replica {
	if cfg.SnapshotFloor == 0 {
		cfg.SnapshotFloor = defaultSnapshotFloor
	}
	state := boot.State
	growth := max(tampv1.Growth(state.GetGrowth()), tampv1.GrowthOf(cfg.Seats))
	cfg.Seats = withAddedSeats(cfg.Seats, growth)
	var seats []uint64
	for _, seat := range cfg.Seats {
		seats = append(seats, seat.GetId())
	}
	ordered := slices.Sorted(slices.Values(seats))
	r := &Replica{
		cfg: cfg, env: env, machine: m, seats: cfg.Seats,
		random:      rand.New(rand.NewPCG(cfg.Seed, cfg.ID)),
		generations: recovery.NewGenerations(ordered, state.GetLives()),
		origin:      state.GetOrigin(),
		log:         memoryLog{seats: seats, growth: growth, term: state.GetTerm(), vote: state.GetVote()},
	}
	r.seat = r.claimedSeat(cfg.ID).GetId()
	for place, id := range ordered {
		if id == r.seat {
			r.self = place
		} else {
			r.peers = append(r.peers, &peer{id: id, place: place})
		}
	}
	r.log.reset(state.GetSnapshot())
	r.log.add(entriesFromWire(boot.Entries))
	r.log.commit = max(r.log.commit, state.GetCommit())
	r.log.handed = r.log.last().Index
	r.disk = disk{boot: r.random.Uint64(), last: r.log.handed, synced: r.log.handed, snapshot: r.log.snapshot}
	r.applier = applier{index: r.log.base.Index, booted: r.log.commit, timeline: r.log.snapshot.GetEra(), copied: r.log.snapshot.GetCopied()}
	r.reads.batch = r.random.Uint64()
	r.lapse = lapse{number: 1, lasts: cfg.Lapses, ledAt: now}
	r.mending = mending{damaged: boot.Stateless, stateless: boot.Stateless}
	if r.log.snapshot != nil && !boot.Stateless {
		m.Restore(boot.Snapshot)
	}
	r.route()
	r.boot(state, boot.Marker)
	r.SetSeats(cfg.Seats)
	return r
}

// boot decides how far the disk can be trusted, and starts Raft, a recovery or the rest of a handover.
func (r *Replica) boot(state *wire.DiskState, marker *wire.SyncMarker) {
	intact := recovery.Intact(state, marker)
	if intact {
		r.disk.marker = marker
	} else {
		r.origin = recovery.Origin(state, marker)
	}
	lostMarker := marker == nil && r.origin == wire.Origin_ORIGIN_RECOVERED
	r.vouchers = vouchers{own: state.GetVoucher(), kept: state.GetKeptVouchers(), lostMarker: lostMarker}
	switch {
	case state.GetTenure() != wire.Tenure_TENURE_HOLDING:
		// A group of one has nobody to ask, so it believes its disk after a reboot, as its recovery does.
		r.resumeHandover(state, intact || len(r.peers) == 0 && marker == nil)
	case state == nil && r.claimedSeat(r.cfg.ID).IsMoving():
		r.bootEmptyDuringMove()
	case r.vouchers.owesClaim() && (intact || lostMarker):
		r.claimVoucher(intact)
	case intact:
		r.recallPredecessors(state.GetPredecessors())
		r.startAfterWrite()
	case r.cfg.TrustDisk && len(r.peers) > 0 && recovery.Trustable(state, marker):
		r.trusted = true
		r.beginCensus()
	default:
		r.beginRecovery()
	}
}

// Tick advances the timers by one TickInterval.
func (r *Replica) Tick(now time.Duration) {
	r.ticks++
	r.Lapse(now)
	r.reads.now = now
	r.lateness.Tick(now)
	r.tickRecovery()
	r.tickVouchers()
	r.tickArrival()
	r.tickLateHandover()
	r.tickSeats()
	r.tickGrowth()
	r.tickSnapshots()
	r.tickMend()
	switch {
	case r.raft == nil:
	case r.leads():
		r.tickLeader(now)
	default:
		r.tickFollower()
	}
}

// Receive takes a message from another member.
func (r *Replica) Receive(now time.Duration, from uint64, m *wire.ReplicaMessage) {
	r.growTo(tampv1.Growth(m.GetGrowth()))
	if m.GetFrom() == nil {
		r.receiveFromOutside(from, m)
		return
	}
	p := r.peer(m.GetFrom().GetSeat())
	if p == nil || !r.admit(from, p, m) {
		return
	}
	r.learnAll(m.GetGenerations())
	p.heard = true
	p.replaying, p.punctual, p.late = m.GetReplaying(), m.GetPunctual(), m.GetLate()
	r.measure(p, m)
	r.hearOfLapse(now, m)
	switch body := m.GetBody().(type) {
	case *wire.ReplicaMessage_Raft:
		r.receiveRaft(p, body.Raft)
	case *wire.ReplicaMessage_Hello:
		r.receiveHello(p, m.GetHello())
	case *wire.ReplicaMessage_Standing:
		r.receiveStanding(p, body.Standing)
	case *wire.ReplicaMessage_Fetch:
		r.receiveFetch(p, body.Fetch)
	case *wire.ReplicaMessage_Fetched:
		r.receiveFetched(p, body.Fetched)
	case *wire.ReplicaMessage_Hold:
		r.hold(p, body.Hold.GetIndex())
	case *wire.ReplicaMessage_Resign:
		r.receiveResign(p, body.Resign)
	case *wire.ReplicaMessage_Ballot:
		r.receiveBallot(p, m)
	case *wire.ReplicaMessage_Vouch:
		r.receiveVouch(p, body.Vouch)
	case *wire.ReplicaMessage_Vouched:
		r.receiveVouched(p, body.Vouched)
	}
}

// Flush hands out messages and writes. It applies nothing.
func (r *Replica) Flush(now time.Duration) {
	lapsed := r.Lapse(now) != 0
	r.askForReads()
	w := r.nextWrite()
	// A leader's appends leave before its own write starts, so that the syncs overlap.
	for _, e := range r.outbox {
		if e.to != 0 { // An added seat's holder may not be known yet.
			e.message.Lapsed = lapsed
			r.env.Send(e.to, e.message)
		}
	}
	if w != nil {
		r.env.Write(w)
	}
	for _, chore := range r.chores {
		chore()
	}
	clear(r.outbox)
	r.outbox, r.chores = r.outbox[:0], nil
}

// Status returns the replica's own view.
func (r *Replica) Status() Status {
	s := Status{
		State: tampv1.ReplicaState_REPLICA_STATE_RECOVERING, Leader: r.memberIn(r.election.leader),
		Seat: r.seat, Epoch: r.generations[r.self].GetEpoch(),
		Term: r.log.term, Commit: r.log.commit, Applied: r.applier.index, Last: r.log.last().Index,
		Syncs: r.disk.syncs, Snapshots: r.snapshots.saved, LogBytes: r.log.bytesAfter(0), FinishedGrowth: r.finishedStep(),
	}
	r.describeDamage(&s)
	switch {
	case r.handover.tenure == wire.Tenure_TENURE_DEPARTED:
		s.State = tampv1.ReplicaState_REPLICA_STATE_DEPARTED
		if r.awaitsGrantee() {
			s.Recovery = "waiting for " + r.name(r.generations[r.self].GetHolder()) + ", which may have later changes. If its disk is lost, start it empty with --name and --join, and override"
		}
	case r.stranded() != nil:
		s.Recovery = r.stranded().Explain(r.nameOfHolder)
	case r.handover.tenure == wire.Tenure_TENURE_ARRIVING:
		s.State, s.Recovery = tampv1.ReplicaState_REPLICA_STATE_ARRIVING, r.explainArrival()
	case r.copying != nil:
		s.Recovery = "copying the log of " + r.name(r.copying.from.member)
	case r.census != nil:
		s.Recovery = r.census.Explain(r.nameOfHolder)
		for _, seat := range r.census.Missing() {
			s.WaitingFor = append(s.WaitingFor, r.memberIn(seat))
		}
	case r.vouchers.stage == claiming:
		s.Recovery, s.WaitingFor = r.explainVoucher(), []uint64{r.keeper().member}
	case r.vouchers.owesClaim():
		s.Recovery = "stopping"
	case r.raft == nil:
		s.Recovery = "waiting for its own disk"
	case r.leads():
		s.State = tampv1.ReplicaState_REPLICA_STATE_LEADER
	case r.election.state == raft.StateFollower:
		s.State = tampv1.ReplicaState_REPLICA_STATE_FOLLOWER
	default:
		s.State = tampv1.ReplicaState_REPLICA_STATE_CANDIDATE
	}
	if r.handover.tenure == wire.Tenure_TENURE_HOLDING && r.log.learns(r.seat) {
		s.State = tampv1.ReplicaState_REPLICA_STATE_ARRIVING
	}
	return s
}

func (r *Replica) name(member uint64) string {
	if r.cfg.Name == nil {
		return fmt.Sprint("member ", member)
	}
	return r.cfg.Name(member)
}

func (r *Replica) nameOfHolder(seat uint64) string { return r.name(r.memberIn(seat)) }

func (r *Replica) peer(id uint64) *peer {
	for _, p := range r.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// address binds a message to the two generations as they are now, however long it then waits for the disk.
func (r *Replica) address(p *peer, m *wire.ReplicaMessage) envelope {
	m.Growth = int32(r.log.growth)
	if !p.outside {
		m.From, m.To, m.Replaying = r.generations[r.self], r.generations[p.place], r.mending.damaged || r.replaying(r.log.last().Index)
		m.Punctual, m.Late, m.Generations = r.lateness.Punctual(), r.lateness.Late(), slices.Clone(r.generations)
	}
	return envelope{to: p.member, message: m}
}

func (r *Replica) send(p *peer, m *wire.ReplicaMessage) {
	r.stamp(p, m)
	r.outbox = append(r.outbox, r.address(p, m))
}

// share returns this replica's part of a budget of the node.
func (r *Replica) share(budget uint64) uint64 { return budget / uint64(max(r.cfg.Shards, 1)) }

// shareOfMemory is a larger part, since load is skewed and few shards reach such a limit together.
// With the default number of shards, a node that does so takes three times the budget.
func (r *Replica) shareOfMemory(budget uint64) uint64 { return max(r.share(budget), budget/8) }

// between returns a number from lo to hi, both included.
func (r *Replica) between(lo, hi uint64) uint64 { return lo + r.random.Uint64N(hi-lo+1) }
