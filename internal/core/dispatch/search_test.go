package dispatch

import (
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// claimOnce plans for one claim in one step of the loop.
func (r *rig) claimOnce() *wire.Outcome {
	r.calls++
	r.SetTime(r.now)
	return r.grant(r.Plan(&wire.Claim{Call: r.calls, Poll: &tampv1.PollRequest{Formats: []string{"f"}}}, 1))
}

// A bulk load once kept the next jobs waiting for seconds, behind all of its cells.
func TestCellsWithoutJobsDelayNoJobOfAnyTable(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FullRunBytes: 100}, "t", "other")
	for window := range int64(20 * maxMisses) {
		r.ingest("t", window, 100, 100)
	}
	r.ingest("t", -1, ones(10)...)
	r.ingest("other", 0, ones(10)...)
	started := map[string]bool{}
	for range 3 {
		started[tableOf(r.claimOnce())] = true
	}
	if !started["t"] || !started["other"] {
		t.Fatalf("three claims got jobs of %v", started)
	}
	for range 20 {
		r.SetTime(r.now)
	}
	if left := r.table(r.catalog.Table("t")).ready; r.looking() || left != (workload{}) {
		t.Errorf("with no more claims, %+v is left to look at", left)
	}
}

func TestANewLeaderPassesQuicklyOverCellsAtRest(t *testing.T) {
	const cells = 10_000
	r := newRig(t, nil, "t")
	for window := range int64(cells) {
		r.ingest("t", window, 100, 1)
	}
	r.ingest("t", cells, ones(10)...)
	r.SetTime(time.Hour)
	r.lead()
	for steps := 0; r.claimOnce() == nil; steps++ {
		if steps > 2*cells/scanStepWork+1 {
			t.Fatal("the last cell's job has not started")
		}
	}
	if known := len(r.table(r.catalog.Table("t")).known); known != 1 {
		t.Errorf("the leader keeps %d cells", known)
	}
}

// Its turns are 10 ms apart, and every cell has full runs that its workers may not merge.
func TestABusyNewLeaderSoonFindsAJobAmongCellsThatAreNotAtRest(t *testing.T) {
	const cells = 20_000
	r := newRig(t, &tampv1.Policy{FullRunBytes: 100}, "t")
	for window := range int64(cells) {
		r.ingest("t", window, 100, 100, 100, 100, 100, 100, 100, 100, 100, 1)
	}
	r.ingest("t", cells, ones(10)...)
	r.lead()
	for began := r.now; r.claimOnce() == nil; r.SetTime(r.now + 10*time.Millisecond) {
		if r.now-began > 500*time.Millisecond {
			t.Fatal("the last cell's job has not started")
		}
	}
}
