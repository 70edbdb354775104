package overview

import (
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// readingOf compares an overview with the one before it, which may be nil.
func readingOf(before, now *tampv1.ClusterStatus, elapsed time.Duration) *tampv1.Reading {
	r := &tampv1.Reading{
		Standing:          standingOf(now),
		CommitSeconds:     spreadOf(before, now, (*tampv1.NodeDetail).GetCommitSeconds),
		StartDelaySeconds: spreadOf(before, now, (*tampv1.NodeDetail).GetStartDelaySeconds),
		BatchCommands:     spreadOf(before, now, (*tampv1.NodeDetail).GetBatchCommands),
	}
	if !whole(now) {
		return r
	}
	t := now.Totals
	r.BacklogRuns, r.RestingBacklogRuns = new(float64(t.BacklogRuns)), float64(t.RestingBacklogRuns)
	r.JobsPerSecond, r.CommittedJobs, r.MergedRuns = new(t.JobsPerSecond), float64(t.CommittedJobs), float64(t.MergedRuns)
	if now.UncountedShards == 0 {
		r.DrainPerSecond, r.RunningJobs = new(t.DrainPerSecond), new(float64(t.RunningJobs))
	}
	if old := before.GetTotals(); whole(before) && elapsed > 0 && t.IngestedBytes >= old.IngestedBytes && t.MergedBytes >= old.MergedBytes {
		r.IngestedBytesPerSecond = new(float64(t.IngestedBytes-old.IngestedBytes) / elapsed.Seconds())
		r.MergedBytesPerSecond = new(float64(t.MergedBytes-old.MergedBytes) / elapsed.Seconds())
	}
	return r
}

// whole reports whether totals cover every shard as it is now. Others would look like a sudden drain, and then a burst.
func whole(cluster *tampv1.ClusterStatus) bool { return cluster != nil && cluster.UnknownShards == 0 }

func standingOf(cluster *tampv1.ClusterStatus) *tampv1.Standing {
	s := &tampv1.Standing{Ready: cluster.Ready, Partial: cluster.UncountedShards > 0, Leaders: make([]uint64, cluster.Genesis.GetShards())}
	for _, warning := range cluster.Warnings[:min(len(cluster.Warnings), warningsKept)] {
		if len(warning) > warningBytesKept {
			warning = strings.ToValidUTF8(warning[:warningBytesKept], "") + "…"
		}
		s.Warnings = append(s.Warnings, warning)
	}
	for _, member := range cluster.Placement.GetMembers() {
		s.StartedUnixMs = append(s.StartedUnixMs, statusOf(cluster, member.Id).GetStartedUnixMs())
	}
	for _, shard := range cluster.Shards {
		if leads(shard) {
			s.Leaders[shard.Shard] = shard.Leader
		}
	}
	return s
}

// spreadOf sums up what all the members counted between two overviews. Each counts from the start of its own
// process, so one that restarted, or that missed either overview, is left out.
func spreadOf(before, now *tampv1.ClusterStatus, of func(*tampv1.NodeDetail) *tampv1.Histogram) *tampv1.Spread {
	var bounds, counts []float64
	var count, sum float64
	for _, member := range before.GetMembers() {
		old, latest := of(member.Status.GetDetail()), of(statusOf(now, member.Id).GetDetail())
		if old == nil || len(latest.GetCounts()) != len(old.Counts) || member.Status.StartedUnixMs != statusOf(now, member.Id).GetStartedUnixMs() {
			continue
		}
		if counts == nil {
			bounds, counts = latest.Bounds, make([]float64, len(latest.Counts))
		}
		for bucket := range min(len(counts), len(old.Counts)) {
			added := max(0, float64(latest.Counts[bucket])-float64(old.Counts[bucket]))
			counts[bucket], count = counts[bucket]+added, count+added
		}
		sum += latest.Sum - old.Sum
	}
	if count == 0 {
		return nil
	}
	return &tampv1.Spread{P50: quantile(bounds, counts, 0.5*count), P99: quantile(bounds, counts, 0.99*count), Mean: sum / count, Count: count}
}

// quantile returns the value of a rank. It takes values to be spread evenly within a bucket, as Prometheus does.
func quantile(bounds, counts []float64, rank float64) float64 {
	low := 0.0
	for bucket, high := range bounds {
		if counts[bucket] > 0 && rank <= counts[bucket] {
			return low + (high-low)*rank/counts[bucket]
		}
		low, rank = high, rank-counts[bucket]
	}
	return low
}
