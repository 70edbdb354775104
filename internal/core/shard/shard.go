// Package shard is the step machine of one replica of one shard.
//
// Commands come from doors. On the leader they pass through the batcher and the log to the catalog,
// and their outcomes go back to the doors. One goroutine calls every method: it delivers what has
// arrived, then calls Advance.
//
// A Shard owns a replica of the log, the catalog that the log builds and, while it leads, the queue of commands
// and the planning of jobs. Three invariants make it safe:
//
//   - The catalog changes only by applying committed entries, which carry their own time. Whatever the leader decides
//     (a grant, an expiry) is logged first, and judged again when it is applied. So all replicas hold the same state.
//   - A command that changes anything is answered only once its entry is applied. An answer without an entry is a
//     refusal that changed nothing, or repeats a verdict that is already in the catalog.
//   - Everything else that a leader holds may be lost at any moment. Doors send again what has no outcome, and the
//     catalog gives a repeated result or claim its first answer.
package shard

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/histogram"
	"github.com/quarrystone/tamp/internal/core/oldstate"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Config is fixed for one boot, apart from the placement.
type Config struct {
	Genesis *tampv1.Genesis
	// Placement gives the member a seat in this shard. New takes the replica's Seats from it.
	Placement *tampv1.Placement
	Shard     uint32
	Replica   replica.Config
	// OldLevels opens the state of a shard whose genesis is below level 3.
	OldLevels oldstate.Opener
}

// Env is the outside world. No call blocks or calls back.
type Env interface {
	replica.Env
	// Report sends to a member's door, which may be this member's. It may be lost.
	Report(to uint64, r *wire.Report)
	// Segments holds the bulk of the catalog.
	Segments() segment.Store
	// Load runs work off the loop, beside any other, since it waits for the disk. What that returns is run as an event.
	Load(work func() (then func()))
	// Rebuild replays the chain into a snapshot file, and always ends in Replica.Rebuilt.
	Rebuild(*Rebuild)
}

// A Shard is one member's replica of a shard.
type Shard struct {
	cfg     Config
	env     Env
	now     time.Duration
	replica *replica.Replica
	*State
	outbox *outbox.Outbox
	leader *leader // Nil unless this replica leads.
	// These outlast a term.
	declined   declinedClaims
	shortTerms shortTerms
	agreement  agreement
	paging     paging
	lostTo     error
	// When this replica last knew of a leader, or was not outvoted.
	othersServedAt time.Duration

	appliedEntries, appliedCommands, throttledCalls uint64
	batches                                         histogram.Sizes
	startDelays                                     histogram.Durations
	replay                                          replay
	garbageLag                                      garbageLag
	census                                          census
}

// New starts a replica from what its disk holds.
func New(now time.Duration, cfg Config, boot replica.Boot, env Env) *Shard {
	s := &Shard{cfg: cfg, env: env, now: now, othersServedAt: now, outbox: outbox.New(cfg.Genesis.GetShards())}
	s.paging = paging{budget: defaultBudget, sweptAt: now, hadRoomAt: now}
	machine{s}.Restore(nil)
	s.keepRemains(boot)
	cfg.Replica.Shards, cfg.Replica.Seats = cfg.Genesis.GetShards(), cfg.Placement.GetShards()[cfg.Shard].GetSeats()
	cfg.Replica.Spread = uint64(cfg.Shard) / uint64(len(cfg.Genesis.GetMembers()))
	cfg.Replica.Lapses = cfg.Genesis.GetSettings().GetStore().GetEndpoint() != ""
	s.replica = replica.New(now, cfg.Replica, boot, env, machine{s})
	return s
}

// SetPlacement takes a newer placement, in which the member is still a claimant of the same seat.
func (s *Shard) SetPlacement(placement *tampv1.Placement) {
	s.cfg.Placement = placement
	s.replica.SetSeats(placement.GetShards()[s.cfg.Shard].GetSeats())
	if s.leader != nil {
		s.leader.linkDoors()
	}
}

// Replica returns the part that takes events from peers and from the disk.
func (s *Shard) Replica() *replica.Replica { return s.replica }

// Catalog returns the state as applied so far. It may be behind; Read gives one that is not.
func (s *Shard) Catalog() *catalog.Catalog { return s.catalog }

// Outbox returns what waits to be shipped to the store.
func (s *Shard) Outbox() *outbox.Outbox { return s.outbox }

// Forward takes commands from a member's door. Any but the leader ignores them, and the door resends.
func (s *Shard) Forward(now time.Duration, from uint64, f *wire.Forward) {
	s.now = now
	if s.leader != nil && !s.outvoted() {
		s.leader.reviewStoreLease()
		s.leader.receive(from, f)
		s.loadWanted()
	}
}

// Read calls done, from Advance, once the catalog holds everything acknowledged before this call.
func (s *Shard) Read(now time.Duration, done func(*catalog.Reader, error)) {
	s.replica.Read(now, func(err error) {
		if err == nil && s.outvoted() {
			err = errOutvoted
		}
		if err != nil {
			done(nil, err)
			return
		}
		done(s.Readable().Reader(), nil)
	})
}

// Readable returns the catalog as a read sees it.
func (s *Shard) Readable() *catalog.Catalog {
	c := s.Current()
	c.SetApplied(s.replica.AppliedIndex())
	c.SetOwnLife(s.replica.Generation())
	c.SetMayBeStale(s.mayBeStale())
	if c.SetNoStoreLease(""); s.LacksStoreLease() {
		c.SetNoStoreLease(s.whyNoStoreLease())
	}
	return c
}

// HandOver asks a leader to hand over to another member. It does nothing unless that one is caught up.
func (s *Shard) HandOver(member uint64) { s.replica.TransferLeadership(member) }

// Tick is called every replica.TickInterval.
func (s *Shard) Tick(now time.Duration) {
	s.now = now
	s.replica.Tick(now)
	if s.leader != nil && s.replica.Beats() {
		s.leader.beat()
	}
	if s.leader != nil {
		s.leader.reviewStoreLease()
		s.leader.measureLag()
		s.leader.timeEntry()
		s.leader.releaseWithheld()
		s.leader.releaseCommits()
		s.leader.watchLives()
		s.leader.tickFirstLook()
	}
	s.tickPaging()
	s.compare()
	s.handOverIfOutvoted()
}

// Exchange is the quick first part of Advance: it hands out the messages and the write that the events
// made possible, and applies nothing. A driver may call it first, so that those overlap the applies.
func (s *Shard) Exchange(now time.Duration) {
	s.now = now
	s.dispatcher.SetTime(now)
	if s.leader != nil {
		s.leader.takeArrived()
	}
	s.propose()
}

// NeedsAdvance reports whether anyone waits for Advance. If not, a driver may call only the replica's Flush after
// messages, finished writes and Forward, and leave Advance until the next tick.
func (s *Shard) NeedsAdvance() bool {
	return s.replica.NeedsApply() || s.leader != nil && (s.leader.hasNews() || s.leader.cold.deferred || s.leader.cutAllowed || s.leader.unproposed != nil || len(s.leader.decisions) > 0 && s.replica.Uncommitted() == 0)
}

// Advance does what the events since the last call made possible. It reports whether it should be
// called again without waiting for another.
func (s *Shard) Advance(now time.Duration) (more bool) {
	s.Exchange(now)
	more = s.replica.Apply()
	if !more && !s.copied {
		s.Current() // So that a replica which waits below level 3 shows what it holds.
	}
	if s.leader != nil {
		more = s.leader.report() || more
	}
	s.propose()
	return s.page() || more || s.leader != nil && (s.leader.hasNews() || s.leader.cold.deferred || s.leader.hasSlice())
}

func (s *Shard) propose() {
	if s.leader != nil {
		s.leader.propose()
	}
	s.replica.Flush(s.now)
}

// Status returns this replica's own view.
func (s *Shard) Status() *tampv1.ShardStatus {
	r := s.replica.Status()
	status := &tampv1.ShardStatus{
		State: r.State, Leader: r.Leader, Term: r.Term, AppliedIndex: r.Applied, Seat: r.Seat, SeatEpoch: r.Epoch, FinishedGrowth: r.FinishedGrowth,
		WaitingFor: r.WaitingFor, Recovery: r.Recovery, Syncs: r.Syncs, Snapshots: r.Snapshots, Damaged: r.Damaged, Unmended: describeUnmended(r),
		AppliedEntries: s.appliedEntries, AppliedCommands: s.appliedCommands, ThrottledCalls: s.throttledCalls, MergedRuns: s.catalog.Reader().MergedRuns(),
	}
	s.catalog.Reader().Describe(status)
	status.ColdReads, status.StalledReads = s.catalog.Reader().Pager().Counts()
	if status.Chain != nil {
		s.outbox.Describe(s.now, s.catalog.Reader().Settings().GetShipEveryMs(), status.Chain)
		s.describeFirstLook(status.Chain)
		s.describeStoreLease(status.Chain)
		status.Chain.WritesWait = s.whyWritesWait()
		s.catalog.Reader().DescribeMoves(status.Chain)
	}
	status.Replaying, status.Level = s.replay.underWay(r), s.catalog.Reader().Level()
	if s.leader != nil {
		s.census.describe(status)
		removedMs, dueBeforeMs, found := s.catalog.Reader().OldestDue()
		status.GarbageLagMs = s.garbageLag.measure(s.now, removedMs, dueBeforeMs, found)
		status.Throttled = cmp.Or(s.leader.slowLog(), s.leader.throttleJobs(), s.leader.shortage(0), s.dispatcher.ThrottleIngests(s.leader.backlog()))
		status.KeepingUp = s.replica.KeepingUp()
		s.dispatcher.DescribeReady(status)
		s.dispatcher.DescribeDepth(status)
		for _, offer := range s.leader.offers {
			if !offer.GetNeedsCuts() {
				status.ReadyFormats = append(status.ReadyFormats, offer.GetFormat())
			}
		}
	}
	return status
}

// heavyWork takes about a millisecond. An entry with this much that its size does not show ends a step of the loop.
const heavyWork = 256

// So much of an ordinary log replays in the time of one unit of work.
const logBytesPerWork = 256

// machine is the shard as its replica sees it.
type machine struct{ *Shard }

func (m machine) Apply(_ uint64, data []byte) (extraBytes uint64) {
	m.appliedEntries++
	m.catalog.SetApplied(m.replica.AppliedIndex() - 1)
	adoptions := m.catalog.Reader().Adoptions()
	if !m.applyOrLose(func() { m.change(data) }) {
		return 0
	}
	m.catalog.SetApplied(m.replica.AppliedIndex())
	m.outbox.Applied(m.now, m.replica.AppliedIndex(), data, m.catalog.Reader(), m.leader != nil)
	extraBytes = m.extraBytes()
	m.voteOnEntry()
	m.followAdoption(adoptions)
	return extraBytes
}

func (m machine) change(data []byte) {
	if m.leader != nil {
		m.leader.applyNext()
		return
	}
	commands, declines, err := m.replayEntry(data)
	if err != nil {
		panic(fmt.Sprintf("shard %d: a committed entry cannot be applied: %v", m.cfg.Shard, err))
	}
	for _, cmd := range declines {
		m.declined.add(m.now, cmd.GetDecline())
	}
	m.appliedCommands += uint64(commands)
}

func (m machine) extraBytes() uint64 {
	if work := m.catalog.Reader().HiddenWork(); work >= heavyWork {
		return uint64(work) * logBytesPerWork
	}
	return 0
}

func (m machine) Freeze() io.WriterTo {
	frozen := m.freeze()
	if checkpoint, is := frozen.(*segment.Checkpoint); is {
		checkpoint.Preface, checkpoint.Annex = m.outbox.Preface(), m.annex()
	}
	return frozen
}

func (m machine) Restore(decoded any) {
	if decoded == nil {
		decoded = NewState(m.cfg.Genesis, m.cfg.Shard, m.env.Segments(), m.cfg.OldLevels)
	}
	m.State = decoded.(*State)
	m.outbox.Reset(m.catalog.Reader())
	m.outbox.Resume(m.now, m.catalog.Reader().AgeMs(), m.unshipped)
	m.unshipped, m.named, m.lostTo = nil, nil, nil
	m.agreement = agreement{appliedAt: m.now}
}

// Lead raises the level one entry early, since a leader plans on the live catalog. That is safe: its term's first
// entry has committed, so no entry of a lower level can follow. It then logs an entry, so that the followers rise too.
func (m machine) Lead(term uint64) {
	raised := m.raiseLevel()
	m.leader, m.outbox.Term = newLeader(m.Shard, term), term
	m.leader.owesEntry = raised
	m.leader.reviewLapse()
	m.leader.reviewStoreLease()
	m.dispatcher.SetTime(m.now)
	m.dispatcher.Lead()
}

func (m machine) Follow() {
	m.dispatcher.Follow()
	m.leader.resign()
	m.forgetLead()
}

func (s *Shard) forgetLead() {
	s.leader, s.outbox.Trouble, s.outbox.Stuck, s.outbox.Faults = nil, "", false, nil
}

func (machine) OverrideEntry(random uint32) []byte {
	op := &wire.Command_Reincarnate{Reincarnate: &wire.Reincarnate{Incarnation: random, SuspendCredentials: true}}
	return wire.EncodeEntry(&wire.Entry{Commands: []*wire.Command{{Op: op}}})
}
