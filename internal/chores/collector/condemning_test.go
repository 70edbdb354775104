package collector

import (
	"testing"
	"time"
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
