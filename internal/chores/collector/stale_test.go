package collector

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func (w *world) configure(change *tampv1.Settings) {
	w.look(func(c *catalog.Catalog) { change.Revision = c.Reader().Settings().GetRevision() })
	w.apply(&wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: change}}})
}

func TestWhatChangesWhileAnOutputIsReadKeepsItsInputs(t *testing.T) {
	for name, change := range map[string]func(w *world){
		"the store is another's":  func(w *world) { w.with(func() { w.foreign = true }) },
		"deleting is paused":      func(w *world) { w.pauseDeleting(true) },
		"the delay is raised":     func(w *world) { w.configure(&tampv1.Settings{DeleteDelayMs: 3_600_000}) },
		"the shard is leaving it": func(w *world) { w.enter(chainstate.Sealed) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				inputs, output := w.ingest("t", 2), w.merge("t")
				w.with(func() {
					w.afterVerify = func() {
						change(w)
						time.Sleep(time.Minute)
					}
				})
				time.Sleep(5 * time.Minute)
				w.wantObjects(append(inputs, output)...)
			})
		})
	}
}

func TestAStoreThatIsSwappedUnderADeletesRequestLosesNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.with(func() { w.beforeDelete = func() { w.with(func() { w.foreign = true }) } })
		inputs := w.ingest("t", 2)
		w.merge("t")
		time.Sleep(5 * time.Minute)
		var wrong error
		w.with(func() {
			if _, kept := w.objects[inputs[0]]; !kept {
				wrong = fmt.Errorf("%s was deleted from another's store", inputs[0])
			}
		})
		known.Bug(t, wrong)
	})
}

func TestAPauseDuringARoundHoldsUpNoOtherTable(t *testing.T) {
	inWorld(t, func(w *world) {
		w.create("other")
		w.ingest("other", 2)
		kept := append(w.ingest("t", 2), w.merge("t"), w.merge("other"))
		w.with(func() { w.afterVerify = func() { w.pauseDeleting(true) } })
		time.Sleep(time.Minute)
		w.wantObjects(kept...)
		w.wantGarbage("t", 2, 0)
		w.pauseDeleting(false)
		time.Sleep(time.Minute)
		w.wantObjects(kept[2:]...)
	})
}

func TestALongDeletionStopsOnceTheStoreIsAnothers(t *testing.T) {
	inWorld(t, func(w *world) {
		lease := w.beginIngest("t")
		const orphans = 12 * s3store.PageSize
		for i := range orphans {
			w.put(fmt.Sprint(lease.prefix, i))
		}
		w.with(func() { w.beforeDelete = func() { w.with(func() { w.foreign = true }) } })
		w.release(lease)
		time.Sleep(time.Minute)
		w.with(func() {
			if gone := orphans - len(w.objects); gone == 0 || gone > parallelDeletes*s3store.PageSize {
				w.Errorf("%d orphans went, want only those of the requests in flight", gone)
			}
		})
	})
}
