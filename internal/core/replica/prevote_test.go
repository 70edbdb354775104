package replica_test

import (
	"slices"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// One follower misses the other's request for votes, and hears of its term only when its own pre-vote is refused.
func TestAPreVoteThatIsRefusedForItsTermIsSoonRepeated(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed, 3)
		old, followers := w.leader(), w.followers()
		term := old.replica.Status().Term
		raised := func(n *node) bool { return n.replica.Status().Term > term }
		w.isolate(old, true, true)
		w.require(t, w.runUntil(time.Second, func() bool { return slices.ContainsFunc(followers, raised) }), "nobody campaigned")
		if raised(followers[1]) {
			slices.Reverse(followers)
		}
		first, second := followers[0], followers[1]
		campaigns := func() bool { return second.replica.Status().State == tampv1.ReplicaState_REPLICA_STATE_CANDIDATE }
		w.cut[first.id][second.id] = true
		w.run(25 * ms)
		w.require(t, w.runUntil(time.Second, campaigns), "the other did not campaign")
		w.cut[first.id][second.id] = false
		w.require(t, w.runUntil(time.Second, func() bool { return raised(second) }), "it did not hear of the term")
		w.isolate(first, true, true)
		w.require(t, w.runUntil(200*ms, campaigns), "it waits for a whole election timeout")
	}
}
