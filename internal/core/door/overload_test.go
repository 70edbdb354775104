package door

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestADoorHoldsBackIngestsOnlyForSeveralStarvedLeadersThatOweItMuch(t *testing.T) {
	for name, c := range map[string]struct {
		lagsMs [4]uint32
		owed   int
		held   bool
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
		r.wait(sweepEvery / 2)
		blocks := len(r.takeBlocks())
		_, held, _ := r.Rationing()
		if (blocks < 2) != c.held || held != 2-blocks || len(r.answers[1]) > 0 {
			t.Errorf("%s: %d blocks went on, %d are held, and %d commits were refused", name, blocks, held, len(r.answers[1]))
		}
	}
}

// takeBlocks returns the requests for blocks that have been forwarded, and forgets all that was.
func (r *rig) takeBlocks() (blocks []*tampv1.TakeBlockRequest) {
	for _, s := range r.sent {
		if block := s.command.GetTakeBlock(); block != nil {
			blocks = append(blocks, block)
		}
	}
	r.sent = nil
	return blocks
}

func TestARationGoesToSessionsInTurnAndToEachOnesCallsInOrder(t *testing.T) {
	r := newRig(t, 1)
	r.report(0, 1, 0)
	r.links[0].rationedUntil = sweepEvery * 3 / 2
	begin := func(table string) *tampv1.Call {
		return &tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: table}}}
	}
	crowd := r.open(1)
	for i := range maxHeldCalls + 1 {
		r.call(crowd, begin(fmt.Sprint("crowd-", i)))
	}
	if len(r.answers[1]) != 1 {
		t.Fatalf("past its limit, a session got %v", r.answers[1])
	}
	r.call(r.open(2), &tampv1.Call{Request: &tampv1.Call_TakeBlock{TakeBlock: &tampv1.TakeBlockRequest{Count: 1000}}})
	r.call(r.open(3), begin("lone"))
	r.expect(0)

	r.wait(sweepEvery * 3 / 2)
	const firstCalls = leastRation - leastBlock + 1
	var order []string
	for _, s := range r.expect(firstCalls)[:5] {
		order = append(order, catalog.TableNameOf(s.command))
	}
	if want := []string{"crowd-0", "", "lone", "crowd-1", "crowd-2"}; !slices.Equal(order, want) {
		t.Errorf("the first ration went to %q, want %q", order, want)
	}
	r.wait(sweepEvery)
	r.expect(leastRation * 5 / 4)
	r.wait(2 * rationFor)
	r.expect(maxHeldCalls + 2 - firstCalls - leastRation*5/4)
	if active, held, delayed := r.Rationing(); active || held != 0 || delayed != maxHeldCalls+3 {
		t.Errorf("afterwards the door says %v, %d held and %d delayed", active, held, delayed)
	}
}
