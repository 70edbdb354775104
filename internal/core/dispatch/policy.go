package dispatch

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A stretch whose end is out of sight may be the table's whole backlog. A guess that is too low costs
// a log entry for each tripling, and one that is too high costs only claims that find no job.
const maxGuessedJobs = 512

// pressureRuns is how long a stretch may grow before it is merged even though no sizes are similar.
// It leaves room for the tiers of sizes, which are more at a small fan-in, and bounds how far a hint is examined.
func pressureRuns(fanIn int) int { return max(4*fanIn, 160/fanIn) }

// pressed reports whether the table's writers are being held back, so that no merge should wait.
func pressed(t *catalog.Table) bool { return t.Backlog() > t.Spec().GetPolicy().GetMaxBacklogRuns() }

// examine returns a job from a hint's stretch. If there is none, it drops the hint or lets it rest.
func (d *Dispatcher) examine(t *table, h hint) (choice, bool) {
	fanIn := int(t.Spec().GetPolicy().GetFanIn())
	d.runs = t.Around(h.Span(), pressureRuns(fanIn), d.runs)
	stretch := t.freeAround(d.runs, h.Position)
	if len(stretch) < 2 || t.Spec().GetPolicy().GetOwnPlanner() {
		t.removeFresh(h.Position)
		return choice{}, false
	}
	first, n := choose(stretch, fanIn, h.quiet || pressed(t.Table) || t.Forced(stretch[1].Place))
	if n == 0 {
		d.rest(t, h, stretch)
		return choice{}, false
	}
	c := choice{hint: h, inputs: stretch[first : first+n], alike: len(stretch) / fanIn}
	if len(stretch) >= pressureRuns(fanIn) {
		c.alike = int(min(t.Backlog()/uint64(fanIn), maxGuessedJobs))
	}
	if first+n < len(stretch) {
		c.beyond = &stretch[first+n]
	}
	return c, true
}

// freeAround returns the adjacent runs that are mergeable and in no job, around a position.
func (t *table) freeAround(runs []catalog.Run, position uint64) []catalog.Run {
	at := 0
	for at < len(runs) && runs[at].Position != position {
		at++
	}
	free := func(i int) bool {
		return 0 <= i && i < len(runs) && free(t.Table, &runs[i]) && !t.tentative.Has(runs[i].Position)
	}
	if !free(at) {
		return nil
	}
	first, last := at, at
	for free(first - 1) {
		first--
	}
	for free(last + 1) {
		last++
	}
	return runs[first : last+1]
}

// choose picks adjacent inputs from a stretch: the oldest fanIn of similar size or, if the stretch
// is long or must not wait, the most similar that there are. It returns n = 0 to wait.
func choose(stretch []catalog.Run, fanIn int, urgent bool) (first, n int) {
	n = min(fanIn, len(stretch))
	// Sizes are similar if none is over three times the mean. Each rewrite then makes a byte's run
	// several times larger, or half as large again at the smallest fan-ins, so rewrites are few.
	similar := min(3/float64(fanIn), 2.0/3)
	best := math.Inf(1)
	for i := 0; i+n <= len(stretch); i++ {
		var sum, largest uint64
		for k := i; k < i+n; k++ {
			sum, largest = sum+stretch[k].Bytes, max(largest, stretch[k].Bytes)
		}
		share := float64(largest) / float64(sum)
		if n == fanIn && share <= similar {
			return i, n
		}
		if share < best {
			first, best = i, share
		}
	}
	if urgent || len(stretch) >= pressureRuns(fanIn) {
		return first, n
	}
	return 0, 0
}
