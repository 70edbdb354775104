package replica_test

import (
	"testing"
	"time"
)

// A member reboots, and answers a census in a generation that nobody else hears of. It then loses its disk, and recovers in
// one that may rank lower. It has forgotten to refuse the seat's old holder, and no reply shows that.
func TestACensusDoesNotCountAGenerationThatNobodyElseKnows(t *testing.T) {
	for seed := range uint64(16) {
		w := running(t, seed, 5)
		followers := w.followers()
		old, wiped, rest := followers[0], followers[1], []*node{w.leader(), followers[2], followers[3]}
		old.crash()
		to := w.beginCensus(t, old)
		w.sever(true, to, rest...)
		w.sever(true, wiped, rest...)
		wiped.reboot()
		wiped.start()
		w.run(time.Second)
		w.require(t, len(to.replica.Status().WaitingFor) == len(rest), "the census has not had exactly one reply")

		w.sever(true, to, wiped)
		wiped.loseDisk(fakeDisk{version: wiped.disk.version})
		w.sever(false, wiped, rest...)
		wiped.start()
		w.run(2 * time.Second)
		w.require(t, !wiped.recovering(), "the wiped member has not recovered")

		// The wiped member, the old holder and the last of the rest are a majority that knows nothing of the census.
		w.sever(false, to, rest[:2]...)
		w.run(2 * time.Second)
		w.require(t, to.recovering(), "the census counted a reply that its sender has forgotten")

		w.heal()
		old.start()
		w.runUntil(5*time.Second, func() bool { w.finishMoves(); return !w.seats()[old.id-1].IsMoving() })
		w.tellAll()
		w.require(t, w.movesAreOver() && w.progresses(5*time.Second), "the group is not whole again")
	}
}
