package door

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (r *rig) commit(shard uint32, n int) {
	calls := make([]*tampv1.Call, n)
	for i := range calls {
		calls[i] = &tampv1.Call{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: &tampv1.Token{Shard: shard}}}}
	}
	r.call(r.open(1), calls...)
}

func TestADoorHoldsCommandsOnlyForAMomentAndOnlyIfMoreMayCome(t *testing.T) {
	r := newRig(t, 2)
	r.report(0, 1, 0)
	r.report(1, 1, 0)
	r.commit(0, 1)
	r.expect(1)
	r.commit(0, 30)
	r.commit(1, 1)
	r.expect(0)
	r.now = r.Advance(r.now)
	if r.now > timing.DoorBeat || r.Advance(r.now) != 0 {
		t.Errorf("the door still waits at %v", r.now)
	}
	r.expect(31)
}

func TestACrowdedDoorPassesOverOnlyShardsWhoseJobsHardlyWait(t *testing.T) {
	for _, c := range []struct {
		commands int
		prompt   bool
		turns    int
	}{{crowdCommands, true, 0}, {crowdCommands, false, 5}, {crowdCommands - 1, true, 5}} {
		r := newRig(t, 2)
		r.Report(0, r.member, &wire.Report{Shard: 0, Term: 1, Offers: []*wire.Offer{{Format: "f", Jobs: 1000}}})
		r.Report(0, 2, &wire.Report{Shard: 1, Term: 1, Offers: []*wire.Offer{{Format: "f", Jobs: 1000, Prompt: c.prompt}}})
		r.commit(0, c.commands)
		turns := 0
		for range 10 {
			l, _ := r.linkWithWork(&Session{}, &slots{formats: []string{"f"}})
			turns += int(l.shard)
		}
		if turns != c.turns {
			t.Errorf("%+v: the other shard got %d turns of 10", c, turns)
		}
	}
}
