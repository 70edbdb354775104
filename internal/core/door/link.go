package door

import (
	"time"

	"github.com/quarrystone/tamp/internal/core/prefetch"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A command goes again only if a message was lost since it was sent, and no sooner than this. Copies for
	// a leader that is merely slow would make it slower still.
	firstResend, slowestResend = timing.Resend, 2 * timing.Resend
	// A claim that was sent twice may be granted after its first answer. It is watched for this long.
	watchResentClaim = 5 * time.Second
	// A Forward ends once it has this many bytes of commands.
	maxForwardBytes = 1 << 20
)

// A link is the door's end of its exchange with one shard's leader.
type link struct {
	shard          uint32
	leader, term   uint64
	claimant       claimant
	heardAt, echo  time.Duration
	reachableUntil time.Duration
	missedFor      time.Duration
	rationedUntil  time.Duration
	lag            time.Duration // Of the leader's ticks.
	stalled        bool          // See wire.Report.
	reports, gaps  uint64        // The latest report's number, and how often that was not the next.
	offers         []*wire.Offer
	usualJobs      []*wire.UsualJob   // For the next Forward.
	workerKinds    []*wire.WorkerKind // The same.
	epoch          uint64
	bestReach      uint32
	claims         claimCounts // Without an outcome yet, by the format of the offer that each was made for.
	requests       leaseRequests

	// Ids are consecutive, so ops[i] has id finished+1+i. An op that is finished becomes nil.
	ops      []*op
	finished uint64
	open     int // The ops that are not nil.
	unsent   []*op
	forwards uint64
	sentAt   time.Duration
	mustPing bool

	abandoned      map[wire.Request][]*op // Only results.
	abandonedBytes int
}

// An op is a command on its way to a leader.
type op struct {
	id uint64
	wire.Request
	format string // Of the offer that a claim was made for.
	// The caller, unless the command is the door's own.
	session *Session
	call    uint64
	waiter  *waiter // For a claim.
	others  *int    // For a call that goes to every shard: how many have yet to answer.

	sends        int
	gaps         uint64 // The link's, when it was last sent.
	queued       bool   // It is in unsent.
	answered     bool
	abandoned    bool
	heldBack     bool // See waitsForAbandoned.
	forPackmate  bool // It is a claim that goes on with a streak.
	asksForLease bool // It counts in the link's requests.
	sentAt       time.Duration
	askedAt      time.Duration
}

func (l *link) add(o *op) {
	l.ops = append(l.ops, o)
	l.open++
	o.id = l.finished + uint64(len(l.ops))
	l.send(o)
}

func (l *link) send(o *op) {
	if !o.queued && !o.answered {
		o.queued = true
		l.unsent = append(l.unsent, o)
	}
}

func (l *link) find(id uint64) *op {
	if i := id - l.finished - 1; i < uint64(len(l.ops)) {
		return l.ops[i]
	}
	return nil
}

func (l *link) remove(o *op) {
	l.reclaim(o)
	o.answered = true
	l.open--
	if o.asksForLease {
		l.requests.count(o.Command, -1)
	}
	l.ops[o.id-l.finished-1] = nil
	for len(l.ops) > 0 && l.ops[0] == nil {
		l.ops = l.ops[1:]
		l.finished++
	}
}

func (l *link) silent(now time.Duration) bool { return now-l.heardAt > timing.ShardSilence }

// Report takes a report from a member that leads a shard, or did.
func (d *Door) Report(now time.Duration, from uint64, r *wire.Report) {
	if int(r.GetShard()) >= len(d.links) {
		return
	}
	d.now = now
	l := d.links[r.GetShard()]
	mine := r.GetDoor() == d.boot
	// The ops are out of this core's cache, and are fetched side by side.
	for reply := range r.Replies {
		prefetch.Object(l.find(reply.ID))
	}
	// Outcomes are true whoever leads now.
	for reply := range r.Replies {
		if o := l.find(reply.ID); mine && o != nil {
			d.settle(l, o, reply)
		}
	}
	if !l.follows(now, r.GetTerm()) {
		return
	}
	gap := r.GetNumber() != l.reports+1
	l.reports = r.GetNumber()
	if gap {
		l.gaps++
	}
	if r.GetTerm() != l.term || (gap && l.silent(now)) {
		l.leader, l.term, l.mustPing = from, r.GetTerm(), true
		l.workerKinds = d.lastWorkerKinds // Until a new leader hears of workers, it slows no writer.
		for _, o := range l.ops {
			if o != nil && o.abandoned {
				l.remove(o)
			} else if o != nil {
				l.send(o)
			}
		}
	}
	l.heardAt, l.offers, l.bestReach, l.stalled = now, r.GetOffers(), r.GetBestReach(), r.GetStalled()
	l.epoch, l.lag = r.GetEpoch(), time.Duration(r.GetLagMs())*time.Millisecond
	// A ping that is nearly due goes now, while both nodes are awake.
	l.mustPing = l.mustPing || now-l.sentAt >= timing.DoorPing*3/4
	if mine {
		l.reachableUntil = max(l.reachableUntil, d.echoes.hear(now, l, r))
	}
}

func (d *Door) settle(l *link, o *op, reply wire.Reply) {
	if o.waiter != nil {
		d.settleClaim(l, o, reply.Outcome)
		return
	}
	l.remove(o)
	if reply.Outcome.GetRefusal() != nil {
		reply.Outcome.Doubtful = o.sends > 1 && mayRefuseItsCopy(o.Request)
	}
	d.conclude(o, reply)
	if o.Result != "" {
		d.rationing.answered++
		d.commitTimes.Add(d.now - o.askedAt)
	}
}

// mayRefuseItsCopy reports whether a command may have had a lasting effect although a copy of it is refused.
// A token's verdict is the same for every copy, and a lease that nobody hears of expires.
func mayRefuseItsCopy(r wire.Request) bool {
	_, hasToken := r.Token()
	return !hasToken && !r.Command.AsksForLease()
}

func (d *Door) conclude(o *op, reply wire.Reply) {
	if o.others != nil {
		*o.others--
		if *o.others > 0 {
			return
		}
	}
	if o.session != nil {
		reply.ID = o.call
		d.reply(o.session, reply)
	}
}

// sweep resends what may be lost, and lets go of what nobody waits for.
func (d *Door) sweep(l *link) {
	if !l.reachable(d.now) && d.Serving(d.now) {
		l.missedFor += sweepEvery
		d.serveAround(l)
	} else {
		l.missedFor = 0
	}
	for _, o := range l.ops {
		if o == nil {
			continue
		}
		age := d.now - o.sentAt
		switch {
		case o.answered:
			if age > watchResentClaim {
				l.remove(o)
			}
			continue
		case o.waiter != nil:
			if o.sends > 0 && (l.silent(d.now) || o.sends > 1 || d.isWantedElsewhere(l, o)) {
				d.free(o)
			}
		case o.session != nil && o.session.closed && (o.sends > 0 || l.leader == 0 || o.heldBack):
			l.abandon(o)
		case o.abandoned && !l.leaderHas(o):
			l.remove(o)
		case o.heldBack:
			l.send(o)
		}
		if o.gaps != l.gaps && (age >= slowestResend || (age >= firstResend && o.sends == 1)) {
			l.send(o)
		}
	}
}

func (d *Door) flush(l *link) {
	if l.leader == 0 {
		// The first report sends everything.
		for _, o := range l.unsent {
			o.queued = false
		}
		l.unsent = nil
		return
	}
	for rest := l.unsent; len(rest) > 0 || l.mustPing || d.now-l.sentAt >= timing.DoorPing; {
		l.forwards++
		l.sentAt, l.mustPing = d.now, false
		f := &wire.Forward{
			Shard: l.shard, Door: d.boot, Number: l.forwards, SentMs: d.now.Milliseconds(), Reach: d.reach(d.now), Shortage: d.shortage,
			Ids: make([]uint64, 0, len(rest)), Results: make([]string, 0, len(rest)), EchoDelayMs: uint32(d.echoes.usual.Milliseconds()),
		}
		f.UsualJobs, l.usualJobs = l.usualJobs, nil
		f.WorkerKinds, l.workerKinds = l.workerKinds, nil
		for bytes := 0; len(rest) > 0 && bytes < maxForwardBytes; rest = rest[1:] {
			o := rest[0]
			o.queued, o.heldBack = false, d.waitsForAbandoned(l, o)
			if !o.answered && !o.heldBack {
				o.sends++
				o.sentAt, o.gaps = d.now, l.gaps
				f.Add(o.id, o.Request)
				bytes += o.Size()
			}
		}
		d.env.Forward(l.leader, f)
	}
	clear(l.unsent)
	l.unsent = l.unsent[:0]
}
