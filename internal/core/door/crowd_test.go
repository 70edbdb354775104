package door

import (
	"testing"
	"time"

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

func TestADoorRestsOnlyWhileLiveShardsOweItMuch(t *testing.T) {
	r := newRig(t, 2)
	expect := func(when string, want time.Duration) {
		t.Helper()
		if got := r.Rest(); got != want {
			t.Fatalf("%s, the door rests for %v, want %v", when, got, want)
		}
	}
	r.report(0, 1, 0)
	r.report(1, 1, 0)
	r.commit(0, 1000)
	expect("with few commands", 0)
	r.commit(1, 10_000)
	expect("with a burst for one shard", (1000+maxLinkCrowd)*restPerCommand)
	r.report(0, 1, 0, &wire.Outcome{Id: 500})
	expect("after an answer", (999+maxLinkCrowd)*restPerCommand)
	r.wait(silentAfter + sweepEvery)
	r.report(0, 1, 0)
	expect("once that shard is silent", 0)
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
