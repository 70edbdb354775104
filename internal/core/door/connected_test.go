package door

import (
	"testing"
	"time"
)

func TestALeaderWithNoJobHearsOfTheSlotsThatTakeSlices(t *testing.T) {
	r := newRig(t, 1)
	r.report(0, 1, 0)
	for i, name := range []string{"first", "second"} {
		call := poll(1, "f")
		call.GetPoll().Formats, call.GetPoll().Worker, call.GetPoll().Slots = []string{"f", "f+slices"}, name, 6
		r.call(r.open(uint64(i+1)), call)
	}
	r.wait(2 * time.Second)
	if k := r.kinds; len(k) != 1 || k[0].GetFormat() != "f+slices" || k[0].GetSlots() != 12 || k[0].GetIdleSlots() != 2 {
		t.Errorf("it has heard of %v", k)
	}
}

func TestANewLeaderHearsOfTheWorkersAtOnce(t *testing.T) {
	r := newRig(t, 1)
	r.report(0, 1, 0)
	call := poll(1, "f")
	call.GetPoll().Worker = "w"
	r.call(r.open(1), call)
	r.wait(tellWorkersEvery + tellWorkersEvery/4)
	r.kinds = nil
	r.report(0, 2, 0)
	if r.Advance(r.now); len(r.kinds) != 1 {
		t.Errorf("it has heard of %v", r.kinds)
	}
}
