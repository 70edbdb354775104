package collector

import (
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/packname"
	"github.com/quarrystone/tamp/internal/wire"
)

// A packed file is collected as any other, but its delete is skipped. This file deletes the packs themselves.
// Package collect has the rule, and the catalog counts each pack's files.

const (
	// One command reports at most this many packs.
	packsPerReport = 2000
	// A pack with a file that never committed costs a link, so those gather for this long.
	orphanPacksRest = 5 * time.Second
)

// emptiedPacks is the chore that deletes the packs of which no table knows any file.
type emptiedPacks struct {
	*collector
	orphansJudged time.Time
}

func (e *emptiedPacks) step(ctx context.Context) (time.Duration, error) {
	var recorded, emptied int
	err := e.shard.Inspect(ctx, func(c *catalog.Reader) {
		if e.mayDelete(c) {
			recorded, emptied = c.CountPacks()
		}
	})
	if err != nil || recorded == 0 {
		return 4 * idleRest, err
	} else if emptied == 0 {
		return idleRest / 2, nil
	}
	var sweep collect.PackSweep
	store, err := e.view(ctx, e.shard.Read, func(c *catalog.Reader) { sweep.PackFacts = c.PackFacts() })
	if err != nil {
		return idleRest, err
	}
	began := e.env.Now()
	all := sweep.Emptied()
	spent := sweep.Deletable(all, collect.PackIsSpent)
	// Very many may be waiting for an operator.
	rest := max(idleRest/2, restFactor*e.workSince(began))
	if err := e.deletePacks(ctx, store, sweep, spent); err != nil || e.since(e.orphansJudged).Abs() < orphanPacksRest {
		return rest, err
	}
	e.orphansJudged = e.env.Now()
	return rest, e.sweepPacks(ctx, store, all, collect.PackIsOrphan)
}

func (c *collector) judgePacks(ctx context.Context) (sweep collect.PackSweep, err error) {
	err = c.shard.Read(ctx, func(cat *catalog.Reader) {
		sweep.PackFacts = cat.PackFacts()
		sweep.Stopped = sweep.Stopped || !c.mayDelete(cat)
	})
	return sweep, err
}

// sweepPacks deletes those of some packs that have a fate which needs a settled link.
func (c *collector) sweepPacks(ctx context.Context, store *site, packs []packname.Pack, fate collect.PackFate) error {
	if len(packs) == 0 {
		return nil
	}
	sweep, err := c.judgePacks(ctx)
	if err != nil {
		return err
	}
	if packs = sweep.Deletable(packs, fate); len(packs) == 0 {
		return nil
	}
	// A twin could still commit their files, until a settled link says that their tokens are closed.
	if store != nil {
		if store, err = store.confirm(ctx, c.guard.ConfirmSweep); err != nil {
			return err
		}
	}
	// The shard may have heard of a pause or a silence meanwhile.
	if sweep, err = c.judgePacks(ctx); err != nil {
		return err
	}
	return c.deletePacks(ctx, store, sweep, sweep.Deletable(packs, fate))
}

// deletePacks also has their records removed. The store is nil in a cluster that has none.
func (c *collector) deletePacks(ctx context.Context, store *site, sweep collect.PackSweep, packs []packname.Pack) error {
	for some := range slices.Chunk(packs, parallelDeletes*packsPerReport) {
		paths := make([]string, len(some))
		for i, p := range some {
			paths[i] = p.Path(sweep.Root)
		}
		var undeleted map[string]error
		var err error
		if store != nil {
			if undeleted, err = c.deletionIn(ctx, store).some(ctx, paths); err != nil {
				return err
			}
		}
		var recorded []string
		for i, p := range some {
			if cause := undeleted[paths[i]]; cause != nil {
				err = cause
			} else if _, found := sweep.Records.Find(p); found {
				recorded = append(recorded, paths[i])
			}
		}
		if err != nil && ctx.Err() == nil {
			c.log.Warn("some packs could not be deleted, and will be tried again", "error", err)
		}
		if err := c.reportPacks(ctx, sweep.Shard, recorded); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) reportPacks(ctx context.Context, shard uint32, deleted []string) error {
	var commands []*wire.Command
	for some := range slices.Chunk(deleted, packsPerReport) {
		commands = append(commands, &wire.Command{Op: &wire.Command_Packs{Packs: &wire.PackStep{Deleted: some}}})
	}
	if len(commands) == 0 {
		return nil
	}
	_, err := c.shard.Log(ctx, shard, commands...)
	return err
}

// removeEarlierPacks goes by the records, since an earlier try may have deleted a pack and not reported that.
func (c *collector) removeEarlierPacks(ctx context.Context, store *site) error {
	sweep, err := c.judgePacks(ctx)
	if err != nil {
		return err
	}
	return c.sweepPacks(ctx, store, sweep.Emptied(), collect.PackIsEarlierUpload)
}

// earlierPacks returns the earlier epochs' packs: those of some listed ones that have no record, or with nil all that have one.
func (c *collector) earlierPacks(ctx context.Context, listed []packname.Pack) ([]packname.Pack, error) {
	sweep, err := c.judgePacks(ctx)
	if err != nil {
		return nil, err
	}
	packs := slices.DeleteFunc(slices.Clone(listed), func(p packname.Pack) bool { _, recorded := sweep.Records.Find(p); return recorded })
	if listed == nil {
		packs = sweep.Emptied()
	}
	return slices.DeleteFunc(slices.Clone(packs), func(p packname.Pack) bool { return sweep.Fate(p) != collect.PackIsEarlierUpload }), nil
}

// withoutPacked leaves out the paths that name no object. That must come last: a round whose files are all packed needs its
// checks and its settled link just the same, since its report lets their packs go.
func withoutPacked(paths []string) []string {
	if !slices.ContainsFunc(paths, packname.IsPacked) {
		return paths
	}
	return slices.DeleteFunc(slices.Clone(paths), packname.IsPacked)
}

// objectsOf returns, once each, the objects that have some files' bytes.
func objectsOf(paths []string) []string {
	objects := slices.Clone(paths)
	for i, path := range paths {
		if r, packed := packname.Locate(path); packed {
			objects[i] = r.Object
		}
	}
	slices.Sort(objects)
	return slices.Compact(objects)
}

// sizesOfFiles is Sizes for paths of which some are packed. It looks for each pack once.
func sizesOfFiles(paths []string, sizesOfObjects func([]string) (map[string]int64, error)) (map[string]int64, error) {
	objects, err := sizesOfObjects(objectsOf(paths))
	files := make(map[string]int64, len(paths))
	for _, path := range paths {
		if r, packed := packname.Locate(path); !packed {
			if size, found := objects[path]; found {
				files[path] = size
			}
		} else if size, found := objects[r.Object]; found {
			files[path] = r.SizeIn(size)
		}
	}
	return files, err
}
