package transport

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// sharedConn is dialled on first use, and again after each drop. gRPC would take 10 s or more to
// notice by itself that a connection has gone silent.
type sharedConn struct {
	peer *peer
	// callee goes with every call. See CheckCallee.
	callee string

	mu     sync.Mutex
	conn   *grpc.ClientConn
	closed bool
}

// Invoke implements grpc.ClientConnInterface.
func (s *sharedConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	conn, err := s.get()
	if err != nil {
		return err
	}
	return explain(ctx, conn, conn.Invoke(s.naming(ctx), method, request, reply, options...))
}

// NewStream implements grpc.ClientConnInterface.
func (s *sharedConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	conn, err := s.get()
	if err != nil {
		return nil, err
	}
	stream, err := conn.NewStream(s.naming(ctx), desc, method, options...)
	if err != nil {
		return nil, explain(ctx, conn, err)
	}
	return sharedStream{stream, func(err error) error { return explain(ctx, conn, err) }}, nil
}

type sharedStream struct {
	grpc.ClientStream
	explain func(error) error
}

func (s sharedStream) RecvMsg(m any) error { return s.explain(s.ClientStream.RecvMsg(m)) }

func (s *sharedConn) naming(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, calleeHeader, s.callee)
}

// explain makes a call that a drop cut off worth retrying. gRPC says that it was cancelled.
// It also drops a connection to the wrong node, since the member's name may lead elsewhere by now.
func explain(caller context.Context, conn *grpc.ClientConn, err error) error {
	if errors.Is(err, errWrongCallee) {
		_ = conn.Close() // It fails only if closed before.
	}
	if status.Code(err) == codes.Canceled && caller.Err() == nil {
		return status.Error(codes.Unavailable, "the member that was asked is unreachable; try again")
	}
	return err
}

func (s *sharedConn) get() (conn *grpc.ClientConn, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, status.Error(codes.Unavailable, "this node is shutting down, or the member that it asked has been removed; try another")
	}
	// A failed connection would wait out gRPC's backoff, and keep to its address after a move.
	if s.conn != nil && (s.conn.GetState() >= connectivity.TransientFailure || s.conn.Target() != target(s.peer.address())) {
		_ = s.conn.Close() // It fails only if closed before.
		s.conn = nil
	}
	if s.conn == nil {
		s.conn, err = s.peer.dial(grpc.WithStaticStreamWindowSize(callWindowBytes))
	}
	return s.conn, err
}

func (s *sharedConn) drop() {
	s.mu.Lock()
	conn := s.conn
	s.conn = nil
	s.mu.Unlock()
	if conn != nil {
		_ = conn.Close() // It fails only if closed before.
	}
}

func (s *sharedConn) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.drop()
}
