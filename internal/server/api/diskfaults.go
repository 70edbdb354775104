package api

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/core/pager"
)

// CatchDiskFaults makes a call that cannot read this node's catalog end as unavailable, so that its client asks another node.
func CatchDiskFaults() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
			err = unlessDiskFails(func() (err error) {
				response, err = handler(ctx, req)
				return err
			})
			return response, err
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			return unlessDiskFails(func() error { return handler(service, stream) })
		}),
	}
}

func unlessDiskFails(read func() error) error {
	err := pager.Guard(read)
	if errors.As(err, new(pager.ReadError)) {
		return statusOfFault(err)
	}
	return err
}
