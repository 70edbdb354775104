package shipper

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// A busy shard comes round to every object of its backups in this time.
const tagRound = 6 * time.Hour

// A tagScrubber is the chore that reads back what backups need, and the turn's path does not.
type tagScrubber struct {
	*Shipper
	// The path of each settled tag's link, as it was found in this turn.
	claim chain.Name
	paths map[string]chain.Path
	// The object that was read last. They are read in the order of their names.
	last              string
	changedAt, readAt time.Time
	// The rest between two readings while the shard is busy.
	busyRest time.Duration
}

func (r *tagScrubber) step(ctx context.Context) (time.Duration, error) {
	t := r.turn.Load()
	if t == nil || !r.InTurn() {
		return scrubRest, nil
	}
	v, err := r.view(ctx)
	if err != nil || v.GetTenure() != t.tenure {
		return scrubRest, err
	}
	if !r.isDue(v) {
		return scrubRest, nil
	}
	at, err := r.site(v)
	if err != nil {
		return 0, err
	}
	if err := r.findPaths(ctx, at, t); err != nil {
		return 0, err
	}
	objects := r.objectsBeside(t.path)
	r.readAt, r.busyRest = r.env.Now(), min(idleScrub, tagRound/time.Duration(len(objects)+1))
	if len(objects) == 0 {
		return scrubRest, nil
	}
	return scrubRest, r.read(ctx, at, r.next(objects))
}

func (r *tagScrubber) isDue(v view) bool {
	if v.changed {
		r.changedAt = r.env.Now()
	}
	if r.readAt.IsZero() {
		r.readAt, r.busyRest = r.env.Now(), idleScrub
	}
	return r.since(r.readAt) >= idleScrub || r.since(r.changedAt) < busyFor && r.since(r.readAt) >= r.busyRest
}

// findPaths lists the store only if there is a new tag.
func (r *tagScrubber) findPaths(ctx context.Context, at site, t *turn) error {
	var holds []*wire.BackupHold
	if err := r.shard.Inspect(ctx, func(c *catalog.Reader) { holds = c.Backups().GetHolds() }); err != nil {
		return err
	}
	paths := map[string]chain.Path{}
	var fresh []*wire.TagLink
	for _, h := range holds {
		if p, known := r.paths[h.At.GetLink()]; known && r.claim == t.mine.Claim() {
			paths[h.At.GetLink()] = p
		} else if h.Settled && h.At != nil {
			fresh = append(fresh, h.At)
		}
	}
	if r.claim, r.paths = t.mine.Claim(), paths; len(fresh) == 0 {
		return nil
	}
	found, damage, err := at.TagPaths(ctx, fresh)
	for i, p := range found {
		paths[fresh[i].Link] = p
	}
	if len(damage) > 0 {
		r.spoiled.Store(&finding{fault: damage[0], at: r.env.Now()})
	}
	return err
}

func byName(o chain.Object, name string) int { return cmp.Compare(o.Name, name) }

// objectsBeside returns the objects of the tags' paths that are not on another, by name.
func (r *tagScrubber) objectsBeside(other chain.Path) (objects []chain.Object) {
	seen := map[string]bool{}
	for _, o := range other.Objects() {
		seen[o.Name] = true
	}
	for _, p := range r.paths {
		for _, o := range p.Objects() {
			if !seen[o.Name] {
				objects, seen[o.Name] = append(objects, o), true
			}
		}
	}
	slices.SortFunc(objects, func(a, b chain.Object) int { return byName(a, b.Name) })
	return objects
}

// next starts anywhere, so that leaders which change often do not all read the same few objects.
func (r *tagScrubber) next(objects []chain.Object) chain.Object {
	i, _ := slices.BinarySearchFunc(objects, r.last+"\x00", byName)
	if r.last == "" {
		i = int(r.env.Uint64() % uint64(len(objects)))
	}
	o := objects[i%len(objects)]
	r.last = o.Name
	return o
}

func (r *tagScrubber) read(ctx context.Context, at site, o chain.Object) error {
	err := at.Verify(ctx, o)
	if errors.Is(err, fs.ErrNotExist) {
		// It may have been trimmed, if a later checkpoint gave its tags shorter paths.
		r.paths = nil
		return nil
	}
	fault, isDamage := errors.AsType[*chain.Fault](err)
	if !isDamage {
		return err
	}
	r.spoiled.Store(&finding{o.Name, fault, r.env.Now()})
	return r.mend(ctx, at, o)
}
