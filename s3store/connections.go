package s3store

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quarrystone/tamp/internal/socket"
)

// A connectionPool has the connections to a store that inline requests use.
type connectionPool struct {
	address string
	// tls is nil for plain HTTP.
	tls *tls.Config

	mu sync.Mutex
	// idle has the most recently used last.
	idle []*connection
	// expiry is nil unless it is running.
	expiry *time.Timer
}

// newConnectionPool returns nil if requests go through a proxy.
func newConnectionPool(store *url.URL, proxyFor func(*http.Request) (*url.URL, error)) *connectionPool {
	if proxy, err := proxyFor(&http.Request{URL: store}); err != nil || proxy != nil || !printable(store.Host) {
		return nil
	}
	p := &connectionPool{address: net.JoinHostPort(store.Hostname(), cmp.Or(store.Port(), defaultPorts[store.Scheme]))}
	if store.Scheme == "https" {
		p.tls = &tls.Config{ServerName: store.Hostname(), MinVersion: tls.VersionTLS12}
	}
	return p
}

type connection struct {
	net.Conn
	pool *connectionPool
	tcp  *net.TCPConn
	// answers reads through unread.
	answers   *bufio.Reader
	unread    io.LimitedReader
	idleSince time.Time
}

func (p *connectionPool) dial(ctx context.Context) (*connection, error) {
	tcp, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: socket.Direct(tcp), pool: p, tcp: tcp.(*net.TCPConn)}
	if p.tls != nil {
		ctx, cancel := context.WithTimeout(ctx, tlsTimeout)
		defer cancel()
		secured := tls.Client(c.Conn, p.tls)
		if c.Conn, err = secured, secured.HandshakeContext(ctx); err != nil {
			c.abort()
			return nil, err
		}
	}
	c.unread.R = c.Conn
	c.answers = bufio.NewReaderSize(&c.unread, bufferBytes)
	return c, nil
}

// abort does not wait, as TLS's own closing can.
func (c *connection) abort() { _ = c.tcp.Close() }

// isQuiet reports whether the server has neither closed an idle connection nor sent anything. If not, the connection is spoiled.
func (c *connection) isQuiet() (quiet bool) {
	if raw, err := c.tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { quiet = errors.Is(socket.DiscardByte(fd), syscall.EAGAIN) })
	}
	return quiet
}

// takeIdle returns nil if there is none. It looks at a connection first if it is asked to, or if that has long been idle.
func (p *connectionPool) takeIdle(looks bool) *connection {
	for {
		var c *connection
		p.mu.Lock()
		if last := len(p.idle) - 1; last >= 0 {
			c = p.idle[last]
			p.idle = slices.Delete(p.idle, last, last+1)
		}
		p.mu.Unlock()
		if c == nil || !looks && time.Since(c.idleSince) < time.Second || c.isQuiet() {
			return c
		}
		c.abort()
	}
}

func (p *connectionPool) keepIdle(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) >= maxIdleConns {
		c.abort()
		return
	}
	c.idleSince, p.idle = time.Now(), append(p.idle, c)
	if p.expiry == nil {
		p.expiry = time.AfterFunc(idleTimeout, func() { p.closeIdleFor(idleTimeout) })
	}
}

// closeIdleFor closes the connections that have been idle for so long, and comes back for the others.
func (p *connectionPool) closeIdleFor(age time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 && time.Since(p.idle[0].idleSince) >= age {
		p.idle[0].abort()
		p.idle[0], p.idle = nil, p.idle[1:]
	}
	if p.expiry != nil && len(p.idle) > 0 {
		p.expiry.Reset(max(time.Second, idleTimeout-time.Since(p.idle[0].idleSince)))
	} else if p.expiry != nil {
		p.expiry.Stop()
		p.expiry = nil
	}
}
