package worker

import (
	"testing"
	"testing/synctest"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type overlapping struct{ MergerFunc }

func (overlapping) Overlaps() {}

func TestSpareSlotsNeedMemoryAndMergersThatShareIt(t *testing.T) {
	ours, mixed := map[string]Merger{"a": overlapping{}}, map[string]Merger{"a": overlapping{}, "b": MergerFunc(nil)}
	for _, c := range []struct {
		config Config
		want   int
	}{
		{Config{Mergers: ours, MemoryBytes: 8 << 30}, 12},
		{Config{Mergers: ours, MemoryBytes: 400 << 20}, 6},
		{Config{Mergers: ours, MemoryBytes: 1 << 20}, 4},
		{Config{Mergers: mixed, MemoryBytes: 8 << 30}, 4},
		{Config{Mergers: ours, MemoryBytes: 8 << 30, Slots: 2}, 2},
	} {
		if c.config.Cores = 4; c.config.SlotCount() != c.want {
			t.Errorf("%+v has %d slots, want %d", c.config, c.config.SlotCount(), c.want)
		}
	}
}

func TestLargeJobsTakeTurnsButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := make(chan struct{}, 1)
		compute := func(job string, bytes uint64, want time.Duration) (done func()) {
			task := &Task{Job: &tampv1.Job{Inputs: []*tampv1.Run{{Files: []*tampv1.File{{Bytes: bytes}}}}}, turns: turns}
			began := time.Now()
			if done = task.Compute(t.Context()); time.Since(began) != want {
				t.Errorf("%s waited for %v, want %v", job, time.Since(began), want)
			}
			return done
		}
		first := compute("the first job", 1<<30, 0)
		compute("a small job", 1<<10, 0)()
		time.AfterFunc(time.Second, first)
		compute("the next job", 1<<30, time.Second)
		first()
		for range 2 {
			compute("a job behind one that is stuck", 1<<30, turnPatience)()
		}
	})
}

func TestAJobThatSharesItsCoreEndsOnlyItsOwnTurn(t *testing.T) {
	turns, job := make(chan struct{}, 1), &tampv1.Job{Inputs: []*tampv1.Run{{Files: []*tampv1.File{{Bytes: 1 << 30}}}}}
	copying, next := &Task{Job: job, turns: turns}, &Task{Job: job, turns: turns}
	done := copying.Compute(t.Context())
	if copying.ShareCore(); len(turns) != 0 {
		t.Fatal("the job kept its turn")
	}
	next.Compute(t.Context())
	if done(); len(turns) != 1 {
		t.Fatal("the job ended another's turn")
	}
}
