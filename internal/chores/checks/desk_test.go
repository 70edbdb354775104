package checks

import (
	"fmt"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	outputBytes    = 60e6
	outputChecksum = 7
)

type rig struct {
	*testing.T
	*Desk
	clock time.Time
}

type worker struct {
	*Checker
	got []*tampv1.Check
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, clock: time.Unix(1e9, 0)}
	r.Desk = NewDesk(func() time.Time { return r.clock }, 0)
	return r
}

func (r *rig) pass(d time.Duration) { r.clock = r.clock.Add(d) }

func (r *rig) worker(tables string, slots int) *worker {
	w := &worker{}
	w.Checker = r.Offer(tables, slots, func(c *tampv1.Check) { w.got = append(w.got, c) })
	return w
}

func (r *rig) post(table string, n int) *Batch {
	outputs := make([]Output, n)
	for i := range outputs {
		outputs[i] = Output{table, &tampv1.File{Path: fmt.Sprint(table, i), Bytes: outputBytes, Checksum: new(uint32(outputChecksum))}}
	}
	return r.Post(nil, outputs)
}

func (r *rig) wantPoll(b *Batch, vouched, returned int, done bool) {
	r.Helper()
	if v, back, d := b.Poll(8); len(v) != vouched || len(back) != returned || d != done {
		r.Fatalf("%d vouched for, %d returned, done %v; want %d, %d, %v", len(v), len(back), d, vouched, returned, done)
	}
}

func (r *rig) wantChecks(w *worker, n int) {
	r.Helper()
	if len(w.got) != n {
		r.Fatalf("a worker has %d checks, want %d", len(w.got), n)
	}
}

// answer reports on the checks that the worker has now.
func (w *worker) answer(failed bool) {
	got := w.got
	w.got = nil
	for _, c := range got {
		w.Report(&tampv1.CheckResult{Id: c.Id, Bytes: outputBytes, Checksum: outputChecksum, Failed: failed})
	}
}

func TestChecksSpreadOverTheWorkersOfTheirTablesWithinTheirSlots(t *testing.T) {
	r := newRig(t)
	small, large, team := r.worker("", 2), r.worker("", 100), r.worker("team", 100)
	own := r.post("t", 4)
	r.wantChecks(small, 2)
	r.wantChecks(large, 2)
	r.post("t", 200)
	r.wantChecks(team, 0)
	r.post("team-a", 3)
	r.wantChecks(team, 3)
	small.answer(false)
	r.wantChecks(small, 2)
	r.wantChecks(large, 100)
	r.wantPoll(own, 2, 0, false)
}

func TestALateCheckGoesToAnotherWorkerToo(t *testing.T) {
	r := newRig(t)
	silent := r.worker("", 10)
	b := r.post("t", 2)
	other := r.worker("", 1)
	r.pass(10 * time.Second)
	r.wantPoll(b, 0, 0, false)
	r.wantChecks(silent, 2)
	other.answer(false)
	r.wantPoll(b, 1, 0, false)
	silent.answer(false)
	r.wantPoll(b, 1, 0, true)
}

func TestAResultAfterItsLeaseCountsForNothing(t *testing.T) {
	r := newRig(t)
	w := r.worker("", 1)
	b := r.post("t", 1)
	r.pass(time.Duration(w.got[0].LeaseMs+1) * time.Millisecond)
	w.answer(false)
	r.wantPoll(b, 0, 1, true)

	r.pass(time.Minute)
	b = r.post("t", 1)
	r.wantChecks(w, 1)
	w.Leave()
	w.answer(false)
	r.wantPoll(b, 0, 1, true)
}

func TestAResultForAnAbandonedRoundCountsForNoOther(t *testing.T) {
	r := newRig(t)
	w := r.worker("", 1)
	r.post("t", 5).Withdraw()
	b := r.post("t", 1)
	w.answer(false)
	r.wantPoll(b, 0, 0, false)
	w.answer(false)
	r.wantPoll(b, 1, 0, true)
	r.wantChecks(w, 0)
}

func TestWorkersThatComeBackTakeWhatTheCollectorHasNot(t *testing.T) {
	r := newRig(t)
	w := r.worker("", 10)
	b := r.post("t", 100)
	w.Leave()
	r.wantPoll(b, 0, 8, false)
	w = r.worker("", 100)
	r.pass(reviewEvery)
	r.wantPoll(b, 0, 0, false)
	w.answer(false)
	r.wantPoll(b, 92, 0, true)
}

func TestAWorkerThatFailsFastDoesNotUseUpTheChecks(t *testing.T) {
	r := newRig(t)
	broken, sound := r.worker("", 10), r.worker("", 10)
	b := r.post("t", 100)
	for range 10 {
		broken.answer(true)
		r.pass(time.Second)
		sound.answer(false)
	}
	r.wantPoll(b, 100, 0, true)
}

func TestAnOutputThatNoWorkerCanReadGoesBack(t *testing.T) {
	r := newRig(t)
	var workers []*worker
	for range 2 * maxLeases {
		workers = append(workers, r.worker("", 1))
	}
	b := r.post("t", 1)
	for range maxLeases {
		r.pass(reviewEvery)
		r.wantPoll(b, 0, 0, false)
		for _, w := range workers {
			w.answer(true)
		}
	}
	r.wantPoll(b, 0, 1, true)
}
