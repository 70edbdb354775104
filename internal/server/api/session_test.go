package api_test

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestABadCallFailsAlone(t *testing.T) {
	s := openSession(t, oneNode(t))
	s.send(polls(1, 1)...)
	s.send(pin(1, "t"), pin(2, "\xff"), &tampv1.Call{Id: 3}, pin(4, strings.Repeat("x", 3<<20)), pin(5, "absent"), pin(6, "t"))
	want := map[uint64]tampv1.RefusalCode{
		1: tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, // The poll has that id.
		2: tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
		3: tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
		4: tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST,
		5: tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND,
	}
	for _, a := range s.answers(6) {
		if a.Refusal.GetCode() != want[a.Id] || (a.Id == 6) != (a.Lease != nil) {
			t.Errorf("got %v, want %v", a, want[a.Id])
		}
	}
}

func TestASessionNeedsANumber(t *testing.T) {
	stream := must(oneNode(t).Session(t.Context()))(t)
	if err := stream.Send(&tampv1.SessionRequest{}); err != nil {
		t.Fatal(err)
	}
	_, err := stream.Recv()
	wantCode(t, err, codes.InvalidArgument)
}

func TestAClientThatHasFinishedSendingHearsAllButItsPolls(t *testing.T) {
	s := openSession(t, oneNode(t))
	s.send(append(polls(3, 5), pin(1, "t"), pin(2, "t"))...)
	if err := s.stream.CloseSend(); err != nil {
		t.Fatal(err)
	}
	answers := 0
	for _, resp := range must(drain(s.stream))(t) {
		answers += len(resp.Answers)
	}
	if answers != 2 {
		t.Fatalf("got %d answers, want 2", answers)
	}
}

func TestPollsPastTheLimitAreRefusedAndOtherCallsGoOn(t *testing.T) {
	const limit = 32 << 10
	n := oneNode(t)
	s := openSession(t, n)
	s.send(polls(1, limit+1)...)
	if a := s.answers(1)[0]; a.Id != limit+1 || a.Refusal.GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
		t.Fatal(a)
	}
	n.Await(t, "parked polls", func(s *tampv1.NodeStatus) bool { return s.WaitingSlots == limit })
	s.send(pin(limit+2, "t"))
	if a := s.answers(1)[0]; a.Lease == nil {
		t.Fatal(a)
	}
	ingest(t, n, "t", 1, nil)
	if a := s.answers(1)[0]; len(a.Lease.GetJob().GetInputs()) != 10 {
		t.Fatal(a)
	}
}

func TestManyLargeGrantsFitADefaultClient(t *testing.T) {
	const jobs = 200 // Of 40 KB each.
	n := oneNode(t)
	for range jobs / 40 {
		ingest(t, n, "t", 40, make([]byte, 4000))
	}
	s := openSession(t, n)
	s.send(polls(1, jobs)...)
	seen := map[uint64]bool{}
	for _, a := range s.answers(jobs) {
		seen[a.Lease.GetJob().GetId()] = true
	}
	if len(seen) != jobs {
		t.Fatalf("got %d jobs, want %d", len(seen), jobs)
	}
}

func TestAClientThatStopsReadingIsStoppedAndHurtsNobody(t *testing.T) {
	n := oneNode(t)
	deaf := openSession(t, servertest.Dial(t, n.Address, grpc.WithStaticStreamWindowSize(64<<10)))
	const batch, flood = 1000, 20_000_000
	var sent atomic.Int64
	go func() {
		for id := 1; id < flood; id += batch {
			calls := make([]*tampv1.Call, batch)
			for i := range calls {
				calls[i] = pin(id+i, "\n"+strings.Repeat("x", 100))
			}
			if deaf.stream.Send(&tampv1.SessionRequest{Calls: calls}) != nil {
				return
			}
			sent.Add(batch)
		}
	}()
	for last := int64(-1); last != sent.Load(); time.Sleep(300 * time.Millisecond) {
		last = sent.Load()
	}
	if sent.Load() > flood/20 {
		t.Fatalf("the node took %d calls from a client that read no answer", sent.Load())
	}
	ingest(t, n, "t", 1, nil)
	must(n.Commit(t.Context(), resultOf(must(n.Poll(t.Context(), pollRequest))(t))))(t)
}

func TestGrantsThatCouldNotBeSentAreHandedBack(t *testing.T) {
	const jobs = 120
	n := oneNode(t)
	for range jobs / 40 {
		ingest(t, n, "t", 40, make([]byte, 4000))
	}
	ctx, hangUp := context.WithCancel(t.Context())
	deaf := must(servertest.Dial(t, n.Address, grpc.WithStaticStreamWindowSize(64<<10)).Session(ctx))(t)
	s := session{t, deaf}
	if err := deaf.Send(&tampv1.SessionRequest{Session: 7, Calls: polls(1, jobs)}); err != nil {
		t.Fatal(err)
	}
	n.Await(t, "the grants", func(status *tampv1.NodeStatus) bool {
		s.send(pin(int(rand.Uint32())+jobs, ""))
		return status.Shards[0].RunningJobs == jobs
	})
	hangUp()
	// One response, of at most 1 MiB, had left the node's hands.
	n.Await(t, "the jobs to come back", func(s *tampv1.NodeStatus) bool { return s.Shards[0].WaitingJobs >= jobs-30 })
	for _, job := range must(n.ListJobs(t.Context(), &tampv1.ListJobsRequest{}))(t).Jobs {
		if job.Failures > 0 {
			t.Fatalf("job %d was charged an attempt", job.Job.Id)
		}
	}
}

// BenchmarkSession runs whole jobs through one node: 60 sessions of 10 slots, with the clients in
// the same process.
func BenchmarkSession(b *testing.B) {
	n := oneNode(b)
	for left := b.N; left > 0; left -= 1000 {
		ingest(b, n, "t", min(left, 1000), nil)
	}
	ctx, finish := context.WithCancel(b.Context())
	var (
		committed atomic.Int64
		sessions  sync.WaitGroup
	)
	streams := make([]tampv1.Tamp_SessionClient, 60)
	for i := range streams {
		streams[i] = must(servertest.Dial(b, n.Address).Session(ctx))(b)
	}
	b.ResetTimer()
	for _, stream := range streams {
		sessions.Go(func() {
			req, id := &tampv1.SessionRequest{Session: rand.Uint64() | 1, Calls: polls(1, 10)}, 11
			for len(req.Calls) == 0 || stream.Send(req) == nil {
				resp, err := stream.Recv()
				if err != nil {
					return
				}
				req = &tampv1.SessionRequest{}
				for _, a := range resp.Answers {
					if a.Lease != nil {
						commit := &tampv1.Call{Id: uint64(id), Request: &tampv1.Call_Commit{Commit: resultOf(a.Lease)}}
						req.Calls, id = append(req.Calls, commit, polls(id+1, 1)[0]), id+2
					} else if a.Verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_COMMITTED && committed.Add(1) == int64(b.N) {
						finish()
					}
				}
			}
		})
	}
	sessions.Wait()
	finish()
	b.ReportMetric(float64(committed.Load())/b.Elapsed().Seconds(), "jobs/s")
}

// With two of three members stopped, every result stays unanswered.
func TestASessionIsReadWhileEachShardIsWithinItsReserve(t *testing.T) {
	const shards = 8
	nodes := servertest.Start(t, 3, shards, 3, longLeases)
	nodes[1].Stop()
	nodes[2].Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	s := session{t, must(nodes[0].Session(ctx))(t)}
	if err := s.stream.Send(&tampv1.SessionRequest{Session: 1}); err != nil {
		t.Fatal(err)
	}
	id := uint64(0)
	commit := func(calls, bytes int) {
		for range calls {
			id++
			run := &tampv1.Run{Files: []*tampv1.File{{Path: "f", Bytes: 1, Rows: 1, Blob: make([]byte, bytes)}}}
			s.send(&tampv1.Call{Id: id, Request: &tampv1.Call_Commit{Commit: &tampv1.CommitRequest{Token: &tampv1.Token{Counter: id}, Runs: []*tampv1.Run{run}}}})
		}
	}
	const large = (16<<20 + shards*rules.ShardReserveBytes) / 4096
	commit(large, 4000)
	commit(16<<10+shards*2*rules.ShardReserveCalls-large-1, 0)
	s.send(&tampv1.Call{Id: id + 1})
	if a := s.answers(1)[0]; a.GetId() != id+1 {
		t.Fatal(a)
	}
}
