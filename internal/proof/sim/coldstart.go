package sim

import (
	"fmt"
	"slices"
	"time"
)

// coldStartPause is how long a shard deletes nothing after a cold start.
const coldStartPause = time.Minute

// awaitColdStarts lets that pause run out. Merging gets no more time for it.
func (w *world) awaitColdStarts() {
	paused := func(g *group) bool {
		leader := w.leaderOf(g)
		return leader != nil && !leader.shard.Catalog().Chain().IsSettled(leader.shard.Catalog().Chain().GetEpoch().GetLink())
	}
	// The pause begins with a shard's first entry, so it is timed from when every shard has a leader.
	w.await(resumeWithin, func() string {
		// A leader that is new, or whose disk has stalled, may not yet have logged that its start was cold.
		unsettled := func(g *group) bool {
			leader := w.leaderOf(g)
			return leader == nil || w.now < leader.electedAt+500*ms
		}
		stalled := slices.ContainsFunc(w.nodes, func(n *node) bool { return w.now < n.stalledUntil+500*ms })
		if stalled || slices.ContainsFunc(w.groups, unsettled) {
			return "a shard lacks a leader"
		}
		return ""
	})
	if !slices.ContainsFunc(w.groups, paused) {
		return
	}
	w.reach("cold start")
	began := w.now
	// The pause is in shard time, which stands still while a disk does.
	for _, n := range w.nodes {
		began = max(began, n.stalledUntil)
	}
	w.awaitMerging(func() string {
		for _, g := range w.groups {
			leader := w.leaderOf(g)
			if leader == nil {
				return fmt.Sprintf("shard %d lacks a leader", g.id)
			}
			if s := leader.shard.Status(); s.GetOpenLeases()+s.GetRunningJobs()+s.GetWaitingJobs()+s.GetBacklogRuns() > 0 {
				return fmt.Sprintf("shard %d still has leases, jobs or runs to merge", g.id)
			}
		}
		return ""
	})
	w.await(began+coldStartPause+time.Second-w.now, func() string {
		if slices.ContainsFunc(w.groups, paused) {
			return "deleting is still paused after a cold start"
		}
		return ""
	})
}
