package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (r *rig) explains(want ...string) {
	r.Helper()
	findings := r.Explain(r.catalog.Reader().Table("t"))
	if !slices.EqualFunc(findings, want, func(f *tampv1.Finding, text string) bool { return strings.Contains(f.GetText(), text) }) {
		r.Fatalf("got %v, want %q", findings, want)
	}
}

func TestExplainFollowsATableThroughItsStates(t *testing.T) {
	r := newRig(t, &tampv1.Policy{FanIn: 4, FullRunBytes: 1000, QuietMs: 60_000}, "t")
	r.ingest("t", 0, 1)
	r.explains("no cell has two runs")
	r.ingest("t", 0, 1)
	r.ingest("t", 1, 900, 1)
	r.SetTime(time.Minute)
	r.drain()
	r.explains("each is over twice the newer ones")
	r.ingest("t", 2, 900, 1)
	r.explains("each is over twice the newer ones")
	r.ingest("t", 2, 1)
	r.explains("window 2 has 2 runs to merge, and a job starts after every 4 ingests. If no more arrive, they merge in 1m0s")
	r.SetTime(119 * time.Second)
	r.explains("they merge in 1s")
	r.SetTime(120 * time.Second)
	r.explains("A job is ready")
	job := r.start()
	r.explains("under way: 1")
	for range freeRetries {
		r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, "")
		r.explains("waits to be tried again", "A job is ready")
		job = r.start()
	}
	r.fail(job, tampv1.ReleaseCause_RELEASE_CAUSE_FAILED, "")
	r.explains("is tried again in 1s")
}

func TestEachJobOfABacklogHasWaitedSinceTheIngest(t *testing.T) {
	r := newRig(t, nil, "t")
	r.SetTime(time.Second)
	r.ingest("t", 0, ones(50)...)
	for wait := range time.Duration(5) {
		r.SetTime(time.Second + wait)
		if r.start() == nil || r.Waited() != wait {
			t.Fatalf("a job waited %v, not %v", r.Waited(), wait)
		}
	}
}

func TestWorstTablesFollowTheirBacklogs(t *testing.T) {
	var names []string
	for i := range 50 {
		names = append(names, fmt.Sprint("t", i))
	}
	r := newRig(t, &tampv1.Policy{FanIn: 2}, names...)
	for i, name := range names {
		r.ingest(name, 0, ones(1+i*37%50)...)
	}
	for job := r.start(); job != nil; job = r.start() {
		var want, got []uint64
		for _, name := range names {
			if backlog := r.catalog.Reader().Table(name).Backlog(); backlog > 0 {
				want = append(want, backlog)
			}
		}
		slices.Sort(want)
		slices.Reverse(want)
		for _, table := range r.catalog.Reader().Worst() {
			got = append(got, table.GetBacklogRuns())
		}
		if want = want[:min(len(want), 20)]; !slices.Equal(got, want) {
			t.Fatalf("the worst backlogs are %v, not %v", want, got)
		}
		r.merge(job)
	}
}

func BenchmarkStatusOfManyTables(b *testing.B) {
	for _, tables := range []int{100, 100_000} {
		var names []string
		for i := range tables {
			names = append(names, fmt.Sprint("t", i))
		}
		r := newRig(b, nil, names...)
		for _, name := range names {
			r.ingest(name, 0, ones(5)...)
		}
		b.Run(fmt.Sprint(tables), func(b *testing.B) {
			for b.Loop() {
				r.catalog.Reader().Worst()
				r.Explain(r.catalog.Reader().Table("t7"))
			}
		})
	}
}

func TestReadyWorkCountsJobsAndNotRuns(t *testing.T) {
	r := newRig(t, nil, "t")
	for window := range int64(100) {
		r.ingest("t", window, 5, 5)
	}
	r.ingest("t", 100, slices.Repeat([]uint64{7}, 35)...)
	ready := func() (jobs, bytes uint64) {
		status := &tampv1.ShardStatus{}
		r.Offers()
		r.DescribeReady(status)
		return status.GetReadyJobs(), status.GetReadyBytes()
	}
	if jobs, bytes := ready(); jobs != 3 || bytes != 210 {
		t.Errorf("%d jobs of %d bytes are ready", jobs, bytes)
	}
	r.drain()
	if jobs, _ := ready(); jobs != 0 {
		t.Errorf("%d jobs are ready once only resting runs are left", jobs)
	}
	r.SetTime(10 * time.Minute)
	// A hundred of them have 10 bytes, and one has 245.
	if jobs, bytes := ready(); jobs != 101 || bytes != 1245 {
		t.Errorf("%d jobs of %d bytes are ready once 101 cells are quiet", jobs, bytes)
	}
	r.apply(beginIngest("t")) // Any entry carries the age clock.
	r.lead()
	r.SetTime(r.now)
	if jobs, bytes := ready(); jobs != 101 || bytes != 1245 {
		t.Errorf("a new leader finds %d jobs of %d bytes", jobs, bytes)
	}
	if r.drain(); r.formats[0].ready != (workload{}) {
		t.Errorf("at rest, %+v is ready", r.formats[0].ready)
	}
}

func TestAChangeOfPolicyCountsNoWorkTwice(t *testing.T) {
	r := newRig(t, nil, "t")
	r.ingest("t", 0, ones(30)...)
	r.alterNow(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{Weight: 2}, Merge: &tampv1.Cells{}})
	r.alterNow(&tampv1.AlterTableRequest{Merge: &tampv1.Cells{}})
	r.SetTime(r.now)
	if ready := r.formats[0].ready; ready.blocks != 3 || ready.blockBytes != 30 {
		t.Errorf("three blocks count as %+v", ready)
	}
}
