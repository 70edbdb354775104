package door

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

var longestFormats = slices.Repeat([]string{strings.Repeat("f", 256)}, 32)

func largePoll(id uint64, worker string) *tampv1.Call {
	call := poll(id, "")
	call.GetPoll().Formats, call.GetPoll().Worker = longestFormats, worker
	return call
}

func TestLargeWorkersDoNotSwellANodesStatus(t *testing.T) {
	r := newRig(t, 1)
	s, modest := r.open(1), poll(0, "f")
	modest.GetPoll().Worker = "z"
	r.call(s, modest)
	for i := range uint64(maxWorkers) {
		r.call(s, largePoll(1+i, fmt.Sprint(i)))
	}
	detail := r.Detail(r.now)
	if last := detail.GetWorkers()[len(detail.GetWorkers())-1]; detail.SizeVT() > 4<<20 || last.GetName() != "z" {
		t.Errorf("the detail has %d bytes, and ends with %q", detail.SizeVT(), last.GetName())
	}
}

func TestTheOwnerWhosePollsFillMemoryIsTheOneRefused(t *testing.T) {
	r := newRig(t, 1)
	var sessions []*Session
	for refused := false; !refused; {
		if len(sessions)*1000*8<<10 > 300<<20 {
			t.Fatalf("%d polls of 8 KiB wait", r.Waiting())
		}
		s := r.Open(r.now, uint64(2+len(sessions)), 7, func(outcomes []wire.Reply, _ bool) {
			refused = outcomes[0].Outcome.GetRefusal().GetCode() == tampv1.RefusalCode_REFUSAL_CODE_THROTTLED
		})
		sessions = append(sessions, s)
		for id := range uint64(1000) {
			r.call(s, largePoll(id, "w"))
		}
	}
	r.call(r.open(1), poll(1, "f"))
	for _, s := range sessions {
		r.Close(s)
	}
	if len(r.answers[1]) > 0 || r.Waiting() != 1 || len(r.pollBytesOf) != 1 {
		t.Errorf("another's poll got %v, and %d wait", r.answers[1], r.Waiting())
	}
}

func TestASessionKeepsFewKindsOfSlots(t *testing.T) {
	r := newRig(t, 1)
	s, lasting := r.open(1), poll(0, "f")
	lasting.GetPoll().WaitMs = 60_000
	r.call(s, lasting)
	for i := range uint64(1000) {
		r.call(s, poll(1+i, fmt.Sprint(i)))
	}
	if len(s.idle) > maxKindsOfSlots || len(r.answers[1]) != 1001-maxKindsOfSlots {
		t.Errorf("%d kinds, and %d refusals", len(s.idle), len(r.answers[1]))
	}
	if r.wait(6 * time.Second); len(s.idle) != 1 {
		t.Errorf("%d kinds remain for one poll", len(s.idle))
	}
}
