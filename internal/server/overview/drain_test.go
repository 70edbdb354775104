package overview

import (
	"math"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Eight slots do 200 jobs of 30 s, each of which retires nine runs. The shards' own rates are of the last 10 s.
func TestTheTimeToGoIsSteadyWhileJobsAreLong(t *testing.T) {
	const slots, jobs, jobSeconds, runs = 8, 200, 30, 9
	for name, staggerSeconds := range map[string]int{"together": 0, "one after another": 3} {
		committed := func(second int) (n uint64) {
			for slot := range slots {
				n += uint64(max(0, second-slot*staggerSeconds) / jobSeconds)
			}
			return n
		}
		var h History
		for second := 0; second < 600; second += 2 {
			cluster, at := seen(1, [3]uint64{1, 1, 1}), time.Unix(int64(10_000+second), 0)
			done := committed(second)
			lately := float64(done-committed(second-10)) / 10
			cluster.Totals = &tampv1.ShardStatus{BacklogRuns: (jobs - done) * runs, RunningJobs: slots, CommittedJobs: done, MergedRuns: done * runs, JobsPerSecond: lately, DrainPerSecond: lately * runs}
			h.SteadyDrain(at, cluster)
			h.Add(at, cluster)
			if got, want := cluster.Totals.DrainPerSecond, float64(slots*runs)/jobSeconds; done >= steadyJobsPerSlot*slots && math.Abs(got/want-1) > 0.2 {
				t.Fatalf("%s, at %d s: the backlog falls by %.2f a second, not %.2f", name, second, got, want)
			}
		}
		stalled := h.previous
		h.SteadyDrain(time.Unix(10_000+1200, 0), stalled)
		if got := stalled.Totals.DrainPerSecond; got > 0.5 {
			t.Errorf("%s: after ten minutes with no commit the backlog falls by %.2f a second", name, got)
		}
	}
}

func TestADropDoesNotShortenTheTimeToGoOfLongJobs(t *testing.T) {
	var readings []*tampv1.Reading
	for second := 0.0; second <= 120; second += 2 {
		done, dropped := math.Floor(second/30), 500*math.Floor(second/90)
		readings = append(readings, &tampv1.Reading{
			UnixMs: uint64(second * 1000), BacklogRuns: new(1000 - 9*done - dropped), RunningJobs: new(1.0), CommittedJobs: done, MergedRuns: 9 * done,
		})
	}
	if got, ok := slowDrain(readings); !ok || math.Abs(got-0.3) > 0.01 {
		t.Errorf("the backlog falls by %.2f a second, want 0.3", got)
	}
}

func TestNoJobIsCalledRunningWithoutALeader(t *testing.T) {
	cluster := seen(1, [3]uint64{1, 1, 1})
	cluster.Totals, cluster.UncountedShards = &tampv1.ShardStatus{RunningJobs: 20}, 1
	if r := readingOf(nil, cluster, 0); r.RunningJobs != nil {
		t.Errorf("%v jobs are running", r.GetRunningJobs())
	}
}
