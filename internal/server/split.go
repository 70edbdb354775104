package server

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/server/intake"
)

const (
	// Every HTTP/2 connection starts with this, and no HTTP/1 method does.
	http2Start = "PRI"
	// A connection that sends nothing for this long is closed.
	greetingLimit = 10 * time.Second
	acceptPause   = 50 * time.Millisecond
)

// split deals the connections of one listener out to the two gRPC servers and to HTTP/1, so that each is
// served by its own transport. It returns when the listener closes.
func split(l *limitedListener, sec security, arrivals *intake.Arrivals, memberSide, clientSide, httpSide *side, log *slog.Logger) {
	for {
		conn, spare, err := l.accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			// Usually a lack of file descriptors. The connections already made must go on.
			log.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		go func() {
			var start []byte
			accepted, member, err := sec.accept(conn)
			if spare && (!member || sec.tls == nil) {
				_ = conn.Close()
				return
			}
			if err == nil {
				start, err = greeting(accepted)
			}
			switch {
			case err != nil:
				_ = conn.Close()
			case string(start) != http2Start:
				httpSide.offer(&greeted{Conn: accepted, unread: start})
			case sec.tls == nil:
				// Clients share the members' server, and a member's connection shows itself only by its calls.
				memberSide.offer(arrivals.Watch(&greeted{Conn: accepted, unread: start}))
			case member:
				memberSide.offer(&greeted{Conn: accepted, unread: start})
			default:
				clientSide.offer(arrivals.Watch(&greeted{Conn: accepted, unread: start}))
			}
		}()
	}
}

func greeting(conn net.Conn) ([]byte, error) {
	if err := conn.SetReadDeadline(time.Now().Add(greetingLimit)); err != nil {
		return nil, err
	}
	start := make([]byte, len(http2Start))
	if _, err := io.ReadFull(conn, start); err != nil {
		return nil, err
	}
	return start, conn.SetReadDeadline(time.Time{})
}

// greeted is a connection that gives back the bytes which split took from it.
type greeted struct {
	net.Conn
	unread []byte
}

func (c *greeted) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// side is the listener that one of the servers sees.
type side struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newSide(addr net.Addr) *side {
	return &side{addr: addr, conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (s *side) offer(conn net.Conn) {
	select {
	case s.conns <- conn:
	case <-s.closed:
		_ = conn.Close()
	}
}

func (s *side) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *side) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}

func (s *side) Addr() net.Addr { return s.addr }
