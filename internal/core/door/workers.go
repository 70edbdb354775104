package door

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A worker that commits by plain calls is heard only when it polls, so it is not forgotten at once.
	forgetWorkerAfter = 10 * time.Second
	// Further workers are served, but are missing from status.
	maxWorkers = 4096
	// The largest are left out of a list that would pass this, since members must accept each other's status.
	maxListedBytes = 2 << 20
)

// A worker is what the door has seen of one worker process. Status uses it, and so does connected.go.
type worker struct {
	poll           *tampv1.PollRequest // The latest.
	heardAt        time.Duration
	idle, mostIdle uint32
	jobs           uint64
	// Its last waiting poll was cut off, so its slots are gone and not busy.
	left bool
}

func (w *worker) slots() uint32 { return max(w.poll.GetSlots(), w.mostIdle) }

// workerOf notes a poll. A session remembers its worker, so that its pings show a busy worker to be alive.
func (d *Door) workerOf(s *Session, poll *tampv1.PollRequest) *worker {
	w := s.worker
	if w == nil || w.poll.GetWorker() != poll.GetWorker() || d.now-w.heardAt > forgetWorkerAfter {
		w = d.workers[poll.GetWorker()]
		if w == nil {
			w = &worker{}
			if len(d.workers) < maxWorkers {
				d.workers[poll.GetWorker()] = w
			}
		}
		s.worker = w
	}
	w.poll, w.heardAt, w.left = poll, d.now, false
	w.idle++
	w.mostIdle = max(w.mostIdle, w.idle)
	return w
}

// hear keeps a session's worker listed. A busy one that was forgotten in a pause returns with its next poll.
func (d *Door) hear(s *Session) {
	if w := s.worker; w != nil && (w.idle > 0 || d.now-w.heardAt <= forgetWorkerAfter) {
		w.heardAt = d.now
	}
}

func (d *Door) forgetWorkers() {
	if d.now-d.forgotAt < time.Second {
		return
	}
	d.forgotAt = d.now
	maps.DeleteFunc(d.workers, func(_ string, w *worker) bool { return w.idle == 0 && d.now-w.heardAt > forgetWorkerAfter })
}

// Detail returns the door's part of a node's detail.
func (d *Door) Detail(now time.Duration) *tampv1.NodeDetail {
	detail := &tampv1.NodeDetail{CommitSeconds: d.commitTimes.Message()}
	for _, w := range d.workers {
		if w.left || now-w.heardAt > forgetWorkerAfter {
			continue
		}
		detail.Workers = append(detail.Workers, &tampv1.Worker{
			Name: w.poll.GetWorker(), Build: w.poll.GetBuild(), Formats: w.poll.GetFormats(), Tables: w.poll.GetTables(),
			Slots: w.slots(), IdleSlots: w.idle, Jobs: w.jobs,
			SilentMs: uint64((now - w.heardAt).Milliseconds()),
		})
	}
	byName := func(a, b *tampv1.Worker) int { return strings.Compare(a.GetName(), b.GetName()) }
	if detail.SizeVT() > maxListedBytes {
		slices.SortFunc(detail.GetWorkers(), func(a, b *tampv1.Worker) int { return cmp.Or(a.SizeVT()-b.SizeVT(), byName(a, b)) })
		bytes := 0
		detail.Workers = slices.DeleteFunc(detail.GetWorkers(), func(w *tampv1.Worker) bool {
			bytes += w.SizeVT()
			return bytes > maxListedBytes
		})
	}
	slices.SortFunc(detail.GetWorkers(), byName)
	return detail
}
