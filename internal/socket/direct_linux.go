package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// The scheduler cannot interrupt a raw call, so one that may copy more than this is made in the usual way.
const maxRawBytes = 64 << 10

// Direct returns a connection that reads and writes without telling Go's scheduler of each system call. Go's
// sockets never block, so nothing is lost. Each call that it is told of wakes its monitor thread, which then
// polls every 20 µs until the process is idle again: that was a third of an idle coordinator's CPU time.
func Direct(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			c := &directConn{Conn: conn, raw: raw}
			c.reading.try, c.writing.try = c.reading.read, c.writing.write
			return c
		}
	}
	return conn
}

type directConn struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing direction
}

// A direction holds the state of a read or a write, which a closure would have to allocate for each.
type direction struct {
	mu    sync.Mutex
	try   func(fd uintptr) (done bool)
	p     []byte
	n     int
	errno syscall.Errno
}

func (c *directConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 || len(p) > maxRawBytes {
		return c.Conn.Read(p)
	}
	if n, err = c.do("read", &c.reading, syscall.RawConn.Read, p); err == nil && n == 0 {
		err = io.EOF
	}
	return n, err
}

func (c *directConn) Write(p []byte) (n int, err error) {
	if len(p) > maxRawBytes {
		return c.Conn.Write(p)
	}
	return c.do("write", &c.writing, syscall.RawConn.Write, p)
}

func (c *directConn) do(op string, d *direction, poll func(syscall.RawConn, func(uintptr) bool) error, p []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.p, d.n, d.errno = p, 0, 0
	err := poll(c.raw, d.try)
	d.p = nil
	return d.n, explain(c, op, err, d.errno)
}

func (d *direction) read(fd uintptr) (done bool) {
	d.n, d.errno = transfer(syscall.SYS_READ, fd, d.p)
	return d.errno != syscall.EAGAIN
}

func (d *direction) write(fd uintptr) (done bool) {
	for d.errno = 0; d.n < len(d.p) && d.errno == 0; {
		var sent int
		sent, d.errno = transfer(syscall.SYS_WRITE, fd, d.p[d.n:])
		d.n += sent
	}
	return d.errno != syscall.EAGAIN
}

// DiscardByte reads a byte from one of Go's sockets, which never block. Like [Direct], it does not tell the scheduler.
func DiscardByte(fd uintptr) error {
	if _, errno := transfer(syscall.SYS_READ, fd, make([]byte, 1)); errno != 0 {
		return errno
	}
	return nil
}

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p))) //nolint:gosec // The kernel needs the address.
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// explain prefers the poller's error: a deadline or a close.
func explain(c net.Conn, op string, err error, errno syscall.Errno) error {
	if err != nil || errno == 0 {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
