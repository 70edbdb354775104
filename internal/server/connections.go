package server

import (
	"cmp"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// Members and sessions with work speak several times a second, so a connection that is quiet for this long is neither.
	idleAfter = time.Second
	// A full node looks for idle connections at most this often, and then closes up to this part of its limit.
	evictEvery = 100 * time.Millisecond
	evictShare = 16
	// A full node still greets this many connections at once, to find out whether they are members'.
	spareConnections = 32
)

// connectionLimit leaves a quarter of the process's descriptors, and at most 4,096, to its log, its snapshots,
// its peers and the store. A node that cannot open a file has to stop.
func connectionLimit() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	limit := int(min(files.Cur, math.MaxInt32))
	return limit - min(limit/4, 4096)
}

// A limitedListener bounds the open connections. When it is full it closes those that have been idle longest,
// which costs their clients only a new connection. If none is idle, newcomers are turned away.
type limitedListener struct {
	net.Listener
	limit  int
	wrap   func(net.Conn) net.Conn
	log    *slog.Logger
	opened time.Time

	// Only the goroutine that accepts uses these.
	evictedAt, warnedAt time.Time

	mu    sync.Mutex
	conns map[*countedConn]struct{}
}

func limitConnections(l net.Listener, limit int, wrap func(net.Conn) net.Conn, log *slog.Logger) *limitedListener {
	return &limitedListener{Listener: l, wrap: wrap, limit: limit, log: log, opened: time.Now(), conns: map[*countedConn]struct{}{}}
}

// accept returns the next connection. If spare is true it is past the limit, and may be kept only if it is a member's.
func (l *limitedListener) accept() (_ net.Conn, spare bool, _ error) {
	for {
		conn, err := l.Accept()
		if err != nil {
			return nil, false, err
		}
		if l.count() >= l.limit {
			l.makeRoom()
		}
		open := l.count()
		if open >= l.limit+spareConnections {
			_ = conn.Close()
			continue
		}
		counted := &countedConn{Conn: l.wrap(conn), listener: l}
		counted.touch()
		l.mu.Lock()
		l.conns[counted] = struct{}{}
		l.mu.Unlock()
		return counted, open >= l.limit, nil
	}
}

func (l *limitedListener) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}

func (l *limitedListener) makeRoom() {
	if time.Since(l.warnedAt) >= time.Minute {
		l.warnedAt = time.Now()
		l.log.Warn("too many connections: closing idle ones, or else refusing new ones; raise the limit on open files", "limit", l.limit)
	}
	if time.Since(l.evictedAt) < evictEvery {
		return
	}
	l.evictedAt = time.Now()
	type candidate struct {
		conn  *countedConn
		quiet time.Duration
	}
	var idle []candidate
	now := time.Since(l.opened)
	l.mu.Lock()
	for c := range l.conns {
		if quiet := now - time.Duration(c.activeAt.Load()); quiet >= idleAfter {
			idle = append(idle, candidate{c, quiet})
		}
	}
	l.mu.Unlock()
	slices.SortFunc(idle, func(a, b candidate) int { return cmp.Compare(b.quiet, a.quiet) })
	for _, c := range idle[:min(len(idle), l.limit/evictShare+spareConnections)] {
		_ = c.conn.Close()
	}
}

type countedConn struct {
	net.Conn
	listener *limitedListener
	activeAt atomic.Int64 // Since the listener was opened.
}

func (c *countedConn) touch() { c.activeAt.Store(int64(time.Since(c.listener.opened))) }

func (c *countedConn) Read(p []byte) (int, error) {
	defer c.touch()
	return c.Conn.Read(p)
}

func (c *countedConn) Write(p []byte) (int, error) {
	defer c.touch()
	return c.Conn.Write(p)
}

func (c *countedConn) Close() error {
	c.listener.mu.Lock()
	delete(c.listener.conns, c)
	c.listener.mu.Unlock()
	return c.Conn.Close()
}
