package overview

import (
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// recentMs is what the shards' own rates cover.
	recentMs = 10_000
	// A rate is steady once each busy slot has ended about this many jobs.
	steadyJobsPerSlot = 4
	longestDrain      = 30 * time.Minute
)

// slowDrain measures how fast the backlog falls while jobs are so long that the shards' rates see only a part of one.
// The readings are by time, and the last is of now. It reports false if the shards' rates are better.
func slowDrain(readings []*tampv1.Reading) (perSecond float64, ok bool) {
	now := readings[len(readings)-1]
	wanted := steadyJobsPerSlot * now.GetRunningJobs()
	if now.GetJobsPerSecond()*recentMs/1000 >= wanted {
		return 0, false
	}
	var fallen, risen, jobs float64
	var lastCommitMs uint64
	later := now
	for _, r := range slices.Backward(readings[:len(readings)-1]) {
		if r.RunningJobs == nil {
			continue
		}
		// The span runs from one commit to another, since slots that began together end together.
		committed := later.CommittedJobs - r.CommittedJobs
		if committed > 0 && jobs >= wanted || committed == 0 && r.GetRunningJobs() == 0 || now.UnixMs-r.UnixMs > uint64(longestDrain.Milliseconds()) {
			break
		}
		if committed > 0 {
			jobs, lastCommitMs = jobs+committed, max(lastCommitMs, later.UnixMs)
		}
		fall := (r.GetBacklogRuns() - r.RestingBacklogRuns) - (later.GetBacklogRuns() - later.RestingBacklogRuns)
		fallen += max(0, min(fall, later.MergedRuns-r.MergedRuns))
		if now.UnixMs-r.UnixMs <= recentMs {
			risen += max(0, -fall)
		}
		later = r
	}
	if jobs == 0 || lastCommitMs-later.UnixMs < recentMs {
		return 0, false
	}
	spanMs := float64(lastCommitMs - later.UnixMs)
	// Only the time by which jobs are overdue counts against the rate.
	usualJobMs := spanMs * now.GetRunningJobs() / jobs
	spanMs += max(0, float64(now.UnixMs-lastCommitMs)-usualJobMs)
	return 1000 * (fallen/spanMs - risen/recentMs), true
}
