//go:build !linux

package socket

import "net"

// Direct changes nothing: only Linux has stable system calls.
func Direct(conn net.Conn) net.Conn { return conn }
