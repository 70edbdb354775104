package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/balance"
)

func TestAMemberLacksTheStoreOnlyIfNothingIsServed(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		probeTakes, writeEvery time.Duration
		refusal                error
		// lacksAfter counts from the first probe.
		lacksAfter, lastWait time.Duration
	}{
		"a quick store":                    {probeTakes: 20 * time.Millisecond, writeEvery: never, lacksAfter: never, lastWait: 20 * time.Millisecond},
		"a busy store that takes writes":   {probeTakes: 9 * time.Second, writeEvery: time.Second, lacksAfter: never, lastWait: time.Second},
		"a slow store and no other write":  {probeTakes: 9 * time.Second, writeEvery: never, lacksAfter: 2 * time.Second, lastWait: 9 * time.Second},
		"a store that hangs":               {probeTakes: never, writeEvery: never, lacksAfter: 2 * time.Second},
		"keys that may write but not list": {writeEvery: time.Second, refusal: errors.New("denied")},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				began, lacksAfter, longest := time.Now(), never, time.Duration(0)
				watch := storeWatch{
					storesDiffer: func() bool { return false },
					isOverdue:    func() bool { return true },
					written:      func() uint64 { return uint64(time.Since(began) / c.writeEvery) },
					probe: func(ctx context.Context) error {
						chores.Machine{}.Sleep(ctx, c.probeTakes)
						return c.refusal
					},
					report: func(health balance.StoreHealth) {
						if longest = max(longest, health.LastWait); health.Lacks {
							lacksAfter = min(lacksAfter, time.Since(began)-storeProbeEvery)
						}
					},
				}
				if watch.run(ctx); lacksAfter != c.lacksAfter || longest != c.lastWait {
					t.Errorf("it lacked the store after %v, and its longest wait was %v", lacksAfter, longest)
				}
			})
		})
	}
}

func TestAMemberDialsTheStoreAnewWhileTheMembersStoresDiffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		began, first := time.Now(), time.Hour
		watch := storeWatch{
			isOverdue: func() bool { return false }, written: func() uint64 { return 0 }, report: func(balance.StoreHealth) {},
			storesDiffer: func() bool { return time.Since(began) > 30*time.Second },
			redial:       func() { first = min(first, time.Since(began)) },
		}
		if watch.run(ctx); first < 30*time.Second || first > 32*time.Second {
			t.Errorf("it first closed its connections after %v", first)
		}
	})
}
