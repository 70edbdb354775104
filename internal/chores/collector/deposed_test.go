package collector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A deposed is a replica that still believes that it leads, and sees an old catalog unless it asks a quorum.
type deposed struct {
	replica
	old *catalog.Catalog
}

func (deposed) Leads() bool { return true }

func (d deposed) Inspect(_ context.Context, f func(*catalog.Reader)) error {
	d.look(func(*catalog.Catalog) { f(d.old.Reader()) })
	return nil
}

// pauseBehindTheLeadersBack pauses deleting, and gives a collector that has not heard of it a long time.
func (w *world) pauseBehindTheLeadersBack() {
	var saved bytes.Buffer
	w.look(func(c *catalog.Catalog) { _, _ = c.Storage().Freeze().WriteTo(&saved) })
	old, err := catalog.Load(&saved)
	if err != nil {
		w.Fatal(err)
	}
	w.pauseDeleting(true)
	ctx, stop := context.WithTimeout(w.Context(), 5*time.Minute)
	defer stop()
	var running sync.WaitGroup
	running.Go(func() {
		w.run(ctx, deposed{replica{w, -1}, old})
	})
	running.Wait()
}

func TestADeposedLeaderDeletesNothingOnceDeletingIsPaused(t *testing.T) {
	stopCollectors := func(w *world) { w.look(func(*catalog.Catalog) { w.leader = 2 }) }
	t.Run("replaced files", func(t *testing.T) {
		inWorld(t, func(w *world) {
			stopCollectors(w)
			paths := append(w.ingest("t", 2), w.merge("t"))
			time.Sleep(2 * deleteDelay)
			w.pauseBehindTheLeadersBack()
			w.wantObjects(paths...)
		})
	})
	t.Run("held files", func(t *testing.T) {
		inWorld(t, func(w *world) {
			inputs, output := w.ingest("t", 2), w.merge("t")
			w.with(func() { delete(w.objects, output) })
			time.Sleep(2 * deleteDelay)
			w.wantGarbage("t", 2, 2)
			stopCollectors(w)
			time.Sleep(time.Second)
			w.put(output)
			w.pauseBehindTheLeadersBack()
			w.wantObjects(append(inputs, output)...)
		})
	})
	t.Run("orphans", func(t *testing.T) {
		inWorld(t, func(w *world) {
			stopCollectors(w)
			lease := w.beginIngest("t")
			orphan := w.put(lease.prefix + "orphan")
			w.release(lease)
			time.Sleep(2 * deleteDelay)
			w.pauseBehindTheLeadersBack()
			w.wantObjects(orphan)
		})
	})
}

// failingGuard lets one request through, and then fails every look.
type failingGuard struct {
	guard
	looks *atomic.Int64
	err   error
}

func (g failingGuard) Look(context.Context, chainstate.State) error {
	if g.looks.Add(1) > 1 {
		return g.err
	}
	return nil
}

// The files that it left would otherwise be reported as held, as if the store had refused them.
func TestALeaderThatMustStopDeletingPartWayReportsNothing(t *testing.T) {
	var paths []string
	for i := range s3store.PageSize + 1 {
		paths = append(paths, fmt.Sprint("tamp/", i))
	}
	for _, cause := range []error{chain.ErrOvertaken, errNewTerms, errors.New("the shard has no turn")} {
		w := &world{bucket: &bucket{objects: map[string]int64{}}, catalog: catalog.New(0, 0xa1, &tampv1.Settings{})}
		c := &collector{env: chores.Machine{}, shard: replica{world: w}, guard: failingGuard{guard{w}, new(atomic.Int64), cause}}
		store := &site{Store: w.bucket, chain: w.catalog.Reader().Chain(), deleteDelayMs: w.catalog.Reader().Settings().GetDeleteDelayMs()}
		if undeleted, err := c.deleteAll(t.Context(), store, paths); !errors.Is(err, cause) {
			t.Errorf("after %q it would report %d files as held: %v", cause, len(undeleted), err)
		}
	}
}
