package dispatch

import (
	"slices"
	"strings"
	"time"
)

// A pool is the workers that take only the tables with some prefix. Those tables share the pool's slots among
// themselves, so each pool has a clock of its own. With one clock, a table that joined a small pool just after
// a large one had moved it would wait until the small pool's other tables had caught up.

// Beyond this many, the pool that was first seen is forgotten. That costs its tables only some fairness.
const maxPools = 256

type pool struct {
	tables string
	clock  time.Duration
}

// first returns the next table to be served among those with a prefix, or nil.
func (q *queue) first(prefix string) (first *table) {
	if prefix == "" {
		return q.top()
	}
	for _, t := range q.items {
		if (first == nil || q.less(t, first)) && strings.HasPrefix(t.Spec().GetName(), prefix) {
			first = t
		}
	}
	return first
}

// clockFor returns the tag at which an idle table joins the queue.
func (q *queue) clockFor(t *table) time.Duration {
	clock := q.clock
	for _, p := range q.pools {
		if p.clock > clock && strings.HasPrefix(t.Spec().GetName(), p.tables) {
			clock = p.clock
		}
	}
	return clock
}

// setClock notes how far a table that starts a job has come, for the workers with some prefix. A clock never goes
// back, or each idle table that joined behind it would give the next more credit.
func (q *queue) setClock(prefix string, tag time.Duration) {
	if prefix == "" {
		q.clock = max(q.clock, tag)
		return
	}
	if i := slices.IndexFunc(q.pools, func(p pool) bool { return p.tables == prefix }); i >= 0 {
		q.pools[i].clock = max(q.pools[i].clock, tag)
		return
	}
	q.pools = append(q.pools[max(0, len(q.pools)+1-maxPools):], pool{prefix, tag})
}
