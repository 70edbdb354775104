package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// joinParts returns what ListParts gives, as one listing.
func joinParts(ctx context.Context, c *client.Client, request *tampv1.ListFilesRequest) (*tampv1.Listing, error) {
	whole := &tampv1.Listing{}
	return whole, c.ListParts(ctx, request, func(part *tampv1.Listing) error {
		proto.Merge(whole, part)
		return nil
	})
}

// brokenStream fails after so many messages.
type brokenStream struct {
	grpc.ClientStream
	left int
}

func (s *brokenStream) RecvMsg(m any) error {
	if s.left--; s.left < 0 {
		return errUnavailable
	}
	return s.ClientStream.RecvMsg(m)
}

func TestEveryWayOfListingAgreesWithList(t *testing.T) {
	t.Parallel()
	ctx, random := timeout(t, 5*time.Minute), rand.New(rand.NewPCG(3, 4))
	node := servertest.Start(t, 1, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})[0]
	c := clientOf(t, node)
	ok(c.CreateTable(ctx, events))
	// This client's listings break off at random.
	breaking := func(ctx context.Context, d *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, d, conn, method, options...)
		if err == nil && method == tampv1.Tamp_ListFiles_FullMethodName && random.IntN(3) > 0 {
			stream = &brokenStream{stream, 1 + random.IntN(3)}
		}
		return stream, err
	}
	shaky := ok(client.New(client.Config{Addresses: []string{node.Address}, DialOptions: []grpc.DialOption{grpc.WithStreamInterceptor(breaking)}}))
	defer shaky.Close()

	// With such long names, a few hundred spans fill a part.
	partition := func(i int) string { return fmt.Sprintf("%s%03d", strings.Repeat("p", 250), i) }
	var sequence uint64
	commit := func(cells int, window int64) {
		ingest := ok(c.BeginIngest(ctx, "events"))
		var runs []*tampv1.Run
		for i := range cells {
			key := []byte{byte(random.IntN(256))}
			file := &tampv1.File{Path: ingest.Path(fmt.Sprint(i)), Bytes: 1, Rows: 1, MinKey: key, MaxKey: key}
			runs = append(runs, &tampv1.Run{Partition: partition(i), Window: window, Files: []*tampv1.File{file}})
		}
		sequence++
		ok(ingest.CommitSequence(ctx, "w", sequence, runs...))
	}
	drop := func(cells *tampv1.Cells) {
		ok(c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: "events", Drop: cells}))
	}
	commit(1200, 9)
	commit(1200, 8)

	requests := []*tampv1.ListFilesRequest{
		{Table: "events", Sequences: true, Follow: true},
		{Table: "events", Sequences: true, Follow: true, Partition: new(partition(1))},
		{Table: "events", Follow: true, MaxWindow: new(int64(1)), MinKey: []byte{100}},
		{Table: "events", Follow: true, MinKey: []byte{255, 255}}, // Its changes are spans alone.
	}
	followers, earlier := make([]*client.Follower, len(requests)), make([]*tampv1.Listing, len(requests))
	mostSpans := 0
	for round := range 16 {
		switch round % 8 {
		case 2:
			commit(1000, 0)
		case 3:
			for i := range 10 {
				drop(&tampv1.Cells{Partition: new(partition(i)), MaxWindow: new(int64(0))})
			}
		case 5:
			commit(0, 0)
		default:
			commit(1+random.IntN(3), random.Int64N(2))
			mergeOnce(t, c)
		}
		for i, request := range requests {
			want := ok(c.List(ctx, request))
			agree := func(way string, got, want *tampv1.Listing) {
				t.Helper()
				// A table's figures of time, jobs and garbage change within a version.
				got, want = proto.CloneOf(got), proto.CloneOf(want)
				got.Table, want.Table = &tampv1.Table{Version: got.GetTable().GetVersion()}, &tampv1.Table{Version: want.GetTable().GetVersion()}
				if !proto.Equal(got, want) {
					t.Fatalf("round %d, request %d: %s has %d runs, %d spans and the sequences %v, and List %d, %d and %v", round, i, way,
						len(got.Runs), len(got.Replaced), got.Sequences, len(want.Runs), len(want.Replaced), want.Sequences)
				}
			}
			agree("ListParts", ok(joinParts(ctx, shaky, request)), want)
			snapshot := ok(shaky.Snapshot(ctx, request))
			agree("Snapshot", &tampv1.Listing{Table: snapshot.Table, Runs: snapshot.Runs, Sequences: snapshot.Sequences},
				&tampv1.Listing{Table: want.Table, Runs: want.Runs, Sequences: want.Sequences})
			snapshot.Close()
			if round == 0 {
				followers[i] = shaky.Follow(request)
			}
			agree("the follower", ok(followers[i].Current(ctx)), want)
			if round > 0 {
				since := proto.CloneOf(request)
				since.Since = earlier[i].GetCursor()
				changes := ok(c.List(ctx, since))
				agree("ListParts of the changes", ok(joinParts(ctx, shaky, since)), changes)
				if since.Since == want.GetCursor() {
					agree("the last listing of this version", earlier[i], want)
				}
				if len(changes.GetRuns()) == 0 {
					mostSpans = max(mostSpans, len(changes.GetReplaced()))
				}
			}
			earlier[i] = want
		}
	}
	if mostSpans < 1000 {
		t.Errorf("no listing had several parts of spans alone: the most were %d", mostSpans)
	}
}

func TestChangesThatBreakOffDoNotGoOnAsAWholeListing(t *testing.T) {
	script(t, 2, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
			_ = stream.Send(&tampv1.Listing{Table: &tampv1.Table{Id: 1, Version: 1}, ChangesOnly: true})
			return errUnavailable
		}
		cluster.Nodes[1].List = listing(1, nil, "ab")
		if got, err := joinParts(t.Context(), c, &tampv1.ListFilesRequest{Since: "x"}); !errors.Is(err, client.ErrListingBroken) {
			t.Fatalf("got %v and %v", got, err)
		}
	})
}

func TestASnapshotEndsBeforeItsFilesCanGo(t *testing.T) {
	const lease, delay = 9 * time.Second, time.Minute
	for _, healthy := range []time.Duration{0, 2 * delay} {
		script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
			cluster.Nodes[0].List = listing(1, nil, "a")
			begun, since := start(func() (*client.Snapshot, error) { return c.Snapshot(t.Context(), &tampv1.ListFilesRequest{}) }), time.Now()
			cluster.Expect("pin").Answer(&tampv1.Answer{Lease: &tampv1.Lease{
				Token: &tampv1.Token{Counter: 1}, TableId: 1, DurationMs: uint64(lease.Milliseconds()), DeleteDelayMs: uint64(delay.Milliseconds()),
			}})
			snapshot, safeFor := must(t, begun), delay
			for time.Since(since) < healthy {
				cluster.Expect("renew").Answer(scripted.Verdict(renewed))
				safeFor = max(delay, time.Since(since)+lease)
			}
			cluster.Nodes[0].Silent.Store(true)
			select {
			case <-snapshot.Context().Done():
			case <-time.After(time.Hour):
			}
			if cause := context.Cause(snapshot.Context()); !errors.Is(cause, client.ErrLeaseLost) || !errors.Is(cause, client.ErrCutOff) {
				t.Fatalf("the cause is %v", cause)
			}
			took(t, since, safeFor-time.Second, safeFor+100*time.Millisecond)
		})
	}
}

func TestAWriterHearsNoRefusalThatIsOlderThanItsCall(t *testing.T) {
	script(t, 1, func(t *testing.T, cluster *scripted.Cluster, c *client.Client) {
		cluster.Epoch.Store(1)
		// The first writer gives up, so that only the second can take the answer to its call.
		ctx, giveUp := context.WithCancel(t.Context())
		first := startBegin(ctx, c)
		old := cluster.Expect("begin_ingest")
		second := startBegin(t.Context(), c)
		time.Sleep(time.Millisecond)
		giveUp()
		if _, err := first(); !errors.Is(err, client.ErrUnknown) {
			t.Fatal(err)
		}
		old.Answer(scripted.Refusal(notFound))
		cluster.Expect("begin_ingest").Answer(scripted.Grant(1))
		must(t, second)
	})
}
