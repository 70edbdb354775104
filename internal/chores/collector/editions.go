package collector

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/s3store"
)

// endedEditions is the chore that deletes the folders of editions which have ended. It sends no request in a shard that never had one.
type endedEditions struct {
	*collector
	// A pass is due at this time of the editions' clock, or after a rest that doubles while no edition is granted.
	dueAt int64
	ended time.Time
	quiet int
	// last is the shard's last edition, as of the latest pass, and passedAt the clock then.
	last, passedAt int64
}

func (e *endedEditions) step(ctx context.Context) (time.Duration, error) {
	var (
		pass  editionPass
		last  int64
		holds []*wire.EditionHold
	)
	store, err := e.view(ctx, e.shard.Inspect, func(c *catalog.Reader) {
		if last = c.LastEdition(); last != 0 && e.mayDelete(c) && len(c.Diverged()) == 0 {
			pass = editionPass{root: c.Settings().GetRoot(), shard: c.Shard(), clock: c.EditionClock(), prefixes: c.EditionPrefixes(), next: math.MaxInt64}
			holds = c.EditionHolds()
		}
	})
	if store == nil || pass.prefixes == nil {
		return 2 * idleRest, err
	}
	if last != e.last {
		e.dueAt, e.quiet = min(e.dueAt, last), 0
	}
	// A table with a short time may have got an edition that ends before those of the others.
	for _, h := range holds {
		if h.UntilMs > e.passedAt {
			e.dueAt = min(e.dueAt, h.UntilMs)
		}
	}
	if pass.clock < e.dueAt && e.since(e.ended) < minSweepRest<<e.quiet {
		return 2 * idleRest, nil
	}
	start := e.env.Now()
	for _, prefix := range pass.prefixes {
		if err := pass.list(ctx, store, prefix); err != nil {
			return 0, err
		}
	}
	// What the store keeps is met again by a later pass.
	if _, err := e.deletionIn(ctx, store).some(ctx, pass.paths); err != nil {
		return 0, err
	}
	if err := e.abortEnded(ctx, store, pass); err != nil {
		return 0, err
	}
	if last > pass.clock {
		pass.next = min(pass.next, last) // It may have no object yet.
	}
	e.passedAt = pass.clock
	e.dueAt, e.last, e.ended, e.quiet = pass.next, last, e.env.Now(), min(e.quiet+1, maxQuietTwice)
	return max(2*idleRest, e.workSince(start)), nil
}

// abortEnded ends the uploads in parts that engines left unfinished. Those that the store keeps are met again by a later pass.
func (e *endedEditions) abortEnded(ctx context.Context, store *site, pass editionPass) error {
	uploads, err := store.ListMultiparts(ctx, pass.root+"/"+rules.EditionsFolder+"/")
	for _, upload := range uploads {
		name, ours := rules.ParseEditionPath(pass.root, upload.Path)
		isOwn := slices.Contains(pass.prefixes, rules.EditionsPrefix(pass.root, name.Incarnation)) && rules.ShardOfTableID(name.Table) == pass.shard
		if !ours || !isOwn || int64(name.Number) > pass.clock {
			continue
		}
		if err := e.checkSite(ctx, store); err != nil {
			return err
		}
		_ = store.AbortMultipart(ctx, upload)
	}
	return err
}

// An editionPass finds a shard's objects whose editions had ended at one time.
type editionPass struct {
	root  string
	shard uint32
	clock int64
	// prefixes start the paths of the shard's editions.
	prefixes []string
	paths    []string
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
