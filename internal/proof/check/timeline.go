package check

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// A moment is a change to a table, or the end of a wait that began with one. It had happened by the time at.
type moment struct {
	cause stamp
	at    time.Duration
}

// advanceTo keeps the later of two moments.
func (m *moment) advanceTo(other moment) {
	if other.at > m.at {
		*m = other
	}
}

// answerOf returns the moment by which a call had taken effect.
func answerOf(call stamp) moment { return moment{call, call.received} }

// A timeline holds moments of which it is known only that each fell between two times. Add them all, and then seal it.
type timeline []timelineEntry

type timelineEntry struct {
	moment
	// from is the earliest time at which it can have happened.
	from time.Duration
	// attempt is set if the moment is that attempt's end.
	attempt *lease
	// latest is the highest at of this entry and of those before it.
	latest time.Duration
}

func (t *timeline) add(from time.Duration, m moment, attempt *lease) {
	*t = append(*t, timelineEntry{moment: m, from: from, attempt: attempt})
}

func (t timeline) seal() {
	slices.SortStableFunc(t, func(a, b timelineEntry) int { return cmp.Compare(a.from, b.from) })
	var latest time.Duration
	for i := range t {
		latest = max(latest, t[i].at)
		t[i].latest = latest
	}
}

// advance moves m on to the latest moment that can have come before a time, among the ends of the attempts that matter.
// With no filter, all moments do. It looks at no entry that is too old to move m, so its cost is that of one wait.
func (t timeline) advance(m *moment, before time.Duration, matters func(*lease) bool) {
	n := sort.Search(len(t), func(i int) bool { return t[i].from >= before })
	for i := n - 1; i >= 0 && t[i].latest > m.at; i-- {
		if matters == nil || matters(t[i].attempt) {
			m.advanceTo(t[i].moment)
		}
	}
}
