package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
)

// Nothing tells its disk from an old copy. See journal/vouchers.md.
func TestKnownBugAShardWaitsAfterAPowerCutBesideADeadMember(t *testing.T) {
	w := running(t, 1, 3)
	w.nodes[0].crash()
	w.nodes[1].crash()
	w.nodes[1].marker = nil
	w.nodes[1].start()
	var wrong error
	if !w.progresses(10*time.Second) && w.nodes[1].waits("no reply from") {
		wrong = errors.New("two sound disks of three do not serve")
	}
	known.Bug(t, wrong)
}

func TestKnownBugAFailoverOverLongRoundTripsTakesOverThreeSeconds(t *testing.T) {
	var wrong error
	for seed := uint64(0); seed < 2000 && wrong == nil; seed++ {
		w := farApart(t, seed, 3, 500*ms)
		w.run(time.Second)
		if leader := w.leader(); leader != nil {
			if leader.crash(); !w.progresses(3 * time.Second) {
				w.require(t, w.progresses(20*time.Second), "nothing commits at all")
				wrong = fmt.Errorf("seed %d: nothing committed for 3 s", seed)
			}
		}
	}
	known.Bug(t, wrong)
}
