package check

import (
	"maps"
	"slices"
)

// A repeat of a producer's first step, or of one of so many of its latest, is compared with the original.
const rememberedSteps = 32

// A result that repeats a producer's step with other rows, or in other cells, is no replay. However old the step is, it must
// not be called a duplicate, which would tell its writer that those rows are saved.
func (r *result) differsFrom(other *result) bool {
	a, b := totalOf(r.files), totalOf(other.files)
	return a.rows != b.rows || a.digest.contradicts(b.digest) || !maps.Equal(r.rowsByCell(), other.rowsByCell()) || (r.swap == nil) != (other.swap == nil)
}

// isSameAs reports whether two results surely add the same rows, run by run, and replace nothing.
func (r *result) isSameAs(other *result) bool {
	return r.swap == nil && other.swap == nil && slices.Equal(r.cells, other.cells) && slices.EqualFunc(r.runs, other.runs, func(x, y *run) bool {
		a, b := totalOf(x.files), totalOf(y.files)
		return (a.digest.set || a.columnDigest.set) && a.rows == b.rows && a.digest == b.digest && a.columnDigest == b.columnDigest
	})
}

// answersOnlyComparable reports whether every result that a use's answer may speak of was surely a duplicate or invalid.
func (c *Checker) answersOnlyComparable(l *lease, answered use) bool {
	t := l.table
	return !slices.ContainsFunc(l.judgedBy(answered), func(r *result) bool {
		original := certainOf(t.originalsOf(r))
		if original == nil || t.mayHaveForgotten(r, answered) || c.mayHaveRemovedFileBetween(original, answered) || t.mayHaveBadFileWith(r, answered) {
			return true
		}
		return !r.isSameAs(original.result) && (!r.differsFrom(original.result) || t.mayHaveExpired(r, answered.received))
	})
}

// mayHaveRemovedFileBetween reports whether an operator may have removed a file of a commit's table between that commit and an answer.
// The file may have had its rows, so a replay must then not be told that they are saved.
func (c *Checker) mayHaveRemovedFileBetween(original *lease, answered use) bool {
	return slices.ContainsFunc(original.table.cuts, func(k *cut) bool {
		return k.cells == nil && c.possible(k) && k.sent <= answered.received && k.acknowledged.received >= original.result.first.sent
	})
}

// mayHaveBadFileWith reports whether a replay's rows may have been only in a file that a worker had blamed before an answer.
func (t *table) mayHaveBadFileWith(r *result, answered use) bool {
	hadMerged := func(l *lease) bool {
		return l.slice == nil && !l.leavesInputs() && l.acknowledged.answered() && l.acknowledged.received < r.first.sent
	}
	for i, cell := range r.cells {
		for _, l := range t.attempts[cell] {
			for _, f := range l.inputs {
				blames := func(u use) bool { return u.badPath == f.object.path && u.sent <= answered.received }
				overlaps := func(own *file) bool { return own.overlaps(f.keyRange) }
				if slices.ContainsFunc(l.uses, blames) && slices.ContainsFunc(r.runs[i].files, overlaps) && !slices.ContainsFunc(f.takers, hadMerged) {
					return true
				}
			}
		}
	}
	return false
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
	return u.result.step.producer != "" && slices.ContainsFunc(t.originalsOf(u.result), func(rival *lease) bool {
		return rival.result.first.sent < u.received && u.result.differsFrom(rival.result)
	})
}

// answersOnlyFalseReplays reports whether every result that a use's answer may speak of certainly was one.
func (l *lease) answersOnlyFalseReplays(answered use) bool {
	return !slices.ContainsFunc(l.judgedBy(answered), func(r *result) bool {
		if r.hasOffsets && len(l.table.originalsOf(r)) == 0 {
			return false // No commit had these very offsets.
		}
		original := certainOf(l.table.originalsOf(r))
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
