package shard

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/batcher"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This much from the batcher may be in flight, and an entry may have as many grants and expiries. It applies in
// about 10 ms, which is then the most that one table's burst adds to another's wait.
var entryLimit = batcher.Size{Items: 2048, Bytes: 1 << 20}

// What is queued leaves in slices. Callers wait for their answers, so a few large batches would go round from one stage to the
// next, and leave the others idle: see journal/from-the-log-on.md.
var sliceLimit = batcher.Size{Items: 512, Bytes: entryLimit.Bytes}

// Renewals are small and quick to apply, and go ahead of the tables' turns. An entry adds at most half a
// second to shard time, so at this many every lease that admission allows is renewed within the default lease.
const entryRenewals, entryRenewalBytes = 32 << 10, 2 << 20

// A worker of a blocked build asks again this often, so that it stays in sight and notices an unblock.
const blockedRetryMs = 2000

// A leader is a shard's state for one term of leadership. Doors resend whatever is lost with it.
type leader struct {
	crowdings uint64 // How often a table has passed its limit of runs under this leader. Each time, writers must forget what they cached: see cacheVersion.

	*Shard
	term          uint64
	clock         leaseClock
	began         time.Duration
	tickedAt, lag time.Duration
	entryTicks    int // Spent waiting for a commit, since the last entry was applied.

	doors    []*doorLink
	queue    batcher.Batcher[request]
	cold     coldCommands
	renewals []request
	claims   []request
	early    []withheld // They await the first look, or the store lease.
	unleased bool       // See reviewStoreLease.
	unsaved  unsavedGate
	staleFor time.Duration // How long this leader has awaited it.
	offers   []*wire.Offer // The latest.
	// cutAllowed lasts from AllowCut until all that waited is in entries.
	cutAllowed bool
	// The next entry is logged even if it is empty.
	owesEntry    bool
	checkedLives bool
	tidying      bool // A step is on its way, so the needs of the next are not yet known.

	decisions  []*wire.Command // Taken from the dispatcher, and not yet in an entry.
	carried    []request       // Cut, but left over from an entry that was full. They go before all else.
	unproposed *proposal       // Cut, but refused by the log so far.
	proposed   []*proposal
	withheld   []withheld
	jury       jury
	replies    []wire.Reply // Scratch.
	spare      [][]request  // Of proposals that were applied, for later ones.
	spareData  []byte
}

type requestID struct{ door, id uint64 }

// A request is a command and where its outcome goes. The leader's own commands have no link.
type request struct {
	requestID
	wire.Request
	link *doorLink
	work int // See Catalog.Work. It is 0 for a command that is never heavy.
	// The leader's readiness when it was last found ready, or 0.
	readyIn uint64
	plain   bool // It is a result that only adds runs, or ends a job.
	attempt bool // It is a job's result.
	unsaved bool // It counts among what the unsavedGate has admitted.
	// For a grant: see Dispatcher.Packmates.
	packmates uint32
}

// own returns the request for a command of the leader's own.
func own(cmd *wire.Command) request { return request{Request: cmd.Request()} }

type proposal struct {
	entry    *wire.Entry // Only its times.
	data     []byte      // Once it is proposed, the next overwrites it.
	requests []request   // One for each of the entry's commands.
	work     int
}

func newLeader(s *Shard, term uint64) *leader {
	l := &leader{
		Shard: s, term: term, clock: newLeaseClock(s.now, s.catalog.Reader().TimeMs()), began: s.now, tickedAt: s.now,
	}
	l.linkDoors()
	return l
}

func (l *leader) receive(from uint64, f *wire.Forward) {
	link := l.accept(from, f)
	if link == nil {
		return
	}
	l.dispatcher.HearUsualJobs(f.GetUsualJobs())
	l.dispatcher.HearWorkers(from, f.GetWorkerKinds())
	for id, asked := range f.Requests {
		r := request{requestID: requestID{f.GetDoor(), id}, link: link, Request: asked}
		if resent := !link.pending.Add(r.id); resent {
			continue
		}
		if r.Command.GetLevel() > l.catalog.Reader().Level() {
			l.confirmLevel(r)
		} else {
			l.take(r)
		}
	}
}

// confirmLevel refuses a command above the shard's level only after a linearizable read. A leader that has been
// deposed, and does not know it yet, may have missed the end of an upgrade.
func (l *leader) confirmLevel(r request) {
	l.replica.Read(l.now, func(err error) {
		switch refusal := l.catalog.Reader().RefuseAboveLevel(r.Command); {
		case l.leader != l: // The door sends it to the next leader.
		case err != nil:
			l.answer(r, wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "the shard's leader cannot confirm its level for now"))
		case refusal != nil:
			l.answer(r, refusal)
		default:
			l.take(r)
		}
	})
}

// takeWarm queues a command, or answers it if that needs no entry.
func (l *leader) takeWarm(r request) {
	cmd := r.Command
	if l.awaitsStore(&r) {
		l.early = l.hold(l.early, withheld{request: r, since: l.now})
	} else if r.Result != "" {
		l.takeResult(r)
	} else if claim := cmd.GetClaim(); claim != nil {
		l.receiveClaim(r, claim)
	} else if cmd.GetRenew() != nil {
		l.renewals = append(l.renewals, r)
	} else if record := cmd.GetCopyCluster(); record != nil && !l.catalog.Reader().NeedsCopy(record) {
		l.answer(r, &wire.Outcome{Cluster: l.catalog.Reader().Cluster()}) // Most copies change nothing, and need no entry.
	} else if refusal := l.admit(cmd); refusal != nil {
		l.throttledCalls++
		l.answer(r, refusal)
	} else {
		l.declined.add(l.now, cmd.GetDecline())
		r.work = l.catalog.Reader().Work(cmd)
		l.admitChange(&r)
		l.queue.AddHeavy(l.queueOf(r), r, r.Size(), r.work)
	}
}

// takeResult needs no admission, since overload never refuses a result.
func (l *leader) takeResult(r request) {
	// Until its generation is recorded, an epoch may be about to begin, and the answer then waits for a link.
	if earlier := l.catalog.Committed(r.Result); earlier != nil && l.catalog.Reader().KnowsLife(l.replica.Generation()) {
		// A closed lease has no table, so all such copies would share one queue, and one turn among thousands.
		l.answer(r, earlier)
		return
	}
	queue := l.queueOf(r)
	if isIngest := queue.Table != 0 && !queue.Attempts; isIngest && !l.admitIngest(&r) {
		return
	}
	r.work, r.attempt = l.catalog.Reader().WorkOfResult(r.Result), queue.Attempts
	l.queue.AddHeavy(queue, r, len(r.Result), r.work)
}

func claimID(claim *wire.Claim) catalog.ClaimID {
	return catalog.ClaimID{Session: claim.GetSession(), Call: claim.GetCall()}
}

// receiveClaim answers at once if an earlier leader, or a lost report, already served the claim.
func (l *leader) receiveClaim(r request, claim *wire.Claim) {
	if earlier := l.catalog.Reader().Granted(r.Command.GetOwner(), claimID(claim)); earlier != nil {
		l.answer(r, earlier)
		return
	}
	if build := claim.GetPoll().GetBuild(); catalog.Blocked(l.catalog.Reader().Settings(), build) {
		refusal := wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_THROTTLED, "an operator has blocked the build %q", build)
		refusal.Refusal.RetryAfterMs = blockedRetryMs
		l.answer(r, refusal)
		return
	}
	if r.link.member == l.cfg.Replica.ID {
		l.dispatcher.NoteOwnDoorsClaim(claim)
	}
	l.claims = append(l.claims, r)
}

// queueOf names the queue in which a command waits: its table's id, or 0 if it has none. A table's
// attempts have a queue of their own, so that finished work never waits behind a backlog of its writers.
func (l *leader) queueOf(r request) batcher.Queue {
	if token, ok := r.Token(); ok {
		table, attempt := l.catalog.Reader().TableOfToken(token)
		return batcher.Queue{Table: uint64(table), Attempts: attempt}
	}
	return batcher.Queue{Table: uint64(l.catalog.Reader().TableOf(r.Command))}
}

// backlog returns how many entries the waiting commands would fill.
func (l *leader) backlog() int {
	size := l.queue.Size()
	return max(size.Items/entryLimit.Items, size.Bytes/entryLimit.Bytes, len(l.renewals)/entryRenewals)
}

// waiting measures what the next entries must carry.
func (l *leader) waiting() batcher.Size {
	size := l.queue.Size()
	size.Items += len(l.claims) + len(l.renewals) + len(l.carried)
	return size
}

// propose is group commit.
func (l *leader) propose() {
	if l.unproposed == nil && l.mayCut() {
		l.unproposed = l.cut()
		l.cutAllowed = l.waiting().Items > 0
	}
	if p := l.unproposed; p != nil && l.replica.Propose(p.data) {
		l.proposed, l.unproposed = append(l.proposed, p), nil
	}
}

// cut makes the next entry, or returns nil if there is nothing to log.
func (l *leader) cut() *proposal {
	requests, fresh := l.carried, len(l.carried) == 0
	if fresh {
		requests = l.gather()
	}
	needsTime := l.catalog.Reader().HasDeadline()
	if len(requests) == 0 && !l.owesEntry && !l.dispatcher.AgeDue() && (!needsTime || !l.clock.tickDue(l.now, l.began)) {
		l.keepSpare(requests)
		return nil
	}
	if l.owesEntry = false; l.unleased {
		l.stopClock()
	}
	entry := &wire.Entry{TimeMs: l.clock.read(l.now, l.catalog.Reader().TimeMs())}
	l.dispatcher.StampAge(entry)
	if fresh {
		requests = l.appendExpiries(requests, entry.GetTimeMs())
	}
	var bytes int
	requests, l.carried, bytes = l.fit(requests)
	if len(requests) > 0 && l.outbox.StoreClock != nil {
		if entry.UnixMs = l.outbox.StoreClock(); entry.UnixMs < 0 && l.catalog.Reader().Level() < wire.Level4 {
			entry.UnixMs = 0
		}
	}
	data, work := wire.BeginEntry(slices.Grow(l.spareData, bytes), entry), 0
	for i := range requests {
		data, work = wire.AppendStep(data, requests[i].Step()), work+max(requests[i].work, 1)
	}
	if cap(data) <= replica.MaxKeptProposalBytes {
		l.spareData = data[:0]
	}
	return &proposal{entry, data, requests, work}
}

// gather takes a bounded amount from each place where commands wait.
func (l *leader) gather() []request {
	renewals := 0
	for bytes := 0; renewals < min(len(l.renewals), entryRenewals) && bytes < entryRenewalBytes; renewals++ {
		bytes += l.renewals[renewals].Size()
	}
	requests := slices.Grow(l.takeSpare(), renewals+min(l.queue.Size().Items+len(l.claims), 2*entryLimit.Items))
	requests = l.appendLives(requests)
	requests = l.queue.Cut(append(requests, l.renewals[:renewals]...), sliceLimit)
	l.renewals = slices.Delete(l.renewals, 0, renewals)
	requests = l.appendDecisions(l.appendGrants(requests))
	if l.tidying {
		return requests
	}
	if tidy := l.catalog.Reader().NextTidy(); tidy != nil {
		requests, l.tidying = append(requests, own(tidy)), true
	}
	return requests
}

// fit is the bound on every entry, whatever its commands and wherever they came from. It divides them, in order, into
// those that fit and the rest, and refuses one that no entry could hold.
func (l *leader) fit(requests []request) (fitting, rest []request, bytes int) {
	fitting = requests[:0]
	for i, r := range requests {
		switch size := r.EntryBytes(); {
		case size > wire.MaxEntryBytes:
			l.answer(r, wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "the request takes %d bytes of the log, and the limit is %d", size, wire.MaxEntryBytes))
			l.dispatcher.Settle(r.Command)
			l.unsaved.discharge(&r)
		case bytes+size > wire.MaxEntryBytes:
			return slices.Clip(fitting), requests[i:], bytes
		default:
			fitting, bytes = append(fitting, r), bytes+size
		}
	}
	return fitting, nil, bytes
}

func (l *leader) appendDecisions(requests []request) []request {
	if len(l.decisions) == 0 {
		l.decisions = l.dispatcher.TakeDecisions()
	}
	for taken := (batcher.Size{}); len(l.decisions) > 0 && !taken.Reaches(entryLimit); l.decisions = l.decisions[1:] {
		// A step may have waited behind other decisions, and nothing keeps its runs in memory until it is applied.
		if next := l.decisions[0]; next.GetMergeStep() != nil && !l.catalog.Reader().ReadyFor(next.Step()) {
			break
		}
		r := request{Request: l.decisions[0].Request(), work: l.catalog.Reader().Work(l.decisions[0])}
		requests, taken = append(requests, r), batcher.Size{Items: taken.Items + r.work, Bytes: taken.Bytes + r.Size()}
	}
	return requests
}

// watchLives has a recovery logged at once. Otherwise members that reboot in turn beside an idle log would add up to a cold start.
func (l *leader) watchLives() {
	if lives := l.replica.Generations(); len(l.proposed) == 0 && l.catalog.Reader().KnowsOnlySomeLives(lives) {
		l.checkedLives, l.owesEntry = false, true
	}
}

// appendLives starts the term's first entry, so that no token is issued before a cold start is noticed.
func (l *leader) appendLives(requests []request) []request {
	if l.checkedLives {
		return requests
	}
	l.checkedLives = true
	if lives := l.replica.Generations(); !l.catalog.Reader().KnowsLives(lives) {
		op := &wire.Command_RecordLives{RecordLives: &wire.RecordLives{Lives: lives}}
		return append(requests, own(&wire.Command{Op: op}))
	}
	return requests
}

// appendGrants plans as late as it can: a job is formed only here, for a slot that is free.
func (l *leader) appendGrants(requests []request) []request {
	n := min(len(l.claims), entryLimit.Items)
	throttled := n > 0 && (l.mustLook() || l.unleased || l.throttleJobs() != "")
	served := 0
	// The grant that starts a large merge lists its parts, so grants are limited in bytes and work too. Other claims wait for the next entry.
	for taken := (batcher.Size{}); served < n && !taken.Reaches(entryLimit); served++ {
		r := l.claims[served]
		claim := r.Command.GetClaim()
		if l.declined.has(claimID(claim)) {
			l.answer(r, wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the poll was declined"))
			continue
		}
		var grant *wire.Grant
		if !throttled {
			grant = l.dispatcher.Plan(claim, n)
		}
		if grant == nil {
			l.answer(r, l.dispatcher.NoJob())
			continue
		}
		if grant.GetJob() == 0 {
			l.startDelays.Add(l.dispatcher.Waited())
		}
		r.packmates = l.dispatcher.Packmates()
		r.Command = &wire.Command{Owner: r.Command.GetOwner(), Op: &wire.Command_Grant{Grant: grant}}
		if grant.GetRound() != nil {
			r.work = l.catalog.Reader().Work(r.Command)
			taken = batcher.Size{Items: taken.Items + r.work, Bytes: taken.Bytes + grant.GetRound().SizeVT()}
		}
		requests = append(requests, r)
	}
	l.claims = slices.Delete(l.claims, 0, served)
	return requests
}

// applyNext applies the oldest proposal, which has committed. Only now does anyone hear of it.
func (l *leader) applyNext() {
	p := l.proposed[0]
	l.clock.advance(l.now, p.entry.GetTimeMs())
	l.proposed, l.entryTicks = slices.Delete(l.proposed, 0, 1), 0
	if n := len(p.requests); n > 0 {
		l.batches.Add(n)
	}
	l.appliedCommands += uint64(len(p.requests))
	settled := l.catalog.Reader().Chain().GetSettled()
	l.replies = slices.Grow(l.replies[:0], len(p.requests))[:len(p.requests)]
	l.catalog.ApplySteps(p.entry, func(i int) wire.Step { return p.requests[i].Step() }, l.replies)
	l.reviewStoreLease()
	if l.dispatcher.NoteCrowding() {
		l.crowdings++
	}
	for i, reply := range l.replies {
		l.unsaved.discharge(&p.requests[i])
		l.advise(&p.requests[i], &reply)
		l.reply(&p.requests[i], reply)
	}
	l.settle(p)
	clear(l.replies)
	l.keepSpare(p.requests)
	if l.catalog.Reader().Chain().GetSettled() != settled {
		l.releaseWithheld()
	}
	l.releaseCommits()
}

func (l *leader) settle(p *proposal) {
	for i := range p.requests {
		if cmd := p.requests[i].Command; cmd != nil {
			l.dispatcher.Settle(cmd)
			l.cold.noteApplied(cmd)
			l.tidying = l.tidying && cmd.GetTidy() == 0
		}
	}
}

func (l *leader) resign() {
	l.noteShortTerm()
	for _, p := range l.proposed {
		l.settle(p)
	}
	if l.unproposed != nil {
		l.settle(l.unproposed)
	}
}
