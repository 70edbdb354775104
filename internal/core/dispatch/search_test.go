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
	r.endReads()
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
	if left := r.table(r.catalog.Reader().Table("t")).ready; r.looking() || left != (workload{}) {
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
	if known := len(r.table(r.catalog.Reader().Table("t")).known); known != 1 {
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

// newStockedRig has tables whose cells all hold full runs that its workers may not merge. The last is named "t".
func newStockedRig(t *testing.T, tables int, cells int64) *rig {
	names := tableNames(tables)
	r := newRig(t, &tampv1.Policy{FullRunBytes: 100, QuietMs: 60_000}, names...)
	for _, name := range names {
		for window := range cells {
			r.ingest(name, window, 100, 100)
		}
	}
	r.SetTime(time.Hour)
	return r
}

// turnsUntilAJob counts the turns, each with one claim, until a job starts. A turn has one step of the scan and of the search.
func (r *rig) turnsUntilAJob() (turns int) {
	for ; r.claimOnce() == nil; turns++ {
		if turns > 10_000 {
			r.Fatal("no job starts")
		}
	}
	return turns
}

func TestAJobWaitsBehindNoTablesThatHaveNone(t *testing.T) {
	r := newStockedRig(t, 1000, 20)
	for r.lead(); r.canScan(); {
		r.SetTime(r.now)
	}
	r.ingest("t", -1, ones(10)...)
	if turns := r.turnsUntilAJob(); turns > 2 {
		t.Errorf("the job took %d round trips", turns)
	}
}

func TestANewLeaderStartsWhatItsPredecessorLeftBeforeItsScanEnds(t *testing.T) {
	const cells = 20_000
	r := newStockedRig(t, 1, cells)
	r.Follow()
	r.ingest("t", cells, ones(10)...)
	r.Lead()
	if turns := r.turnsUntilAJob(); turns > 2 {
		t.Errorf("the job took %d turns, which grows with the table", turns)
	}
}

// No change says where a job is that time alone makes possible. The cell falls quiet after the change of leader, or during it.
func TestANewLeaderFindsACellThatFallsQuietBeforeItsScanEnds(t *testing.T) {
	const cells = 20_000
	for _, leadsAfter := range []time.Duration{time.Minute - time.Millisecond, time.Minute + time.Second} {
		r := newStockedRig(t, 1, cells)
		r.ingest("t", cells+1, 1) // It brings the age clock up to date.
		r.Follow()
		r.ingest("t", cells, 1, 1)
		r.SetTime(r.now + leadsAfter)
		r.Lead()
		r.SetTime(r.now + time.Millisecond)
		if turns := r.turnsUntilAJob(); turns > 2 {
			t.Errorf("the job took %d turns, which grows with the table", turns)
		}
	}
}

func TestALeaderThatHasJustLoadedASnapshotFindsAQuietCellAtOnce(t *testing.T) {
	const cells = 20_000
	r := newStockedRig(t, 1, cells)
	r.ingest("t", cells, 1, 1)
	r.useDisk(nil)
	r.reload()
	r.SetTime(r.now + time.Minute)
	if turns := r.turnsUntilAJob(); turns > 20 {
		t.Errorf("the job took %d turns, which grows with the table", turns)
	}
}
