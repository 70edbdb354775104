package procs

import (
	"runtime"
	"testing"
	"testing/synctest"
)

func TestProcessorsComeBackAtOnceAndGoSlowly(t *testing.T) {
	const cores = 16
	g, have := governor{least: 2, most: all, comfortable: 0.4, crowded: 0.6}, cores
	for i, step := range []struct {
		demand      float64
		looks, want int
	}{
		{0.1, calmLooks - 1, cores},
		{0.1, 1, 2},
		{1.1, 5 * calmLooks, 2}, // Busy, but not crowded.
		{100, 1, cores},
		{100, 5 * calmLooks, cores},
		{3, calmLooks, 8},
		{3, 5 * calmLooks, 8},
		{0, calmLooks, 2},
	} {
		for range step.looks {
			if want := g.next(have, min(step.demand, float64(have))); want == all {
				have = cores
			} else {
				have = min(have, want)
			}
		}
		if have != step.want {
			t.Fatalf("step %d left %d processors, want %d", i, have, step.want)
		}
	}
}

func TestFitKeepsProcessorsForItsTasksAndYieldsToTheEnvironment(t *testing.T) {
	runtime.SetDefaultGOMAXPROCS()
	before := runtime.GOMAXPROCS(0)
	for _, c := range []struct {
		variable    string
		tasks, want int
	}{{"", 16, 1}, {"", 17, min(2, before)}, {"", 1 << 20, before}, {"7", 1, before}} {
		t.Setenv("GOMAXPROCS", c.variable)
		synctest.Test(t, func(t *testing.T) {
			stop := FitWorker(c.tasks)
			synctest.Wait()
			during := runtime.GOMAXPROCS(0)
			stop()
			if after := runtime.GOMAXPROCS(0); during != c.want || after != before {
				t.Errorf("%+v: %d processors became %d, and then %d", c, before, during, after)
			}
		})
	}
}

func TestACoordinatorKeepsOneProcessorUntilItIsHurried(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	runtime.SetDefaultGOMAXPROCS()
	most := runtime.GOMAXPROCS(0)
	synctest.Test(t, func(t *testing.T) {
		hurry := make(chan struct{})
		defer fit(governor{least: 1, most: coordinatorFew, comfortable: 0.7, crowded: 0.85, hurry: hurry})()
		synctest.Wait()
		calm := runtime.GOMAXPROCS(0)
		hurry <- struct{}{}
		synctest.Wait()
		if hurried := runtime.GOMAXPROCS(0); calm != 1 || hurried != most {
			t.Errorf("it has %d processors, and then %d of %d", calm, hurried, most)
		}
	})
}

func TestOneProcessorIsOnlyForANearlyIdleCoordinator(t *testing.T) {
	for busy, want := range map[float64]int{0.1: 1, 0.5: 2, 1.3: 2, 1.5: all} {
		g, got := coordinatorsGovernor(), 0
		for range calmLooks {
			got = g.next(16, busy)
		}
		if got != want {
			t.Errorf("with %v cores busy it wants %d processors, not %d", busy, got, want)
		}
	}
}
