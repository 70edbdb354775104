package door

import (
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestOnlyAStarvedDoorSendsWithoutWaitingForItsBeat(t *testing.T) {
	const commits = 20
	r := newRig(t, 1)
	s, id := r.open(1), uint64(0)
	for _, turn := range []struct {
		gap    time.Duration
		atOnce int
	}{{25 * time.Millisecond, 0}, {280 * time.Millisecond, commits}, {25 * time.Millisecond, 0}} {
		r.Tick(r.now + turn.gap)
		r.report(0, 1, 0)
		var calls []*tampv1.Call
		for range commits {
			id++
			calls = append(calls, &tampv1.Call{Id: id, Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: &tampv1.Token{}}}})
		}
		r.call(s, calls...)
		r.expect(turn.atOnce)
		r.Advance(r.now + 10*time.Millisecond)
		r.expect(commits - turn.atOnce)
	}
}
