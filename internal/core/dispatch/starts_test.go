package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// idle lets time pass with no claim, as it does when the only offers are for other workers.
func (r *rig) idle(lasting time.Duration) {
	for end := r.now + lasting; r.now < end; {
		r.SetTime(r.now + 50*time.Millisecond)
		r.decide()
	}
}

func TestARewriteDoesWithoutCutsIfNoWorkerHonoursThem(t *testing.T) {
	for name, c := range map[string]struct {
		fullRuns int
		within   time.Duration
	}{"a few full runs": {5, 600 * time.Millisecond}, "more than any ordinary job": {50, cutterPatience + time.Second}} {
		t.Run(name, func(t *testing.T) {
			e := deletingEngine(smallEngine(t))
			e.cuts = false
			e.put(keysFrom(0, c.fullRuns*fullRows, 2), false)
			e.put([]int{1, 2*c.fullRuns*fullRows - 1}, false)
			e.deleteKeys(0, fullRows)
			if e.chore(); e.start() != nil {
				t.Fatal("a new leader planned no cuts")
			}
			if e.idle(c.within / 4); len(e.catalog.Reader().Merges()) != 1 {
				t.Fatal("no cutter had a chance to come")
			}
			if e.idle(c.within * 3 / 4); len(e.catalog.Reader().Merges()) != 0 {
				t.Fatal("it still waits for a cutter")
			}
			e.mustFinishDeletionsIn(2)
		})
	}
}

func TestAJobDoesNotWaitForALargeWorkerThatHasGone(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(10)...)
	r.merge(r.startWith("large", 1000))
	r.pass(12 * time.Second)
	r.ingest("t", 1, ones(10)...)
	r.refuse(r.startWith("small", 10), 500)
	r.idle(600 * time.Millisecond)
	if job := r.startWith("small", 10); job == nil || len(inputs(job)) != 5 {
		t.Errorf("the small worker got %v", job)
	}
}

func TestAQuietCellsNewerRunsMergeBesideAJobThatTheyWouldNotJoin(t *testing.T) {
	for name, c := range map[string]struct {
		oldBytes uint64
		runs     int
	}{"far larger": {1000, 5}, "so small that all will merge": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, &tampv1.Policy{QuietMs: 1000}, "t")
			r.ingest("t", 0, c.oldBytes, c.oldBytes)
			if r.pass(time.Second); r.start() == nil {
				t.Fatal("the old runs did not merge")
			}
			r.ingest("t", 0, ones(5)...)
			r.pass(time.Second)
			if job := r.start(); len(inputs(job)) != c.runs {
				t.Errorf("beside the first job, a slot got %v", job)
			}
		})
	}
}

func TestRunsAboveAJobMergeOnceQuietThoughTheirTableWasPressedBefore(t *testing.T) {
	r := newRig(t, &tampv1.Policy{QuietMs: 1000, MaxBacklogRuns: 3}, "t")
	r.ingest("t", 0, 1000, 1000)
	if r.pass(time.Second); r.start() == nil {
		t.Fatal("the old runs did not merge")
	}
	r.ingest("t", 0, ones(5)...)
	if job := r.start(); job != nil {
		t.Fatalf("before the cell was quiet, a slot got %v", job)
	}
	r.pass(time.Second)
	if job := r.start(); len(inputs(job)) != 5 {
		t.Errorf("once the cell was quiet, a slot got %v", job)
	}
}

// The look for the other worker finds the full run in its way, and so turns the rule of space off for later ingests.
// The scan for a cutter does not undo that, since the cell is still at rest.
func TestKnownBugAMergeForSpaceIsLateAfterALookForAWorkerWithoutCuts(t *testing.T) {
	startsAfter := func(firstClaimCuts bool) (waited time.Duration) {
		r := newRig(t, &tampv1.Policy{FullRunBytes: 600, QuietMs: 5000}, "t")
		r.ingest("t", 0, 900, 200)
		for _, r.cuts = range []bool{firstClaimCuts, firstClaimCuts, true} {
			if job := r.start(); job != nil {
				t.Fatalf("a cell at rest had the job %v", job)
			}
			r.idle(time.Second)
		}
		for r.ingest("t", 0, 400); r.start() == nil; waited += 100 * time.Millisecond {
			if r.idle(100 * time.Millisecond); waited > 6*time.Second {
				t.Fatal("the cell did not merge even once it was quiet")
			}
		}
		return waited
	}
	if waited := startsAfter(true); waited > time.Second {
		t.Errorf("with only cutters, the merge started after %v", waited)
	}
	var wrong error
	if waited := startsAfter(false); waited > time.Second {
		wrong = fmt.Errorf("the merge started after %v", waited)
	}
	known.Bug(t, wrong)
}
