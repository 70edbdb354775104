package dispatch

import (
	"cmp"
	"math"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// choosyJobs are a format's waiting jobs that few workers may have, by the memory that they need. Their tables' turns
// would seldom meet such a worker, so they go to it before any other job. Some may no longer wait.
type choosyJobs struct{ *btree.BTreeG[*waitingJob] }

func newChoosyJobs() *choosyJobs {
	// Among equals the oldest is last, since they are searched from the end.
	less := func(a, b *waitingJob) bool {
		return cmp.Or(cmp.Compare(a.needsMemory, b.needsMemory), cmp.Compare(b.ID, a.ID)) < 0
	}
	return &choosyJobs{btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

func (jobs *choosyJobs) add(w *waitingJob) {
	w.among = jobs
	jobs.Set(w)
}

// stillWaits reports whether nothing has happened to a choosy job since it was noted.
func (d *Dispatcher) stillWaits(f *format, w *waitingJob) bool {
	return d.retries.scheduled(w.ID) && d.catalog.Waiting(w.ID) != nil && w.Trouble == w.trouble && w.Table.Merging() && w.Table.WorkKind() == f.name
}

// leastChoosy returns the job that needs the least memory, or nil.
func (d *Dispatcher) leastChoosy(f *format, jobs *choosyJobs) *waitingJob {
	for w, ok := jobs.Min(); ok; w, ok = jobs.Min() {
		if d.stillWaits(f, w) {
			return w
		}
		jobs.Delete(w)
	}
	return nil
}

// choosyJobFor returns a job that has waited for such a worker, or nil.
func (d *Dispatcher) choosyJobFor(f *format, by taker) *waitingJob {
	if w := d.suspectFor(f, by); w != nil {
		return w
	}
	return d.largestFor(f, f.needRoom, by)
}

// largestFor returns the job that needs the most memory, of those that a worker may have, or nil.
func (d *Dispatcher) largestFor(f *format, jobs *choosyJobs, by taker) (found *waitingJob) {
	if jobs.Len() == 0 {
		return nil
	}
	var gone []*waitingJob
	left := maxPassed
	jobs.Descend(&waitingJob{Job: &catalog.Job{}, needsMemory: cmp.Or(by.memoryBytes, math.MaxUint64)}, func(w *waitingJob) bool {
		paused := by.failing.paused(d.now, w.Table.ID())
		switch {
		case !d.stillWaits(f, w):
			gone = append(gone, w)
		case !by.serves(w.Table), w.kind&by.barred(w.Table) != 0, paused && w.kind&isFailing != 0, (paused || by.unheard) && d.now-w.since < headStart:
			d.passed = true
		default:
			found = w
		}
		left--
		return found == nil && left > 0
	})
	for _, w := range gone {
		jobs.Delete(w)
	}
	return found
}
