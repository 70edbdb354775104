package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
)

// farApart returns a running group whose round trips have just grown.
func farApart(t *testing.T, seed uint64, size int, roundTrip time.Duration) *world {
	t.Helper()
	w := running(t, seed, size)
	w.writing = 0.2
	w.watch = func(*node, *wire.RaftMessage) time.Duration { return roundTrip / 2 }
	return w
}

func TestALeaderIsElectedAndKeptOverRoundTripsLongerThanALease(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{300 * ms, 380 * ms, 500 * ms} {
			for seed := range uint64(5) {
				w := farApart(t, seed, size, roundTrip)
				w.leader().crash()
				w.require(t, w.progresses(20*time.Second), fmt.Sprint("nothing commits over round trips of ", roundTrip))
				terms := len(w.leaders)
				w.require(t, w.longestGap(3*time.Second) < time.Second && len(w.leaders) == terms, "the new leader did not last")
			}
		}
	}
}

func TestANewLeaderThatHearsNoReplyOverLongRoundTripsResignsAndAnswersNoRead(t *testing.T) {
	for seed := range uint64(10) {
		w := farApart(t, seed, 3, 380*ms)
		old := w.leader()
		old.crash()
		var elected *node
		leads := func(n *node) bool { return n.up() && n.replica.Status().Leader == n.id }
		w.require(t, w.runUntil(20*time.Second, func() bool {
			for _, n := range w.nodes {
				if leads(n) {
					elected = n
				}
			}
			return elected != nil
		}), "nobody was elected")
		w.isolate(elected, true, true)
		commit, answered := elected.replica.Status().Commit, false
		elected.deliver(func() { elected.replica.Read(w.now, func(err error) { answered = err == nil }) })
		w.require(t, w.runUntil(700*ms, func() bool { return !leads(elected) }), "it kept its place")
		w.require(t, !answered && elected.replica.Status().Commit == commit, "it acted alone")
	}
}

// slowFailover returns the first crash of a leader after which nothing commits for 3 s, or for seven round trips.
func slowFailover(t *testing.T, seeds uint64, roundTrip time.Duration) error {
	t.Helper()
	for seed := range seeds {
		w := farApart(t, seed, 3, roundTrip)
		w.run(time.Second)
		w.require(t, w.runUntil(20*time.Second, func() bool { return w.leader() != nil }), "nobody leads")
		w.leader().crash()
		if limit := max(3*time.Second, 7*roundTrip); !w.progresses(limit) {
			return fmt.Errorf("seed %d: nothing committed for %v after the leader's crash", seed, limit)
		}
	}
	return nil
}

func TestVotesDoNotSplitTimeAfterTimeOverLongRoundTrips(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * ms, 380 * ms, 500 * ms} {
		if err := slowFailover(t, 40, roundTrip); err != nil {
			t.Error(roundTrip, err)
		}
	}
}
