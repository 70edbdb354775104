package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestABatchCarriesOutOnlyWhatItsAnswerHasRoomFor(t *testing.T) {
	n := oneNode(t)
	const tables = 10 // One table may have only so many requests waiting.
	for i := range tables {
		wide := &tampv1.TableSpec{Name: fmt.Sprint(i), Format: "f", FormatOptions: strings.Repeat("x", 60<<10)}
		must(n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: wide}))(t)
	}
	first := must(n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"}))(t).Token
	var calls []*tampv1.Call
	for i := range 1000 {
		calls = append(calls, &tampv1.Call{Request: &tampv1.Call_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: fmt.Sprint(i % tables)}}})
	}
	calls = append(calls, &tampv1.Call{Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: first}}})
	answers := must(n.Batch(t.Context(), &tampv1.BatchRequest{Calls: calls}, grpc.MaxCallRecvMsgSize(32<<20)))(t).Answers

	granted := uint64(0)
	for _, answer := range answers[:1000] {
		if answer.Lease != nil {
			granted++
		} else if answer.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
			t.Fatal(answer)
		}
	}
	next := must(n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"}))(t).Token
	if issued := next.Counter - first.Counter - 1; granted < 400 || issued != granted {
		t.Errorf("the batch gave %d leases, and the shard issued %d", granted, issued)
	}
	if verdict := answers[1000].GetVerdict(); verdict.GetKind() != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Errorf("the commit behind the leases got %v", answers[1000])
	}
}

func TestABatchAlsoRefusesASequenceThatIsUsed(t *testing.T) {
	n := oneNode(t)
	commit := func() *tampv1.Answer {
		lease := must(n.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: "t"}))(t)
		runs := []*tampv1.Run{{Files: []*tampv1.File{{Path: lease.Prefix + "a", Bytes: 1, Rows: 1}}}}
		call := &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: lease.Token, Runs: runs, Producer: "p", Sequence: 1}}
		return must(n.Batch(t.Context(), &tampv1.BatchRequest{Calls: []*tampv1.Call{{Request: call}}}))(t).Answers[0]
	}
	first, repeat := commit(), commit()
	if first.Refusal != nil || repeat.GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_SEQUENCE_USED || repeat.Refusal != nil {
		t.Errorf("a step got %v, and its repeat %v", first, repeat)
	}
}

func TestAPollThatWouldWaitTooLongIsRefused(t *testing.T) {
	n := oneNode(t)
	ingest(t, n, "t", 1, nil)
	_, err := n.Poll(t.Context(), &tampv1.PollRequest{Formats: []string{"f"}, WaitMs: 60_001})
	wantCode(t, err, codes.InvalidArgument)
}

func TestABatchOnAVeryWideTableIsAnswered(t *testing.T) {
	n := oneNode(t)
	must(n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "wide", Format: "f", FormatOptions: strings.Repeat("x", 1<<20)}}))(t)
	calls := slices.Repeat([]*tampv1.Call{{Request: &tampv1.Call_Pin{Pin: &tampv1.PinRequest{Table: "wide"}}}}, 40)
	answers := must(n.Batch(t.Context(), &tampv1.BatchRequest{Calls: calls}, grpc.MaxCallRecvMsgSize(32<<20)))(t).Answers
	granted := slices.IndexFunc(answers, func(a *tampv1.Answer) bool { return a.Lease == nil })
	if granted < 20 || answers[granted].GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
		t.Errorf("it gave %d leases, and the others were not throttled", granted)
	}
}
