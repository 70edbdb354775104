package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// listingCalls counts the gRPC calls of each kind that a client opens for its listings.
type listingCalls struct {
	plain, many atomic.Int64
	// buffered keeps the requests of ListMany from the node, as a proxy does that waits for a call's end.
	buffered bool
}

type bufferedStream struct{ grpc.ClientStream }

func (s bufferedStream) RecvMsg(any) error {
	<-s.Context().Done()
	return s.Context().Err()
}

func (l *listingCalls) option() grpc.DialOption {
	return grpc.WithStreamInterceptor(func(ctx context.Context, d *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		switch method {
		case tampv1.Tamp_ListFiles_FullMethodName:
			l.plain.Add(1)
		case tampv1.Tamp_ListMany_FullMethodName:
			if l.many.Add(1); l.buffered {
				stream, err := open(ctx, d, conn, tampv1.Tamp_Session_FullMethodName, options...)
				return bufferedStream{stream}, err
			}
		}
		return open(ctx, d, conn, method, options...)
	})
}

func TestListingsThatShareAStreamAreWholeAndFresh(t *testing.T) {
	t.Parallel()
	ctx, calls := timeout(t, 5*time.Minute), &listingCalls{}
	// With one replica on three nodes, two of them relay.
	nodes := servertest.Start(t, 3, 1, 1, &tampv1.Settings{LeaseMs: 3_600_000})
	writer := clientOf(t, nodes[0])
	ok(writer.CreateTable(ctx, events))
	var readers []*client.Client
	for _, node := range nodes {
		readers = append(readers, ok(client.New(client.Config{Addresses: []string{node.Address}, FixedAddresses: true, DialOptions: []grpc.DialOption{calls.option()}})))
		defer readers[len(readers)-1].Close()
	}
	total, listings := 0, 0
	// They end as a listing of one large part, and then of several.
	for _, more := range []int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 150, 1000} {
		ingest := ok(writer.BeginIngest(ctx, events.GetName()))
		var runs []*tampv1.Run
		for range more {
			total++
			runs = append(runs, &tampv1.Run{Window: int64(total), Partition: strings.Repeat("p", 200), Files: []*tampv1.File{{Path: ingest.Path(fmt.Sprint(total)), Bytes: 1, Rows: 1}}})
		}
		version := ok(ingest.Commit(ctx, runs...))
		if more == 1000 { // New clients, which do not yet know that the listings are large.
			for i, node := range nodes {
				readers[i] = clientOf(t, node)
				ok(readers[i].List(ctx, &tampv1.ListFilesRequest{Table: events.GetName(), MaxWindow: new(int64(1))}))
			}
		}
		for _, reader := range readers {
			listings++
			if l := ok(reader.List(ctx, &tampv1.ListFilesRequest{Table: events.GetName()})); len(l.GetRuns()) != total || l.GetTable().GetVersion() != version {
				t.Fatalf("version %d was listed as %d, with %d of its %d runs", version, l.GetTable().GetVersion(), len(l.GetRuns()), total)
			}
		}
	}
	if opened := calls.plain.Load() + calls.many.Load(); opened >= int64(listings-len(nodes)) {
		t.Errorf("%d listings took %d calls", listings, opened)
	}
	for range 2 {
		if _, err := writer.List(ctx, &tampv1.ListFilesRequest{Table: "none"}); !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			t.Errorf("a table that does not exist gave %v", err)
		}
	}
}

func TestListingsGoOnIfANodeOrAProxyCannotKeepAStream(t *testing.T) {
	for _, buffered := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster, calls := scripted.New(t, 1), &listingCalls{buffered: buffered}
			cluster.Nodes[0].List = func(stream grpc.ServerStreamingServer[tampv1.Listing]) error {
				return stream.Send(&tampv1.Listing{Table: &tampv1.Table{Version: 7}})
			}
			c := cluster.Client(func(config *client.Config) { config.DialOptions = append(config.DialOptions, calls.option()) })
			for range 10 {
				if l, err := c.List(timeout(t, 5*time.Second), &tampv1.ListFilesRequest{}); l.GetTable().GetVersion() != 7 {
					t.Fatalf("got %v, %v", l, err)
				}
			}
			if calls.plain.Load() != 10 || calls.many.Load() != 1 {
				t.Errorf("the client made %d plain calls, and opened %d streams", calls.plain.Load(), calls.many.Load())
			}
		})
	}
}
