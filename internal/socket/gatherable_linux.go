package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A read or write of bulkBytes keeps a connection with Go's poller for its next bulkReads reads.
const bulkBytes, bulkReads = 16 << 10, 32

// A gatherable is a TCP connection that is either polled, like any other, or gathered. A gathered one has only a bare
// descriptor, which can do nothing but read and write without waiting. For all else, such as a deadline, a full
// send buffer or the end of the stream, it first goes back to Go's poller.
type gatherable struct {
	gatherer      *Gatherer
	local, remote net.Addr
	enlisted      atomic.Bool
	// bulkFor counts down the reads for which the connection stays polled, after a large read or write.
	bulkFor atomic.Int32

	// The gatherer sets these, and then signals woken. evicted asks the reader to go back to Go's poller.
	arrived, evicted atomic.Bool
	round            atomic.Pointer[round]
	woken            chan struct{}

	// reading is held throughout a Read, and guards the next two.
	reading sync.Mutex
	emptied bool   // The last read took all that there was.
	owes    *round // It waits for this reader.
	// writing is held throughout a Write.
	writing sync.Mutex

	// mu is never held during a wait.
	mu sync.Mutex
	// polled is nil while the connection is gathered, and fd is in use only then.
	polled                      net.Conn
	fd                          int
	readDeadline, writeDeadline time.Time
	closed                      bool
}

func (c *gatherable) LocalAddr() net.Addr  { return c.local }
func (c *gatherable) RemoteAddr() net.Addr { return c.remote }

// arrive is the gatherer's word that something can be read.
func (c *gatherable) arrive(r *round, ended bool) {
	r.readers.Add(1)
	c.round.Swap(r).leave()
	c.arrived.Store(true)
	if ended {
		c.evict()
	} else {
		c.wake()
	}
}

func (c *gatherable) evict() {
	c.evicted.Store(true)
	c.wake()
}

func (c *gatherable) wake() {
	select {
	case c.woken <- struct{}{}:
	default:
	}
}

func (c *gatherable) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	c.reading.Lock()
	defer c.reading.Unlock()
	if c.bulkFor.Load() > 0 {
		c.bulkFor.Add(-1)
	} else if c.emptied && c.enlisted.Load() && c.gatherer.on.Load() {
		c.leavePoller()
	}
	p = p[:min(len(p), maxRawBytes)]
	n, err = c.read(p)
	c.emptied = n < len(p)
	c.noteSize(n)
	return n, err
}

// noteSize keeps a large transfer from waiting for a round each time that it fills a buffer or a window.
func (c *gatherable) noteSize(bytes int) {
	if bytes >= bulkBytes && c.bulkFor.Swap(bulkReads) == 0 {
		c.evict()
	}
}

func (c *gatherable) read(p []byte) (int, error) {
	for mayHaveMore := !c.emptied; ; mayHaveMore = false {
		// The round is taken first. Otherwise one that began just now would count on a read that was made before it.
		if r := c.round.Swap(nil); r != nil {
			c.owes.leave()
			c.owes = r
		}
		mayHaveMore = c.arrived.Swap(false) || mayHaveMore
		c.mu.Lock()
		if c.polled == nil && !c.closed && !c.evicted.Load() {
			n, errno := 0, syscall.EAGAIN
			if mayHaveMore {
				n, errno = transfer(syscall.SYS_READ, uintptr(c.fd), p)
			}
			c.mu.Unlock()
			switch {
			case errno == 0 && n == 0:
				return 0, io.EOF
			case errno != syscall.EAGAIN:
				return n, explain(c, "read", nil, errno)
			}
			c.settle()
			<-c.woken
			continue
		}
		polled, err := c.rejoinPoller()
		c.mu.Unlock()
		if c.settle(); err != nil {
			return 0, err
		}
		return polled.Read(p)
	}
}

// settle tells the round that this reader has handed on what it read.
func (c *gatherable) settle() {
	c.owes.leave()
	c.owes = nil
}

func (c *gatherable) Write(p []byte) (n int, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.noteSize(len(p))
	c.mu.Lock()
	if c.polled == nil && !c.closed && len(p) > 0 && len(p) < bulkBytes {
		var errno syscall.Errno
		if n, errno = transfer(syscall.SYS_WRITE, uintptr(c.fd), p); n == len(p) || errno != 0 && errno != syscall.EAGAIN {
			c.mu.Unlock()
			return n, explain(c, "write", nil, errno)
		}
	}
	polled, err := c.rejoinPoller()
	c.mu.Unlock()
	if err != nil {
		return n, err
	}
	rest, err := polled.Write(p[n:])
	return n + rest, err
}

// leavePoller is called by the reader. It does nothing if the connection needs Go's poller, or a step fails.
func (c *gatherable) leavePoller() {
	c.mu.Lock()
	defer c.mu.Unlock()
	direct, polled := c.polled.(*directConn)
	if !polled || c.closed || !c.readDeadline.IsZero() || !c.writeDeadline.IsZero() || !c.writing.TryLock() {
		return
	}
	defer c.writing.Unlock()
	var fd int
	var err error
	if direct.raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return
	}
	if !c.gatherer.add(fd, c) {
		_ = unix.Close(fd) // It is only a copy.
		return
	}
	_ = direct.Close() // Likewise, by now.
	c.polled, c.fd = nil, fd
}

// rejoinPoller needs the lock. If it fails, as for lack of descriptors, the connection is closed.
func (c *gatherable) rejoinPoller() (net.Conn, error) {
	if c.polled != nil {
		return c.polled, nil
	}
	if c.closed {
		return nil, net.ErrClosed
	}
	defer c.wake()
	c.gatherer.remove(c.fd)
	file := os.NewFile(uintptr(c.fd), "socket")
	conn, err := net.FileConn(file)
	_ = file.Close() // The connection has a copy.
	if c.closed = err != nil; c.closed {
		return nil, err
	}
	c.polled = Direct(conn)
	return c.polled, nil
}

func (c *gatherable) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	wasClosed := c.closed
	c.closed = true
	switch {
	case c.polled != nil:
		return c.polled.Close()
	case wasClosed:
		return net.ErrClosed
	}
	defer c.wake()
	c.gatherer.remove(c.fd)
	return unix.Close(c.fd)
}

func (c *gatherable) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *gatherable) SetReadDeadline(t time.Time) error {
	return c.setDeadline(&c.readDeadline, t, net.Conn.SetReadDeadline)
}

func (c *gatherable) SetWriteDeadline(t time.Time) error {
	return c.setDeadline(&c.writeDeadline, t, net.Conn.SetWriteDeadline)
}

func (c *gatherable) setDeadline(deadline *time.Time, t time.Time, set func(net.Conn, time.Time) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	polled, err := c.rejoinPoller()
	if err != nil {
		return err
	}
	*deadline = t
	return set(polled, t)
}
