package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// addJobs makes a table in which so many jobs are ready.
func addJobs(t *testing.T, n *servertest.Node, table, format string, jobs int) {
	t.Helper()
	if _, err := n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: table, Format: format, Policy: &tampv1.Policy{FanIn: 2}}}); err != nil {
		t.Fatal(err)
	}
	lease, err := n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: table})
	if err != nil {
		t.Fatal(err)
	}
	commit := &tampv1.CommitRequest{Token: lease.Token}
	for i := range 2 * jobs {
		commit.Runs = append(commit.Runs, &tampv1.Run{Window: int64(i / 2), Files: []*tampv1.File{{Path: fmt.Sprint(lease.Prefix, i), Bytes: 1, Rows: 1}}})
	}
	if _, err := n.Commit(t.Context(), commit); err != nil {
		t.Fatal(err)
	}
}

func awaitOverview(t *testing.T, n *servertest.Node, what string, holds func(*tampv1.ClusterStatus) bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		cluster, err := n.Overview(t.Context(), &tampv1.OverviewRequest{})
		if err == nil && holds(cluster) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waited for %s: %v, %q, %v", what, cluster.GetTotals(), cluster.GetWarnings(), err)
		}
	}
}

func TestABacklogThatNoWorkerCanTakeIsWarnedOfAndNotMerging(t *testing.T) {
	t.Parallel()
	n := servertest.Start(t, 3, 3, 3, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	addJobs(t, n, "ads/clicks", "f", 5)
	addJobs(t, n, "billing/bills", "f", 7)
	addJobs(t, n, "ads/other", "g", 11)
	if _, err := n.Poll(t.Context(), &tampv1.PollRequest{Formats: []string{"f"}, Worker: "w", Tables: "ads/", WaitMs: 60_000}); err != nil {
		t.Fatal(err)
	}
	awaitOverview(t, n, "the tables with no worker", func(c *tampv1.ClusterStatus) bool {
		warns := slices.ContainsFunc(c.Warnings, func(w string) bool { return strings.HasPrefix(w, `Jobs of the format "f" are ready, and no worker`) })
		return c.WorkerCount == 1 && warns && c.Totals.BacklogRuns == 23 && c.Totals.RestingBacklogRuns == 18
	})
}

func TestSizesAreUnknownWithoutALeader(t *testing.T) {
	t.Parallel()
	nodes := servertest.Start(t, 3, 2, 3, nil)
	addJobs(t, nodes[0], "t", "f", 1)
	awaitOverview(t, nodes[0], "the size", func(c *tampv1.ClusterStatus) bool { return c.UncountedShards == 0 && c.Totals.Bytes == 2 })
	nodes[1].Stop()
	nodes[2].Stop()
	awaitOverview(t, nodes[0], "no size", func(c *tampv1.ClusterStatus) bool {
		return c.UncountedShards == 2 && c.UnknownShards == 0 && c.Totals.Files == 2
	})
}

func TestAQuarantinedJobIsListedBeforeManyThatFailed(t *testing.T) {
	t.Parallel()
	n := servertest.Start(t, 1, 2, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	inShard := func(prefix string, shard uint32) string {
		for rules.ShardOf(prefix, 2) != shard {
			prefix += "x"
		}
		return prefix
	}
	poll := func(format, worker string) *tampv1.Lease {
		lease, err := n.Poll(t.Context(), &tampv1.PollRequest{Formats: []string{format}, Worker: worker, WaitMs: 60_000})
		if err != nil {
			t.Fatal(err)
		}
		return lease
	}
	release := func(req *tampv1.ReleaseRequest) {
		if _, err := n.Release(t.Context(), req); err != nil {
			t.Fatal(err)
		}
	}
	var failing []*tampv1.Lease
	for shard := range uint32(2) {
		addJobs(t, n, inShard("many", shard), "f", 5)
	}
	for range 10 {
		failing = append(failing, poll("f", "w"))
	}
	for _, lease := range failing {
		release(&tampv1.ReleaseRequest{Token: lease.Token, Cause: tampv1.ReleaseCause_RELEASE_CAUSE_FAILED})
	}
	addJobs(t, n, inShard("bad", 1), "g", 1)
	for _, worker := range []string{"a", "b"} {
		lease := poll("g", worker)
		release(&tampv1.ReleaseRequest{Token: lease.Token, Cause: tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT, BadPath: lease.Job.Inputs[0].Files[0].Path})
	}
	awaitOverview(t, n, "a quarantine", func(c *tampv1.ClusterStatus) bool { return c.Totals.QuarantinedRuns == 1 })
	list, err := n.ListJobs(t.Context(), &tampv1.ListJobsRequest{Failing: true, Limit: 3})
	if err != nil || len(list.Jobs) != 3 || !list.More || list.Jobs[0].State != tampv1.JobState_JOB_STATE_QUARANTINED {
		t.Fatalf("got %v, %v", list, err)
	}
}
