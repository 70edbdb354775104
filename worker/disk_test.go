package worker_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func wantsSmallerJob(release *tampv1.ReleaseRequest) bool {
	return release.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM && release.GetNeedsMemoryBytes() == 0 && strings.Contains(release.GetReason(), "TMPDIR")
}

func TestJobsWaitForDiskAndOneThatCanNeverFitIsHandedBack(t *testing.T) {
	// Job 1 is sure to fit, job 2 may fit if it is alone, and job 3 cannot.
	merge := func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		id := int64(task.Job.GetId())
		time.Sleep(time.Duration(id) * time.Millisecond)
		release, err := task.ReserveDisk(ctx, id*4<<20, id*8<<20)
		if err == nil {
			time.Sleep(time.Second)
			release()
		}
		return worker.Result{}, err
	}
	scriptWith(t, worker.Config{Slots: 3, DiskBytes: 10 << 20}, merge, func(t *testing.T, r rig) {
		since := time.Now()
		for i, poll := range r.calls(t, 3)["poll"] {
			poll.Answer(scripted.Grant(uint64(i + 1)))
		}
		if calls := r.calls(t, 2); len(calls["commit"]) != 1 || time.Since(since).Round(time.Second) != time.Second {
			t.Fatalf("got %v after %v, want a commit after 1 s", calls, time.Since(since))
		}
		calls := r.calls(t, 4)
		if len(calls["commit"]) != 1 || time.Since(since).Round(time.Second) != 2*time.Second || !wantsSmallerJob(calls["release"][0].Calls[0].GetRelease()) {
			t.Fatalf("got %v after %v, want a commit and a release after 2 s", calls, time.Since(since))
		}
	})
}

func TestAJobThatFillsTheDiskByItselfIsHandedBackToBeMadeSmaller(t *testing.T) {
	merge := func(_ context.Context, task *worker.Task) (worker.Result, error) {
		scratch := task.NewScratch()
		defer scratch.Close()
		_, err := scratch.Write(make([]byte, task.Job.GetId()<<20))
		return worker.Result{}, err
	}
	// A scratch has 1 MiB of its own, and a quarter of the memory.
	scriptWith(t, worker.Config{Slots: 1, MemoryBytes: 4 << 20, DiskBytes: 2 << 20}, merge, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(5))
		calls := r.calls(t, 2)
		if release := calls["release"][0].Calls[0].GetRelease(); !wantsSmallerJob(release) {
			t.Errorf("it released with %v", release)
		}
		calls["poll"][0].Answer(scripted.Grant(4))
		if calls := r.calls(t, 2); len(calls["commit"]) != 1 {
			t.Errorf("a job that fits gave %v", calls)
		}
	})
}
