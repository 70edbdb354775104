package collector

import (
	"testing"
	"time"
)

// holdNextDelete makes the store's next request to delete wait until the result is called.
func (w *world) holdNextDelete() (release func()) {
	released := make(chan struct{})
	w.with(func() {
		w.beforeDelete = func() {
			select {
			case <-released:
			case <-w.Context().Done():
			}
		}
	})
	return func() { close(released) }
}

func TestARoundIsCheckedAndDeletedWhileTheOneBeforeIsSlowButReportsAfterIt(t *testing.T) {
	inWorld(t, func(w *world) {
		release := w.holdNextDelete()
		first := w.ingest("t", 3)
		w.merge("t")
		time.Sleep(deleteDelay + 2*time.Second)
		w.ingest("t", 1)
		output := w.merge("t")
		time.Sleep(deleteDelay + 2*time.Second)
		w.wantObjects(append(first, output)...)
		w.wantGarbage("t", 5, 0)
		release()
		time.Sleep(time.Second)
		w.wantObjects(output)
		w.wantGarbage("t", 0, 0)
	})
}

// The second round's report would cover the first's removal, whose files the store still has.
func TestARoundWhoseDeletesFailTakesTheLaterReportsWithIt(t *testing.T) {
	inWorld(t, func(w *world) {
		release := w.holdNextDelete()
		first := w.ingest("t", 3)
		w.merge("t")
		time.Sleep(deleteDelay + 2*time.Second)
		w.ingest("t", 1)
		output := w.merge("t")
		time.Sleep(deleteDelay + 2*time.Second)
		w.with(func() { w.locked = first[0][:len(first[0])-1] })
		release()
		time.Sleep(idleRest / 2)
		w.wantGarbage("t", 5, 0)
		w.with(func() { w.locked = "" })
		time.Sleep(2 * time.Second)
		w.wantObjects(output)
		w.wantGarbage("t", 0, 0)
	})
}

func TestARoundBehindAFullOneObeysAPause(t *testing.T) {
	inWorld(t, func(w *world) {
		w.with(func() { w.deleteTime = time.Minute })
		w.ingest("t", roundFiles)
		between := w.merge("t")
		time.Sleep(time.Second)
		more, output := w.ingest("t", 10), w.merge("t")
		time.Sleep(deleteDelay + 2*time.Second)
		w.pauseDeleting(true)
		time.Sleep(5 * time.Minute)
		w.wantObjects(append(more, between, output)...)
	})
}

// A sweep's listing is old by the time that it is judged. Files that were deleted meanwhile then look like orphans.
func TestASweepDoesNotDeleteAgainWhatARoundDeletedAfterItsListing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ingest("t", 3)
		w.with(func() {
			w.afterList = func() {
				output := w.merge("t")
				time.Sleep(deleteDelay + 2*time.Second)
				w.with(func() { w.beforeDelete = func() { w.Errorf("the inputs of %s were deleted again", output) } })
			}
		})
		time.Sleep(minSweepRest + 3*deleteDelay)
		w.with(func() {
			if len(w.objects) != 1 {
				w.Errorf("the store holds %v, and not the output alone", w.objects)
			}
		})
	})
}
