package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	us = time.Microsecond
	ms = time.Millisecond
	// A run that takes more steps than this is spinning.
	maxSteps = 5_000_000
)

// A universe is one run: a clock, a source of chance, the stores, and every history of the cluster.
type universe struct {
	// linksHidden says that a history has lost to another, or that a store has hidden links for a while, or been left with no seal.
	linksHidden bool

	*rand.Rand
	now   time.Duration
	queue queue
	steps int
	err   error

	worlds []*world
	stores []*store
	// wasFull is set once any of them has been.
	wasFull bool
	// jumped is the most that jumps of monotonic clocks can have added to shard time.
	jumped time.Duration
	// looksHinderedAt is the last time at which a look at a store may have been held up, or failed.
	looksHinderedAt time.Duration
	hindrances      []hindrance
	// wrongStoreAt is the last time at which some shard's store was not, or not yet, its own.
	wrongStoreAt time.Duration
	// rebuilds are those that were sent with the right rows.
	rebuilds    []sentRebuild
	successions []*succession
	ledger
	// outputsOf holds, for each file that a job has read, the outputs of all its attempts. It spans the histories,
	// since one may delete the inputs of a job that another committed.
	outputsOf map[string][]string
	// deletedInputs has the inputs of jobs that any history has asked a store to delete.
	deletedInputs map[string]bool
	// verdicts are the checker's, of the histories that broke a promise.
	verdicts []error
	// routines holds all that were started, and running the one that has the turn, if any.
	routines []*routine
	running  *routine

	digest  *xxhash.Digest
	reached map[string]int
	trace   io.Writer
}

func newUniverse(seed uint64, trace io.Writer) *universe {
	u := &universe{Rand: rand.New(rand.NewPCG(seed, 0x74616d70)), now: ms, digest: xxhash.New(), reached: map[string]int{}, trace: trace}
	u.ledger, u.outputsOf, u.deletedInputs = newLedger(u), map[string][]string{}, map[string]bool{}
	return u
}

type step struct {
	at    time.Duration
	order int
	// in is the process that takes the step, or nil for the world itself.
	in *process
	do func()
}

type queue struct {
	steps []*step
	added int
}

func (q *queue) Len() int      { return len(q.steps) }
func (q *queue) Swap(i, j int) { q.steps[i], q.steps[j] = q.steps[j], q.steps[i] }

func (q *queue) Less(i, j int) bool {
	a, b := q.steps[i], q.steps[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (q *queue) Push(x any) {
	s, _ := x.(*step)
	q.steps = append(q.steps, s)
}

func (q *queue) Pop() any {
	s := q.steps[len(q.steps)-1]
	q.steps = q.steps[:len(q.steps)-1]
	return s
}

func (u *universe) schedule(in *process, d time.Duration, do func()) {
	u.queue.added++
	heap.Push(&u.queue, &step{u.now + d, u.queue.added, in, do})
}

func (u *universe) later(d time.Duration, do func()) { u.schedule(nil, d, do) }

func (u *universe) runUntil(end time.Duration) {
	for u.err == nil && u.queue.Len() > 0 && u.queue.steps[0].at <= end {
		s, _ := heap.Pop(&u.queue).(*step)
		u.now = s.at
		s.in.run(s.do)
		u.steps++
		if u.steps > maxSteps {
			u.fail("the run has taken %d steps, so something is spinning", u.steps)
		}
	}
	if u.err == nil {
		u.now = max(u.now, end)
	}
}

func (u *universe) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(u.Int64N(int64(hi-lo)+1))
}

func (u *universe) oneIn(n int) bool { return u.IntN(n) == 0 }

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (u *universe) reach(state string) { u.reached[state]++ }

func (u *universe) fail(format string, args ...any) {
	if u.err == nil {
		u.err = fmt.Errorf("at %v: %w", u.now, fmt.Errorf(format, args...))
	}
}

func (u *universe) logf(format string, args ...any) {
	if u.trace != nil {
		_, _ = fmt.Fprintf(u.trace, "%10.6f %s\n", u.now.Seconds(), fmt.Sprintf(format, args...))
	}
}
