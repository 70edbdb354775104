package metrics

import (
	"maps"
	"slices"
	"strconv"

	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/server/top"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table gets series only while it has this share of some figure of its node's, and is among so many with the most.
// Without the share, a million tables of equal load would take turns at the top, and each would leave series behind.
const leastShare, tablesPerFigure = 0.01, 10

// Loads is what a node has counted of its tables' load.
type Loads struct {
	Replicas []*shard.Usage
	// Describe fills in the present state of some tables.
	Describe func([]*tampv1.TableLoad)
}

func (s sink) loads(loads Loads) {
	for _, r := range loads.Replicas {
		s := s.with("shard", strconv.Itoa(int(r.Shard)))
		s.total("commits", "Writers' commits while this node led the shard.", r.Totals.Commits)
		s.total("slot_seconds", "Workers' time on the shard's jobs while this node led it.", r.Totals.SlotSeconds)
		s.requests(r.Totals.UploadWrites, r.Totals.MergeWrites, r.Totals.Reads, func(s sink, n float64) {
			s.total("estimated_requests", "Requests to the store for writers' uploads, merges and checks while this node led the shard, estimated from the files.", n)
		})
	}
	busiest := standingOut(loads.Replicas)
	loads.Describe(busiest)
	for _, t := range busiest {
		if !t.Dropped { // A later table may have its name.
			s.with("shard", strconv.Itoa(int(t.Shard))).with("table", t.Name).table(t)
		}
	}
}

func standingOut(replicas []*shard.Usage) []*tampv1.TableLoad {
	req := &tampv1.TopRequest{Limit: tablesPerFigure}
	_ = top.Complete(req) // The defaults are valid.
	count, byName := top.NewCount(req, "", replicas), map[string]*tampv1.TableLoad{}
	for order, figure := range top.Orders {
		answer := count.Answer(order)
		for _, t := range answer.Tables {
			if figure(t.Load) > leastShare*figure(answer.Total) && t.Id > byName[t.Name].GetId() {
				byName[t.Name] = t
			}
		}
	}
	return slices.Collect(maps.Values(byName))
}

func (s sink) table(t *tampv1.TableLoad) {
	const when = " Over the last minute, and only for the busiest tables."
	l := t.Load
	s.gauge("table_commits_per_second", "Writers' commits."+when, l.CommitsPerSecond)
	s.gauge("table_ingested_bytes_per_second", "Bytes that writers committed."+when, l.IngestedBytesPerSecond)
	s.gauge("table_merged_bytes_per_second", "Bytes that workers committed."+when, l.MergedBytesPerSecond)
	s.gauge("table_busy_slots", "The slots that the table's jobs took, on average."+when, l.BusySlots)
	s.gauge("table_dollars_per_month", "What the estimated requests would cost in 30 days, at S3's list prices."+when, l.DollarsPerMonth)
	s.gauge("table_depth_runs", "The most runs in one cell, or at least so many in a large table. Only for the busiest tables.", float64(t.Depth))
	s.requests(l.UploadWritesPerSecond, l.MergeWritesPerSecond, l.ReadsPerSecond, func(s sink, n float64) {
		s.gauge("table_requests_per_second", "Estimated requests to the store."+when, n)
	})
}

func (s sink) requests(uploadWrites, mergeWrites, reads float64, emit func(sink, float64)) {
	emit(s.with("kind", "upload_write"), uploadWrites)
	emit(s.with("kind", "merge_write"), mergeWrites)
	emit(s.with("kind", "read"), reads)
}
