package collector

import (
	"context"
	"math"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/s3store"
)

// endedEditions is the chore that deletes the folders of editions which have ended. It sends no request in a shard that never had one.
type endedEditions struct {
	*collector
	// A pass is due at this time of the editions' clock, or after a rest that doubles while no edition is granted.
	dueAt int64
	ended time.Time
	quiet int
	// last is the shard's last edition, as of the latest pass.
	last int64
}

func (e *endedEditions) step(ctx context.Context) (time.Duration, error) {
	var (
		pass     editionPass
		prefixes []string
		last     int64
	)
	store, err := e.view(ctx, e.shard.Inspect, func(c *catalog.Reader) {
		if last = c.LastEdition(); last != 0 && e.mayDelete(c) && len(c.Diverged()) == 0 {
			pass, prefixes = editionPass{root: c.Settings().GetRoot(), shard: c.Shard(), clock: c.EditionClock(), next: math.MaxInt64}, c.EditionPrefixes()
		}
	})
	if store == nil || prefixes == nil {
		return 2 * idleRest, err
	}
	if last != e.last {
		e.dueAt, e.quiet = min(e.dueAt, last), 0
	}
	if pass.clock < e.dueAt && e.since(e.ended) < minSweepRest<<e.quiet {
		return 2 * idleRest, nil
	}
	start := e.env.Now()
	for _, prefix := range prefixes {
		if err := pass.list(ctx, store, prefix); err != nil {
			return 0, err
		}
	}
	// What the store keeps is met again by a later pass.
	if _, err := e.deleteAll(ctx, store, pass.paths); err != nil {
		return 0, err
	}
	if last > pass.clock {
		pass.next = min(pass.next, last) // It may have no object yet.
	}
	e.dueAt, e.last, e.ended, e.quiet = pass.next, last, e.env.Now(), min(e.quiet+1, maxQuietTwice)
	return max(2*idleRest, e.workSince(start)), nil
}

// An editionPass finds a shard's objects whose editions had ended at one time.
type editionPass struct {
	root  string
	shard uint32
	clock int64
	paths []string
	// next is the lowest number among the objects that it leaves.
	next int64
}

func (p *editionPass) list(ctx context.Context, store Store, prefix string) error {
	for after := ""; ; {
		page, err := store.List(ctx, prefix, after)
		if err != nil {
			return err
		}
		for _, object := range page {
			after = object.Path
			switch name, ours := rules.ParseEditionPath(p.root, after); {
			case !ours:
			case int64(name.Number) > p.clock || len(p.paths) == sweepPaths:
				p.next = min(p.next, int64(name.Number))
				return nil
			case rules.ShardOfTableID(name.Table) == p.shard:
				p.paths = append(p.paths, after)
			}
		}
		if len(page) < s3store.PageSize {
			return nil
		}
	}
}
