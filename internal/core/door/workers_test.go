package door

import (
	"testing"
	"time"
)

func TestAWorkerIsListedWhileItIsHeard(t *testing.T) {
	r := newRig(t, 1)
	s := r.open(1)
	first, second := poll(1, "f"), poll(2, "f")
	first.GetPoll().Worker, second.GetPoll().Worker = "w", "w"
	r.call(s, first, second)
	if w := r.Detail(r.now).GetWorkers(); len(w) != 1 || w[0].GetSlots() != 2 || w[0].GetIdleSlots() != 2 {
		t.Fatalf("with two polls waiting: %v", w)
	}
	// Its polls end, and pings alone keep it listed, as they do a worker whose slots are all busy.
	for range 30 {
		r.wait(time.Second)
		r.call(s)
	}
	if w := r.Detail(r.now).GetWorkers(); len(w) != 1 || w[0].GetSlots() != 2 || w[0].GetIdleSlots() != 0 {
		t.Fatalf("with no poll waiting: %v", w)
	}
	r.Close(s)
	r.wait(2 * forgetWorkerAfter)
	if len(r.workers) != 0 {
		t.Fatalf("a worker that has gone is remembered: %v", r.Detail(r.now))
	}
}

func TestALeavingDoorSendsItsClientsElsewhereUnasked(t *testing.T) {
	r := newRig(t, 1)
	r.report(0, 1, 0)
	r.call(r.open(1), poll(1, "f"))
	r.Leave()
	r.Advance(r.now)
	if !r.elsewhere || r.Ready(r.now) {
		t.Fatalf("elsewhere is %v, and ready is %v", r.elsewhere, r.Ready(r.now))
	}
}
