package node

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stepper is a machine that calls a function at each turn.
type stepper func() (more bool)

func (stepper) tick(time.Duration) {}

func (s stepper) advance(time.Duration) bool { return s() }

// withLoops runs a test beside a scheduler's loops, on a fake clock.
func withLoops(t *testing.T, test func(*testing.T, *scheduler)) {
	synctest.Test(t, func(t *testing.T) {
		began, stop := time.Now(), make(chan struct{})
		s := &scheduler{clock: func() time.Duration { return time.Since(began) }}
		var loops sync.WaitGroup
		for range minLoops {
			loops.Go(func() { s.loop(stop) })
		}
		synctest.Wait()
		test(t, s)
		close(stop)
		loops.Wait()
	})
}

func TestMachinesThatAreWokenTogetherShareOneFlush(t *testing.T) {
	withLoops(t, func(t *testing.T, s *scheduler) {
		var turns []string
		flusher := s.mailbox(stepper(func() bool { turns = append(turns, "flush"); return false }))
		s.together(func(b batch) {
			for _, name := range []string{"a", "b", "c"} {
				b.wake(s.mailbox(stepper(func() bool { turns = append(turns, name); flusher.wake(); return false })))
			}
		})
		synctest.Wait()
		if want := []string{"a", "b", "c", "flush"}; !slices.Equal(turns, want) {
			t.Errorf("the turns were %v", turns)
		}
	})
}

func TestAStuckMachineHoldsUpNoOtherAndGetsItsEventsLater(t *testing.T) {
	withLoops(t, func(t *testing.T, s *scheduler) {
		idle := stepper(func() bool { return false })
		stuck, other, release := s.mailbox(idle), s.mailbox(idle), make(chan struct{})
		var stuckRan, otherRan bool
		stuck.post(func(time.Duration) { <-release })
		time.Sleep(2 * helpAfter)
		stuck.post(func(time.Duration) { stuckRan = true })
		other.post(func(time.Duration) { otherRan = true })
		synctest.Wait()
		if stuckRan || !otherRan {
			t.Errorf("the stuck machine ran: %v; the other: %v", stuckRan, otherRan)
		}
		close(release)
		synctest.Wait()
		if !stuckRan {
			t.Error("an event was lost")
		}
	})
}

// replier is an exchanger that notes its turns.
type replier struct {
	turns    []string
	needMore bool
}

func (r *replier) tick(time.Duration) {}

func (r *replier) advance(time.Duration) bool {
	r.turns = append(r.turns, "full")
	return false
}

func (r *replier) exchange(time.Duration) bool {
	r.turns = append(r.turns, "short")
	return r.needMore
}

func TestAnExchangeRunsOnItsCallerUnlessTheMachineIsBusy(t *testing.T) {
	withLoops(t, func(t *testing.T, s *scheduler) {
		r := &replier{}
		m := s.mailbox(r)
		deliver := func() {
			s.exchange(func(b batch) { b.post(m, func(time.Duration) { r.turns = append(r.turns, "event") }) })
		}
		expect := func(want ...string) {
			t.Helper()
			if !slices.Equal(r.turns, want) {
				t.Errorf("the turns were %v, not %v", r.turns, want)
			}
			r.turns = nil
		}
		deliver()
		expect("event", "short")

		r.needMore = true
		deliver()
		synctest.Wait()
		expect("event", "short", "full")

		release := make(chan struct{})
		m.post(func(time.Duration) { <-release })
		synctest.Wait()
		deliver()
		close(release)
		synctest.Wait()
		expect("full", "event", "full")

		s.stopExchanges()
		deliver()
		synctest.Wait()
		expect()
	})
}
