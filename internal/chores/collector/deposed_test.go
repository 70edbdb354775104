package collector

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A deposed is a replica that still believes that it leads, and sees an old catalog unless it asks a quorum.
type deposed struct {
	replica
	old *catalog.Catalog
}

func (deposed) Leads() bool { return true }

func (d deposed) Inspect(_ context.Context, f func(*catalog.Catalog)) error {
	d.look(func(*catalog.Catalog) { f(d.old) })
	return nil
}

// pauseBehindTheLeadersBack pauses deleting, and gives a collector that has not heard of it a long time.
func (w *world) pauseBehindTheLeadersBack() {
	var saved bytes.Buffer
	w.look(func(c *catalog.Catalog) { _, _ = c.Freeze().WriteTo(&saved) })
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
