package door

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADoorRefusesIngestsOnlyForSeveralStarvedLeadersThatOweItMuch(t *testing.T) {
	for name, c := range map[string]struct {
		lagsMs  [4]uint32
		owed    int
		refused bool
	}{
		"starved leaders":                  {[4]uint32{20, 20, 20, 0}, 400, true},
		"starved leaders that owe little":  {[4]uint32{20, 20, 20, 20}, 200, false},
		"slow disks":                       {[4]uint32{}, 5000, false},
		"one hot shard":                    {[4]uint32{500, 0, 0, 0}, 5000, false},
		"a sound shard among starved ones": {[4]uint32{0, 20, 20, 20}, 5000, false},
	} {
		r := newRig(t, 4)
		for shard, lag := range c.lagsMs {
			r.Report(0, 2, &wire.Report{Shard: uint32(shard), Term: 1, Door: r.boot, LagMs: lag})
			commit := &tampv1.Call{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: &tampv1.Token{Shard: uint32(shard)}}}}
			r.call(r.open(1), slices.Repeat([]*tampv1.Call{commit}, c.owed)...)
		}
		r.Tick(sweepEvery)
		for range 2 {
			r.call(r.open(2), &tampv1.Call{Request: &tampv1.Call_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: 1000}}})
		}
		if refused := len(r.answers[2]) > 0; refused != c.refused || len(r.answers[1]) > 0 {
			t.Errorf("%s: a block got %v, and %d commits were refused", name, r.answers[2], len(r.answers[1]))
		}
	}
}
