package check

import (
	"maps"
	"slices"
)

// A result that repeats a producer's step with other rows, or in other cells, is no replay. However old the step is, it must
// not be called a duplicate, which would tell its writer that those rows are saved.
func (r *result) differsFrom(other *result) bool {
	a, b := totalOf(r.files), totalOf(other.files)
	return a.rows != b.rows || a.digest.contradicts(b.digest) || !maps.Equal(r.rowsByCell(), other.rowsByCell()) || (r.swap == nil) != (other.swap == nil)
}

func (r *result) rowsByCell() map[cellKey]uint64 {
	rows := map[cellKey]uint64{}
	for i, run := range r.runs {
		rows[*r.cells[i]] += totalOf(run.files).rows
	}
	return rows
}

// mayBeFalseReplay reports whether another ingest may have committed a use's step, with other rows, before its answer.
func (t *table) mayBeFalseReplay(u use) bool {
	return u.result.step.producer != "" && slices.ContainsFunc(t.sequences[u.result.step], func(rival *lease) bool {
		return rival.result.first.sent < u.received && u.result.differsFrom(rival.result)
	})
}

// answersOnlyFalseReplays reports whether every result that a use's answer may speak of certainly was one.
func (l *lease) answersOnlyFalseReplays(answered use) bool {
	return !slices.ContainsFunc(l.judgedBy(answered), func(r *result) bool {
		original := certainOf(l.table.sequences[r.step])
		return original == nil || !r.differsFrom(original.result)
	})
}

// judgedBy returns the results that a use's answer may speak of: a commit's own, or else any that was sent before it.
func (l *lease) judgedBy(answered use) (results []*result) {
	if answered.result != nil {
		return []*result{answered.result}
	}
	for _, u := range l.uses {
		if u.result != nil && u.sent < answered.received {
			results = append(results, u.result)
		}
	}
	return results
}
