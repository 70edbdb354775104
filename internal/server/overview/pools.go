package overview

import (
	"slices"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Pools returns the prefixes that some worker is limited to, with the caller's own if it has one. If there are any, ask the members again with them,
// since only a leader can say which pool a backlog is in.
func Pools(members []*tampv1.MemberStatus, callers string) (pools []string) {
	if callers != "" {
		pools = append(pools, callers)
	}
	for _, m := range members {
		for _, w := range m.Status.GetDetail().GetWorkers() {
			if w.Tables != "" {
				pools = append(pools, w.Tables)
			}
		}
	}
	slices.Sort(pools)
	return slices.Compact(pools)
}

// asksFor reports whether a worker asks for the jobs of a table, or of all that start with a prefix.
func asksFor(w *tampv1.Worker, format, table string) bool {
	return slices.Contains(w.Formats, format) && strings.HasPrefix(table, w.Tables)
}

// findUnserved finds the backlogs that no worker can take. They do not count as merging.
func (c *cluster) findUnserved() {
	for _, shard := range c.Shards {
		for _, backlog := range statusOf(c.ClusterStatus, shard.Leader).GetDetail().GetBacklogs() {
			serves := func(w *tampv1.Worker) bool { return !w.Blocked && asksFor(w, backlog.Format, backlog.Pool) }
			if leads(shard) && backlog.Shard == shard.Shard && !slices.ContainsFunc(c.workers, serves) {
				c.unserved = append(c.unserved, backlog)
				c.Totals.RestingBacklogRuns += backlog.Runs
			}
		}
	}
}

// unservedFormats returns those in which a job is ready that no worker can take.
func (c *cluster) unservedFormats() (formats []string) {
	for _, s := range c.Shards {
		formats = append(formats, s.ReadyFormats...)
	}
	slices.Sort(formats)
	return slices.DeleteFunc(slices.Compact(formats), func(format string) bool {
		return slices.ContainsFunc(c.workers, func(w *tampv1.Worker) bool { return !w.Blocked && slices.Contains(w.Formats, format) }) &&
			!slices.ContainsFunc(c.unserved, func(b *tampv1.Backlog) bool { return b.Ready && b.Format == format })
	})
}
