package dispatch

import (
	"cmp"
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
	// A suspected run waits this long for any worker, and twice as long after each failure, up to a quarantined one's wait.
	suspectRetry    = 15 * time.Second
	quarantineRetry = 10 * time.Minute
	never           = 100 * 365 * 24 * time.Hour
)

// retries holds the leader's plans for the jobs that wait.
type retries struct {
	due    map[catalog.JobID]time.Duration // A timer or a table's retry counts only if this agrees.
	timers *btree.BTreeG[timer]
}

type timer struct {
	due time.Duration
	job catalog.JobID
}

func newRetries() retries {
	less := func(a, b timer) bool { return a.due < b.due || (a.due == b.due && a.job < b.job) }
	return retries{due: map[catalog.JobID]time.Duration{}, timers: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

func (r *retries) scheduled(job catalog.JobID) bool {
	_, ok := r.due[job]
	return ok
}

// JobWaits implements catalog.Observer.
func (d *Dispatcher) JobWaits(j *catalog.Job) {
	if j.LeaseRanOut() && j.Trouble.GetCause() != tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK {
		d.failures.noteLoss(d.now, j.Worker())
	}
	if n := d.narrowing(j); n != nil {
		d.noteFailedPurge(j)
		d.narrow(n)
		return
	}
	due := d.now + backoff(j)
	if since := j.Trouble.GetWaitsSinceMs(); since != 0 {
		due -= min(backoff(j), time.Duration(max(0, d.ageMs()-since))*time.Millisecond)
	}
	d.retries.due[j.ID] = due
	d.retries.timers.Set(timer{due, j.ID})
	d.seekWitness(j)
	d.waitForRoom(j)
	d.wakeRetries()
}

// staysUnmerged reports whether a job holds a file that does not fit its neighbours. Tried alone it could pass, and would
// then fail beside them again.
func staysUnmerged(j *catalog.Job) bool {
	return j.Trouble.GetQuarantined() && isUnfit(j)
}

func backoff(j *catalog.Job) time.Duration {
	trouble := j.Trouble
	doubling := func(n uint32) time.Duration {
		if n <= freeRetries {
			return 0
		}
		return firstBackoff << min(n-freeRetries-1, 16)
	}
	switch {
	case trouble.GetQuarantined() && trouble.GetStrikes() == 0 && j.HasPackedInput():
		// Tried alone, a sound file is copied out of its pack, which other tables' erasures may wait for.
		return min(doubling(trouble.GetOutages()), maxOutageBackoff)
	case staysUnmerged(j):
		return never
	case trouble.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM:
		return min(doubling(trouble.GetOutages()), maxOutageBackoff)
	case trouble.GetSuspected():
		return min(suspectRetry<<min(trouble.GetStrikes(), 16), quarantineRetry)
	case trouble.GetQuarantined():
		return quarantineRetry
	case trouble.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK:
		return 0
	case j.LeaseRanOut():
		return 0 // The lease has spaced its attempts, and promise 7 allows no more.
	case trouble.GetOutages() > 0:
		return min(doubling(trouble.GetOutages()), maxOutageBackoff)
	}
	return doubling(min(trouble.GetStrikes(), maxStrikes))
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
			d.addWaiting(j)
		}
	}
}

// A jobKind is a set of reasons why not every worker may have a job.
type jobKind uint8

const (
	hasCutKeys jobKind = 1 << iota
	isFailing
	deletesRows
	foldsRows
	isSlice
	jobKinds
)

// waitingJobs are a table's jobs that are due for an attempt, by kind.
type waitingJobs [jobKinds]indexedHeap[*waitingJob]

type waitingJob struct {
	*catalog.Job
	// 0 for a retry or a submitted job, which goes before any new one. For a part's first attempt it is the size
	// of its merge, so the smallest merge ends first.
	rank  uint64
	kind  jobKind
	since time.Duration
	slot  int
	// Its merge was found too large to do without cuts.
	needsCutter bool
	// Set if it waits there, and not with its table.
	among *choosyJobs
	// The job's, when it began to wait.
	trouble     *wire.Trouble
	needsMemory uint64
}

func (a *waitingJob) before(b *waitingJob) bool {
	switch {
	case a.rank != b.rank:
		return a.rank < b.rank
	case a.since != b.since:
		return a.since < b.since
	}
	return a.ID < b.ID
}

func newWaitingJobs() (jobs waitingJobs) {
	for kind := range jobs {
		jobs[kind] = indexedHeap[*waitingJob]{less: (*waitingJob).before, slot: func(j *waitingJob) *int { return &j.slot }}
	}
	return jobs
}

func (d *Dispatcher) newWaitingJob(j *catalog.Job) *waitingJob {
	w := &waitingJob{Job: j, since: d.now, trouble: j.Trouble, needsMemory: j.Trouble.GetNeedsMemoryBytes(), kind: kindOfRewrite(j)}
	if j.Merge() != nil && j.Trouble == nil {
		w.rank = j.Merge().State().GetBytes()
	}
	if j.HasCutKeys() {
		w.kind |= hasCutKeys
	}
	if d.failures.jobIsFailing(d.now, j) {
		w.kind |= isFailing
	}
	return w
}

func (d *Dispatcher) addWaiting(j *catalog.Job) {
	t, w := d.table(j.Table), d.newWaitingJob(j)
	if w.needsMemory != 0 {
		t.format.needRoom.add(w)
		return
	}
	t.waiting[w.kind].set(w)
	t.count(workload{jobs: 1, jobBytes: int64(j.Bytes())})
	t.enqueue()
}

func (t *table) removeWaiting(w *waitingJob) {
	if w.among != nil {
		w.among.Delete(w)
		return
	}
	t.waiting[w.kind].remove(w)
	t.count(workload{jobs: -1, jobBytes: -int64(w.Bytes())})
}

// firstDue returns a table's first job of a kind that is still due for an attempt, or nil.
func (d *Dispatcher) firstDue(t *table, kind jobKind) *waitingJob {
	for w := t.waiting[kind].top(); w != nil; w = t.waiting[kind].top() {
		if due, ok := d.retries.due[w.ID]; ok && due <= d.now {
			if t.Merging() && d.catalog.Waiting(w.ID) != nil {
				return w
			}
			delete(d.retries.due, w.ID)
		}
		t.removeWaiting(w)
	}
	return nil
}

// dueJob returns the waiting job that should have a table's next attempt, or nil. It leaves out the jobs that have any
// of the barred kinds.
func (d *Dispatcher) dueJob(t *table, barred jobKind) (first *waitingJob) {
	if t.ready.jobs == 0 {
		return nil
	}
	for kind := range jobKinds {
		if kind&barred != 0 {
			continue
		}
		if w := d.firstDue(t, kind); w != nil && (first == nil || w.before(first)) {
			first = w
		}
	}
	return first
}

// dueCut returns one of a table's waiting jobs that have cut keys, or nil.
func (d *Dispatcher) dueCut(t *table) *waitingJob {
	return cmp.Or(d.firstDue(t, hasCutKeys), d.firstDue(t, hasCutKeys|isFailing))
}
