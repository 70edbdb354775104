package shipper

import (
	"context"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// A replica that serves asks this often whether it must look again, as after it has copied another's state.
const firstLookRest = time.Second

// A firstLooker lets a replica serve after a cold start, once the store has shown no later history. Every replica has one.
type firstLooker struct {
	*Shipper
	// A read has shown that the replica serves.
	served bool
	// When it last read the head, and since when shard 0 has not answered.
	lookedAt, unansweredAt time.Time
	rest                   time.Duration
}

// step rests by its own rule after a failure, since the shard serves nothing meanwhile. The chore that ships reports the cause.
func (l *firstLooker) step(ctx context.Context) (time.Duration, error) {
	if l.lookIfDue(ctx) != nil || !l.served {
		l.rest = min(max(l.rest+l.rest/4, poll/2), askEvery)
		return l.rest, nil //nolint:nilerr // See above.
	}
	l.rest = 0
	return firstLookRest, nil
}

func (l *firstLooker) lookIfDue(ctx context.Context) error {
	if !l.served {
		if err := l.shard.Read(ctx, func(c *catalog.Reader) { l.served = c.RefuseBeforeFirstLook() == nil }); err != nil {
			l.rest = 0 // It costs the store nothing.
			return err
		}
	}
	var epoch uint64
	var due bool
	err := l.shard.Inspect(ctx, func(c *catalog.Reader) {
		// Copies claim no turn, so only this tells them that their original has gone on.
		again := c.Chain().Phase() == chainstate.Copy && l.since(l.lookedAt) >= beat
		epoch = c.UnprovenEpoch()
		due = c.AwaitsLook() || epoch != 0 && again
	})
	if err != nil || !due {
		return err
	}
	if err := l.findNoRival(ctx); err != nil {
		return err
	}
	l.lookedAt = l.env.Now()
	_, err = chores.LogChain(ctx, l.shard, l.id, &wire.ChainStep{Step: &wire.ChainStep_Ask{Ask: true}, LookedInEpoch: epoch})
	return err
}

// findNoRival fails unless the heads of this shard and of shard 0 are this cluster's own, and no copy has left the store.
func (l *firstLooker) findNoRival(ctx context.Context) error {
	before, err := l.view(ctx)
	if err != nil {
		return err
	}
	at, err := l.site(before)
	if err != nil {
		return err
	}
	head, err := at.Head(ctx)
	if err != nil {
		return err
	}
	// A name is logged before it is written, so a read that follows the listing knows all its own.
	if err := l.shard.Read(ctx, func(*catalog.Reader) {}); err != nil {
		return err
	}
	switch v, err := l.view(ctx); {
	case err != nil:
		return err
	case v.GetTenure() != before.GetTenure():
		return errNewTenure
	case head.Link.Name != "" && !v.Owns(string(head.Link.Name)):
		return l.lose(ctx, v, head.Link)
	case wasRolledBack(head, before):
		// It may be the wrong store, and knows of no rival. If it has every file, the chore that ships soon settles a link.
		return errRolledBack
	}
	if l.cfg.StoreIsNotLeft != nil {
		if err := l.cfg.StoreIsNotLeft(ctx); err != nil {
			return err
		}
	}
	return l.findNoRivalOfFirst(ctx, at)
}

// findNoRivalOfFirst is for a shard in which a rival has saved nothing yet. In shard 0 it writes links even when idle.
// That shard's disks may be lost, so the others wait for it only so long.
func (l *firstLooker) findNoRivalOfFirst(ctx context.Context, at site) error {
	if l.id == catalog.ClusterShard {
		return nil
	}
	head, err := at.OfShard(catalog.ClusterShard).Head(ctx)
	if err != nil || head.Link.Name == "" {
		return err
	}
	if l.unansweredAt.IsZero() {
		l.unansweredAt = l.env.Now()
	}
	brief, cancel := context.WithTimeout(ctx, leastWatch)
	defer cancel()
	first, err := chores.AskChain(brief, l.shard, catalog.ClusterShard)
	if err != nil && l.since(l.unansweredAt) < l.cfg.Watch {
		return err
	}
	if l.unansweredAt = (time.Time{}); err == nil && !first.Owns(string(head.Link.Name)) {
		return waiting{"another copy of the cluster has continued the history of shard 0", stuckRest}
	}
	return nil
}
