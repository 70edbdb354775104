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
)

// A doorLink is the leader's end of its exchange with one member's door.
type doorLink struct {
	member uint64
	// From the door's latest Forward.
	door, number uint64
	echoMs       int64
	reach        uint32
	echoDelayMs  uint32
	heardAt      time.Duration
	shortage     *wire.Shortage

	pending    idset.Set // The door's requests that have no outcome yet, so that a resend is not queued again.
	outcomes   []*wire.Outcome
	offered    []*wire.Offer
	epoch      uint64
	reportedAt time.Duration
	reports    uint64 // The latest number. One is skipped to tell the door of a loss.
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
	if i < 0 || len(f.GetIds()) != len(f.GetCommands()) {
		return nil
	}
	link := l.doors[i]
	if f.GetDoor() != link.door || f.GetNumber() > link.number+1 {
		link.reports++
	}
	if f.GetDoor() != link.door {
		link.door, link.outcomes, link.pending = f.GetDoor(), nil, idset.Set{}
		link.reportedAt = l.now - timing.Report // The door is not ready until it hears its echo.
	} else if f.GetNumber() <= link.number {
		return nil
	}
	link.number, link.echoMs, link.echoDelayMs = f.GetNumber(), f.GetSentMs(), f.GetEchoDelayMs()
	link.reach, link.heardAt, link.shortage = f.GetReach(), l.now, f.GetShortage()
	return link
}

func (l *leader) answer(r request, outcome *wire.Outcome) {
	if r.link != nil && !l.withhold(r, outcome) {
		l.deliver(r, outcome)
	}
}

func (*leader) deliver(r request, outcome *wire.Outcome) {
	if r.door == r.link.door {
		r.link.pending.Remove(r.id)
		outcome.Id = r.id
		r.link.outcomes = append(r.link.outcomes, outcome)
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
	return slices.ContainsFunc(l.doors, func(link *doorLink) bool { return len(link.outcomes) > 0 })
}

// report tells each door its outcomes and the work on offer. It reports whether the search for
// work should go on.
func (l *leader) report() (more bool) {
	l.offers = nil
	if l.dispatcher.Throttle(l.backlog()) == "" {
		l.offers, more = l.dispatcher.Offers()
	}
	forOthers := l.dispatcher.ForOtherDoors(l.offers)
	epoch := l.epoch()
	bestReach, bestEchoDelayMs := l.bestOfDoors()
	for _, link := range l.doors {
		offers := forOthers
		if link.member == l.cfg.Replica.ID {
			offers = l.offers
		}
		if len(link.outcomes) == 0 && link.epoch == epoch && l.now-link.reportedAt < timing.Report && !hasNewFormat(offers, link.offered) {
			continue
		}
		link.offered, link.reportedAt, link.epoch = offers, l.now, epoch
		for first := true; first || len(link.outcomes) > 0; first = false {
			link.reports++
			l.env.Report(link.member, &wire.Report{
				Shard: l.cfg.Shard, Term: l.term, Number: link.reports, Epoch: epoch, Door: link.door, EchoMs: link.echoMs,
				Outcomes: link.takeOutcomes(), Offers: offers, BestReach: bestReach, LagMs: uint32(l.lag.Milliseconds()),
				Stalled: l.entryTicks >= slowEntryTicks, BestEchoDelayMs: bestEchoDelayMs,
			})
		}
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

func (link *doorLink) takeOutcomes() []*wire.Outcome {
	n := 0
	for bytes := 0; n < len(link.outcomes) && bytes < maxReportBytes; n++ {
		bytes += link.outcomes[n].RoughSize()
	}
	taken := link.outcomes[:n:n]
	link.outcomes = link.outcomes[n:]
	return taken
}
