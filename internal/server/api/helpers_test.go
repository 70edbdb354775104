package api_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Leases outlast every test, so a job that is offered again was handed back.
var longLeases = &tampv1.Settings{LeaseMs: 3_600_000}

var pollRequest = &tampv1.PollRequest{Formats: []string{"f"}, Worker: "w", WaitMs: 60_000}

// oneNode returns a cluster of one, with a table named "t".
func oneNode(t testing.TB) *servertest.Node {
	n := servertest.Start(t, 1, 1, 1, longLeases)[0]
	create(t, n, "t")
	return n
}

// must(f())(t) fails the test if f does.
func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func wantCode(t *testing.T, err error, want codes.Code) {
	t.Helper()
	if status.Code(err) != want {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func create(t testing.TB, c tampv1.TampClient, name string) {
	t.Helper()
	spec := &tampv1.TableSpec{Name: name, Format: "f", Policy: &tampv1.Policy{MaxBacklogRuns: 1 << 40}}
	must(c.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: spec}))(t)
}

// ingest fills some new cells with 10 runs each, which makes a job of each.
func ingest(t testing.TB, c tampv1.TampClient, table string, cells int, blob []byte) {
	const runs = 10
	t.Helper()
	lease := must(c.BeginIngest(t.Context(), &tampv1.BeginIngestRequest{Table: table}))(t)
	req := &tampv1.CommitRequest{Token: lease.Token}
	for i := range cells * runs {
		file := &tampv1.File{Path: fmt.Sprint(lease.Prefix, i), Bytes: 100, Rows: 1, MinKey: []byte("a"), MaxKey: []byte("z"), Blob: blob}
		req.Runs = append(req.Runs, &tampv1.Run{Partition: fmt.Sprint(lease.Token.Counter), Window: int64(i / runs), Files: []*tampv1.File{file}})
	}
	verdict := must(c.Commit(t.Context(), req))(t)
	if verdict.Kind != tampv1.VerdictKind_VERDICT_KIND_COMMITTED {
		t.Fatal(verdict)
	}
}

func resultOf(lease *tampv1.Lease) *tampv1.CommitRequest {
	output := &tampv1.File{Path: lease.Prefix + "out", Bytes: 1000, Rows: uint64(len(lease.Job.Inputs)), MinKey: []byte("a"), MaxKey: []byte("z")}
	return &tampv1.CommitRequest{Token: lease.Token, Runs: []*tampv1.Run{{Files: []*tampv1.File{output}}}, InputsHash: lease.Job.InputsHash()}
}

func drain[T any](stream interface{ Recv() (*T, error) }) (parts []*T, err error) {
	for {
		part, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return parts, nil
		}
		if err != nil {
			return parts, err
		}
		parts = append(parts, part)
	}
}

func listFiles(t testing.TB, c tampv1.TampClient, req *tampv1.ListFilesRequest) ([]*tampv1.Listing, error) {
	return drain(must(c.ListFiles(t.Context(), req))(t))
}

func runsIn(parts []*tampv1.Listing) (n int) {
	for _, part := range parts {
		n += len(part.Runs)
	}
	return n
}

// session is a bare stream. It pings only when it sends.
type session struct {
	t      testing.TB
	stream tampv1.Tamp_SessionClient
}

func openSession(t testing.TB, c tampv1.TampClient) session {
	s := session{t, must(c.Session(t.Context()))(t)}
	if err := s.stream.Send(&tampv1.SessionRequest{Session: rand.Uint64() | 1}); err != nil {
		t.Fatal(err)
	}
	must(s.stream.Recv())(t)
	return s
}

func (s session) send(calls ...*tampv1.Call) {
	s.t.Helper()
	if err := s.stream.Send(&tampv1.SessionRequest{Calls: calls}); err != nil {
		s.t.Fatal(err)
	}
}

// answers pings until it has n answers.
func (s session) answers(n int) (answers []*tampv1.Answer) {
	s.t.Helper()
	for len(answers) < n {
		s.send()
		answers = append(answers, must(s.stream.Recv())(s.t).Answers...)
	}
	return answers
}

func polls(first, n int) (calls []*tampv1.Call) {
	for i := range n {
		calls = append(calls, &tampv1.Call{Id: uint64(first + i), Request: &tampv1.Call_Poll{Poll: pollRequest}})
	}
	return calls
}

func pin(id int, table string) *tampv1.Call {
	return &tampv1.Call{Id: uint64(id), Request: &tampv1.Call_Pin{Pin: &tampv1.PinRequest{Table: table}}}
}
