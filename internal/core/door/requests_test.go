package door

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestWhoeverFloodsALeaderWithRequestsForLeasesIsTheOneRefused(t *testing.T) {
	for holder, flood := range map[string]struct {
		next  func(i int) (owner uint64, table string)
		limit int
	}{
		`table "t"`:   {func(i int) (uint64, string) { return uint64(3 + 2*(i%16)), "t" }, maxTableRequests},
		"this client": {func(i int) (uint64, string) { return 3, fmt.Sprint("t", i) }, maxOwnerRequests},
	} {
		r := newRig(t, 1)
		r.report(0, 1, 0)
		pin := func(owner uint64, table string) {
			s := r.open(owner)
			s.owner = owner
			r.call(s, &tampv1.Call{Request: &tampv1.Call_Pin{Pin: &tampv1.PinRequest{Table: table}}})
		}
		for i := range flood.limit + 1 {
			pin(flood.next(i))
		}
		pin(1, "other")
		r.wait(sweepEvery)
		sent := r.expect(flood.limit + 1)
		if len(r.answers) != 1 || len(r.answers[3]) != 1 || !strings.Contains(r.answers[3][0].GetRefusal().GetReason(), holder) {
			t.Fatalf("%s: the answers are %v", holder, r.answers)
		}

		r.report(0, 1, 0, &wire.Outcome{Id: sent[0].id})
		pin(flood.next(0))
		r.wait(sweepEvery)
		r.expect(1)
	}
}
