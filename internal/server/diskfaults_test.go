package server

import (
	"log/slog"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/server/intake"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// That check gives the handler a goroutine of its own, where a panic would end the process.
func TestADiskFaultNeverReachesTheCheckOfCredentials(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	n, err := node.Open(node.Config{DataDir: t.TempDir(), MarkerDir: t.TempDir(), Logger: log})
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	credentials := grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		err := status.Error(codes.Internal, "the handler has panicked")
		_ = pager.Guard(func() error {
			err = handler(service, stream)
			return nil
		})
		return err
	})
	damaged := grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		pager.View{}.Read(segment.Ref{Segment: 1})
		return nil
	})
	rpc, listener := newGRPCServer(api.New(n, nil, log), &intake.Stalls{}, credentials, damaged), bufconn.Listen(1<<16)
	go func() { _ = rpc.Serve(listener) }()
	defer rpc.Stop()
	conn, err := dialInner(listener)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if err := conn.Invoke(t.Context(), "/test.Disk/Read", &tampv1.Token{}, &tampv1.Token{}); status.Code(err) != codes.Unavailable {
		t.Error(err)
	}
}
