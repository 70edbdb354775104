package dispatch

import (
	"maps"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A slot that fails at once is always free, so a broken worker would take most jobs and spend their attempts.
// But a worker that keeps failing may be sound, and have met tables that nobody can merge. So the leader
// backs off from each pair of a worker and a table: the worker stays free for other tables, and the table
// for other workers.
//
// The backoff holds only for jobs that are failing themselves. Any other job is promised a start within a second,
// so the worker gets it once other workers have had a moment to take it first. A broken worker thus costs a job at
// most one attempt, beyond the one for each pause.
//
// Several broken workers would still spend a job's attempts between them while the sound ones are busy. So a worker that
// fails everything while others commit does not get a job split, and is not believed when it names a bad file.
// A quarantine needs more: see witnesses.go.
//
// A worker that has let a lease run out may be frozen, or poll and never read, and would hold each job for a whole lease.
// So until it commits again, other workers have that moment at every job.

const (
	// Backoff starts after this many failures in a row, of a worker in one table or in all.
	failuresInARow = 20
	firstPause     = 100 * time.Millisecond
	maxPause       = 4 * time.Second
	// During a pause, the worker leaves a table's other jobs to sound workers for this long.
	headStart = 150 * time.Millisecond
	// A worker that has not failed for this long is forgotten.
	failureMemory = time.Minute
	// One that has lost a lease is remembered for longer, since it has few chances to lose another. So is one that has committed.
	lossMemory = 10 * time.Minute
)

// failures remembers the workers that have lately failed.
type failures struct {
	workers  map[string]*failingWorker
	lostAt   map[string]time.Duration // When each last let a lease run out.
	prunedAt time.Duration
	commits  uint64 // Of all workers.
}

type failingWorker struct {
	inARow   int
	failedAt time.Duration
	// Its failures since it last committed, with those for which it blamed a file.
	sinceCommit int
	// The count of all workers' commits at the first of those.
	commitsBefore uint64
	tables        map[catalog.TableID]*pairBackoff
}

type pairBackoff struct {
	inARow       int
	pause, until time.Duration
}

func (f *failures) note(now time.Duration, worker string, table catalog.TableID, end catalog.AttemptEnd) {
	w := f.workers[worker]
	if end.Committed {
		delete(f.lostAt, worker)
		f.commits++
	}
	if end.Committed && w != nil {
		w.inARow, w.sinceCommit = 0, 0
		delete(w.tables, table)
	}
	blames := blamesFile(end.Cause)
	if !blames && !mayBeWorkersFault(end.Cause) {
		return
	}
	if w == nil {
		if f.workers == nil {
			f.workers = map[string]*failingWorker{}
		}
		w = &failingWorker{tables: map[catalog.TableID]*pairBackoff{}}
		f.workers[worker] = w
	}
	if w.sinceCommit == 0 {
		w.commitsBefore = f.commits
	}
	if w.sinceCommit, w.failedAt = w.sinceCommit+1, now; blames {
		return
	}
	pair := w.tables[table]
	if pair == nil {
		pair = &pairBackoff{}
		w.tables[table] = pair
	}
	w.inARow++
	pair.inARow++
	if max(w.inARow, pair.inARow) >= failuresInARow {
		pair.pause = min(max(2*pair.pause, firstPause), maxPause)
		pair.until = now + pair.pause
	}
}

func (f *failures) noteLoss(now time.Duration, worker string) {
	if f.lostAt == nil {
		f.lostAt = map[string]time.Duration{}
	}
	f.lostAt[worker] = now
}

func blamesFile(cause tampv1.ReleaseCause) bool {
	return cause == tampv1.ReleaseCause_RELEASE_CAUSE_BAD_INPUT || cause == tampv1.ReleaseCause_RELEASE_CAUSE_UNFIT_INPUT
}

// mayBeWorkersFault reports whether another worker might have done better. A bad input is no sign of that. A store that
// does not serve is, since it may refuse only this worker.
func mayBeWorkersFault(cause tampv1.ReleaseCause) bool {
	return cause == tampv1.ReleaseCause_RELEASE_CAUSE_FAILED || cause == tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT ||
		cause == tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN
}

// A lastCommit is that of a table's jobs, or of a format's. Its number is the count of all commits up to it.
type lastCommit struct {
	number uint64
	at     time.Duration
}

// recentCommit returns the last commit of a worker that could have a job, if that was lately.
func (d *Dispatcher) recentCommit(j *catalog.Job) (last lastCommit, ok bool) {
	t := d.table(j.Table)
	if last = t.format.lastCommit; len(t.format.queue.pools) > 0 {
		last = t.lastCommit
	}
	return last, last.number > 0 && d.now-last.at < failureMemory && !j.HasCutKeys()
}

// doubts reports whether a worker keeps failing in every table, while another that could have the job has lately committed.
// The job then waits for that one's word.
func (d *Dispatcher) doubts(worker string, j *catalog.Job) bool {
	w := d.failures.workers[worker]
	if w == nil || w.sinceCommit < failuresInARow {
		return false
	}
	last, ok := d.recentCommit(j)
	return ok && last.number > w.commitsBefore
}

// paused reports whether the worker, which may be nil, is in a pause of its backoff from a table.
func (w *failingWorker) paused(now time.Duration, table catalog.TableID) bool {
	return w != nil && w.tables[table] != nil && now < w.tables[table].until
}

// jobIsFailing reports whether a job has failed twice, or once on a worker that keeps failing its table. A lease
// that has just run out does not count, since promise 7 bounds the wait for the next.
func (f *failures) jobIsFailing(now time.Duration, j *catalog.Job) bool {
	failed := j.Trouble.GetFailures() + j.Trouble.GetOutages()
	return !j.LeaseRanOut() && (failed > 1 || (failed == 1 && f.workers[j.Worker()].paused(now, j.Table.ID())))
}

// tries starts the next pause at a grant, so that only one slot of the worker is let through in each.
func (w *failingWorker) tries(now time.Duration, table catalog.TableID) {
	if w != nil && w.tables[table] != nil {
		w.tables[table].until = now + w.tables[table].pause
	}
}

// forgetWorkers drops what is known of workers that have not been heard of for long.
func (d *Dispatcher) forgetWorkers() {
	f, now := &d.failures, d.now
	if now-f.prunedAt < failureMemory {
		return
	}
	f.prunedAt = now
	maps.DeleteFunc(f.workers, func(_ string, w *failingWorker) bool { return now-w.failedAt >= failureMemory })
	maps.DeleteFunc(f.lostAt, func(_ string, at time.Duration) bool { return now-at >= lossMemory })
	for _, format := range d.formats {
		format.forgetClaims(now)
		maps.DeleteFunc(format.witnesses, func(_ string, w *witness) bool { return now-w.at >= lossMemory })
	}
}
