package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func bytesOf(job *wire.Outcome) (bytes uint64) {
	for _, run := range inputs(job) {
		for _, f := range run.GetFiles() {
			bytes += f.GetBytes()
		}
	}
	return bytes
}

func (r *rig) startWith(worker string, memoryBytes uint64) *wire.Outcome {
	r.memoryBytes = memoryBytes
	return r.grant(r.plan(worker))
}

func (r *rig) refuse(job *wire.Outcome, needs uint64) {
	req := &tampv1.ReleaseRequest{Token: job.GetLease().GetToken(), Cause: tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM, NeedsMemoryBytes: needs}
	r.apply(&wire.Command{Op: &wire.Command_Release{Release: req}})
}

// renew reports progress after some time, and returns whether the holder is asked to hand the job back.
func (r *rig) renew(job *wire.Outcome, after time.Duration) bool {
	req := &tampv1.RenewRequest{Token: job.GetLease().GetToken(), Progress: 1}
	r.SetTime(r.now + after)
	r.catalog.Apply(&wire.Entry{TimeMs: r.catalog.Reader().TimeMs() + after.Milliseconds(), Commands: []*wire.Command{{Op: &wire.Command_Renew{Renew: req}}}})
	return r.Renewed(req.GetToken().GetCounter())
}

func (r *rig) preempt(job *wire.Outcome) {
	r.renew(job, 0)
	r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK, "")
}

func (r *rig) kill(job *wire.Outcome) {
	expire := &wire.Expire{Counter: job.GetLease().GetToken().GetCounter()}
	r.catalog.Apply(&wire.Entry{TimeMs: r.catalog.Reader().TimeMs() + 10_000, Commands: []*wire.Command{{Op: &wire.Command_Expire{Expire: expire}}}})
	r.decide()
}

func TestAJobGoesToAWorkerThatHasRoomForIt(t *testing.T) {
	for _, memoryBytes := range []uint64{1000, 0} {
		r := newRig(t, nil, "t")
		r.ingest("t", 0, ones(20)...)
		busy := r.startWith("large", 1000)
		r.refuse(r.startWith("small", 10), 500)
		r.ingest("t", 1, ones(10)...)
		if job := r.startWith("small", 10); inputs(job)[0].GetWindow() != 1 {
			t.Fatalf("the small worker got %v", job)
		}
		r.pass(time.Minute)
		if offers, _ := r.Offers(); r.startWith("medium", 499) != nil || len(offers) != 1 || offers[0].GetNeedsMemoryBytes() != 500 {
			t.Fatalf("it did not wait for the busy worker, or the offers are %v", offers)
		}
		r.explains("waits for a worker that can give it 500 B of memory", "It is merging")
		r.merge(busy)
		r.lead()
		if job := r.startWith("large", memoryBytes); len(inputs(job)) != 10 {
			t.Errorf("a worker that declares %d bytes got %v", memoryBytes, job)
		}
	}
}

// The workers can merge a fifth of the cell at once. Halving its runs would end in a job as large as the first.
func TestAMergeThatIsTooLargeForItsWorkersIsSplitAndEnds(t *testing.T) {
	const runs, rows, most = 10, 100, 2 * 100 * rowBytes
	for name, giveUp := range map[string]func(*rig, *wire.Outcome){
		"preempted": (*rig).preempt,
		"killed":    (*rig).kill,
		"small":     func(r *rig, job *wire.Outcome) { r.refuse(job, bytesOf(job)) },
	} {
		t.Run(name, func(t *testing.T) {
			e := newEngine(newRig(t, &tampv1.Policy{TargetFileBytes: rows * rowBytes, QuietMs: 1000}, "t"))
			for run := range runs {
				e.put(keysFrom(run, rows, runs), false)
			}
			e.workUpTo(most, giveUp)
			if e.mustHold(1); e.table().Info().GetJobs() > 0 || e.rewritten > 8*e.ingested {
				t.Errorf("%d bytes were written for %d, and the table is %v", e.rewritten, e.ingested, e.table().Info())
			}
		})
	}
}

// workUpTo has some workers finish the jobs of up to so many bytes, and give the others up, for an hour.
func (e *engine) workUpTo(most uint64, giveUp func(*rig, *wire.Outcome)) {
	for n := 0; e.now < time.Hour; n++ {
		e.SetTime(e.now + time.Second)
		if job := e.startWith(fmt.Sprint("w", n%3), most); job != nil && bytesOf(job) > most {
			giveUp(e.rig, job)
		} else if job != nil {
			e.finish(job)
		}
		e.mustHaveNoQuarantine()
	}
}

func TestTwoFilesThatOutlastTheirWorkersMergeByKeys(t *testing.T) {
	e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2}, "t"))
	e.put(keysFrom(0, 100, 2), false)
	e.put(keysFrom(1, 100, 2), false)
	e.workUpTo(100*rowBytes, (*rig).preempt)
	if e.mustHold(1); e.rewritten > 3*e.ingested {
		t.Errorf("%d bytes were written for %d", e.rewritten, e.ingested)
	}
}

func TestAFileThatNoWorkerCanFinishIsReportedAndNeverQuarantined(t *testing.T) {
	for name, giveUp := range map[string]func(*rig, *wire.Outcome){
		"preempted": (*rig).preempt,
		"killed":    (*rig).kill,
		"small":     func(r *rig, job *wire.Outcome) { r.refuse(job, bytesOf(job)) },
	} {
		t.Run(name, func(t *testing.T) {
			e := newEngine(newRig(t, &tampv1.Policy{FanIn: 2, QuietMs: 1000}, "t"))
			e.put(keysFrom(0, 100, 2), false)
			e.put(keysFrom(1, 60, 2), false)
			e.workUpTo(60*rowBytes, giveUp)
			if e.status().GetFailingJobs() != 1 || e.rewritten > e.ingested {
				t.Errorf("%d bytes were written, and the status is %v", e.rewritten, e.status())
			}
			e.memoryBytes = 1 << 30
			e.SetTime(e.now + quarantineRetry)
			e.finishAll()
			e.mustHold(1)
		})
	}
}

func TestASuspectedRunIsQuarantinedOnceASoundWorkerFailsOnIt(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 2}, "t")
	r.ingest("t", 0, 1, 1)
	r.drain()
	r.ingest("t", 1, 1, 1)
	for _, worker := range []string{"new1", "new2"} {
		blameFirstFile(r, r.grant(r.plan(worker)))
	}
	if offers, _ := r.Offers(); r.quarantined() != 0 || r.setApart() != 1 || len(offers) != 1 || r.plan("new3") != nil {
		t.Fatalf("%d runs are quarantined, and the offers are %v", r.quarantined(), offers)
	}
	r.explains("Suspected runs: 1")
	if blameFirstFile(r, r.start()); r.quarantined() != 1 {
		t.Error("the sound worker was not believed")
	}
}

func TestAStragglerMakesWayOnlyForAnotherWorkersIdleSlotAndOnlyOnce(t *testing.T) {
	const renewal = 10 * time.Second / 3
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10*commitsToExpect)...)
	r.drain()
	r.catalog.Apply(&wire.Entry{TimeMs: 1})
	r.ingest("t", 1, ones(10)...)
	job := r.grant(r.plan("slow"))
	if r.renew(job, renewal) || r.plan("idle") != nil || r.renew(job, renewal) {
		t.Fatal("it was asked to make way for a slot that came before it was late")
	}
	if offers, _ := r.Offers(); len(offers) != 1 || r.plan("slow") != nil || r.renew(job, renewal) {
		t.Fatalf("it was asked to make way for its own worker, or the offers are %v", offers)
	}
	if r.plan("idle") != nil || !r.renew(job, renewal) {
		t.Fatal("it was not asked to make way")
	}
	r.preempt(job)
	if r.plan("slow") != nil {
		t.Fatal("the slow worker got it back")
	}
	job = r.grant(r.plan("idle"))
	for range 5 {
		if r.plan("third") != nil || r.renew(job, renewal) {
			t.Fatal("its second attempt was asked to make way too")
		}
	}
}

func TestFilesInOrderThatNoWorkerHasRoomToJoinComeToRest(t *testing.T) {
	for _, files := range []int{2, 3, 7} {
		t.Run(fmt.Sprint(files, " files"), func(t *testing.T) {
			e, refusals := newEngine(newRig(t, &tampv1.Policy{QuietMs: 1000}, "t")), 0
			for i := range files {
				e.put(keysFrom(100*i, 100, 1), false)
			}
			e.workUpTo(100*rowBytes, func(r *rig, job *wire.Outcome) {
				refusals++
				r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM, "")
			})
			if e.mustHold(1); e.rewritten > e.ingested || refusals > 10*files || e.table().Info().Jobs > 0 {
				t.Errorf("%d bytes were written for %d, after %d refusals, and the table is %v", e.rewritten, e.ingested, refusals, e.table().Info())
			}
		})
	}
}
