package check

import (
	"slices"
	"time"
)

// A result that repeats its producer's first step, or one of so many of its latest, with other rows is no replay. It must be
// called invalid, since "duplicate" would tell its writer that those rows are saved.
const rememberedSteps = 32

func (r *result) differsFrom(other *result) bool {
	a, b := totalOf(r.files), totalOf(other.files)
	return a.rows != b.rows || a.digest.contradicts(b.digest)
}

// mayBeFalseReplay reports whether another ingest may have committed a use's step, with other rows, before its answer.
func (t *table) mayBeFalseReplay(u use) bool {
	return u.result.step.producer != "" && slices.ContainsFunc(t.sequences[u.result.step], func(rival *lease) bool {
		return rival.result.first.sent < u.received && u.result.differsFrom(rival.result)
	})
}

// sentOnlyFalseReplays reports whether every result that the lease sent before a time certainly was one.
func (l *lease) sentOnlyFalseReplays(before time.Duration) bool {
	sentBefore := func(rival *lease) bool { return rival.result.first.sent < before }
	return !slices.ContainsFunc(l.uses, func(u use) bool {
		if u.result == nil || u.sent >= before {
			return false
		}
		s := u.result.step
		original := certainOf(l.table.sequences[s])
		remembered := s.sequence == 1 || !slices.ContainsFunc(l.table.sequences[step{s.producer, s.sequence + rememberedSteps}], sentBefore)
		return original == nil || !remembered || !u.result.differsFrom(original.result)
	})
}
