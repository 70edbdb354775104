package client

import (
	"context"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const (
	// maxPlainBytes is the most of one caller's requests that a node works on at once, so more would only wait there.
	maxPlainBytes = 64 << 20
	// A request of up to smallPlainBytes never waits, here or at the node. So pings still pass.
	smallPlainBytes = 2 << 10
)

// boundPlainCalls makes large plain calls wait while maxPlainBytes are unanswered on their connection. gRPC interleaves
// the requests that it is given, so of a burst none is whole until nearly all are, and a node closes a connection that
// has too much unfinished.
func boundPlainCalls() grpc.UnaryClientInterceptor {
	room := semaphore.NewWeighted(maxPlainBytes)
	return func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		message, _ := request.(proto.Message)
		if bytes := int64(min(proto.Size(message), maxPlainBytes)); bytes > smallPlainBytes {
			if err := room.Acquire(ctx, bytes); err != nil {
				return status.FromContextError(err).Err()
			}
			defer room.Release(bytes)
		}
		return invoke(ctx, method, request, response, conn, options...)
	}
}
