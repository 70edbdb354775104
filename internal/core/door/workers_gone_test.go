package door

import "testing"

func TestAWorkerThatLeavesWhileIdleIsNotListedAsBusy(t *testing.T) {
	r := newRig(t, 1)
	sessions := []*Session{r.open(1), r.open(2)}
	for _, s := range sessions {
		call := poll(1, "f")
		call.GetPoll().Worker = "w"
		r.call(s, call)
	}
	for i, s := range sessions {
		r.Close(s)
		if listed := r.Detail(r.now).GetWorkers(); len(listed) != 1-i {
			t.Errorf("with %d of its two polls cut off, the workers are %v", i+1, listed)
		}
	}
}
