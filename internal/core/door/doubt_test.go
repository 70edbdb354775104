package door

import (
	"testing"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestTheRefusalOfAChangeThatWasResentIsInDoubt(t *testing.T) {
	for _, resent := range []bool{false, true} {
		r := newRig(t, 1)
		r.Report(0, 1, &wire.Report{Term: 1, Number: 1, Door: r.boot})
		alter := &wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t"}}}
		r.Receive(0, r.open(1), []Call{{Command: alter}})
		r.Advance(0)
		if resent {
			r.Report(0, 2, &wire.Report{Term: 2, Number: 1, Door: r.boot})
			r.Advance(0)
		}
		refusal := wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table has moved on")
		refusal.Id = r.sent[0].id
		r.Report(0, 1, &wire.Report{Term: 1, Number: 2, Door: r.boot, Outcomes: []*wire.Outcome{refusal}})
		r.Advance(0)
		if answers := r.answers[1]; len(answers) != 1 || answers[0].GetDoubtful() != resent {
			t.Errorf("resent: %v; the session got %v", resent, answers)
		}
	}
}
