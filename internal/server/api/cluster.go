package api

import (
	"context"
	"fmt"
	"strconv"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CheckCluster makes a server refuse the calls that name another cluster or member. It goes before the check of
// credentials, so that a client which reaches a stranger moves on instead of taking itself for revoked.
func (s *Service) CheckCluster() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := s.checkCluster(ctx); err != nil {
				return nil, err
			}
			return handler(ctx, req)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := s.checkCluster(stream.Context()); err != nil {
				return err
			}
			return handler(service, stream)
		}),
	}
}

func (s *Service) checkCluster(ctx context.Context) error {
	if err := s.node.CheckCallee(ctx); err != nil {
		return err
	}
	for _, text := range metadata.ValueFromIncomingContext(ctx, tampv1.ClusterHeader) {
		named, err := strconv.ParseUint(text, 16, 64)
		if err != nil {
			return badRequest(fmt.Errorf("the %s header must be a cluster's id, as 16 hex digits", tampv1.ClusterHeader))
		}
		genesis, err := s.genesis()
		if err != nil {
			return err
		}
		if named == genesis.ClusterId {
			continue
		}
		reason := fmt.Sprintf("this node is not in the client's cluster, %s; correct the addresses, or restart the client if its cluster was replaced", text)
		if named == 0 {
			reason = "the client has found no cluster that has most of its addresses; if this node's is the right one, give only its addresses"
		}
		return statusOfRefusal(&tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_OTHER_CLUSTER, Successor: genesis.Succeeds(named), Reason: reason})
	}
	return nil
}
