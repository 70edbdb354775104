package door

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// While slots are scarce, tables share them by time whichever shards they are in: each claim goes to a shard whose
// next job would finish first in virtual time. When it is the leaders that are scarce, steering.go chooses instead.

const (
	shardTurn = 50 * time.Millisecond
	// Shards whose virtual times are this close count as level, and take turns.
	clockTolerance = int64(50 * time.Millisecond)
)

// linkWithWork picks the shard and the offer for a claim.
func (d *Door) linkWithWork(s *Session, group *slots) (*link, *wire.Offer) {
	if d.now >= s.leaveJobsUntil {
		s.jobsToLeave = 0
	}
	if d.leadersAreScarce() {
		return d.steer(s, group)
	}
	return d.fairLink(s, group)
}

// fairLink picks among the shards that are not ahead in their share of slots. They take turns, but a session stays
// with one for a moment: with very short jobs, its slots' verdicts and next grants then come from one log entry and
// go out in one message. Longer jobs see a new shard at each poll.
func (d *Door) fairLink(s *Session, group *slots) (*link, *wire.Offer) {
	if s.link != nil && d.now < s.linkUntil {
		if offer := d.fairOffer(s, s.link, group); offer != nil {
			return s.link, offer
		}
	}
	for range d.links {
		d.nextLink = (d.nextLink + 1) % len(d.links)
		l := d.links[d.nextLink]
		if offer := d.fairOffer(s, l, group); offer != nil {
			s.link, s.linkUntil = l, d.now+shardTurn
			return l, offer
		}
	}
	return nil, nil
}

// fairOffer returns a shard's offer for a session, unless another shard's next job of that format would finish
// earlier in virtual time.
func (d *Door) fairOffer(s *Session, l *link, group *slots) *wire.Offer {
	offer := l.offerFor(d.now, s, group)
	if offer == nil {
		return nil
	}
	same := &slots{formats: []string{offer.GetFormat()}, ability: group.ability}
	for _, other := range d.links {
		if rival := other.offerFor(d.now, s, same); rival != nil && other.finish(rival)+clockTolerance < l.finish(offer) {
			return nil
		}
	}
	return offer
}

// finish returns the virtual time at which the job of one more claim would finish.
func (l *link) finish(o *wire.Offer) int64 {
	return o.GetFinish() + int64(l.claims.of(o.GetFormat()))*o.GetStep()
}

// latestClock returns the latest virtual time among the shards that offer a format. It is 0 if there is only
// one of them, or if the door does not compare them.
func (d *Door) latestClock(format string) (clock int64) {
	if d.leadersAreScarce() {
		return 0
	}
	offers := 0
	for _, l := range d.links {
		for _, o := range l.offers {
			if o.GetFormat() == format {
				offers, clock = offers+1, max(clock, o.GetClock())
			}
		}
	}
	if offers < 2 {
		return 0
	}
	return clock
}

// shareUsualJobs tells the shards that have work how long jobs take in the others. A shard that has yet to finish
// one would otherwise offer its jobs as if they took no time.
func (d *Door) shareUsualJobs() {
	var longest []*wire.UsualJob
	for _, l := range d.links {
		for _, o := range l.offers {
			i := slices.IndexFunc(longest, func(u *wire.UsualJob) bool { return u.GetFormat() == o.GetFormat() })
			if i < 0 {
				i, longest = len(longest), append(longest, &wire.UsualJob{Format: o.GetFormat()})
			}
			longest[i].Nanoseconds = max(longest[i].Nanoseconds, o.GetUsualJob())
		}
	}
	for _, l := range d.links {
		if len(l.offers) > 0 {
			l.usualJobs = longest
		}
	}
}

// commandAt returns a waiter's claim with a clock. An earlier claim may still be on its way, so this is a copy.
func (w *waiter) commandAt(format string, clock int64) *wire.Command {
	if clock == 0 {
		return w.command
	}
	old := w.command.GetClaim()
	claim := &wire.Claim{Session: old.GetSession(), Call: old.GetCall(), Poll: old.GetPoll(), Clock: clock, ClockFormat: format}
	return &wire.Command{Owner: w.command.GetOwner(), Op: &wire.Command_Claim{Claim: claim}}
}

// avoid keeps a session's claims from a shard whose jobs are not for its worker, as when it keeps failing them.
func (s *Session) avoid(l *link, now time.Duration, ms uint64) {
	if ms == 0 {
		return
	}
	if s.avoidUntil == nil {
		s.avoidUntil = map[*link]time.Duration{}
	}
	s.avoidUntil[l] = now + time.Duration(ms)*time.Millisecond
}

// offerFor returns an offer that has a job left for one of the formats, or nil.
func (l *link) offerFor(now time.Duration, s *Session, group *slots) *wire.Offer {
	i := slices.IndexFunc(l.offers, func(o *wire.Offer) bool {
		return l.unclaimed(o) > s.jobsToLeave && slices.Contains(group.formats, o.GetFormat()) && group.meets(o)
	})
	if i < 0 || l.silent(now) || now < s.avoidUntil[l] || l.stalled && s.passesStalled {
		return nil
	}
	return l.offers[i]
}

func (l *link) unclaimed(o *wire.Offer) int { return int(o.GetJobs()) - l.claims.of(o.GetFormat()) }

// claimCounts counts claims by format. Every choice of a shard reads each link's, and few have more than one format.
type claimCounts []claimCount

type claimCount struct {
	format string
	claims int
}

func (counts claimCounts) of(format string) int {
	for _, c := range counts {
		if c.format == format {
			return c.claims
		}
	}
	return 0
}

func (counts *claimCounts) add(format string, n int) {
	i := slices.IndexFunc(*counts, func(c claimCount) bool { return c.format == format })
	switch {
	case i < 0:
		*counts = append(*counts, claimCount{format, n})
	case (*counts)[i].claims == -n:
		*counts = slices.Delete(*counts, i, i+1)
	default:
		(*counts)[i].claims += n
	}
}
