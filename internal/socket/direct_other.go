//go:build !linux

package socket

import (
	"net"
	"syscall"
)

// Direct changes nothing: only Linux has stable system calls.
func Direct(conn net.Conn) net.Conn { return conn }

// DiscardByte reads a byte from one of Go's sockets, which never block.
func DiscardByte(fd uintptr) error {
	_, err := syscall.Read(int(fd), make([]byte, 1))
	return err
}
