package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// pass moves the node's clock and shard time on together.
func (r *rig) pass(d time.Duration) {
	r.SetTime(r.now + d)
	r.catalog.Apply(&wire.Entry{TimeMs: r.now.Milliseconds()})
}

func tableOf(job *wire.Outcome) string { return job.GetLease().GetTable().GetName() }

// work keeps some slots busy for a time, and returns how many jobs each table finished.
func (r *rig) work(slots int, lasting time.Duration, takes map[string]time.Duration) map[string]int {
	type attempt struct {
		job  *wire.Outcome
		ends time.Duration
	}
	var running []attempt
	done := map[string]int{}
	for end := r.now + lasting; r.now < end; r.pass(10 * time.Millisecond) {
		if r.everyStep != nil {
			r.everyStep()
		}
		running = slices.DeleteFunc(running, func(a attempt) bool {
			if a.ends <= r.now {
				r.merge(a.job)
				done[tableOf(a.job)]++
			}
			return a.ends <= r.now
		})
		for len(running) < slots {
			job := r.start()
			if job == nil {
				break
			}
			running = append(running, attempt{job, r.now + takes[tableOf(job)]})
		}
	}
	return done
}

func TestTablesShareSlotsByTimeAndByWeight(t *testing.T) {
	r := newRig(t, nil, "t", "short", "long")
	r.alterNow(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{Weight: 2}})
	takes := map[string]time.Duration{"t": time.Second, "short": 100 * time.Millisecond, "long": 4 * time.Second}
	for name := range takes {
		for window := range int64(2500) {
			r.ingest(name, window, ones(10)...)
		}
	}
	done := r.work(8, 100*time.Second, takes)
	for name, slots := range map[string]float64{"t": 4, "short": 2, "long": 2} {
		if held := float64(done[name]) * takes[name].Seconds() / 100; held < 0.9*slots || held > 1.1*slots {
			t.Errorf("table %s held %.2f slots on average, and its share is %.0f", name, held, slots)
		}
	}
}

func TestAResultThatIsTooLargeGetsALargerTarget(t *testing.T) {
	r := newRig(t, &tampv1.Policy{TargetFileBytes: 1000}, "t")
	r.ingest("t", 0, ones(20)...)
	for _, want := range []uint64{1000, 8000, 64_000} {
		job := r.start()
		if got := job.GetLease().GetTable().GetPolicy().GetTargetFileBytes(); got != want || len(inputs(job)) != 10 {
			t.Fatalf("the target is %d, not %d, for %d inputs", got, want, len(inputs(job)))
		}
		r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_RESULT_TOO_LARGE, "")
	}
	r.merge(r.start())
	if got := r.start().GetLease().GetTable().GetPolicy().GetTargetFileBytes(); got != 1000 {
		t.Fatalf("the next job's target is %d", got)
	}
}

func TestALiveTableIsNotStarvedByManyThatStartToBackfill(t *testing.T) {
	names, takes := []string{"t"}, map[string]time.Duration{"t": 50 * time.Millisecond}
	for i := range 40 {
		names = append(names, fmt.Sprint("old", i))
		takes[names[i+1]] = 2*time.Second + time.Duration(i*7%40)*100*time.Millisecond
	}
	r := newRig(t, nil, names...)
	for _, name := range names[1:] {
		r.ingest(name, 0, ones(90)...)
	}
	var deepest uint64
	r.everyStep = func() {
		if r.now%(100*time.Millisecond) == 0 {
			r.ingest("t", 0, 1)
			deepest = max(deepest, r.runs())
		}
	}
	r.work(4, 90*time.Second, takes)
	// 60 runs arrive during the longest job.
	if deepest > 60+20 {
		t.Errorf("the live table reached %d runs", deepest)
	}
}

func TestTablesThatWereIdleSaveUpNoCredit(t *testing.T) {
	names, takes := []string{"t"}, map[string]time.Duration{"t": time.Second}
	for i := range 50 {
		names = append(names, fmt.Sprint("idle", i))
		takes[names[i+1]] = time.Second
	}
	r := newRig(t, nil, names...)
	for window := range int64(1000) {
		r.ingest("t", window, ones(10)...)
	}
	r.work(4, 100*time.Second, takes)
	// One after another, each has a single job. Then the last begins a backfill.
	for _, name := range names[1:] {
		r.ingest(name, 0, ones(10)...)
		r.merge(r.start())
	}
	for window := range int64(1000) {
		r.ingest(names[50], window, ones(10)...)
	}
	if done := r.work(4, 30*time.Second, takes); done["t"] < 50 {
		t.Errorf("of two equal tables, the one that was always busy finished %d jobs, and the other %d", done["t"], done[names[50]])
	}
}
