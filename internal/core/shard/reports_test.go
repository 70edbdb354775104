package shard

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheJobsOfLargeDeletionsMakeSmallReports(t *testing.T) {
	var filters []*tampv1.RowFilter
	for through := range uint64(5) {
		filters = append(filters, &tampv1.RowFilter{Through: through, Condition: &tampv1.Condition{Edges: [][]byte{make([]byte, 250<<10)}}})
	}
	// An earlier release's door gets each job's own filters, in reports that are bounded all the same.
	for shares, mostBytes := range map[bool]int{true: 2 << 20, false: 1 << 30} {
		var replies []wire.Reply
		for id := range uint64(600) {
			job := &tampv1.Job{Rewrite: &tampv1.Rewrite{Deletes: slices.Clone(filters[id%5:])}}
			replies = append(replies, (&wire.Outcome{Lease: &tampv1.Lease{Job: job}}).Reply(id))
		}
		link, sent, jobs := &doorLink{sharesFilters: shares}, 0, 0
		for len(replies) > 0 {
			report := &wire.Report{}
			replies = link.fill(report, replies)
			if sent += report.SizeVT(); report.SizeVT() > 3<<20 {
				t.Fatalf("a report has %d bytes", report.SizeVT())
			}
			if shares && !report.RestoreFilters() {
				t.Fatal("a report lacks a filter")
			}
			for _, o := range report.Outcomes {
				if jobs++; !slices.Equal(o.Lease.Job.Rewrite.Deletes, filters[o.Id%5:]) {
					t.Fatalf("job %d has other filters", o.Id)
				}
			}
		}
		if jobs != 600 || sent > mostBytes {
			t.Errorf("%d jobs took %d bytes", jobs, sent)
		}
	}
}
