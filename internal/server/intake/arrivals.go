package intake

import (
	"context"
	"log/slog"
	"net"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// gRPC puts these before each message.
const messageHeaderBytes = 5

// Requests and answers are counted apart.
const (
	inward = iota
	outward
	directions
)

var clientsMethods = "/" + tampv1.Tamp_ServiceDesc.ServiceName + "/"

// Arrivals bounds the bytes that gRPC has read from clients and not yet handed over. Its flow control bounds only each
// stream, and a connection has thousands, so requests that are never finished, or that wait, would fill any memory.
// Past the limit, the connection that holds the most is closed.
//
// It likewise bounds the answers that gRPC has taken and not yet written. It takes a call's first at once, whatever its size.
type Arrivals struct {
	Limit, UnsentLimit int64
	Log                *slog.Logger

	total     [directions]atomic.Int64
	announced atomic.Int64
	mu        sync.Mutex
	conns     map[*conn]struct{}
}

// Watch counts what arrives on a connection, of which nothing must have been read.
func (a *Arrivals) Watch(c net.Conn) net.Conn {
	watched := &conn{Conn: c, arrivals: a, read: frames{skip: len(http2.ClientPreface)}, streams: map[uint32][directions]int64{}}
	watched.burst = burst{limit: a.Limit, ofAll: &a.announced, first: map[uint32]announcement{}}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.conns == nil {
		a.conns = map[*conn]struct{}{}
	}
	a.conns[watched] = struct{}{}
	return watched
}

func (a *Arrivals) shed(way int, limit int64) {
	if a.total[way].Load() <= limit {
		return
	}
	var worst *conn
	a.mu.Lock()
	for c := range a.conns {
		if worst == nil || c.held[way].Load() > worst.held[way].Load() {
			worst = c
		}
	}
	if worst == nil || a.total[way].Load() <= limit {
		a.mu.Unlock()
		return
	}
	held := worst.held[way].Load()
	worst.forget(true)
	a.mu.Unlock()
	a.Log.Warn("closing a connection whose "+[directions]string{"requests", "unread answers"}[way]+" hold too much memory", "client", worst.Conn.RemoteAddr(), "bytes", held)
	go func() { _ = worst.Conn.Close() }() // TLS may wait for the client.
}

type conn struct {
	net.Conn
	arrivals *Arrivals

	mu            sync.Mutex
	read, written frames
	// streams has what each open stream holds, and held is the sum.
	streams           map[uint32][directions]int64
	lastStream        uint32
	held              [directions]atomic.Int64
	forgotten, closed bool
	burst
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.mu.Lock()
	if !c.forgotten {
		c.read.scan(p[:n], c.arrived)
	}
	closed := c.closed || c.wasted > c.arrivals.Limit*3/4
	c.mu.Unlock()
	if closed {
		return 0, net.ErrClosed
	}
	c.arrivals.shed(inward, c.arrivals.Limit)
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if !c.forgotten {
		c.written.scan(p, c.leaving)
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}

// arrived, leaving, add and end need the lock.
func (c *conn) arrived(frame http2.FrameHeader, payload []byte) {
	switch {
	case frame.Type == http2.FrameData:
		if _, open := c.streams[frame.StreamID]; c.first[frame.StreamID].refused || !open && c.refusing {
			c.wasted += int64(len(payload))
		}
		c.add(inward, frame.StreamID, int64(len(payload)))
	case frame.Type == http2.FrameHeaders && frame.StreamID > c.lastStream:
		c.lastStream, c.streams[frame.StreamID] = frame.StreamID, [directions]int64{}
		c.first[frame.StreamID] = announcement{}
	case frame.Type == http2.FrameRSTStream:
		c.end(frame.StreamID)
	}
	c.hear(frame, payload)
}

func (c *conn) leaving(frame http2.FrameHeader, payload []byte) {
	if frame.Type == http2.FrameData {
		c.add(outward, frame.StreamID, -int64(len(payload)))
	} else if frame.Type == http2.FrameRSTStream || frame.Type == http2.FrameHeaders && frame.Flags.Has(http2.FlagHeadersEndStream) {
		c.end(frame.StreamID)
	}
}

func (c *conn) add(way int, stream uint32, bytes int64) {
	if held, open := c.streams[stream]; open && bytes != 0 {
		bytes = max(bytes, -held[way])
		held[way] += bytes
		c.streams[stream] = held
		c.held[way].Add(bytes)
		c.arrivals.total[way].Add(bytes)
	}
}

// end follows gRPC, which drops what a stream holds at its end, and what comes for it later.
func (c *conn) end(stream uint32) {
	for way, held := range c.streams[stream] {
		c.add(way, stream, -held)
	}
	delete(c.streams, stream)
	c.drop(stream)
}

// forget needs the lock of the Arrivals.
func (c *conn) forget(closed bool) {
	delete(c.arrivals.conns, c)
	c.mu.Lock()
	defer c.mu.Unlock()
	for way := range directions {
		c.arrivals.total[way].Add(-c.held[way].Swap(0))
	}
	for stream := range c.first {
		c.drop(stream)
	}
	c.streams, c.forgotten, c.closed = nil, true, c.closed || closed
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
type Arrival struct {
	conn   *conn
	stream uint32
}

// ArrivalOf returns that of a gRPC call.
func ArrivalOf(ctx context.Context) Arrival {
	c := connOf(ctx)
	if c == nil {
		return Arrival{}
	}
	// gRPC has no method that gives a stream's number.
	stream := reflect.ValueOf(grpc.ServerTransportStreamFromContext(ctx)).Elem().FieldByName("Stream").FieldByName("id")
	return Arrival{c, uint32(stream.Uint())}
}

func connOf(ctx context.Context) *conn {
	if p, ok := peer.FromContext(ctx); ok {
		if a, ok := p.Addr.(address); ok {
			return a.conn
		}
	}
	return nil
}

// ExemptMembers must be a server's first interceptor. A connection with a stream of another service than the clients' is
// a member's. Nothing reports its messages as taken, so it is no longer counted, and is never closed here.
func ExemptMembers(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if c := connOf(stream.Context()); c != nil && !strings.HasPrefix(info.FullMethod, clientsMethods) {
		c.exempt()
	}
	return handler(service, stream)
}

// Taken says that gRPC has handed over a message of this size.
func (a Arrival) Taken(bytes int) {
	if a.conn != nil {
		a.conn.mu.Lock()
		defer a.conn.mu.Unlock()
		a.conn.add(inward, a.stream, -int64(bytes+messageHeaderBytes))
		a.conn.drop(a.stream)
		a.conn.refusing, a.conn.wasted = false, 0
	}
}

// Sending says that gRPC is about to be given an answer of this size.
func (a Arrival) Sending(bytes int) {
	if a.conn != nil {
		a.conn.mu.Lock()
		a.conn.add(outward, a.stream, int64(bytes+messageHeaderBytes))
		a.conn.mu.Unlock()
		a.conn.arrivals.shed(outward, a.conn.arrivals.UnsentLimit)
	}
}
