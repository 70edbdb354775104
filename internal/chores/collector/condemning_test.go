package collector

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

func TestOnlyTheEndOfABurstAsksForALink(t *testing.T) {
	inWorld(t, func(w *world) {
		linksAfterJobs := func(gap time.Duration) (wanted int) {
			for range 20 {
				w.ingest("t", 2)
				w.merge("t")
				time.Sleep(gap)
			}
			time.Sleep(2 * deleteDelay)
			w.with(func() { wanted, w.linksWanted = w.linksWanted, 0 })
			return wanted
		}
		if trickle, burst := linksAfterJobs(2*deleteDelay), linksAfterJobs(time.Second); trickle != 0 || burst != 1 {
			w.Errorf("a trickle asked for %d links, and a burst for %d; want 0 and 1", trickle, burst)
		}
		if short := linksAfterJobs(50 * time.Millisecond); short != 1 {
			w.Errorf("a short burst asked for %d links, not 1", short)
		}
	})
}

func TestTheLastGarbageOfABurstGoesJustAfterItFallsDue(t *testing.T) {
	inWorld(t, func(w *world) {
		// Each burst ends at another point of the chores' rests.
		for jobs := 20; jobs < 30; jobs++ {
			for range jobs {
				time.Sleep(70 * time.Millisecond)
				w.ingest("t", 2)
				w.merge("t")
			}
			time.Sleep(deleteDelay + catalog.MaxClockLeadMs*time.Millisecond + 200*time.Millisecond)
			w.wantGarbage("t", 0, 0)
		}
	})
}
