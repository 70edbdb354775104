package shipper

import (
	"context"
	"errors"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
)

const (
	refereeRest = 500 * time.Millisecond
	// Replicas have this long to agree by themselves.
	refereePatience = 2 * time.Second
)

// A referee is the chore that replays the chain when the replicas cannot say which state is right: two differ, or too
// many are copies of another. It takes as much disk as the shard.
type referee struct {
	*Shipper
	// The first link that it has seen waiting for agreement, and when.
	link uint64
	at   time.Time
}

func (r *referee) step(ctx context.Context) (time.Duration, error) {
	t := r.turn.Load()
	v, err := r.view(ctx)
	switch {
	case err != nil || t == nil || t.tenure != v.GetTenure() || isAgreed(v, t.settled):
		r.link = 0
		return refereeRest, err
	case r.link == 0 || isAgreed(v, r.link):
		r.link, r.at = t.settled, r.env.Now()
	}
	if r.since(r.at) < refereePatience || v.referee.Link == t.count || !r.cfg.Replaying.CompareAndSwap(false, true) {
		return refereeRest, nil
	}
	defer r.cfg.Replaying.Store(false)
	at, err := r.site(v)
	if err != nil {
		return 0, err
	}
	began := r.env.Now()
	state, _, err := at.Through(t.mine).Load(ctx, t.mine)
	found := outbox.Referee{Link: t.count, Replayed: err == nil}
	switch {
	case err == nil:
		found.Digest = state.Storage().Digest()
	case !errors.Is(err, chain.ErrBroken):
		return 0, err
	default:
		// The replicas' own word is all there is, and the next checkpoint saves it.
		r.rotten.Store(true)
	}
	return max(refereePatience, r.since(began)), r.tell(ctx, t.tenure, found)
}

func (s *Shipper) tell(ctx context.Context, tenure uint64, found outbox.Referee) error {
	return s.shard.Outbox(ctx, func(c *catalog.Reader, o *outbox.Outbox) {
		if c.Chain().GetTenure() == tenure {
			o.Referee = found
		}
	})
}
