package scripted

import (
	"context"
	"io"
	"net"
	"sync"
)

// A listener makes connections in memory. Unlike gRPC's bufconn it sets no timer that is already due:
// in a bubble, two of those at once crash the race detector.
type listener struct {
	dialled chan net.Conn
	closed  chan struct{}
	closing sync.Once
}

func newListener() *listener {
	return &listener{dialled: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *listener) dial(ctx context.Context) (net.Conn, error) {
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	select {
	case l.dialled <- far:
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	go relay(nearRelay, farRelay)
	go relay(farRelay, nearRelay)
	return near, nil
}

// relay is the buffer that a pipe lacks, so that a write returns before the other side reads.
func relay(to, from net.Conn) {
	_, _ = io.CopyBuffer(to, from, make([]byte, 16<<10))
	_ = to.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.dialled:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *listener) Addr() net.Addr { return &net.UnixAddr{Net: "pipe"} }
