package shard

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/idset"
	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// A loop that is slower than this is as good as stuck.
	maxLag = time.Second
	// A report ends once it has this many bytes of outcomes.
	maxReportBytes = 1 << 20
	// Shared filters count with this part of their size. Otherwise one table's would fill a report, and each job would take another.
	sharedFilterDiscount = 4
)

// A doorLink is the leader's end of its exchange with one member's door.
type doorLink struct {
	member uint64
	// From the door's latest Forward.
	door, number  uint64
	echoMs        int64
	reach         uint32
	echoDelayMs   uint32
	heardAt       time.Duration
	shortage      *wire.Shortage
	sharesFilters bool

	pending      idset.Set // The door's requests that have no outcome yet, so that a resend is not queued again.
	replies      []wire.Reply
	offered      []*wire.Offer
	cacheVersion uint64
	reportedAt   time.Duration
	reports      uint64 // The latest number. One is skipped to tell the door of a loss.
}

// linkDoors keeps a link to the door of each member of the placement.
func (l *leader) linkDoors() {
	placement := l.cfg.Placement
	l.doors = slices.DeleteFunc(l.doors, func(link *doorLink) bool { return placement.Member(link.member).IsRemoved() })
	for _, m := range placement.Current() {
		if !slices.ContainsFunc(l.doors, func(link *doorLink) bool { return link.member == m.GetId() }) {
			l.doors = append(l.doors, &doorLink{member: m.GetId(), reportedAt: l.now - timing.Report})
		}
	}
}

// accept returns the link of a Forward that is in order, or nil.
func (l *leader) accept(from uint64, f *wire.Forward) *doorLink {
	i := slices.IndexFunc(l.doors, func(link *doorLink) bool { return link.member == from })
	if i < 0 {
		return nil
	}
	link := l.doors[i]
	if f.GetDoor() != link.door || f.GetNumber() > link.number+1 {
		link.reports++
	}
	if f.GetDoor() != link.door {
		link.door, link.replies, link.pending = f.GetDoor(), nil, idset.Set{}
		link.reportedAt = l.now - timing.Report // The door is not ready until it hears its echo.
	} else if f.GetNumber() <= link.number {
		return nil
	}
	link.number, link.echoMs, link.echoDelayMs = f.GetNumber(), f.GetSentMs(), f.GetEchoDelayMs()
	link.reach, link.heardAt, link.shortage = f.GetReach(), l.now, f.GetShortage()
	link.sharesFilters = f.GetSharesFilters()
	return link
}

func (l *leader) answer(r request, outcome *wire.Outcome) { l.reply(&r, outcome.Reply(r.id)) }

func (l *leader) reply(r *request, reply wire.Reply) {
	if r.link != nil && !l.withhold(r, reply) {
		l.deliver(r, l.catalog.Reader().WithoutDisowning(reply))
	}
}

func (*leader) deliver(r *request, reply wire.Reply) {
	if r.door == r.link.door {
		r.link.pending.Remove(r.id)
		reply.ID = r.id
		r.link.replies = append(r.link.replies, reply)
	}
}

// measureLag is called at each tick. It keeps a moving average, so one pause is forgotten within a few ticks.
func (l *leader) measureLag() {
	late := min(max(l.now-l.tickedAt-replica.TickInterval, 0), maxLag)
	l.lag, l.tickedAt = l.lag+(late-l.lag)/4, l.now
}

// beat brings the next reports forward to leave with Raft's heartbeats, so that an idle member wakes once for both.
func (l *leader) beat() {
	for _, link := range l.doors {
		link.reportedAt = l.now - timing.Report
	}
}

func (l *leader) hasNews() bool {
	return slices.ContainsFunc(l.doors, func(link *doorLink) bool { return len(link.replies) > 0 })
}

// report tells each door its outcomes and the work on offer. It reports whether the search for
// work should go on.
func (l *leader) report() (more bool) {
	l.offers = nil
	if l.throttleJobs() == "" && !l.unleased {
		l.offers, more = l.dispatcher.Offers()
	}
	forOthers := l.dispatcher.ForOtherDoors(l.offers)
	cacheVersion := l.cacheVersion()
	bestReach, bestEchoDelayMs := l.bestOfDoors()
	for _, link := range l.doors {
		offers := forOthers
		if link.member == l.cfg.Replica.ID {
			offers = l.offers
		}
		if len(link.replies) == 0 && link.cacheVersion == cacheVersion && l.now-link.reportedAt < timing.Report && !hasNewFormat(offers, link.offered) {
			continue
		}
		link.offered, link.reportedAt, link.cacheVersion = offers, l.now, cacheVersion
		for first, rest := true, link.replies; first || len(rest) > 0; first = false {
			link.reports++
			report := &wire.Report{
				Shard: l.cfg.Shard, Term: l.term, Number: link.reports, Epoch: cacheVersion, Door: link.door, EchoMs: link.echoMs,
				Offers: offers, BestReach: bestReach, LagMs: uint32(l.lag.Milliseconds()),
				Stalled: l.entryTicks >= slowEntryTicks, BestEchoDelayMs: bestEchoDelayMs,
			}
			rest = link.fill(report, rest)
			l.env.Report(link.member, report)
		}
		clear(link.replies)
		link.replies = link.replies[:0]
	}
	return more
}

// bestOfDoors is of those that the leader has lately heard.
func (l *leader) bestOfDoors() (reach, echoDelayMs uint32) {
	heard := false
	for _, link := range l.doors {
		if l.now-link.heardAt < timing.DoorSilence {
			if !heard || link.echoDelayMs < echoDelayMs {
				echoDelayMs = link.echoDelayMs
			}
			reach, heard = max(reach, link.reach), true
		}
	}
	return reach, echoDelayMs
}

func hasNewFormat(offers, before []*wire.Offer) bool {
	return slices.ContainsFunc(offers, func(offer *wire.Offer) bool {
		return !slices.ContainsFunc(before, func(old *wire.Offer) bool {
			return old.GetFormat() == offer.GetFormat() && old.GetNeedsCuts() == offer.GetNeedsCuts() && old.GetNeedsMemoryBytes() <= offer.GetNeedsMemoryBytes()
		})
	})
}

// fill adds the first of some replies to a report, and returns the rest.
func (link *doorLink) fill(report *wire.Report, replies []wire.Reply) []wire.Reply {
	report.Committed = make([]uint64, 0, 2*min(len(replies), entryLimit.Items))
	var filters wire.FilterPlaces
	for bytes := 0; len(replies) > 0 && bytes < maxReportBytes; replies = replies[1:] {
		if link.sharesFilters {
			bytes += filters.Share(report, replies[0].Outcome) / sharedFilterDiscount
		}
		bytes += report.Add(replies[0])
	}
	return replies
}
