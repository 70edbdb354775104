package node

import (
	"context"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/core/histogram"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// Detail leaves out a machine that has not answered by then.
	detailPatience = 500 * time.Millisecond
	rateWindow     = 10 * time.Second
	sampleEvery    = 500 * time.Millisecond
	// One entry may move shard time by 500 ms, and a follower applies a little after its leader.
	catchUpSlack = time.Second
)

// Detail gathers the larger part of the status, and diagnoses a table if one is named. It is nil before init.
// A part that a stuck loop does not give is left unset.
func (n *Node) Detail(ctx context.Context, table string, pools ...string) *tampv1.NodeDetail {
	m := n.member.Load()
	if m == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, detailPatience)
	defer cancel()
	fromDoor := make(chan *tampv1.NodeDetail, 1)
	m.door.mailbox.offer(func(now time.Duration) { fromDoor <- m.door.door.Detail(now) })
	hosted := m.hosted()
	parts := make([]*tampv1.NodeDetail, len(hosted))
	var asking sync.WaitGroup
	for i, h := range hosted {
		asking.Go(func() {
			if h.isLoaded() && h.call(ctx, func(now time.Duration) { parts[i] = h.shard.Detail(now, table, pools...) }) == nil {
				h.detail.Store(parts[i])
			}
		})
	}
	detail := &tampv1.NodeDetail{}
	select {
	case detail = <-fromDoor:
	case <-ctx.Done():
	}
	asking.Wait()
	for _, w := range detail.Workers {
		w.Door = m.name(m.id)
	}
	detail.BatchCommands, detail.StartDelaySeconds = new(histogram.Sizes).Message(), new(histogram.Durations).Message()
	for i, h := range hosted {
		// A sum of counters must not fall because one shard was slow to answer.
		last := h.detail.Load()
		histogram.Merge(detail.BatchCommands, last.GetBatchCommands())
		histogram.Merge(detail.StartDelaySeconds, last.GetStartDelaySeconds())
		detail.WorstTables = append(detail.WorstTables, parts[i].GetWorstTables()...)
		detail.Backlogs = append(detail.Backlogs, parts[i].GetBacklogs()...)
		detail.DeepCells = append(detail.DeepCells, parts[i].GetDeepCells()...)
		detail.HeldBackTables = append(detail.HeldBackTables, parts[i].GetHeldBackTables()...)
		if d := parts[i].GetDiagnosis(); d != nil {
			detail.Diagnosis = d
		}
	}
	return detail
}

// rates remembers a shard's recent totals, oldest first.
type rates []sample

type sample struct {
	at                    time.Duration
	shardTime             time.Duration
	jobs, merged, backlog float64
}

// measure fills in a status's rates.
func (r *rates) measure(now time.Duration, s *tampv1.ShardStatus) {
	merging := float64(s.BacklogRuns) - float64(s.RestingBacklogRuns)
	latest := sample{now, time.Duration(s.TimeMs) * time.Millisecond, float64(s.CommittedJobs), float64(s.MergedRuns), max(0, merging)}
	if s.Leader == 0 && len(*r) == 0 || s.Replaying {
		*r = nil // Replaying a log is no rate.
		return
	}
	// Nor is catching up with one, which shows as shard time passing faster than the clock.
	if n := len(*r); n > 0 && latest.shardTime-(*r)[n-1].shardTime > now-(*r)[n-1].at+catchUpSlack {
		*r = nil
	}
	if n := len(*r); n == 0 || now-(*r)[n-1].at >= sampleEvery {
		*r = append(*r, latest)
	}
	for len(*r) > 1 && now-(*r)[1].at >= rateWindow {
		*r = (*r)[1:]
	}
	if oldest := (*r)[0]; now-oldest.at >= sampleEvery {
		seconds := (now - oldest.at).Seconds()
		// Runs also leave the backlog when they are dropped, paused or set apart.
		fall := min(oldest.backlog-latest.backlog, max(0, latest.merged-oldest.merged))
		s.JobsPerSecond, s.DrainPerSecond = max(0, latest.jobs-oldest.jobs)/seconds, fall/seconds
	}
}
