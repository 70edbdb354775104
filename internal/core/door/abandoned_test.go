package door

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (r *rig) sendResult(session uint64, result string) *Session {
	s := r.open(session)
	r.Receive(r.now, s, []Call{{ID: session, Result: result}})
	r.Advance(r.now)
	return s
}

// giveUp closes a session, beside a leader that goes on reporting and answers nothing.
func (r *rig) giveUp(s *Session) {
	r.Close(s)
	r.wait(sweepEvery)
	r.report(0, 1, 0)
}

func TestARepeatedResultWaitsForTheCopyThatTheLeaderHas(t *testing.T) {
	r := newRig(t, 1)
	r.report(0, 1, 0)
	for range 10 {
		r.giveUp(r.sendResult(1, "result"))
	}
	r.sendResult(2, "result")
	r.report(0, 1, 0, &wire.Outcome{Id: r.expect(1)[0].id, Verdict: &tampv1.Verdict{Version: 7}})
	if got := r.answers[2]; len(got) != 1 || got[0].GetId() != 2 || got[0].GetVerdict().GetVersion() != 7 {
		t.Fatalf("the repeat heard %v", got)
	}
	// Only what somebody still waits for goes to the next leader.
	r.giveUp(r.sendResult(3, "repeated"))
	r.giveUp(r.sendResult(3, "forgotten"))
	r.sendResult(4, "repeated")
	r.expect(2)
	if r.report(0, 2, 0); r.expect(1)[0].command.GetResult() != "repeated" || r.links[0].abandonedBytes+len(r.links[0].abandoned) != 0 {
		t.Errorf("the door remembers %v", r.links[0].abandoned)
	}
}

func TestASlowLeaderIsGivenBoundedBytesThatNobodyWaitsFor(t *testing.T) {
	const most = 8
	r, large := newRig(t, 1), strings.Repeat("x", maxAbandonedBytes/most)
	r.report(0, 1, 0)
	for i := range 2 * most {
		r.giveUp(r.sendResult(1, fmt.Sprint(i, large)))
	}
	r.sendResult(2, large)
	if r.sendResult(3, "small"); len(r.sent) != most+1 {
		t.Fatalf("the door sent %d results", len(r.sent))
	}
	r.report(0, 1, 0, &wire.Outcome{Id: r.expect(most + 1)[0].id})
	r.wait(sweepEvery)
	r.expect(1)
}
