package worker_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAStoppingWorkerFinishesWhatItCanWithinItsGrace(t *testing.T) {
	// Job 1 takes 1 s, and job 2 would take 4 s.
	merge := func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		select {
		case <-time.After(time.Duration(task.Job.GetId()*task.Job.GetId()) * time.Second):
			return worker.Result{}, nil
		case <-ctx.Done():
			return worker.Result{}, ctx.Err()
		}
	}
	scriptWith(t, worker.Config{Slots: 3, Grace: 2 * time.Second}, merge, func(t *testing.T, r rig) {
		for i, poll := range r.calls(t, 3)["poll"][:2] {
			poll.Answer(scripted.Grant(uint64(i + 1)))
		}
		synctest.Wait()
		r.stop()
		since := time.Now()
		for i, kind := range []string{"decline", "commit", "release"} {
			calls := r.calls(t, 1)
			if len(calls[kind]) != 1 || time.Since(since).Round(time.Second) != time.Duration(i)*time.Second {
				t.Fatalf("got %v after %v, want a %s after %d s", calls, time.Since(since), kind, i)
			}
			calls[kind][0].Answer([]*tampv1.Answer{{}, scripted.Verdict(committed), scripted.Verdict(late)}[i])
		}
		if err := r.wait(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestJobsWaitForMemoryAndOneThatCanNeverFitFailsAlone(t *testing.T) {
	// Three quarters of the budget are for merging, so jobs 1 and 2 fit only in turn, and job 3 never does.
	merge := func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		release, err := task.ReserveMemory(ctx, int64(task.Job.GetId())*30<<20)
		if err == nil {
			time.Sleep(time.Second)
			release()
		}
		return worker.Result{}, err
	}
	scriptWith(t, worker.Config{Slots: 3, MemoryBytes: 100 << 20}, merge, func(t *testing.T, r rig) {
		since := time.Now()
		for i, poll := range r.calls(t, 3)["poll"] {
			poll.Answer(scripted.Grant(uint64(i + 1)))
		}
		release := r.calls(t, 2)["release"][0].Calls[0].GetRelease()
		if release.GetCause() != tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM || !strings.Contains(release.GetReason(), "needs 90 MiB") {
			t.Fatalf("got %v", release)
		}
		for _, want := range []time.Duration{time.Second, 2 * time.Second} {
			if calls := r.calls(t, 2); len(calls["commit"]) != 1 || time.Since(since).Round(time.Second) != want {
				t.Fatalf("got %v after %v, want a commit after %v", calls, time.Since(since), want)
			}
		}
	})
}

func TestAScratchGivesBackWhatItWasGiven(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var scratch worker.Scratch
	// The second round reuses it. Each goes from memory on to a file.
	for range 2 {
		var want []byte
		for len(want) < 3<<20 {
			part := make([]byte, random.IntN(1<<random.IntN(20)))
			_, _ = rand.NewChaCha8([32]byte{byte(len(want))}).Read(part)
			_, err := scratch.Write(part[:len(part)/2])
			if err == nil {
				_, err = scratch.Append(bytes.NewReader(part[len(part)/2:]), int64(len(part)-len(part)/2))
			}
			want = append(want, part...)
			from := random.IntN(len(want) + 1)
			got, readErr := io.ReadAll(io.NewSectionReader(&scratch, int64(from), 1<<30))
			if err != nil || readErr != nil || !bytes.Equal(got, want[from:]) {
				t.Fatalf("%d bytes from %d of %d differ: %v, %v", len(got), from, len(want), err, readErr)
			}
		}
		scratch.Close()
	}
}
