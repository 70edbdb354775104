package socket

import (
	"io"
	"net"
	"os"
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
			return &directConn{conn, raw}
		}
	}
	return conn
}

type directConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c *directConn) Read(p []byte) (n int, err error) {
	if len(p) == 0 || len(p) > maxRawBytes {
		return c.Conn.Read(p)
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) (done bool) {
		n, errno = transfer(syscall.SYS_READ, fd, p)
		return errno != syscall.EAGAIN
	})
	if err = c.explain("read", err, errno); err == nil && n == 0 {
		err = io.EOF
	}
	return n, err
}

func (c *directConn) Write(p []byte) (n int, err error) {
	if len(p) > maxRawBytes {
		return c.Conn.Write(p)
	}
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; n < len(p) && errno == 0; {
			var sent int
			sent, errno = transfer(syscall.SYS_WRITE, fd, p[n:])
			n += sent
		}
		return errno != syscall.EAGAIN
	})
	return n, c.explain("write", err, errno)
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
func (c *directConn) explain(op string, err error, errno syscall.Errno) error {
	if err != nil || errno == 0 {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
