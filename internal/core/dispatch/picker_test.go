package dispatch

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In these tests a file is 8 rows, and a full run 8 files, as they are by default.
const fileRows, fullRows = 8, 64

func smallEngine(t *testing.T) *engine {
	return newEngine(newRig(t, &tampv1.Policy{TargetFileBytes: fileRows * rowBytes, FullRunBytes: fullRows * rowBytes}, "t"))
}

func (e *engine) mustHold(runs uint64) {
	e.Helper()
	if err := e.check(); err != nil || e.runs() != runs {
		e.Fatalf("there are %d runs, not %d: %v", e.runs(), runs, err)
	}
}

func TestUnevenFilesMergeByTheirCountInAnyOrder(t *testing.T) {
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, nil, "t")
		var running []*wire.Outcome
		for files := 0; files < 3456 || len(running) > 0; {
			if files < 3456 && random.IntN(4) > 0 {
				r.ingest("t", 0, 1+uint64(1000*math.Exp(2*random.NormFloat64())))
				files++
			} else if len(running) > 0 && (files == 3456 || random.IntN(8) == 0) {
				i := random.IntN(len(running))
				r.merge(running[i])
				running = slices.Delete(running, i, i+1)
			}
			for job := r.start(); job != nil; job = r.start() {
				running = append(running, job)
			}
		}
		// The digits add up to 18, and a few runs may be left out as large.
		if r.runs() < 18 || r.runs() > 22 {
			t.Errorf("seed %d: %d runs are left", seed, r.runs())
		}
	}
}

func TestATrickleDoesNotRewriteALargeRun(t *testing.T) {
	// A cell that is written every 15 minutes is quiet only after three such gaps. Two hours are too long to be a usual gap.
	for gap, lastWait := range map[time.Duration]time.Duration{15 * time.Minute: 30 * time.Minute, 2 * time.Hour: 0} {
		r := newRig(t, nil, "t")
		r.ingest("t", 0, 900<<20)
		for range 96 {
			r.ingest("t", 0, 10<<10)
			r.drain()
			r.SetTime(r.now + gap)
			r.drain()
		}
		r.SetTime(r.now + lastWait)
		r.drain()
		if rewrite := float64(r.rewritten) / (96 * 10 << 10); rewrite > 10 || r.runs() > 6 {
			t.Errorf("with gaps of %v, each byte was rewritten %.1f times, and %d runs are left", gap, rewrite, r.runs())
		}
	}
}

// The third write completes a block, so the cell has nothing to merge in the pause that follows.
func TestTwoUnevenGapsDoNotPassForOneUsualGap(t *testing.T) {
	r := newRig(t, nil, "t")
	for _, write := range []struct {
		runs int
		wait time.Duration
	}{{2, time.Hour}, {2, 12 * time.Minute}, {6, 48 * time.Minute}, {2, 11 * time.Minute}} {
		for range write.runs {
			r.ingest("t", 0, 10<<10)
		}
		for end := r.now + write.wait; r.now < end; r.drain() {
			r.SetTime(r.now + time.Minute)
		}
	}
	if r.runs() > 2 {
		t.Errorf("a minute after its quiet time, the cell has %d runs", r.runs())
	}
}

func TestLargeFilesThatOverlapNothingAreMovedAndNotRewritten(t *testing.T) {
	e := smallEngine(t)
	for i := range 100 {
		e.put(keysFrom(i*fileRows, fileRows, 1), false)
	}
	e.finishAll()
	if e.mustHold(1); e.rewritten != 0 {
		t.Errorf("%d bytes were rewritten", e.rewritten)
	}
}

func TestALateRowRewritesOnlyTheFileThatItOverlaps(t *testing.T) {
	e := smallEngine(t)
	e.put(keysFrom(0, 100*fileRows, 2), false)
	e.put([]int{301}, false)
	e.alterNow(&tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	e.finishAll()
	if e.mustHold(1); e.rewritten != (fileRows+1)*rowBytes {
		t.Errorf("%d bytes were rewritten", e.rewritten)
	}
}

func TestDeletedRowsGoWithinThePurgePeriodAndNotLongBefore(t *testing.T) {
	for _, uncounted := range []bool{false, true} {
		e := smallEngine(t)
		e.countsNoTombstones = uncounted
		e.put(keysFrom(0, 100*fileRows, 1), false)
		e.put(keysFrom(10*fileRows, 2*fileRows-1, 1), true)
		e.SetTime(21 * time.Hour)
		e.finishAll()
		e.mustHold(2)
		e.apply(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}}) // Any entry carries the age clock.
		e.lead()
		e.SetTime(22 * time.Hour)
		e.finishAll()
		if e.mustHold(1); e.rewritten != rowBytes {
			t.Errorf("%d bytes were written, for the one row that is left of two files", e.rewritten)
		}
	}
}

// A purge leaves files that overlap as they are. The third run overlaps nothing in the first, but must stay above the second.
func TestAPurgeMovesNoRunPastOneThatItOverlaps(t *testing.T) {
	e := smallEngine(t)
	e.put(slices.Concat(keysFrom(0, fileRows, 1), keysFrom(100, 20*fileRows, 1)), false)
	e.put(keysFrom(4, 9, 1), false)
	e.put(keysFrom(9, 3, 1), false)
	e.put([]int{200}, true)
	e.SetTime(22 * time.Hour)
	e.finishAll()
	if err := e.check(); err != nil || e.rewritten == 0 {
		t.Fatalf("%d bytes were rewritten: %v", e.rewritten, err)
	}
}

func TestACellWhoseKeysAreAllDeletedEmptiesByItself(t *testing.T) {
	e := smallEngine(t)
	e.put(keysFrom(0, 10*fullRows, 1), false)
	e.put(keysFrom(0, 10*fullRows, 1), true)
	e.finishAll()
	e.mustHold(0)
}

func TestTenFullRunsMergeInBoundedParts(t *testing.T) {
	for name, fileBytes := range map[string]uint64{"files of the target size": fileRows * rowBytes, "one file each": fullRows * rowBytes} {
		e := smallEngine(t)
		e.alterNow(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{TargetFileBytes: fileBytes}})
		for run := range 10 {
			e.put(keysFrom(7*run, fullRows, 10), false)
		}
		e.alterNow(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{TargetFileBytes: fileRows * rowBytes}})
		rounds := e.finishAll()
		if e.mustHold(1); rounds > 3 || e.rewritten > 2*e.ingested || e.largestJob > 2*fullRows*rowBytes {
			t.Errorf("%s: %d rounds wrote %d bytes for %d, and the largest job read %d", name, rounds, e.rewritten, e.ingested, e.largestJob)
		}
	}
}

func TestFullRunsWaitForAWorkerThatHonoursCuts(t *testing.T) {
	e := smallEngine(t)
	for run := range 3 {
		e.put(keysFrom(run, fullRows, 10), false)
	}
	e.cuts = false
	e.finishAll()
	e.mustHold(3)
	e.explains("only on a worker that honours cut keys")
	e.cuts = true
	if offers, _ := e.Offers(); len(offers) != 1 || !offers[0].GetNeedsCuts() {
		t.Fatalf("the offers are %v", offers)
	}
	e.finishAll()
	e.mustHold(1)
}

func TestOnlyTheBadFileOfALargeRunIsQuarantined(t *testing.T) {
	e := smallEngine(t)
	e.put(keysFrom(0, 4*fullRows, 2), false)
	e.put(keysFrom(1, 4*fullRows, 2), false)
	bad := e.list()[0].GetFiles()[5].GetPath()
	for ; e.now < time.Minute; e.SetTime(e.now + time.Second) {
		for job := e.start(); job != nil; job = e.start() {
			if slices.ContainsFunc(inputs(job)[0].GetFiles(), func(f *tampv1.File) bool { return f.GetPath() == bad }) {
				e.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, "")
			} else {
				e.finish(job)
			}
		}
	}
	statuses, _ := e.catalog.Reader().Jobs(nil, nil, 10)
	left := slices.Collect(statuses)
	if len(left) != 1 || left[0].GetState() != tampv1.JobState_JOB_STATE_QUARANTINED {
		t.Fatalf("the jobs are %v", left)
	}
	if files := left[0].GetJob().GetInputs()[0].GetFiles(); len(files) != 1 || files[0].GetPath() != bad {
		t.Fatalf("%v are quarantined, and %s is bad", files, bad)
	}
	e.SetTime(e.now + quarantineRetry)
	e.finishAll()
	e.SetTime(e.now + quarantineRetry)
	e.finishAll()
	if err := e.check(); err != nil || e.table().Info().GetJobs() != 0 {
		t.Fatalf("once mended, the table is %v: %v", e.table().Info(), err)
	}
}

func TestALiveCellIsNotStarvedByABackfillOfItsTable(t *testing.T) {
	r := newRig(t, nil, "t")
	for window := range int64(720) {
		r.ingest("t", window+1, ones(50)...)
	}
	deepest := 0
	for range 500 {
		r.ingest("t", 0, 1)
		r.merge(r.start())
		depth := 0
		for run := range r.catalog.Reader().Table("t").Runs {
			if run.Window != 0 {
				break
			}
			depth++
		}
		deepest = max(deepest, depth)
	}
	// Alone, it is deepest after 499 ingests, with 22 runs.
	if deepest > 2*22 {
		t.Errorf("the live cell reached %d runs", deepest)
	}
}

func TestWritersAreHeldBackByBytes(t *testing.T) {
	r := newRig(t, &tampv1.Policy{MaxBacklogBytes: 1500}, "t")
	r.ingest("t", 0, slices.Repeat([]uint64{100}, 19)...)
	if refusal := r.Admit(beginIngest("t"), 0); refusal != nil {
		t.Fatalf("below the limit: %v", refusal)
	}
	r.ingest("t", 0, 100)
	if r.Admit(beginIngest("t"), 0) == nil || r.start() == nil || r.Admit(beginIngest("t"), 0) != nil {
		t.Fatal("two blocks did not hold the writers back, or one did")
	}
}

func TestAMergeThatLosesMostOfItsRowsLeavesFewFiles(t *testing.T) {
	e := smallEngine(t)
	for range 2 {
		e.put(keysFrom(0, 8*fullRows, 1), false)
	}
	e.put(slices.DeleteFunc(keysFrom(0, 8*fullRows, 1), func(key int) bool { return key%32 == 0 }), true)
	e.alterNow(&tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	e.finishAll()
	e.mustHold(1)
	if files := e.table().Info().GetFiles(); files != 2 {
		t.Errorf("16 rows are in %d files", files)
	}
}

// Each pack leaves one small file. The merge is then given up, as it is for a quarantined part.
func TestTheSmallFilesOfAMergeThatWasGivenUpAreJoined(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		e := smallEngine(t)
		e.put(keysFrom(0, 8*fullRows, 1), false)
		e.put(slices.DeleteFunc(keysFrom(0, 8*fullRows, 1), func(key int) bool { return key%64 == 0 }), true)
		for len(e.catalog.Reader().Merges()) == 0 || e.runs() > 1 {
			job := e.start()
			if !job.GetLease().GetJob().GetMayDropTombstones() || e.table().Info().GetRows() > 2*fullRows {
				e.finish(job)
				continue
			}
			bad := inputs(job)[len(inputs(job))-1].GetFiles()[0].GetPath()
			e.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, bad)
			e.fail(e.grant(e.plan("other")), tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, bad)
			break
		}
		for range 3 {
			if newLeader {
				e.lead()
			}
			e.SetTime(e.now + quarantineRetry)
			e.finishAll()
		}
		if e.mustHold(1); e.table().Info().GetFiles() > 3 {
			t.Errorf("8 rows are in %d files", e.table().Info().GetFiles())
		}
	}
}

func TestPartsFillATargetSizeThatIsAboveTheFullSize(t *testing.T) {
	e := smallEngine(t)
	for run := range 2 {
		e.put(keysFrom(run, 8*fullRows, 2), false)
	}
	e.alterNow(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{TargetFileBytes: 4 * fullRows * rowBytes}})
	e.finishAll()
	if e.mustHold(1); e.table().Info().GetFiles() > 1+2*16/4 {
		t.Errorf("four times the target size is in %d files", e.table().Info().GetFiles())
	}
}

func TestRunsWithAsManyFilesAsARunMayHaveArePurged(t *testing.T) {
	const files = maxRunFiles + 1500
	e := newEngine(newRig(t, &tampv1.Policy{TargetFileBytes: 2 * rowBytes, FullRunBytes: 1000 * rowBytes}, "t"))
	for run := range 2 {
		e.put(keysFrom(run*2*files, 2*files, 1), false)
	}
	e.put([]int{5}, true)
	e.put(keysFrom(2*files, 1000, 2), true)
	e.SetTime(22 * time.Hour)
	e.finishAll()
	if err := e.check(); err != nil || e.table().Info().GetRows() != 4*files-1001 {
		t.Fatalf("%d rows are left of %d: %v", e.table().Info().GetRows(), 4*files, err)
	}
	for _, run := range e.list() {
		if len(run.GetFiles()) > 10_000 {
			t.Errorf("a run has %d files, which no import takes", len(run.GetFiles()))
		}
	}
}

func TestAQuarantinedFileOfALargeRunIsReplacedAloneOrWithItsRun(t *testing.T) {
	for _, whole := range []bool{false, true} {
		e := smallEngine(t)
		e.put(keysFrom(0, 4*fullRows, 2), false)
		e.put(keysFrom(1, 4*fullRows, 2), false)
		var bad *tampv1.File
		for _, worker := range []string{"w1", "w2"} {
			job := e.grant(e.plan(worker))
			bad = inputs(job)[0].GetFiles()[0]
			e.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, bad.GetPath())
		}
		rows := e.objects[bad.GetPath()]
		for _, run := range e.list() {
			if whole && slices.ContainsFunc(run.GetFiles(), func(f *tampv1.File) bool { return f.GetPath() == bad.GetPath() }) {
				rows, _ = e.read([]*tampv1.Run{run}, false)
			}
		}
		e.replaces = bad.GetPath()
		e.store(e.apply(beginIngest("t")), rows, nil)
		e.replaces = ""
		delete(e.objects, bad.GetPath())
		e.finishAll()
		e.mustHold(1)
	}
}

func TestImportedFullRunsSettleLikeAnyOthers(t *testing.T) {
	for rule, want := range map[tampv1.MergeRule]uint64{tampv1.MergeRule_MERGE_RULE_APPEND_ONLY: 1, tampv1.MergeRule_MERGE_RULE_NEWEST_WINS: 2} {
		r := newRig(t, nil)
		r.cuts = true
		spec := &tampv1.TableSpec{Name: "t", Format: "f", MergeRule: rule}
		id := r.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}).GetTable().GetId()
		request := &tampv1.ImportRequest{Table: "t", Id: id}
		for i, size := range slices.Concat(slices.Repeat([]uint64{1 << 30}, 20), ones(25)) {
			f := &tampv1.File{Path: fmt.Sprint("old/", i), Bytes: size, Rows: size, Tombstones: new(uint64)}
			request.Runs = append(request.Runs, &tampv1.Run{Files: []*tampv1.File{f}})
		}
		r.apply(&wire.Command{Op: &wire.Command_Import{Import: request}})
		r.alterNow(&tampv1.AlterTableRequest{MergingPaused: new(false)})
		r.drain()
		r.SetTime(24 * time.Hour)
		if r.drain(); r.runs() != want {
			t.Errorf("%v: %d runs are left, not %d", rule, r.runs(), want)
		}
		if times := r.rewritten / (20 << 30); times > 2 {
			t.Errorf("%v: each byte was rewritten %d times", rule, times)
		}
	}
}

func TestImportedFullRunsThatOverlapNothingAreNotRewritten(t *testing.T) {
	r := newRig(t, nil)
	r.cuts = true
	spec := &tampv1.TableSpec{Name: "t", Format: "f", MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}
	id := r.apply(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}}).GetTable().GetId()
	request := &tampv1.ImportRequest{Table: "t", Id: id}
	for i := range 16 {
		f := &tampv1.File{Path: fmt.Sprint("old/", i), Bytes: 1 << 30, Rows: 1, MinKey: keyOf(i), MaxKey: keyOf(i)}
		request.Runs = append(request.Runs, &tampv1.Run{Files: []*tampv1.File{f}})
	}
	r.apply(&wire.Command{Op: &wire.Command_Import{Import: request}})
	r.alterNow(&tampv1.AlterTableRequest{MergingPaused: new(false)})
	r.SetTime(24 * time.Hour)
	if jobs := r.drain(); jobs != 0 || r.runs() != 1 {
		t.Errorf("%d jobs ran, and %d runs are left", jobs, r.runs())
	}
}

func TestAMergeIsGivenUpOnlyOnceNoCutterIsLeft(t *testing.T) {
	e := smallEngine(t)
	for run := range 10 {
		e.put(keysFrom(7*run, fullRows, 10), false)
	}
	cut := e.start()
	e.cuts = false
	e.SetTime(2 * cutterPatience)
	if job := e.start(); job != nil || len(e.catalog.Reader().Merges()) != 1 {
		t.Fatalf("while a cut ran, a worker without cuts got %v, and %d merges are left", job, len(e.catalog.Reader().Merges()))
	}
	e.finish(cut)
	if job := e.start(); job != nil || len(e.catalog.Reader().Merges()) != 0 {
		t.Fatalf("after the last cutter left, a worker got %v, and %d merges are left", job, len(e.catalog.Reader().Merges()))
	}
	e.mustHold(10)
}

// The rule of space was tried only once a cell had grown by a sixteenth of the full size.
func TestASmallIngestThatTipsACellOverTheRuleOfSpaceStartsAMerge(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FullRunBytes: 1000}, "t")
	r.ingest("t", 1, 5000)
	r.ingest("t", 0, 999, 999)
	early := r.drain()
	r.ingest("t", 0, 2)
	r.SetTime(500 * time.Millisecond)
	if job := r.start(); early != 0 || len(inputs(job)) != 3 {
		t.Errorf("%d jobs ran early, and then %v", early, job)
	}
}

func TestATombstoneBehindAQuarantinedRunIsPurgedOnceThatIsFreed(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{PurgeMs: 60_000}, "t"))
	e.put(keysFrom(0, 1000, 1), false)
	for range 9 {
		e.put(keysFrom(0, 5, 1), false)
	}
	e.put(keysFrom(100, 5, 1), true)
	for _, worker := range []string{"w1", "w2"} {
		job := e.grant(e.plan(worker))
		e.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, inputs(job)[0].GetFiles()[0].GetPath())
	}
	e.SetTime(2 * time.Minute)
	e.finishAll()
	if e.mustHold(3); e.leftTombstone() == nil {
		t.Fatal("the tombstones have gone, though the quarantined run may have their keys")
	}
	// The cell stays short of quiet, so the leader keeps what it knows of it until the run is tried again.
	e.pass(7 * time.Minute)
	e.put(keysFrom(0, 5, 1), false)
	e.SetTime(12 * time.Minute)
	e.finishAll()
	e.mustHold(1)
}

func TestADeletedRowIsPurgedAlthoughItsKeyIsWrittenAgain(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{QuietMs: 1000, PurgeMs: 100_000}, "t"))
	e.put(keysFrom(0, 1000, 1), false)
	e.put([]int{7}, true)
	// The first of these takes the tombstone's place, and the others merge with it again.
	for i, key := range []int{7, 2000, 2001} {
		e.put([]int{key}, false)
		e.SetTime(time.Duration(i+1) * 9 * time.Second)
		e.finishAll()
	}
	holdsDeleted := func() bool { return e.lists(row{7, 1}) }
	if runs := e.list(); len(runs) != 2 || !holdsDeleted() || runs[1].GetFiles()[0].GetTombstones() != 0 {
		t.Fatalf("before the purge the runs are %v", runs)
	}
	e.lead()
	e.SetTime(100 * time.Second)
	e.finishAll()
	if err := e.check(); err != nil || holdsDeleted() {
		t.Fatalf("after the purge period the deleted row is listed: %v; %v", holdsDeleted(), err)
	}
	e.SetTime(1000 * time.Second)
	if rounds := e.finishAll(); rounds != 0 {
		t.Errorf("%d more rounds of jobs followed", rounds)
	}
}
