package client

import (
	"testing"
	"testing/synctest"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each short lease comes just before a tick and ends at once, so it cuts a long wait short.
func TestShortLeasesDoNotSlowTheLifelinesClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Addresses: []string{"nowhere"}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		hold := func(d time.Duration) *Lease {
			l := &Lease{Lease: &tampv1.Lease{DurationMs: uint64(d.Milliseconds())}}
			c.hold(l, c.now())
			return l
		}
		long := hold(time.Hour)
		long.renewing.Store(true)
		c.background.Go(c.keepTime)
		time.Sleep(tick - 5*time.Millisecond)
		for range 100 {
			hold(2 * tick).drop(nil)
			time.Sleep(tick)
		}
		if counted := time.Duration(long.unrenewed.Load()); counted < c.now()-2*tick || counted > c.now() {
			t.Errorf("a renewal has waited for %v, of which %v were counted", c.now(), counted)
		}
	})
}
