package catalog

import (
	"errors"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/proof/known"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestKnownBugARetryAfterTheVerdictMemoryDoesNotLearnItsOutcome(t *testing.T) {
	c := New(0, 1, &tampv1.Settings{DeleteDelayMs: 1000, VerdictMemoryMs: 10_000})
	churn(t, c, 1)
	o := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
	token := o.GetLease().GetToken()
	file := &tampv1.File{Path: rules.Prefix(o.GetRoot(), TableID(o.GetTableId()), token) + "a", Bytes: 1, Rows: 1}
	send := func() tampv1.VerdictKind {
		result := rules.ResultOf(&tampv1.CommitRequest{Token: token, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}})
		return c.Apply(&wire.Entry{Commands: []*wire.Command{{Op: &wire.Command_Result{Result: result}}}})[0].GetVerdict().GetKind()
	}
	if first := send(); first != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatal(first)
	}
	churn(t, c, 3000)
	emptyTable(c)
	c.Apply(&wire.Entry{TimeMs: c.state.timeMs + 11_000})
	var wrong error
	if retry := send(); retry == tampv1.VerdictKind_VERDICT_KIND_TOO_OLD {
		wrong = errors.New("the retry of a committed result hears that it is too old to know")
	} else if retry != tampv1.VerdictKind_VERDICT_KIND_ALREADY_COMMITTED {
		t.Fatal(retry)
	}
	known.Bug(t, wrong)
}
