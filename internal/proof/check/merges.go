package check

import (
	"cmp"
	"slices"
	"time"
)

const defaultFullRunBytes = 1 << 30

// isPart reports whether an attempt's job is one of several that make up a merge. Its inputs may be parts of runs.
func (l *lease) isPart() bool { return l.merge != 0 }

// mayNeedCuts reports whether a job may have had to wait for a worker that honours cut keys.
func (l *lease) mayNeedCuts() bool {
	full := cmp.Or(l.table.spec.GetPolicy().GetFullRunBytes(), defaultFullRunBytes)
	return l.hasCuts || l.isPart() || slices.ContainsFunc(l.inputRuns, func(r shownRun) bool { return totalOf(r.files).bytes >= full })
}

// resolveJobs works out from when each job may have been ended by an operator, and each part by whatever gives its
// whole merge up. It needs to know what every result may have committed.
func (c *Checker) resolveJobs() {
	for _, l := range c.leaseOrder {
		if l.kind == attempt {
			l.givenUp = min(l.givenUp, c.inputsTakenFrom(l))
		}
		if !l.isPart() {
			continue
		}
		for _, other := range l.table.attempts[l.inputRuns[0].cell] {
			if other.merge == l.merge && other.job != l.job {
				l.givenUp = min(l.givenUp, c.mayEndMergeFrom(other))
			}
		}
		for _, k := range l.table.cuts {
			if k.cells == nil && c.possible(k) && l.granted.sent <= k.acknowledged.received {
				l.givenUp = min(l.givenUp, k.sent)
			}
		}
		// A job that no worker is known to have got may have been a part too.
		for job, sent := range l.name.cancels {
			if !l.table.granted[job] && job != 0 {
				l.givenUp = min(l.givenUp, sent)
			}
		}
	}
}

// mayEndMergeFrom is when a part may first have been cancelled or quarantined, or never.
func (c *Checker) mayEndMergeFrom(part *lease) time.Duration {
	from := never
	if sent, ok := part.name.cancels[part.job]; ok {
		from = sent
	}
	for _, u := range part.uses {
		if u.failed {
			from = min(from, u.sent)
		}
	}
	if !part.certain && part.attempt > 1 {
		from = min(from, c.earliest(part.expiry))
	}
	return from
}
