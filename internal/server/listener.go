package server

import (
	"net"
	"sync/atomic"
	"syscall"
)

// An endingListener frees its address when it is closed, even if another process has a copy of its socket.
// A child has such a copy from its fork until its exec. So without this, a program that runs a node, and
// starts children from other goroutines, could not always start that node again at the same address.
type endingListener struct {
	*net.TCPListener
	ended atomic.Bool
}

func listen(addr *net.TCPAddr) (*endingListener, error) {
	l, err := net.ListenTCP("tcp", addr)
	return &endingListener{TCPListener: l}, err
}

func (l *endingListener) Accept() (net.Conn, error) {
	conn, err := l.TCPListener.Accept()
	if err != nil && l.ended.Load() {
		return nil, net.ErrClosed // After the shutdown, the system calls it an invalid argument.
	}
	return conn, err
}

func (l *endingListener) Close() error {
	l.ended.Store(true)
	if raw, err := l.SyscallConn(); err == nil {
		// This fails where listening sockets cannot be shut down, as on macOS. Closing is then all that can be done.
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) })
	}
	return l.TCPListener.Close()
}
