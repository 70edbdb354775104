package check

import (
	"cmp"
	"slices"
	"time"
)

const defaultFullRunBytes = 1 << 30

// A merge is what the history shows of one that is done in parts.
type merge struct {
	// attempts are those at its parts, and began is when the first of them was granted.
	attempts []*lease
	began    time.Duration
	// givenUp is when a cancel or a quarantine of one of its parts may first have ended it, by that part's job.
	givenUp map[uint64]time.Duration
}

// joinMerge notes an attempt at a part of the merge with this id.
func (l *lease) joinMerge(id uint64) {
	m := l.table.merges[id]
	if m == nil {
		m = &merge{began: never}
		l.table.merges[id] = m
	}
	l.merge, l.mergeID = m, id
	m.attempts, m.began = append(m.attempts, l), min(m.began, l.granted.received)
}

// isPart reports whether an attempt's job is one of several that make up a merge. Its inputs may be parts of runs.
func (l *lease) isPart() bool { return l.merge != nil }

func (t *table) fullRunBytes() uint64 {
	return cmp.Or(t.spec.GetPolicy().GetFullRunBytes(), defaultFullRunBytes)
}

// mayNeedCuts reports whether a job may have had to wait for a worker that honours cut keys.
func (l *lease) mayNeedCuts() bool {
	full := l.table.fullRunBytes()
	return l.hasCuts || l.isPart() || slices.ContainsFunc(l.inputRuns, func(r shownRun) bool { return totalOf(r.files).bytes >= full })
}

// highestInput returns the position of a job's newest input.
func (l *lease) highestInput() uint64 { return l.inputRuns[len(l.inputRuns)-1].position }

// mayLiftOver reports whether a part may leave out a file that lies among its inputs. It may if all of those that overlap the
// file are newer, since its outputs can then go into its newest input's run.
func (l *lease) mayLiftOver(f *file) bool {
	return l.isPart() && !l.mayDropTombstones && f.place.position < l.highestInput() && !slices.ContainsFunc(l.inputRuns, func(r shownRun) bool {
		return r.position <= f.place.position && slices.ContainsFunc(r.files, func(in *file) bool { return in.overlaps(f.keyRange) })
	})
}
