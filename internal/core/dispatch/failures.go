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

const (
	// Backoff starts after this many failures in a row, of a worker in one table or in all.
	failuresInARow = 20
	firstPause     = 100 * time.Millisecond
	maxPause       = 4 * time.Second
	// A worker that has not failed for this long is forgotten.
	failureMemory = time.Minute
)

// failures remembers the workers that have lately failed.
type failures struct {
	workers  map[string]*failingWorker
	prunedAt time.Duration
}

type failingWorker struct {
	inARow   int
	failedAt time.Duration
	tables   map[catalog.TableID]*pairBackoff
}

type pairBackoff struct {
	inARow       int
	pause, until time.Duration
}

func (f *failures) note(now time.Duration, worker string, table catalog.TableID, end catalog.AttemptEnd) {
	w := f.workers[worker]
	if end.Committed && w != nil {
		w.inARow = 0
		delete(w.tables, table)
	}
	// A bad input is no sign of a broken worker, and a worker backs off from a store by itself.
	if end.Cause != tampv1.ReleaseCause_RELEASE_CAUSE_FAILED && end.Cause != tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT {
		return
	}
	if w == nil {
		if f.workers == nil {
			f.workers = map[string]*failingWorker{}
		}
		w = &failingWorker{tables: map[catalog.TableID]*pairBackoff{}}
		f.workers[worker] = w
	}
	pair := w.tables[table]
	if pair == nil {
		pair = &pairBackoff{}
		w.tables[table] = pair
	}
	w.inARow, w.failedAt = w.inARow+1, now
	pair.inARow++
	if max(w.inARow, pair.inARow) >= failuresInARow {
		pair.pause = min(max(2*pair.pause, firstPause), maxPause)
		pair.until = now + pair.pause
	}
}

// mayTry reports whether the worker, which may be nil, may have a job of a table now.
func (w *failingWorker) mayTry(now time.Duration, table catalog.TableID) bool {
	return w == nil || w.tables[table] == nil || now >= w.tables[table].until
}

// tries starts the next pause at a grant, so that only one slot of the worker is let through in each.
func (w *failingWorker) tries(now time.Duration, table catalog.TableID) {
	if w != nil && w.tables[table] != nil {
		w.tables[table].until = now + w.tables[table].pause
	}
}

func (f *failures) prune(now time.Duration) {
	if now-f.prunedAt >= failureMemory {
		f.prunedAt = now
		maps.DeleteFunc(f.workers, func(_ string, w *failingWorker) bool { return now-w.failedAt >= failureMemory })
	}
}
