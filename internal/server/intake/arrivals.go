package intake

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	frameHeaderBytes = 9
	// gRPC puts these before each message.
	messageHeaderBytes = 5
)

var clientsMethods = "/" + tampv1.Tamp_ServiceDesc.ServiceName + "/"

// Arrivals bounds the bytes that gRPC has read from clients and not yet handed over. Its flow control bounds only each
// stream, and a connection has thousands, so requests that are never finished, or that wait, would fill any memory.
// Past the limit, the connection that holds the most is closed.
type Arrivals struct {
	Limit int64
	Log   *slog.Logger

	total atomic.Int64
	mu    sync.Mutex
	conns map[*conn]struct{}
}

// Watch counts what arrives on a connection, of which nothing must have been read.
func (a *Arrivals) Watch(c net.Conn) net.Conn {
	watched := &conn{Conn: c, arrivals: a, skip: len(http2.ClientPreface)}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.conns == nil {
		a.conns = map[*conn]struct{}{}
	}
	a.conns[watched] = struct{}{}
	return watched
}

func (a *Arrivals) shed() {
	var worst *conn
	a.mu.Lock()
	for c := range a.conns {
		if worst == nil || c.held.Load() > worst.held.Load() {
			worst = c
		}
	}
	if worst == nil || a.total.Load() <= a.Limit {
		a.mu.Unlock()
		return
	}
	held := worst.held.Load()
	worst.forget(true)
	a.mu.Unlock()
	a.Log.Warn("closing a connection whose requests hold too much memory", "client", worst.Conn.RemoteAddr(), "bytes", held)
	go func() { _ = worst.Conn.Close() }() // TLS may wait for the client.
}

type conn struct {
	net.Conn
	arrivals *Arrivals

	// Only the reader uses these: the part of a frame's header that has come, or what remains of the frame.
	header []byte
	skip   int
	isData bool

	mu                sync.Mutex
	calls             int
	forgotten, closed bool
	// What an abandoned call had sent cannot be told from the rest, so it counts until the connection has no calls.
	held atomic.Int64
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	data := c.dataIn(p[:n])
	c.mu.Lock()
	if c.calls > 0 {
		c.add(int64(data))
	}
	closed := c.closed
	c.mu.Unlock()
	if closed {
		return 0, net.ErrClosed
	}
	if c.arrivals.total.Load() > c.arrivals.Limit {
		c.arrivals.shed()
	}
	return n, err
}

// dataIn returns how many of the next bytes are of messages.
func (c *conn) dataIn(p []byte) (data int) {
	for len(p) > 0 {
		if c.skip > 0 {
			n := min(c.skip, len(p))
			if c.isData {
				data += n
			}
			c.skip, p = c.skip-n, p[n:]
			continue
		}
		n := min(frameHeaderBytes-len(c.header), len(p))
		c.header, p = append(c.header, p[:n]...), p[n:]
		if h := c.header; len(h) == frameHeaderBytes {
			c.header, c.skip, c.isData = h[:0], int(h[0])<<16|int(h[1])<<8|int(h[2]), http2.FrameType(h[3]) == http2.FrameData
		}
	}
	return data
}

// add needs the lock.
func (c *conn) add(bytes int64) {
	if bytes = max(bytes, -c.held.Load()); !c.forgotten {
		c.held.Add(bytes)
		c.arrivals.total.Add(bytes)
	}
}

// forget needs the lock of the Arrivals.
func (c *conn) forget(closed bool) {
	delete(c.arrivals.conns, c)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(-c.held.Load())
	c.forgotten, c.closed = true, c.closed || closed
}

func (c *conn) exempt() {
	c.arrivals.mu.Lock()
	defer c.arrivals.mu.Unlock()
	c.forget(false)
}

func (c *conn) Close() error {
	c.arrivals.mu.Lock()
	c.forget(true)
	c.arrivals.mu.Unlock()
	return c.Conn.Close()
}

// The address is all that gRPC tells a call of its connection.
type address struct {
	net.Addr
	conn *conn
}

func (c *conn) RemoteAddr() net.Addr { return address{c.Conn.RemoteAddr(), c} }

// An Arrival is one call's part in what its connection holds. That of a connection which is not watched does nothing.
type Arrival struct{ conn *conn }

// ArrivalOf returns that of a gRPC call.
func ArrivalOf(ctx context.Context) Arrival {
	if p, ok := peer.FromContext(ctx); ok {
		if a, ok := p.Addr.(address); ok {
			return Arrival{a.conn}
		}
	}
	return Arrival{}
}

// CountCalls must be a server's first interceptor. A connection with a stream of another service than the clients' is
// a member's. Nothing reports its messages as taken, so it is no longer counted, and is never closed here.
func CountCalls(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	a := ArrivalOf(stream.Context())
	if a.conn != nil && !strings.HasPrefix(info.FullMethod, clientsMethods) {
		a.conn.exempt()
	}
	a.change(+1, 0)
	defer a.change(-1, 0)
	return handler(service, stream)
}

// Taken says that gRPC has handed over a message of this size.
func (a Arrival) Taken(bytes int) { a.change(0, -int64(bytes+messageHeaderBytes)) }

func (a Arrival) change(calls int, bytes int64) {
	c := a.conn
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls += calls; c.calls == 0 {
		bytes = -c.held.Load()
	}
	c.add(bytes)
}
