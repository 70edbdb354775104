package shipper

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	// The scrubber looks for work this often, and reads at most one object again each time.
	scrubRest = time.Second
	// First readings follow each other at this pace, as when a new leader has a whole path to read.
	firstReadRest = 100 * time.Millisecond
	// For this long after a change, a shard reads again as many bytes as it has read for the first time.
	busyFor = 30 * time.Second
	// Busy or not, it reads an object again this often.
	idleScrub = 5 * time.Minute
	// After this many failures, an object that the store will not give waits behind the others.
	scrubTries = 3
	// Status names a damaged object for this long, though a checkpoint has taken its place.
	damageShownFor = time.Hour
)

// A finding is an object that the scrubber found damaged.
type finding struct {
	object string
	fault  *chain.Fault
	at     time.Time
}

// isOn reports whether a restore would still need the object.
func (f *finding) isOn(p chain.Path) bool {
	return f != nil && slices.ContainsFunc(p.Objects(), func(o chain.Object) bool { return o.Name == f.object })
}

// A scrubber is the chore that reads back the turn's path, since a listing shows only sizes.
type scrubber struct {
	*Shipper
	// The number of each object's last reading, for those on the path.
	lastRead map[string]uint64
	readings uint64
	// The bytes that it may read again while the shard is busy.
	credit              int64
	changedAt, rereadAt time.Time
	tries               int
}

func (r *scrubber) step(ctx context.Context) (time.Duration, error) {
	t := r.turn.Load()
	if t == nil || !r.InTurn() {
		return scrubRest, nil
	}
	v, err := r.view(ctx)
	if err != nil || v.GetTenure() != t.tenure {
		return scrubRest, err
	}
	if v.changed {
		r.changedAt = r.env.Now()
	}
	o, again := r.stalest(t.path)
	earned := r.since(r.changedAt) < busyFor && r.credit >= o.Bytes
	if o.Name == "" || again && !earned && r.since(r.rereadAt) < idleScrub {
		return scrubRest, nil
	}
	if err = r.read(ctx, v, o); err != nil {
		if r.tries++; r.tries < scrubTries {
			return 0, err
		}
	}
	r.readings++
	r.lastRead[o.Name], r.tries = r.readings, 0
	if again || r.rereadAt.IsZero() {
		r.rereadAt = r.env.Now()
	}
	if !again {
		r.credit += o.Bytes
		return firstReadRest, err
	}
	r.credit = max(0, r.credit-o.Bytes)
	return scrubRest, err
}

// stalest returns the first object of a path that has not been read, or else the one that was read longest ago.
// It forgets those that have left the path.
func (r *scrubber) stalest(p chain.Path) (stalest chain.Object, again bool) {
	objects := p.Objects()
	onPath := make(map[string]uint64, len(objects))
	for _, o := range objects {
		if onPath[o.Name] = r.lastRead[o.Name]; stalest.Name == "" || onPath[o.Name] < onPath[stalest.Name] {
			stalest = o
		}
	}
	r.lastRead = onPath
	return stalest, onPath[stalest.Name] > 0
}

// read leaves damage to the next look, which fails as it does for an object that is absent.
func (r *scrubber) read(ctx context.Context, v view, o chain.Object) error {
	at, err := r.site(v)
	if err != nil {
		return err
	}
	err = at.Verify(ctx, o)
	fault, isDamage := errors.AsType[*chain.Fault](err)
	if !isDamage {
		return err
	}
	r.found.Store(&finding{o.Name, fault, r.env.Now()})
	r.doubted.Store(true)
	return r.mend(ctx, at, o)
}

// mend is for the backups that share the object. The chain goes on from a new checkpoint in any case.
func (s *Shipper) mend(ctx context.Context, at site, o chain.Object) error {
	var segments *segment.Set
	if err := s.shard.Inspect(ctx, func(c *catalog.Reader) { segments = c.Pager().Writer().Set() }); err != nil {
		return err
	}
	mended, err := at.Mend(ctx, o, segments)
	if !mended {
		s.log.Error(`a damaged object of the chain cannot be written again, so the backups that need it are lost; "tamp backup list" shows which`, "object", at.Prefix()+o.Name)
	}
	return err
}
