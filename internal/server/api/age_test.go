package api_test

import (
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type endless struct {
	tampv1.UnimplementedTampServer
	ended chan error
}

func (e endless) ListFiles(_ *tampv1.ListFilesRequest, stream tampv1.Tamp_ListFilesServer) (err error) {
	for err == nil {
		err = stream.Send(&tampv1.Listing{Runs: make([]*tampv1.Run, 10_000)})
	}
	e.ended <- err
	return err
}

// This rests on gRPC's transport waiting on the context that a tap returns.
func TestTheAgeLimitFreesAListingWhoseReaderHasStopped(t *testing.T) {
	service := endless{ended: make(chan error, 1)}
	server := grpc.NewServer(api.LimitListings(time.Second))
	tampv1.RegisterTampServer(server, service)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	client := servertest.Dial(t, listener.Addr().String(), grpc.WithStaticStreamWindowSize(64<<10))
	stream := must(client.ListFiles(t.Context(), &tampv1.ListFilesRequest{}))(t)
	t.Log("the handler was freed by:", <-service.ended)
	if _, err := drain(stream); err == nil {
		t.Fatal("a cut listing ended as if it were whole")
	}
}
