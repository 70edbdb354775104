package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const failed, storeDown = tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN

// The broken worker asks first for each job, as a slot that fails at once does.
func TestABrokenWorkerIsKeptFromATableThatOthersStillMerge(t *testing.T) {
	r := newRig(t, nil, "t")
	for failures := 0; failures < 40; r.pass(10 * time.Millisecond) {
		r.ingest("t", r.now.Milliseconds(), ones(10)...)
		if job := r.grant(r.plan("broken")); job != nil {
			r.fail(job, failed, "")
			failures++
		}
		r.merge(r.grant(r.plan("sound")))
	}
	if r.now < 30*time.Second {
		t.Fatalf("it failed 40 jobs in %v", r.now)
	}
}

// With no sound worker free, promise 9 gives the broken one each job's first attempt. It must get few others.
func TestABrokenWorkerCostsABacklogOneAttemptForEachJob(t *testing.T) {
	for _, cause := range []tampv1.ReleaseCause{failed, storeDown} {
		r := newRig(t, nil, "t")
		r.ingest("t", 0, ones(5000)...)
		retries := 0
		for ; r.now < 30*time.Second; r.pass(10 * time.Millisecond) {
			for job := r.grant(r.plan("broken")); job != nil; job = r.grant(r.plan("broken")) {
				if job.GetLease().GetJob().GetAttempt() > 1 {
					retries++
				}
				r.fail(job, cause, "")
			}
		}
		jobs, _, quarantined := r.catalog.Reader().Table("t").JobCounts()
		if retries >= 40 || jobs != 500 || quarantined > 0 {
			t.Errorf("%v: it had %d retries, and left %d jobs with %d quarantined", cause, retries, jobs, quarantined)
		}
		if merged := r.drain(); merged < 499 {
			t.Errorf("%v: a sound worker then had only %d jobs", cause, merged)
		}
	}
}

func TestASoundJobOfAFailingTableStartsOnTime(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(1000)...)
	// failAll fails each job of window 0, and reports whether one of another window started.
	failAll := func() (soundStarted bool) {
		for job := r.start(); job != nil; job = r.start() {
			if inputs(job)[0].GetWindow() != 0 {
				return true
			}
			r.fail(job, failed, "")
		}
		return false
	}
	for window := range int64(10) {
		for end := r.now + 1300*time.Millisecond; r.now < end; r.pass(50 * time.Millisecond) {
			failAll()
		}
		r.ingest("t", 1+window, ones(10)...)
		for due := r.now + 250*time.Millisecond; !failAll(); r.pass(50 * time.Millisecond) {
			if r.now > due {
				t.Fatalf("at %v, the sound job of window %d has not started", r.now, 1+window)
			}
		}
	}
}

func TestFailingTablesDoNotDelayASoundOne(t *testing.T) {
	names := []string{"sound"}
	for i := range 300 {
		names = append(names, fmt.Sprint("broken", i))
	}
	r := newRig(t, nil, names...)
	for _, name := range names[1:] {
		r.ingest(name, 0, ones(100)...)
	}
	for ; r.now < 10*time.Second; r.pass(100 * time.Millisecond) {
		for job := r.start(); job != nil; job = r.start() {
			r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, "")
		}
	}
	r.ingest("sound", 0, ones(10)...)
	if job := r.start(); tableOf(job) != "sound" {
		t.Fatalf("the next job is %v", job)
	}
}

func TestAWorkersOwnFaultCostsAJobNoAttempt(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10)...)
	for ; r.now < time.Minute; r.pass(time.Second) {
		for job := r.start(); job != nil; job = r.start() {
			r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT, "")
		}
	}
	r.pass(maxOutageBackoff)
	if job := r.start(); len(inputs(job)) != 10 {
		t.Fatalf("the job is now %v", job)
	}
}

// A worker without cuts set the cell aside again before it had ever waited long enough for the one that backs off.
func TestTheOnlyCutterGetsFullRunsWhileItBacksOffFromTheirTable(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2, FullRunBytes: 100}, "t")
	claim := func(worker string) *wire.Outcome {
		r.cuts = worker == "cutter"
		return r.grant(r.plan(worker))
	}
	for window := range int64(2 * failuresInARow) {
		r.ingest("t", 1+window, 1, 1)
	}
	r.pass(headStart)
	for job := claim("cutter"); job != nil; job = claim("cutter") {
		r.fail(job, failed, "")
	}
	r.ingest("t", 0, 100, 100)
	for due := r.now + 500*time.Millisecond; r.now < due; r.pass(50 * time.Millisecond) {
		for claim("plain") != nil { // Its jobs go on, so that the table has had no success.
		}
		if job := claim("cutter"); job != nil && inputs(job)[0].GetWindow() == 0 {
			return
		}
	}
	t.Fatal("the full runs have not started")
}

// Such a worker may be frozen, or poll without reading. It would hold every job that it got for a whole lease.
func TestAWorkerThatLostALeaseGetsOnlyJobsThatOthersLeave(t *testing.T) {
	r := newRig(t, nil, "t", "other")
	r.ingest("t", 0, ones(10)...)
	expire := &wire.Expire{Counter: r.grant(r.plan("deaf")).GetLease().GetToken().GetCounter()}
	r.catalog.Apply(&wire.Entry{TimeMs: 60_000, Commands: []*wire.Command{{Op: &wire.Command_Expire{Expire: expire}}}})
	r.ingest("other", 0, ones(10)...)
	if r.plan("deaf") != nil {
		t.Fatal("it got a job before the others had their chance")
	}
	if r.grant(r.plan("sound")) == nil {
		t.Fatal("another worker got no job")
	}
	r.SetTime(r.now + headStart)
	job := r.grant(r.plan("deaf"))
	if job == nil {
		t.Fatal("it did not get a job that nobody else took")
	}
	r.merge(job)
	r.ingest("other", 1, ones(10)...)
	if r.plan("deaf") == nil {
		t.Error("it is still held back after a commit")
	}
}

// The sound worker has one slot, so the broken ones get nearly every attempt.
func TestBrokenWorkersBesideABusySoundOneQuarantineNothing(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(500)...)
	var running *wire.Outcome
	for ; r.runs() > 5; r.pass(100 * time.Millisecond) {
		if running != nil && r.now%(5*time.Second) == 0 {
			r.merge(running)
			running = nil
		}
		if running == nil {
			running = r.grant(r.plan("sound"))
		}
		for worker := range 5 {
			if job := r.grant(r.plan(fmt.Sprint("broken", worker))); job != nil {
				r.fail(job, failed, "")
			}
		}
		if quarantined := r.quarantined(); quarantined > 0 || r.now > time.Hour {
			t.Fatalf("at %v, %d of %d sound runs are quarantined", r.now, quarantined, r.runs())
		}
	}
}

// Only one worker may have the bad table, and it has nothing else to do, so it looks broken.
func TestBadRunsAreSetApartThoughTheirOnlyWorkerLooksBroken(t *testing.T) {
	r := newRig(t, nil, "bad", "sound")
	r.ingest("bad", 0, ones(10)...)
	claim := func(pool string) *wire.Outcome {
		r.calls++
		return r.grant(r.Plan(&wire.Claim{Call: r.calls, Poll: &tampv1.PollRequest{Formats: []string{"f"}, Worker: pool, Tables: pool}}, 1))
	}
	for quarantined := 0; quarantined < 10; r.pass(time.Second) {
		if r.now > 2*time.Minute {
			t.Fatalf("only %d runs are quarantined", quarantined)
		}
		r.ingest("sound", r.now.Milliseconds(), ones(10)...)
		r.merge(claim("sound"))
		for job := claim("bad"); job != nil; job = claim("bad") {
			r.fail(job, failed, "")
		}
		_, _, n := r.catalog.Reader().Table("bad").JobCounts()
		quarantined = n
	}
}

func TestABadRunIsQuarantinedOnASoundWorkersWordBesideBrokenOnes(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(500)...)
	bad := map[string]bool{"tamp/00000001/64/b1-7": true}
	for ; r.now < 5*time.Minute; r.pass(time.Second) {
		for worker := range 5 {
			if job := r.grant(r.plan(fmt.Sprint("broken", worker))); job != nil {
				r.fail(job, failed, "")
			}
			if job := r.grant(r.plan("sound")); badInput(job, bad) != "" {
				r.fail(job, failed, "")
			} else if job != nil {
				r.merge(job)
			}
		}
	}
	if jobs, _, quarantined := r.catalog.Reader().Table("t").JobCounts(); jobs != 1 || r.quarantined() != 1 {
		t.Errorf("%d jobs are left, and %d are quarantined", jobs, quarantined)
	}
}

// besideBrokenWorkers has a sound worker with one slot merge cells of two runs, while others fail as they are told to.
// It calls check after each step.
func besideBrokenWorkers(t *testing.T, broken int, fail func(*rig, *wire.Outcome), check func(r *rig, quarantined int)) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	r.ingest("t", 0, 1, 1)
	r.drain()
	r.ingest("t", 1, 1, 1)
	running := r.start()
	for ; r.now < 2*time.Minute; r.pass(100 * time.Millisecond) {
		if r.now%time.Second == 0 {
			r.ingest("t", 2+r.now.Milliseconds(), 1, 1)
		}
		if r.now%(5*time.Second) == 0 && r.now > 0 {
			r.merge(running)
			running = r.start()
		}
		for worker := range broken {
			if job := r.grant(r.plan(fmt.Sprint("broken", worker))); job != nil {
				fail(r, job)
			}
		}
		check(r, r.quarantined())
	}
}

func TestTheFirstFailuresOfBrokenWorkersQuarantineNothing(t *testing.T) {
	for _, broken := range []int{5, 100} {
		besideBrokenWorkers(t, broken, func(r *rig, job *wire.Outcome) { r.fail(job, failed, "") }, func(r *rig, quarantined int) {
			if quarantined > 0 {
				t.Fatalf("at %v, %d broken workers have had %d runs quarantined", r.now, broken, quarantined)
			}
		})
	}
}

func blameFirstFile(r *rig, job *wire.Outcome) {
	r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, inputs(job)[0].GetFiles()[0].GetPath())
}

func TestWorkersThatCallEveryFileBadQuarantineNothing(t *testing.T) {
	besideBrokenWorkers(t, 2, blameFirstFile, func(r *rig, _ int) { r.mustHaveNoQuarantine() })
}

func (r *rig) mustHaveNoQuarantine() {
	r.Helper()
	if n := r.quarantined(); n > 0 {
		r.Fatalf("at %v, %d sound runs are quarantined", r.now, n)
	}
}

// mustClearSuspects has a worker commit one job of a new cell. It must then be given every suspected run, with no wait.
func (r *rig) mustClearSuspects() {
	r.Helper()
	if r.setApart() == 0 {
		r.Fatal("no run is suspected")
	}
	r.ingest("t", -100, ones(10)...)
	if r.drain(); r.setApart() > 0 {
		r.Fatalf("%d runs are still set apart", r.setApart())
	}
}

func TestManyBadFilesAreAllQuarantinedBesideSoundJobs(t *testing.T) {
	const badCells = 3 * failuresInARow
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	for window := range int64(badCells) {
		r.ingest("t", -1-window, 1, 1)
	}
	for ; r.now < time.Minute; r.pass(time.Second) {
		r.ingest("t", r.now.Milliseconds(), 1, 1)
		for turn := range 3 * badCells {
			if job := r.grant(r.plan(fmt.Sprint("w", turn%3))); job != nil && inputs(job)[0].GetWindow() < 0 {
				blameFirstFile(r, job)
			} else if job != nil {
				r.merge(job)
			}
		}
	}
	if quarantined := r.quarantined(); quarantined != badCells {
		t.Errorf("%d runs are quarantined", quarantined)
	}
}

func TestASoundWorkerThatOnlyGivesAJobBackDoesNotConfirmItsFailures(t *testing.T) {
	for _, cause := range []tampv1.ReleaseCause{tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, storeDown} {
		r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
		r.ingest("t", 0, 1, 1)
		r.merge(r.grant(r.plan("sound")))
		r.ingest("t", 1, 1, 1)
		for ; r.now < 20*time.Second; r.pass(time.Second) {
			if job := r.grant(r.plan("broken")); job != nil {
				r.fail(job, failed, "")
			}
		}
		r.pass(5 * time.Second)
		r.fail(r.grant(r.plan("sound")), cause, "")
		if quarantined := r.quarantined(); quarantined > 0 {
			t.Errorf("%v had a run quarantined", cause)
		}
	}
}

func TestBrokenWorkersQuarantineNothingBeforeASoundOnesFirstCommit(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	r.ingest("t", 0, 1, 1)
	running := r.grant(r.plan("sound"))
	r.ingest("t", 1, 1, 1)
	for ; r.now < 10*time.Second; r.pass(time.Second) {
		for worker := range 5 {
			if job := r.grant(r.plan(fmt.Sprint("broken", worker))); job != nil {
				r.fail(job, failed, "")
			}
		}
	}
	r.mustHaveNoQuarantine()
	r.merge(running)
	r.mustClearSuspects()
}

func TestABadRunIsSetApartThoughEachWorkerDoesOneJob(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	r.ingest("t", -1, 1, 1)
	first := r.start()
	bad := inputs(first)[0].GetFiles()[0].GetPath()
	r.fail(first, failed, "")
	for pod := 0; r.now < failureMemory+2*maxPause; r.pass(time.Second) {
		r.ingest("t", r.now.Milliseconds(), 1, 1)
		for range 5 {
			pod++
			if job := r.grant(r.plan(fmt.Sprint("pod", pod))); job != nil && inputs(job)[0].GetFiles()[0].GetPath() == bad {
				r.fail(job, failed, "")
			} else if job != nil {
				r.merge(job)
			}
		}
	}
	if n := r.setApart(); n != 1 {
		t.Errorf("%d runs are set apart", n)
	}
}

func TestABadRunIsSetApartThoughEachWorkerDoesOneJobInEachOfItsSlots(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	r.ingest("t", -1, 1, 1)
	first := r.start()
	bad := inputs(first)[0].GetFiles()[0].GetPath()
	r.fail(first, failed, "")
	for ; r.now < failureMemory+2*maxPause; r.pass(time.Second) {
		r.ingest("t", 2*r.now.Milliseconds(), 1, 1)
		r.ingest("t", 2*r.now.Milliseconds()+1, 1, 1)
		var jobs []*wire.Outcome
		for range 4 {
			jobs = append(jobs, r.grant(r.plan(fmt.Sprint("pod", r.now))))
		}
		for _, job := range jobs {
			if job != nil && inputs(job)[0].GetFiles()[0].GetPath() == bad {
				r.fail(job, failed, "")
			} else if job != nil {
				r.merge(job)
			}
		}
	}
	if n := r.setApart(); n != 1 {
		t.Errorf("%d runs are set apart", n)
	}
}

func TestBrokenWorkersQuarantineNothingBesideSoundOnesThatEachDoOneJob(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	for ; r.now < 2*failureMemory; r.pass(time.Second) {
		r.ingest("t", 2*r.now.Milliseconds(), 1, 1)
		r.merge(r.grant(r.plan(fmt.Sprint("sound", r.now))))
		r.ingest("t", 2*r.now.Milliseconds()+1, 1, 1)
		for pod := range 50 {
			if job := r.grant(r.plan(fmt.Sprint("broken", r.now, pod))); job != nil {
				r.fail(job, failed, "")
			}
		}
		r.mustHaveNoQuarantine()
	}
	r.mustClearSuspects()
}

func TestBrokenOneJobWorkersQuarantineNothingBesideASoundOneThatStays(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	r.ingest("t", 0, 1, 1)
	r.drain()
	r.ingest("t", 1, 1, 1)
	running := r.start()
	for pod := 0; r.now < 3*failureMemory; r.pass(time.Second) {
		r.ingest("t", 2+r.now.Milliseconds(), 1, 1)
		if r.now%(5*time.Second) == 0 {
			r.merge(running)
			running = r.start()
		}
		for range 50 {
			pod++
			if job := r.grant(r.plan(fmt.Sprint("pod", pod))); job != nil {
				r.fail(job, failed, "")
			}
		}
		if quarantined := r.quarantined(); quarantined > 0 {
			t.Fatalf("at %v, %d runs are quarantined", r.now, quarantined)
		}
	}
}
