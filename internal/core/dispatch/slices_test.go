package dispatch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// rowsOfSlice returns a job's rows, oldest run first, and its shares.
func (e *engine) rowsOfSlice(job *wire.Outcome) (rows []row, shares []*tampv1.Share) {
	s := job.GetLease().GetJob().GetSlice()
	for _, run := range inputs(job) {
		for _, f := range run.GetFiles() {
			found := slices.DeleteFunc(slices.Clone(e.objects[f.GetPath()]), func(r row) bool { return s.IsBelow(keyOf(r.key)) || s.IsAbove(keyOf(r.key)) })
			if rows = append(rows, found...); s.Shares(f) {
				shares = append(shares, &tampv1.Share{Rows: uint64(len(found))})
			}
		}
	}
	return rows, shares
}

func (e *engine) finishSlice(job *wire.Outcome) {
	rows, shares := e.rowsOfSlice(job)
	into := int(job.GetLease().GetJob().GetSlice().GetDivideInto())
	if into == 0 {
		e.largestJob, e.shares = max(e.largestJob, uint64(len(rows))*rowBytes), shares
		kept, drops := e.mergeRows(rows, job.GetLease().GetJob().GetMayDropTombstones())
		e.rewritten += e.store(job, kept, drops)
		return
	}
	slices.SortFunc(rows, func(a, b row) int { return a.key - b.key })
	req := &tampv1.CommitRequest{Token: job.GetLease().GetToken()}
	for i := 1; i < into && len(rows) > 0; i++ {
		if key := rows[i*len(rows)/into].key; key != rows[(i-1)*len(rows)/into].key {
			req.DividingKeys = append(req.DividingKeys, keyOf(key))
		}
	}
	e.apply(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
}

// newSlicingEngine returns one with ten runs of so many random keys each. A file has 20 rows at most, and a job about 160.
func newSlicingEngine(t *testing.T, rule tampv1.MergeRule, rows int, targetOfRuns uint64) *engine {
	e, random := newEngine(newRig(t, nil)), rand.New(rand.NewPCG(1, 2))
	e.capabilities = []string{"f+slices"}
	policy := &tampv1.Policy{FanIn: 10, TargetFileBytes: targetOfRuns, FullRunBytes: 160 * rowBytes}
	e.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f", Policy: policy, MergeRule: rule}}}})
	for range 10 {
		keys := make([]int, rows)
		for i := range keys {
			keys[i] = random.IntN(1 << 29)
		}
		e.put(keys, false)
	}
	e.alterNow(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{TargetFileBytes: 20 * rowBytes}})
	return e
}

// mustEndAsOneRun lets the cell fall quiet, so that any tidying counts too.
func (e *engine) mustEndAsOneRun(mostRewriting float64) {
	e.Helper()
	e.finishAll()
	e.SetTime(e.now + time.Hour)
	e.finishAll()
	if times := float64(e.rewritten) / float64(e.ingested); len(e.list()) != 1 || times > mostRewriting {
		e.Errorf("%d runs are left, after rewriting their bytes %.2f times", len(e.list()), times)
	}
	if err := e.check(); err != nil {
		e.Error(err)
	}
}

func TestSlicesWriteALargeMergeOnce(t *testing.T) {
	t.Parallel()
	for name, targetOfRuns := range map[string]uint64{"runs of many files": 20 * rowBytes, "runs of one file": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			e := newSlicingEngine(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 400, targetOfRuns)
			if e.mustEndAsOneRun(1); e.largestJob > 2*160*rowBytes {
				t.Errorf("a job had %d bytes", e.largestJob)
			}
		})
	}
}

func TestOneLargeCellHasASliceForEachIdleSlot(t *testing.T) {
	t.Parallel()
	e := newSlicingEngine(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 1000, 20*rowBytes)
	e.hearOfSlots(228, 228)
	e.formatOf(e.table()).done = attemptSum{seconds: 1000, bytes: 1000 * 15 * rowBytes}
	e.SetTime(e.now + promptWait)
	var running []*wire.Outcome
	for job := e.start(); job != nil; job = e.start() {
		if job.GetLease().GetJob().GetSlice().GetDivideInto() != 0 {
			e.finish(job)
		} else {
			running = append(running, job)
		}
	}
	if len(running) < 180 || len(running) > 240 {
		t.Errorf("%d slices run at once, on the 200 slots that are not spare", len(running))
	}
	for i, job := range running {
		if e.finish(job); i%50 == 0 {
			e.reload()
		}
	}
	e.mustEndAsOneRun(1)
}

func TestTwoDeletesRewriteOnlyTheirOwnFiles(t *testing.T) {
	t.Parallel()
	e := newEngine(newRig(t, &tampv1.Policy{TargetFileBytes: 20 * rowBytes, FullRunBytes: 160 * rowBytes, PurgeMs: 1000}, "t"))
	e.put(keysFrom(0, 14*20, 1), false)
	e.put([]int{3, 14*20 - 3}, true)
	e.ingested = 20 * rowBytes
	e.SetTime(e.now + time.Hour)
	e.mustEndAsOneRun(2)
}

func TestSlicesThatNoWorkerTakesGiveWayToCuts(t *testing.T) {
	t.Parallel()
	e := newSlicingEngine(t, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, 100, 20*rowBytes)
	e.finish(e.start())
	e.capabilities = nil
	if job := e.start(); job != nil {
		t.Fatalf("a worker that takes no slices got %v", job)
	}
	e.SetTime(e.now + cutterPatience)
	if e.decide(); len(e.catalog.Reader().Merges()) == 0 {
		t.Fatal("a pause of the leader has discarded the finished slices")
	}
	for range cutterPatience / time.Second {
		e.SetTime(e.now + time.Second)
		e.decide()
	}
	e.mustEndAsOneRun(2.3)
}

// Each worker has the disk for a quarter of the merge, and needs all of each input there.
func TestAJobThatOutgrowsScratchDisksIsMadeSmaller(t *testing.T) {
	t.Parallel()
	for _, capabilities := range [][]string{nil, {"f+slices"}} {
		e := newSlicingEngine(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 30, 20*rowBytes)
		e.capabilities = capabilities
		e.alterNow(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{TargetFileBytes: 5 * rowBytes}})
		for attempts := 0; len(e.list()) > 1; attempts++ {
			e.SetTime(e.now + time.Minute)
			job, bytes := e.start(), uint64(0)
			for _, run := range inputs(job) {
				for _, f := range run.GetFiles() {
					bytes += f.GetBytes()
				}
			}
			switch {
			case attempts == 2000:
				t.Fatalf("with the capabilities %v, %d runs are left", capabilities, len(e.list()))
			case bytes > e.ingested/4:
				e.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM, "")
			case job != nil:
				e.finish(job)
			}
		}
		if err := e.check(); err != nil {
			t.Error(err)
		}
	}
}

func TestTheHalvesOfAJobThatHadNoRoomAreTriedAsTheyAre(t *testing.T) {
	t.Parallel()
	e := newSlicingEngine(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 30, 20*rowBytes)
	for range freeRetries {
		e.fail(e.start(), tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM, "")
	}
	if runs := len(inputs(e.start())); runs != 5 {
		t.Errorf("after a job of ten runs, the next has %d", runs)
	}
}

// The merge is under twice the full size, and would take 20 s.
func TestAModestMergeIsSlicedOnlyForIdleSlots(t *testing.T) {
	t.Parallel()
	for slots, sliced := range map[int]bool{0: false, 100: true} {
		e := newSlicingEngine(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 10, 20*rowBytes)
		f := e.formatOf(e.table())
		e.hearOfSlots(100, slots)
		f.done = attemptSum{seconds: 1000, bytes: 1000 * 5 * rowBytes}
		e.SetTime(e.now + promptWait)
		job := e.start()
		if (job.GetLease().GetJob().GetSlice() != nil) != sliced {
			t.Errorf("with %d idle slots, the job is %v", slots, job.GetLease().GetJob())
		}
		e.finish(job)
		e.mustEndAsOneRun(1)
	}
}

func TestAJobThatItsWorkerDidNotOutliveIsSlicedAtOnce(t *testing.T) {
	t.Parallel()
	e := newSlicingEngine(t, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 30, 20*rowBytes)
	whole := e.start()
	e.catalog.Apply(&wire.Entry{TimeMs: e.catalog.Reader().TimeMs() + 30_000})
	e.fail(whole, tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, "")
	if e.mustEndAsOneRun(1); e.largestJob > e.ingested/3 {
		t.Errorf("a later job had %d bytes of %d", e.largestJob, e.ingested)
	}
}
