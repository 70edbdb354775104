package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/quarrystone/tamp/internal/core/timing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	// Each must arrive within the patience of a copy, even on a slow link.
	maxChunkBytes = 128 << 10
	// The member that is asked first looks for a running member of that name.
	joinTimeout = identifyTimeout + time.Second
)

// CopySnapshot streams the state that a member donates to consume, over a connection of its own.
func (t *Transport) CopySnapshot(ctx context.Context, from uint64, request *wire.CopySnapshotRequest, consume func(*wire.Snapshot, io.Reader) error) error {
	p := t.peer(from)
	if p == nil {
		return fmt.Errorf("member %d is not a peer", from)
	}
	conn, err := p.dial()
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall := time.AfterFunc(timing.CopyPatience, cancel)
	defer stall.Stop()
	request.Greeting = p.greeting()
	stream, err := wire.NewPeerClient(conn).CopySnapshot(ctx, request)
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if first.GetSnapshot() == nil {
		return errors.New("the donor did not say where its state ends")
	}
	return consume(first.GetSnapshot(), &chunkReader{stream: stream, stall: stall})
}

type chunkReader struct {
	stream wire.Peer_CopySnapshotClient
	// It runs only while waiting for the donor: a slow disk on this side is no reason to start again.
	stall  *time.Timer
	unread []byte
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		r.stall.Reset(timing.CopyPatience)
		chunk, err := r.stream.Recv()
		if !r.stall.Stop() {
			return 0, errors.New("the donor has stopped sending")
		}
		if err != nil {
			return 0, err
		}
		r.unread = chunk.Data
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// CopySnapshot implements wire.PeerServer.
func (s *Service) CopySnapshot(request *wire.CopySnapshotRequest, stream wire.Peer_CopySnapshotServer) error {
	if _, err := s.check(stream.Context(), request.Greeting); err != nil {
		return err
	}
	snapshot, write, err := s.receiver.Donate(stream.Context(), request)
	if err != nil {
		return status.Errorf(codes.Unavailable, "the donor cannot send its state: %v", err)
	}
	if err := stream.Send(&wire.Chunk{Snapshot: snapshot}); err != nil {
		return err
	}
	return write(chunkWriter{stream})
}

type chunkWriter struct{ stream wire.Peer_CopySnapshotServer }

func (w chunkWriter) Write(p []byte) (int, error) {
	for sent := 0; sent < len(p); sent += maxChunkBytes {
		// Send has copied the bytes by the time it returns.
		if err := w.stream.Send(&wire.Chunk{Data: p[sent:min(sent+maxChunkBytes, len(p))]}); err != nil {
			return sent, err
		}
	}
	return len(p), nil
}

// Join asks the node at an address about its peer of the given name.
func Join(ctx context.Context, address string, request *wire.JoinRequest, options []grpc.DialOption) (*wire.JoinResponse, error) {
	conn, err := Dial(address, options)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if err := awaitHandshakes(ctx, conn, joinTimeout); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	return wire.NewPeerClient(conn).Join(ctx, request)
}

// awaitHandshakes keeps the round trips that open a connection from using up a call's time. If it fails to open, the call says why.
func awaitHandshakes(ctx context.Context, conn *grpc.ClientConn, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for state := conn.GetState(); state == connectivity.Idle || state == connectivity.Connecting; state = conn.GetState() {
		conn.Connect()
		if !conn.WaitForStateChange(ctx, state) {
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}
