package socket

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Gatherer lets a process read many connections at moments of its own choosing. While it is on, a message that
// arrives on one of its connections wakes no thread: the message waits in the kernel until the next call of Gather.
// While it is off, the connections are ordinary ones. The zero value is off.
//
// Go's poller wakes a thread for each packet, even if no goroutine is reading. So a connection that is gathered leaves
// that poller for an epoll instance on which nobody sleeps. Only one goroutine may call Start, Stop and Gather.
type Gatherer struct {
	on     atomic.Bool
	events [eventsPerCall]unix.EpollEvent

	mu    sync.Mutex
	epoll int
	conns map[int32]*gatherable // By descriptor. Nil while the gatherer is off.
}

// Gather wakes at most this many connections for each system call.
const eventsPerCall = 256

// Start turns the gatherer on, and reports whether it could. Connections join it after their next message.
func (g *Gatherer) Start() bool {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.epoll, g.conns = epoll, map[int32]*gatherable{}
	g.on.Store(true)
	return true
}

// Stop follows a Start that succeeded. It hands every connection back to Go's poller.
func (g *Gatherer) Stop() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.on.Store(false)
	for _, c := range g.conns {
		c.evict()
	}
	_ = unix.Close(g.epoll) // It holds no data.
	g.conns = nil
}

// Gather wakes the readers of the connections on which something has arrived. It returns how many those were, once
// all have asked for more, or when limit fires: a reader may be stuck.
func (g *Gatherer) Gather(limit <-chan time.Time) (woken int) {
	round := &round{done: make(chan struct{})}
	round.readers.Store(1)
	for ready := eventsPerCall; ready == eventsPerCall; woken += ready {
		n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(g.epoll), uintptr(unsafe.Pointer(&g.events[0])), eventsPerCall, 0, 0, 0) //nolint:gosec // The kernel needs the address.
		if ready = int(n); errno != 0 {
			ready = 0
		}
		g.mu.Lock()
		for _, event := range g.events[:ready] {
			if c := g.conns[event.Fd]; c != nil {
				c.arrive(round, event.Events&^unix.EPOLLIN != 0)
			}
		}
		g.mu.Unlock()
	}
	round.leave()
	select {
	case <-round.done:
	case <-limit:
	}
	return woken
}

// A round is one call of Gather.
type round struct {
	readers atomic.Int64
	done    chan struct{}
}

func (r *round) leave() {
	if r != nil && r.readers.Add(-1) == 0 {
		close(r.done)
	}
}

// add reports whether the gatherer now watches a descriptor. If that has data already, the next Gather sees it.
func (g *Gatherer) add(fd int, c *gatherable) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)}
	if g.conns == nil || unix.EpollCtl(g.epoll, unix.EPOLL_CTL_ADD, fd, &event) != nil {
		return false
	}
	g.conns[int32(fd)] = c
	c.evicted.Store(false)
	return true
}

func (g *Gatherer) remove(fd int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conns[int32(fd)] != nil {
		delete(g.conns, int32(fd))
		_ = unix.EpollCtl(g.epoll, unix.EPOLL_CTL_DEL, fd, nil) // It fails only for a descriptor that it does not hold.
	}
}

// Wrap returns a [Direct] connection that [Enlist] can give to the gatherer.
func (g *Gatherer) Wrap(conn net.Conn) net.Conn {
	if _, ok := conn.(*net.TCPConn); !ok {
		return conn
	}
	c := &gatherable{gatherer: g, polled: Direct(conn), remote: conn.RemoteAddr(), woken: make(chan struct{}, 1)}
	c.local = enlistable{conn.LocalAddr(), c}
	return c
}

// The address is all that gRPC tells a call of its connection.
type enlistable struct {
	net.Addr
	conn *gatherable
}

// Enlist takes the local address of a connection from [Gatherer.Wrap], and has that connection gathered from now
// on whenever its gatherer is on. It ignores any other address.
func Enlist(local net.Addr) {
	if a, ok := local.(enlistable); ok {
		a.conn.enlisted.Store(true)
	}
}
