package s3store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/socket"
)

const (
	// A body up to this size fits a socket's buffer, so it is sent whole before the server can answer.
	maxInlineBody = 64 << 10
	maxIdleConns  = 1024
	idleTimeout   = time.Minute
	dialTimeout   = 5 * time.Second
	tlsTimeout    = 10 * time.Second
)

// A transport makes small requests on the caller's goroutine, with net/http's own encoding. An http.Transport hands
// each request to two other goroutines, and waking those costs more than the request (journal/real-files.md).
// That one still takes large bodies, which a server may answer early, and whatever goes through a proxy.
type transport struct {
	standard *http.Transport

	mu sync.Mutex
	// idle has the most recently used last. All are connections to the store's one host.
	idle     []*connection
	expiring bool
}

type connection struct {
	net.Conn
	answers   *bufio.Reader
	idleSince time.Time
}

func newTransport() *transport {
	return &transport{standard: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dialDirect,
		TLSHandshakeTimeout: tlsTimeout,
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     idleTimeout,
		DisableCompression:  true,
	}}
}

func dialDirect(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return socket.Direct(conn), nil
}

var requestBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// RoundTrip may send a request more than once, as every caller here does anyway.
func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if proxy, err := t.standard.Proxy(r); err != nil || proxy != nil || r.ContentLength > maxInlineBody {
		return t.standard.RoundTrip(r)
	}
	encoded := requestBuffers.Get().(*bytes.Buffer)
	defer requestBuffers.Put(encoded)
	encoded.Reset()
	if err := r.Write(encoded); err != nil {
		return nil, err
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	if conn := t.takeIdle(); conn != nil {
		answer, heard, err := t.exchange(conn, r, encoded.Bytes())
		if heard || r.Context().Err() != nil {
			return answer, err
		}
		// The server closed the connection while it was idle.
	}
	conn, err := dial(r)
	if err != nil {
		return nil, err
	}
	answer, _, err := t.exchange(conn, r, encoded.Bytes())
	return answer, err
}

func dial(r *http.Request) (*connection, error) {
	var conn net.Conn
	var err error
	if r.URL.Scheme == "https" {
		dialer := &tls.Dialer{NetDialer: &net.Dialer{Timeout: tlsTimeout}}
		conn, err = dialer.DialContext(r.Context(), "tcp", net.JoinHostPort(r.URL.Hostname(), cmp.Or(r.URL.Port(), "443")))
	} else {
		dialer := &net.Dialer{Timeout: dialTimeout}
		conn, err = dialer.DialContext(r.Context(), "tcp", net.JoinHostPort(r.URL.Hostname(), cmp.Or(r.URL.Port(), "80")))
	}
	if err != nil {
		return nil, err
	}
	conn = socket.Direct(conn)
	// A small object and its headers take one read.
	return &connection{Conn: conn, answers: bufio.NewReaderSize(conn, 8<<10)}, nil
}

// exchange sends a request and reads the start of its answer. It reports whether the server sent anything.
func (t *transport) exchange(conn *connection, r *http.Request, encoded []byte) (answer *http.Response, heard bool, err error) {
	stop := context.AfterFunc(r.Context(), func() { _ = conn.Close() })
	if _, err = conn.Write(encoded); err == nil {
		_, err = conn.answers.Peek(1)
	}
	heard = err == nil
	// Answers below 200 only say that another follows.
	for err == nil && (answer == nil || answer.StatusCode < http.StatusOK) {
		answer, err = http.ReadResponse(conn.answers, r)
	}
	if err != nil {
		stop()
		_ = conn.Close()
		return nil, heard, err
	}
	answer.Body = &answerBody{Reader: answer.Body, finish: func(ended bool) {
		if stop() && ended && !answer.Close && conn.answers.Buffered() == 0 {
			t.keepIdle(conn)
		} else {
			_ = conn.Close()
		}
	}}
	return answer, true, nil
}

// An answerBody frees its connection when it is closed. The connection is used again only if the body was read to its end.
type answerBody struct {
	io.Reader
	finish func(ended bool)
	err    error
}

func (b *answerBody) Read(p []byte) (n int, err error) {
	if b.err == nil {
		n, b.err = b.Reader.Read(p)
	}
	return n, b.err
}

func (b *answerBody) Close() error {
	if b.finish != nil {
		b.finish(b.err == io.EOF) //nolint:errorlint // Readers return it unwrapped.
		b.finish, b.err = nil, http.ErrBodyReadAfterClose
	}
	return nil
}

func (t *transport) takeIdle() *connection {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := len(t.idle) - 1
	if last < 0 {
		return nil
	}
	conn := t.idle[last]
	t.idle = slices.Delete(t.idle, last, last+1)
	return conn
}

func (t *transport) keepIdle(conn *connection) {
	conn.idleSince = time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.idle) >= maxIdleConns {
		_ = conn.Close()
		return
	}
	t.idle = append(t.idle, conn)
	if !t.expiring {
		t.expiring = true
		time.AfterFunc(idleTimeout, t.expire)
	}
}

// expire closes the connections that have been idle for too long, and comes back for the others.
func (t *transport) expire() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeIdleFor(idleTimeout)
	if t.expiring = len(t.idle) > 0; t.expiring {
		time.AfterFunc(max(time.Second, idleTimeout-time.Since(t.idle[0].idleSince)), t.expire)
	}
}

func (t *transport) closeIdleFor(d time.Duration) {
	t.idle = slices.DeleteFunc(t.idle, func(conn *connection) bool {
		old := time.Since(conn.idleSince) >= d
		if old {
			_ = conn.Close()
		}
		return old
	})
}

func (t *transport) CloseIdleConnections() {
	t.standard.CloseIdleConnections()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeIdleFor(0)
}
