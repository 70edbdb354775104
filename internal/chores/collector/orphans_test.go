package collector

import (
	"testing"
	"time"
)

// Each sweep rested ten times as long as a listing that met an overloaded store, and orphans stayed long after the load.
func TestOneSlowListingDoesNotPutOffATablesNextVisitForLong(t *testing.T) {
	for _, slow := range []time.Duration{40 * time.Second, 5 * time.Minute} {
		sweepAfterSlowListing(t, slow)
	}
}

func sweepAfterSlowListing(t *testing.T, slow time.Duration) {
	inWorld(t, func(w *world) {
		stall := func() { w.with(func() { w.afterList = func() { time.Sleep(slow) } }) }
		stall()
		w.release(w.beginIngest("t"))
		time.Sleep(minSweepRest / 2)
		stall() // For the sweep of the whole folder.
		time.Sleep(slow + 40*time.Second)

		l := w.beginIngest("t")
		w.put(l.prefix + "orphan")
		w.release(l)
		time.Sleep(time.Minute)
		w.wantObjects()
	})
}
