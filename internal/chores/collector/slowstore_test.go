package collector

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
)

func TestRequestsShareOnlyALookThatBeganAfterTheyAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, overtaken := time.Now(), errors.New("overtaken")
		const overtakenAt = 2500 * time.Millisecond
		var looks atomic.Int64
		look := shareCalls(func() (err error) {
			if looks.Add(1); time.Since(start) >= overtakenAt {
				err = overtaken
			}
			time.Sleep(time.Second)
			return err
		})
		var requests sync.WaitGroup
		for asked := time.Duration(0); asked < 5*time.Second; asked += 7 * time.Millisecond {
			requests.Go(func() {
				time.Sleep(asked)
				if err := look(); err == nil && asked >= overtakenAt || err != nil && asked < overtakenAt-time.Second {
					t.Errorf("a request that asked at %v was told: %v", asked, err)
				}
			})
		}
		if requests.Wait(); looks.Load() != 6 {
			t.Errorf("there were %d looks", looks.Load())
		}
	})
}

func TestASweepWaitsOnlyForSlowDeletesAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &collector{env: chores.Machine{}}
		wantWait := func(want time.Duration) {
			t.Helper()
			began := time.Now()
			if _, err := (givingWay{&bucket{}, c}).List(t.Context(), "", ""); err != nil || time.Since(began).Round(time.Second) != want {
				t.Errorf("a page took %v, not %v: %v", time.Since(began), want, err)
			}
		}
		wantWait(0)
		c.deletingSince.Store(new(time.Now()))
		wantWait(0)
		time.Sleep(slowDeletes)
		wantWait(longestGivingWay)
		time.AfterFunc(3*time.Second-time.Millisecond, func() { c.deletingSince.Store(nil) })
		wantWait(3 * time.Second)
	})
}
