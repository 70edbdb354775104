package collector

import (
	"context"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// earlierUploads is the chore that counts the uploads of earlier epochs, once in each epoch and when an operator asks.
// It first deletes them if the operator has condemned them.
type earlierUploads struct {
	*collector
	// The first counter of the epoch, and a shard time by which that had begun.
	epoch   uint64
	beganMs int64
}

func (c *earlierUploads) step(ctx context.Context) (time.Duration, error) {
	var (
		pass  *catalog.EarlierPass
		root  string
		shard uint32
	)
	store, err := c.view(ctx, c.shard.Inspect, func(cat *catalog.Reader) {
		if epoch := cat.Chain().FirstSwept(); epoch != c.epoch {
			c.epoch, c.beganMs = epoch, cat.TimeMs()
		}
		if root, shard = cat.Settings().GetRoot(), cat.Shard(); c.mayDelete(cat) {
			pass = cat.DueEarlierPass()
		}
	})
	if store == nil || pass == nil {
		return idleRest, err
	}
	left := &tampv1.EarlierUploads{}
	for _, folder := range pass.Folders {
		if pass.Removes {
			removing := func() *Seen { return c.seenOf(root, true) }
			err = c.eachBatch(ctx, store, shard, folder, removing, func(seen *Seen) error { return c.deleteOrphans(ctx, store, seen) })
			if err == nil {
				err = c.abortUploads(ctx, store, removing(), folder)
			}
		}
		if err == nil {
			counting := func() *Seen { return c.seenOf(root, false) }
			err = c.eachBatch(ctx, store, shard, folder, counting, func(seen *Seen) error { return c.countOrphans(ctx, store, seen, left) })
		}
		if err == nil {
			err = c.countUnfinished(ctx, store, c.seenOf(root, false), folder, left)
		}
		if err != nil {
			return 0, err
		}
	}
	if pass.Removes {
		err = c.removeEarlierPacks(ctx, store)
	}
	if err != nil {
		return 0, err
	}
	emptied, err := c.earlierPacks(ctx, nil)
	if err != nil {
		return 0, err
	}
	for _, p := range emptied {
		left.Objects, left.Bytes = left.Objects+1, left.Bytes+uint64(p.Bytes)
	}
	pass.Counted.Uploads = left
	_, err = c.shard.Log(ctx, shard, &wire.Command{Op: &wire.Command_Earlier{Earlier: pass.Counted}})
	return idleRest, err
}

// seenOf spares the tables that an engine loaded before this epoch, since its load may name files of a lost commit.
func (c *earlierUploads) seenOf(root string, deleting bool) *Seen {
	seen := NewSeen(root)
	seen.packFate = collect.PackIsEarlierUpload
	seen.sweep = func(cat *catalog.Reader, tables []catalog.TableID) *collect.Sweep {
		isSpared := func(id catalog.TableID) bool { return deleting && cat.HasEditionFrom(id, c.beganMs) }
		return collect.NewSweep(cat.SweepEarlier(slices.DeleteFunc(slices.Clone(tables), isSpared), deleting))
	}
	return seen
}

func (c *collector) eachBatch(ctx context.Context, store Store, shard uint32, folder string, empty func() *Seen, do func(*Seen) error) (err error) {
	var sifter sifter
	for after, more := "", true; more && err == nil; more = after != "" {
		seen := empty()
		if after, err = seen.list(ctx, givingWay{store, c}, shard, folder, after); err == nil {
			seen, err = sifter.sift(ctx, c.shard, seen, after != "")
		}
		if err == nil {
			err = do(seen)
		}
	}
	return err
}

func (c *collector) countOrphans(ctx context.Context, store Store, seen *Seen, total *tampv1.EarlierUploads) error {
	var sweep *collect.Sweep
	if err := c.shard.Read(ctx, func(cat *catalog.Reader) { sweep = seen.Sweep(cat) }); err != nil {
		return err
	}
	orphans := sweep.Orphans(seen.paths)
	if len(seen.packs) > 0 {
		packs, err := c.earlierPacks(ctx, seen.packs)
		if err != nil {
			return err
		}
		for _, p := range packs {
			orphans = append(orphans, p.Path(seen.root))
		}
	}
	// A replaced file that was deleted since it was listed is no longer in the catalog either. So the store is asked again.
	sizes, err := Sizes(ctx, c.env, store, orphans)
	for _, bytes := range sizes {
		total.Objects, total.Bytes = total.Objects+1, total.Bytes+uint64(bytes)
	}
	return err
}

// countUnfinished adds the uploads in parts. Their listing gives no sizes.
func (c *collector) countUnfinished(ctx context.Context, store Store, seen *Seen, folder string, total *tampv1.EarlierUploads) error {
	uploads, err := store.ListMultiparts(ctx, folder)
	if err != nil || len(uploads) == 0 {
		return err
	}
	for _, upload := range uploads {
		seen.Add(upload.Path)
	}
	var sweep *collect.Sweep
	if err := c.shard.Read(ctx, func(cat *catalog.Reader) { sweep = seen.Sweep(cat) }); err != nil {
		return err
	}
	total.Objects += uint64(len(sweep.Orphans(seen.paths)))
	return nil
}
