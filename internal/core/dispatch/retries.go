package dispatch

import (
	"time"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A job is retried at once this many times, and then with a delay that doubles.
	freeRetries  = 2
	firstBackoff = time.Second
	// Each worker also backs off from a store that is down, so this only has to prevent a storm.
	maxOutageBackoff = 8 * time.Second
	// A job is narrowed after this many failures, and its parts after fewer.
	maxStrikes         = 5
	maxNarrowedStrikes = 2
	quarantineRetry    = 10 * time.Minute
)

// retries holds the leader's plans for the jobs that wait.
type retries struct {
	due     map[uint64]time.Duration // A timer or a table's retry counts only if this agrees.
	timers  *btree.BTreeG[timer]
	narrows []*wire.Narrow
}

type timer struct {
	due time.Duration
	job uint64
}

func newRetries() retries {
	less := func(a, b timer) bool { return a.due < b.due || (a.due == b.due && a.job < b.job) }
	return retries{due: map[uint64]time.Duration{}, timers: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

func (r *retries) scheduled(job uint64) bool {
	_, ok := r.due[job]
	return ok
}

// Lead makes plans for the jobs that wait. Their delays start again.
func (d *Dispatcher) Lead() {
	d.leading = true
	for _, j := range d.catalog.WaitingJobs() {
		d.JobWaits(j)
	}
}

// Follow drops those plans. Every planned grant must still be settled.
func (d *Dispatcher) Follow() {
	d.leading, d.retries, d.failures = false, newRetries(), failures{}
	for _, t := range d.tables {
		t.running, t.expected = 0, 0
	}
}

// JobWaits implements catalog.Observer.
func (d *Dispatcher) JobWaits(j *catalog.Job) {
	if !d.leading {
		return
	}
	if n := narrowing(j); n != nil {
		d.retries.narrows = append(d.retries.narrows, n)
		return
	}
	due := d.now + backoff(j.Trouble)
	d.retries.due[j.ID] = due
	d.retries.timers.Set(timer{due, j.ID})
	d.wakeRetries()
}

// TakeNarrows returns the decisions to narrow jobs that were made since the last call.
func (d *Dispatcher) TakeNarrows() []*wire.Narrow {
	narrows := d.retries.narrows
	d.retries.narrows = nil
	return narrows
}

// narrowing decides whether a job has failed too often to be tried again as it is.
func narrowing(j *catalog.Job) *wire.Narrow {
	trouble := j.Trouble
	if trouble.GetQuarantined() {
		return nil
	}
	blames := trouble.GetBlames()
	for i, a := range blames {
		for _, b := range blames[:i] {
			if a.GetPath() == b.GetPath() && a.GetWorker() != b.GetWorker() {
				return &wire.Narrow{Job: j.ID, Quarantine: a.GetPosition()}
			}
		}
	}
	if strikes := trouble.GetStrikes(); strikes < maxStrikes && (!trouble.GetNarrowed() || strikes < maxNarrowedStrikes) {
		return nil
	}
	// Where no two workers name a file, halving finds the run, while the sound halves merge.
	if positions := j.Positions(); len(positions) == 1 {
		return &wire.Narrow{Job: j.ID, Quarantine: positions[0]}
	}
	return &wire.Narrow{Job: j.ID}
}

func backoff(trouble *wire.Trouble) time.Duration {
	doubling := func(n uint32) time.Duration {
		if n <= freeRetries {
			return 0
		}
		return firstBackoff << min(n-freeRetries-1, 16)
	}
	switch {
	case trouble.GetQuarantined():
		return quarantineRetry
	case trouble.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK:
		return 0
	case trouble.GetOutages() > 0:
		return min(doubling(trouble.GetOutages()), maxOutageBackoff)
	}
	return doubling(trouble.GetStrikes())
}

func (d *Dispatcher) wakeRetries() {
	for {
		next, ok := d.retries.timers.Min()
		if !ok || next.due > d.now {
			return
		}
		d.retries.timers.Delete(next)
		if due, ok := d.retries.due[next.job]; !ok || due != next.due {
			continue
		}
		if j := d.catalog.Waiting(next.job); j == nil {
			delete(d.retries.due, next.job)
		} else {
			t := d.table(j.Table)
			t.retries = append(t.retries, j.ID)
			t.format.chances++
			t.enqueue()
		}
	}
}

// dueRetry returns a job of the table that is due for another attempt, or 0.
func (d *Dispatcher) dueRetry(t *table) uint64 {
	for ; len(t.retries) > 0; t.retries = t.retries[1:] {
		job := t.retries[0]
		if due, ok := d.retries.due[job]; ok && due <= d.now {
			if t.Merging() && d.catalog.Waiting(job) != nil {
				return job
			}
			delete(d.retries.due, job)
		}
		t.format.chances--
	}
	return 0
}
