package door

import (
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	shardTurn = 50 * time.Millisecond
	// At this many jobs a second, a shard's leader is scarcer than workers are.
	busyRate = 5000
)

// linkWithWork picks the shard and the offer for a claim. Shards take turns, but a session stays with one for a
// moment: with very short jobs, its slots' verdicts and next grants then come from one log entry and
// go out in one message. Longer jobs see a new shard at each poll.
func (d *Door) linkWithWork(s *Session, formats []string) (*link, *wire.Offer) {
	if d.now >= s.spareUntil {
		s.spared = 0
	}
	if s.link != nil && d.now < s.linkUntil {
		if offer := s.link.offerFor(d.now, formats, s.spared); offer != nil {
			return s.link, offer
		}
	}
	var own *wire.Offer
	for _, l := range d.links {
		if l.leader == d.member && own == nil {
			own = l.offerFor(d.now, formats, s.spared)
		}
	}
	for range d.links {
		d.nextLink = (d.nextLink + 1) % len(d.links)
		l := d.links[d.nextLink]
		if offer := l.offerFor(d.now, formats, s.spared); offer != nil && (l.leader == d.member || !wellServed(offer, own, d.rest > 0)) {
			s.link, s.linkUntil = l, d.now+shardTurn
			return l, offer
		}
	}
	return nil, nil
}

// wellServed reports whether another member's shard can lose its turn to one that this member leads, which
// saves each job two hops. It must be busy, and be draining nearly as fast for its backlog. A backlog counts
// for at most twice another's, so a backfill slows no other shard by more than that.
// For a crowded door it is enough that the shard's jobs hardly wait.
func wellServed(other, own *wire.Offer, crowded bool) bool {
	if own != nil && crowded && other.GetPrompt() {
		return true
	}
	if own == nil || other.GetRate() < busyRate {
		return false
	}
	weight := min(max(float64(other.GetJobs())/float64(own.GetJobs()), 0.5), 2)
	return float64(other.GetRate()) >= 0.8*weight*float64(own.GetRate())
}

// offerFor returns an offer that has a job left for one of the formats, or nil.
func (l *link) offerFor(now time.Duration, formats []string, spared int) *wire.Offer {
	i := slices.IndexFunc(l.offers, func(o *wire.Offer) bool {
		return l.unclaimed(o) > spared && slices.Contains(formats, o.GetFormat())
	})
	if i < 0 || l.silent(now) {
		return nil
	}
	return l.offers[i]
}

func (l *link) unclaimed(o *wire.Offer) int { return int(o.GetJobs()) - l.claims[o.GetFormat()] }
