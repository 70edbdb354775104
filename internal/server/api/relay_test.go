package api

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/test/bufconn"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type slowReplica struct{ tampv1.UnimplementedTampServer }

func (slowReplica) ListFiles(req *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) error {
	if req.GetAt() != "" {
		showLife(stream)
	}
	time.Sleep(time.Minute)
	return stream.Send(&tampv1.Listing{Cursor: clientOf(stream.Context())})
}

func TestARelayWaitsForAReplicaThatShowsLifeAndNamesItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, listener := grpc.NewServer(grpc.WaitForHandlers(true)), bufconn.Listen(1<<20)
		tampv1.RegisterTampServer(server, slowReplica{})
		go func() { _ = server.Serve(listener) }()
		defer server.Stop()
		conn, err := grpc.NewClient("passthrough:///", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		ctx := peer.NewContext(t.Context(), &peer.Peer{Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: 9}})
		for at, want := range map[string]string{"": "", "a time": clientOf(ctx)} {
			got := ""
			r := read[tampv1.Listing]{method: tampv1.Tamp_ListFiles_FullMethodName, request: &tampv1.ListFilesRequest{At: at}}
			r.send = func(part *tampv1.Listing) error { got = part.GetCursor(); return nil }
			if _, err := r.relay(markRelayed(ctx, 0), conn, true); got != want {
				t.Errorf("at %q the replica answered %q: %v", at, got, err)
			}
		}
	})
}
