package shipper

import (
	"cmp"
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/wire"
)

// A storeClock gives the store's time without a request. Links and entries are dated by it, so that no coordinator's clock matters.
type storeClock struct {
	tenure          uint64
	theirs, askedAt time.Time
	// How long the answer took. The store's time was read at some moment of that.
	took time.Duration
}

const (
	setClockEvery = 10 * time.Minute
	// A store tells the time in whole seconds, so a machine's clock that is this near is the better one.
	nearEnough = 2 * time.Second
	// An answer that takes this long is asked for again soon.
	slowAnswer = time.Second
)

// nowMs needs a turn to have begun.
func (s *Shipper) nowMs() int64 {
	c := s.clock.Load()
	return c.theirs.Add(s.env.Now().Sub(c.askedAt)).UnixMilli()
}

// entryTimeMs gives the store's time, or else this machine's as a guess: the store has yet to answer, or the machine has
// slept or its clock has jumped since it did. That may be long ago in an idle shard.
func (s *Shipper) entryTimeMs() int64 {
	c, now := s.clock.Load(), s.env.Now()
	if c == nil {
		return guess(now)
	}
	passed := now.Sub(c.askedAt)
	if byWallClock := now.Round(0).Sub(c.askedAt); (byWallClock - passed).Abs() >= nearEnough {
		return guess(now)
	}
	return c.theirs.Add(passed).UnixMilli()
}

// guess is as in wire.Entry.
func guess(now time.Time) int64 { return min(0, -now.UnixMilli()) }

// keepClock has the replica date its entries, from the first that it makes as a leader. Below level 4 it may log no guess, so it asks the store beforehand.
func (s *Shipper) keepClock(ctx context.Context) (time.Duration, error) {
	var level uint32
	err := cmp.Or(s.lendClock(ctx), s.shard.Inspect(ctx, func(c *catalog.Reader) { level = c.Level() }))
	if err != nil || level >= wire.Level4 {
		return setClockEvery, err
	}
	v, err := s.view(ctx)
	if err != nil {
		return 0, err
	}
	if at, err := s.site(v); err != nil || s.setClock(ctx, v, at) != nil {
		return chores.MaxBackoff, nil // A leader's shipper reports a store that is down.
	}
	return setClockEvery, nil
}

func (s *Shipper) lendClock(ctx context.Context) error {
	return s.shard.Outbox(ctx, func(_ *catalog.Reader, o *outbox.Outbox) { o.StoreClock = s.entryTimeMs })
}

func (s *Shipper) setClock(ctx context.Context, v view, at site) error {
	last, began := s.clock.Load(), s.env.Now()
	works := last != nil && last.tenure == v.GetTenure() && v.dated && s.entryTimeMs() > 0
	if works && s.since(last.askedAt) < setClockEvery && (last.took < slowAnswer || s.since(last.askedAt) < 4*last.took) {
		return nil
	}
	theirs, err := at.store.Now(ctx, at.Prefix())
	if err != nil {
		return err
	}
	clock := storeClock{v.GetTenure(), theirs, s.env.Now(), s.since(began)}
	fits := func(t time.Time) bool { return t.Sub(theirs) > -nearEnough && t.Sub(theirs) < nearEnough+clock.took }
	switch slow := clock.took >= slowAnswer; {
	case slow && works && fits(time.UnixMilli(s.nowMs())):
		clock.theirs = time.UnixMilli(s.nowMs())
	case fits(clock.askedAt):
		clock.theirs = clock.askedAt
	case slow:
		clock.theirs = theirs.Add(clock.took) // No change may pass for earlier than it was.
	}
	s.clock.Store(&clock)
	return s.lendClock(ctx)
}
