package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/quarrystone/tamp/internal/names"
	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/socket"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// maxAnswerBytes bounds one message from a node. A listing's runs and a job's inputs come whole.
	maxAnswerBytes = 128 << 20
	// A fixed flow-control window spares the pings with which gRPC would size it, one for each round trip.
	windowBytes = 4 << 20
	// Handshakes cost a node far more than calls do, so a connection is replaced no more often than this.
	minConnectionAge = 500 * time.Millisecond
)

// A node is an address. That may be a load balancer's, or a name that has several machines or has moved, so a
// new connection can reach another coordinator than the last did.
type node struct {
	address string
	config  Config
	// Calls take the connection that their context is pinned to, or else the current one.
	tampv1.TampClient

	mu      sync.Mutex
	current *connection
	// pins counts the users of each connection that has any. One that has been replaced is closed when the last is done.
	pins   map[*connection]int
	closed bool
}

type connection struct {
	*grpc.ClientConn
	// received counts the bytes that have come.
	received atomic.Int64
	made     time.Time
	// failure is that of the connection before, until this one has connected. dropped is its own, once that has ended it.
	failure, dropped atomic.Pointer[failure]
	listings         listingStreams
}

func (config Config) dial(address string) (*node, error) {
	if address == "" {
		return nil, errors.New("a node's address is empty: give it as host:port")
	}
	conn, err := config.connect(address)
	if err != nil {
		return nil, fmt.Errorf("address %q: %w", address, err)
	}
	n := &node{address: address, config: config, current: conn, pins: map[*connection]int{}}
	n.TampClient = tampv1.NewTampClient(n)
	return n, nil
}

// Invoke implements grpc.ClientConnInterface.
func (n *node) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	conn := n.connection(ctx)
	if err := conn.pausing(ctx); err != nil {
		return err
	}
	return n.noteOutcome(ctx, conn, conn.Invoke(ctx, method, request, response, options...))
}

// NewStream implements grpc.ClientConnInterface.
func (n *node) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	conn := n.connection(ctx)
	if err := conn.pausing(ctx); err != nil {
		return nil, err
	}
	stream, err := conn.NewStream(ctx, desc, method, options...)
	return stream, n.noteOutcome(ctx, conn, err)
}

func (n *node) connection(ctx context.Context) *connection {
	if pinned, ok := ctx.Value(n).(*connection); ok {
		return pinned
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.current
}

// pin returns a context whose calls to this address all take one connection, so that a ping speaks for the call beside it.
// If the caller then gives that connection up, later calls take a new one. Those that are on their way go on.
func (n *node) pin(ctx context.Context) (_ context.Context, done func(giveUp bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	conn := n.current
	n.pins[conn]++
	return context.WithValue(ctx, n, conn), func(giveUp bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		// In any other state gRPC dials again by itself, and a slow handshake must be left to end.
		if giveUp && conn == n.current && conn.GetState() == connectivity.Ready && time.Since(conn.made) >= minConnectionAge {
			if next, err := n.config.connect(n.address); err == nil {
				n.current = next
			}
		}
		if n.pins[conn]--; n.pins[conn] == 0 {
			if delete(n.pins, conn); conn != n.current {
				go conn.close() // That waits for a write, which a frozen node may not take.
			}
		}
	}
}

// adopt takes over the connection of another node of the same address.
func (n *node) adopt(other *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.pins[n.current] == 0 {
		go n.current.close()
	}
	n.current = other.current
}

func (n *node) close() {
	n.mu.Lock()
	n.closed = true
	conns := []*connection{n.current}
	for conn := range n.pins {
		conns = append(conns, conn)
	}
	n.mu.Unlock()
	for _, conn := range conns {
		conn.close()
	}
}

func (c *connection) close() { _ = c.Close() } // It fails only when closed twice.

// pin is [node.pin] for one try. When that ends, after so many failed ones, it gives up each connection where a new one might do better.
func (c *Client) pin(ctx context.Context, n *node) (_ context.Context, ended func(err error, failures int)) {
	pinned, done := n.pin(ctx)
	return pinned, func(err error, failures int) {
		if ctx.Err() != nil {
			done(false)
			return
		}
		// A silent connection may lead to an address that its node has left. After other failures, another node is the cheaper way out.
		silent := errors.Is(err, errSilent)
		done(silent || refusalOf(err).GetCode() == tampv1.RefusalCode_REFUSAL_CODE_OTHER_CLUSTER || transient(err) && failures+1 >= len(c.nodes()))
		if silent && failures > 0 {
			// This one may have died while it was idle, and then so may the others. Waiting for each in turn would take seconds.
			for _, other := range c.nodes() {
				_, done := other.pin(ctx)
				done(true)
			}
		}
	}
}

func (config Config) connect(address string) (conn *connection, err error) {
	conn = &connection{made: time.Now()}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(directSockets{insecure.NewCredentials(), &conn.received}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{}), grpc.MaxCallRecvMsgSize(maxAnswerBytes)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(4 * windowBytes),
		grpc.WithChainUnaryInterceptor(boundPlainCalls()),
		// gRPC's own backoff counts only if no call sees the failure: see redial.go. By default it grows to two minutes.
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: minRedialPause, Multiplier: 1.6, Jitter: 0.2, MaxDelay: maxUnhurriedPause},
			MinConnectTimeout: 3 * time.Second,
		}),
		// So does TCP's, on a connection to a machine that vanished. gRPC makes Timeout the socket's limit on
		// unacknowledged bytes. Its pings are not wanted, and a server refuses them more often than every 5 minutes.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: time.Hour, Timeout: 10 * time.Second}),
	}
	// Only gRPC's own dialer knows of proxies and of Unix sockets.
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	if proxy == nil && err == nil && !strings.HasPrefix(address, "unix:") {
		options = append(options, grpc.WithContextDialer(names.Dial))
	}
	options = append(append(options, config.Credential.dialOptions(&conn.received)...), config.DialOptions...)
	conn.ClientConn, err = grpc.NewClient("passthrough:///"+address, options...)
	return conn, err
}

// directSockets makes connections [socket.Direct] at their handshake. If a dialer did, gRPC could not set the socket's limit
// on unacknowledged bytes.
type directSockets struct {
	credentials.TransportCredentials
	received *atomic.Int64
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func (d directSockets) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return d.TransportCredentials.ClientHandshake(ctx, authority, countedConn{socket.Direct(conn), d.received})
}

func (d directSockets) Clone() credentials.TransportCredentials {
	return directSockets{d.TransportCredentials.Clone(), d.received}
}
