package worker_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestAJobThatDoesNotFitIsHandedBackWithWhatItNeeds(t *testing.T) {
	const needs = 1 << 30
	scriptWith(t, worker.Config{Slots: 1, MemoryBytes: 100 << 20}, func(ctx context.Context, task *worker.Task) (worker.Result, error) {
		_, err := task.ReserveMemory(ctx, needs)
		return worker.Result{}, fmt.Errorf("reading: %w", err)
	}, func(t *testing.T, r rig) {
		poll := r.Expect("poll")
		poll.Answer(scripted.Grant(1))
		has, release := poll.Calls[0].GetPoll().GetMemoryBytes(), r.calls(t, 2)["release"][0].Calls[0].GetRelease()
		if has == 0 || has > 100<<20 || release.GetCause() != tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM || release.GetNeedsMemoryBytes() != needs {
			t.Errorf("it declared %d bytes, and released with %v", has, release)
		}
	})
}

func TestAStragglerHandsItsJobBackWhenItIsAsked(t *testing.T) {
	script(t, 1, nil, func(ctx context.Context, _ *worker.Task) (worker.Result, error) {
		<-ctx.Done()
		return worker.Result{}, ctx.Err()
	}, func(t *testing.T, r rig) {
		r.Expect("poll").Answer(scripted.Grant(1))
		renewed := scripted.Verdict(tampv1.VerdictKind_VERDICT_KIND_RENEWED)
		renewed.GetVerdict().HandBack = true
		r.Expect("renew").Answer(renewed)
		if release := r.calls(t, 2)["release"][0].Calls[0].GetRelease(); release.GetCause() != handedBack {
			t.Errorf("it released with %v", release)
		}
	})
}
