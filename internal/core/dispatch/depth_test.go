package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const step = 10 * time.Millisecond

// tryIngest adds runs as a shard's leader would have it, and reports whether the writer was admitted.
func (r *rig) tryIngest(writer uint64, window int64, runs int) bool {
	begin := beginIngest("t")
	if begin.GetBeginIngest().Writer = writer; r.Admit(begin, 0) != nil {
		return false
	}
	lease := r.apply(begin)
	id, req := catalog.TableID(lease.GetTableId()), &tampv1.CommitRequest{Token: lease.GetLease().GetToken()}
	r.Began(begin, id, req.GetToken().GetCounter())
	for i := range runs {
		path := rules.Prefix(lease.GetRoot(), id, req.GetToken()) + strings.Repeat("x", 1+i%50) + strings.Repeat("y", i/50)
		req.Runs = append(req.Runs, &tampv1.Run{Window: window, Files: []*tampv1.File{{Path: path, Bytes: 1, Rows: 1}}})
	}
	result := rules.ResultOf(req)
	r.apply(&wire.Command{Op: &wire.Command_Result{Result: result}})
	r.Committed(result)
	return true
}

// withOneSlot calls write at each step, while one slot takes a second for each job. So it merges up to 100 runs a second.
func (r *rig) withOneSlot(lasting time.Duration, write func()) {
	var job *wire.Outcome
	for end := r.now + lasting; r.now < end || job != nil; r.pass(step) {
		if r.now%time.Second == 0 {
			if job != nil {
				r.merge(job)
			}
			if job = nil; r.now < end {
				job = r.start()
			}
		}
		write()
	}
}

func (r *rig) runsInWindow0() (n int) {
	for range r.catalog.Reader().Table("t").RunsIn(catalog.Cell{}) {
		n++
	}
	return n
}

func TestWritersThatOutrunTheWorkersAreSlowedToTheirSpeed(t *testing.T) {
	r := newRig(t, nil, "t")
	admitted, deepest := 0, 0
	r.withOneSlot(40*time.Second, func() {
		for _, writer := range []uint64{1, 1, 1, 1, 2} {
			if r.tryIngest(writer, 0, 1) && r.now > 20*time.Second {
				admitted++
			}
		}
		if r.now%time.Second == 0 && !r.tryIngest(3, int64(r.now), 1) {
			t.Fatalf("at %v, the writer of other cells was refused", r.now)
		}
		deepest = max(deepest, r.runsInWindow0())
	})
	// Unslowed, it would have 16,000. The first second is excused, and the job in the slot holds 100 more.
	if deepest > 1100 || r.runsInWindow0() > 600 {
		t.Errorf("the cell had up to %d runs, and has %d", deepest, r.runsInWindow0())
	}
	if admitted < 20*70 {
		t.Errorf("in 20 s, the writers added %d runs", admitted)
	}
	var status tampv1.ShardStatus
	r.DescribeDepth(&status)
	cells, held := r.DeepCells(), r.HeldBackTables()
	if status.WaitingWriters != 2 || len(cells) != 1 || cells[0].AllowedRunsPerSecond == 0 || len(held) != 1 || !strings.Contains(held[0].Reason, "above its target of 100") {
		t.Errorf("status has %v, %v and %v", &status, cells, held)
	}
	r.drain()
	if r.pass(2 * writerMemory); !r.tryIngest(1, 0, 1) || len(r.watched.tables)+len(r.watched.leases)+len(r.DeepCells()) > 0 {
		t.Errorf("once the cell is merged, the leader still has %v", r.watched)
	}
}

func TestProgramsThatEachCommitOnceAreSlowedToo(t *testing.T) {
	r := newRig(t, nil, "t")
	var writer uint64
	var waiting []uint64
	r.withOneSlot(30*time.Second, func() {
		for len(waiting) < 5 {
			writer++
			waiting = append(waiting, writer)
		}
		waiting = slices.DeleteFunc(waiting, func(w uint64) bool { return r.tryIngest(w, 0, 1) })
	})
	if runs := r.runsInWindow0(); runs > 600 || writer < 30*70 {
		t.Errorf("%d writers have left %d runs", writer, runs)
	}
}

func TestAWriterThatHasMovedOnIsNotSlowedByItsOldCell(t *testing.T) {
	r := newRig(t, nil, "t")
	r.withOneSlot(10*time.Second, func() { r.tryIngest(1, 0, 5) })
	var admitted int
	r.withOneSlot(time.Second, func() {
		if r.tryIngest(1, int64(r.now), 1) {
			admitted++
		}
	})
	if admitted < 80 || r.runsInWindow0() <= DefaultTargetRuns {
		t.Errorf("it began %d of 100 ingests, while the old cell has %d runs", admitted, r.runsInWindow0())
	}
}

func TestRunsThatNoWorkerCouldMergeSlowNoWriter(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"no worker": func(*rig) {},
		"a worker of another pool": func(r *rig) {
			r.HearWorkers(1, []*wire.WorkerKind{{Format: "f", Tables: "other"}})
		},
		"a worker that fails every job": func(r *rig) {
			if job := r.start(); job != nil {
				r.fail(job, storeDown, "")
			}
		},
		"a pause": func(r *rig) {
			if r.HearWorkers(1, []*wire.WorkerKind{{Format: "f"}}); r.now == 0 {
				r.alterNow(&tampv1.AlterTableRequest{MergingPaused: new(true)})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil, "t")
			for ; r.now < 5*time.Second; r.pass(step) {
				if meanwhile(r); !r.tryIngest(1, 0, 5) {
					t.Fatalf("the writer was refused at %v", r.now)
				}
			}
			// Those runs do not stop a slower writer once the workers are back, either.
			r.alterNow(&tampv1.AlterTableRequest{MergingPaused: new(false)})
			r.withOneSlot(5*time.Second, func() {
				if r.now%(10*step) == 0 && !r.tryIngest(1, 0, 1) {
					t.Fatalf("the writer was refused at %v, with %d runs", r.now, r.runsInWindow0())
				}
			})
		})
	}
}

// The doors say that there are workers, but all their slots are busy in other shards.
func TestWritersTakeTurnsWhileTheWorkersAreBusyElsewhere(t *testing.T) {
	r := newRig(t, nil, "t")
	var order []uint64
	for ; r.now < 20*time.Second; r.pass(step) {
		r.HearWorkers(1, []*wire.WorkerKind{{Format: "f"}})
		for _, writer := range []uint64{1, 1, 1, 1, 2, 3} {
			if r.tryIngest(writer, 0, 1) && r.now > 10*time.Second {
				order = append(order, writer)
			}
		}
	}
	if runs := r.runsInWindow0(); runs > 1200 || len(order) < 9 {
		t.Fatalf("the cell has %d runs, and the last came from %v", runs, order)
	}
	for i := range len(order) - 2 {
		if !slices.Equal(slices.Sorted(slices.Values(order[i:i+3])), []uint64{1, 2, 3}) {
			t.Fatalf("the writers did not take turns: %v", order)
		}
	}
}

func TestADeepCellGetsMostSlotsAndEveryTableGetsSome(t *testing.T) {
	r := newRig(t, nil, "t", "shallow")
	for window := range int64(200) {
		r.ingest("shallow", window, ones(10)...)
		r.ingest("t", 1+window, ones(10)...)
	}
	r.ingest("t", 0, ones(5000)...)
	var deep, shallow, beside int
	for range 200 {
		switch job := r.start(); {
		case tableOf(job) == "shallow":
			shallow++
		case inputs(job)[0].GetWindow() == 0:
			deep++
		default:
			beside++
		}
	}
	if deep < 120 || shallow < 2 || shallow > 10 || beside < 20 {
		t.Errorf("the deep cell had %d jobs, its table's other cells %d, and the other table %d", deep, beside, shallow)
	}
}

func TestAboveTheBacklogLimitALiveWriterGoesOnBesideABackfill(t *testing.T) {
	r := newRig(t, &tampv1.Policy{MaxBacklogRuns: 100}, "t")
	for window := range int64(100) {
		r.ingest("t", 1+window, ones(10)...)
	}
	before, live, backfilled := r.runs(), 0, 0
	r.withOneSlot(20*time.Second, func() {
		if r.tryIngest(1, int64(r.now), 10) {
			backfilled += 10
		}
		if r.tryIngest(2, 0, 1) {
			live++
		}
	})
	if live < 18 || backfilled > 60 || r.runs() > before-80 {
		t.Errorf("the live writer added %d runs and the backfill %d, and the table went from %d to %d", live, backfilled, before, r.runs())
	}
}

func TestTheDeepCellOfABacklogIsDoneLongBeforeTheShallowOnes(t *testing.T) {
	r := newRig(t, nil, "t")
	for window := range int64(300) {
		if r.ingest("t", 1+window, ones(10)...); window == 150 {
			r.ingest("t", 0, ones(1000)...)
		}
	}
	r.pass(2 * time.Second)
	for jobs := 0; r.runsInWindow0() > 1; jobs++ {
		if r.merge(r.start()); jobs == 30 {
			t.Fatalf("after %d jobs, the cell has %d runs", jobs, r.runsInWindow0())
		}
	}
}

func TestWritersThatHaveWaitedDoNotFloodACellThatJobsHaveEmptied(t *testing.T) {
	r := newRig(t, nil, "t")
	r.withOneSlot(3*time.Second, func() { r.tryIngest(1, 0, 2) })
	r.drain()
	r.withOneSlot(2*time.Second, func() { r.tryIngest(1, 0, 40) })
	if runs := r.runsInWindow0(); runs > 700 {
		t.Errorf("the cell has %d runs", runs)
	}
}

func TestAWriterThatFlushesSeldomAndNeverWaitsGetsItsShare(t *testing.T) {
	for _, every := range []time.Duration{70 * time.Second, 5 * time.Minute} {
		r := newRig(t, &tampv1.Policy{MaxBacklogRuns: 100}, "t")
		for window := range int64(100) {
			r.ingest("t", 1+window, ones(10)...)
		}
		var admitted []bool
		for range 4 {
			admitted = append(admitted, r.tryIngest(1, 0, 1))
			r.SetTime(r.now + every/2)
			r.merge(r.start())
			r.SetTime(r.now + every/2)
			r.SetTime(r.now + time.Second)
		}
		if slices.Contains(admitted[1:], false) {
			t.Errorf("with a merge between its flushes, a writer that flushes every %v was admitted: %v", every, admitted)
		}
	}
}

func TestChangesOfLeaderDoNotLetADeepCellGrow(t *testing.T) {
	write := func(r *rig) {
		for range 5 {
			r.tryIngest(1, 0, 1)
		}
	}
	for name, work := range map[string]func(*rig){
		"one slot": func(r *rig) { r.withOneSlot(4*time.Second, func() { write(r) }) },
		"the workers are busy elsewhere": func(r *rig) {
			for end := r.now + 4*time.Second; r.now < end; r.pass(step) {
				r.HearWorkers(1, []*wire.WorkerKind{{Format: "f"}})
				write(r)
			}
		},
	} {
		depthAfter := func(changes, turns int) int {
			r := newRig(t, nil, "t")
			for turn := range turns {
				if turn < changes {
					r.lead()
				}
				r.HearWorkers(1, []*wire.WorkerKind{{Format: "f"}}) // Doors tell a new leader at once.
				work(r)
			}
			return r.runsInWindow0()
		}
		steady, changing := depthAfter(0, 30), depthAfter(30, 30)
		if runs := depthAfter(6, 6); name == "one slot" && runs > 1100 {
			t.Errorf("after six changes, the cell has %d runs", runs)
		}
		// Each leader lets a few ingests in before it has read the cell. With no job at all, nothing takes those away.
		most := steady + 30*DefaultTargetRuns/5
		if name == "one slot" {
			most = steady + DefaultTargetRuns/2
		}
		if steady > 1100 || changing > most {
			t.Errorf("%s: the cell has %d runs, and %d under one leader", name, changing, steady)
		}
	}
}

func TestANewLeaderDoesNotStopAWriterForAnOutageOfTheWorkers(t *testing.T) {
	r := newRig(t, nil, "t")
	for ; r.now < 100*time.Second; r.pass(10 * step) {
		r.tryIngest(1, 0, 1)
	}
	r.lead()
	admitted := 0
	r.withOneSlot(5*time.Second, func() {
		if r.now%(10*step) == 0 && r.tryIngest(1, 0, 1) {
			admitted++
		}
	})
	if admitted < 45 {
		t.Errorf("the writer began %d of 50 ingests", admitted)
	}
}

func TestManyDeepTablesLeaveAColdOneItsSlots(t *testing.T) {
	const deepTables = 20
	names := []string{"cold"}
	for i := range deepTables {
		names = append(names, fmt.Sprint("deep", i))
	}
	r := newRig(t, nil, names...)
	for window := range int64(100) {
		r.ingest("cold", window, ones(10)...)
	}
	for _, name := range names[1:] {
		r.ingest(name, 0, ones(2000)...)
	}
	cold := 0
	for range 800 {
		if tableOf(r.start()) == "cold" {
			cold++
		}
	}
	// It would have 38 if no table had priority.
	if cold < 800/(1<<maxDoublings+deepWeightForEachOther+1) || cold > 25 {
		t.Errorf("the cold table had %d of 800 jobs", cold)
	}
}
