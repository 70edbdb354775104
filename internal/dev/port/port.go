// Package port keeps a port for a server that binds it later.
package port

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"syscall"
)

// Hold binds a loopback port, a free one if port is 0, without listening on it. While the socket is open
// the kernel gives the port to nobody who asks for a free one, yet a child can listen on it, and
// connections are refused whenever no child does, just as after a real crash. The socket is nil on a system that cannot do that.
func Hold(port int) (address string, socket *os.File, err error) {
	syscall.ForkLock.RLock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return "", nil, fmt.Errorf("open a socket: %w", err)
	}
	socket = os.NewFile(uintptr(fd), "held port")
	loopback := [4]byte{127, 0, 0, 1}
	err = errors.Join(
		syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(fd, &syscall.SockaddrInet4{Addr: loopback, Port: port}),
	)
	var bound syscall.Sockaddr
	if err == nil {
		bound, err = syscall.Getsockname(fd)
	}
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("bind 127.0.0.1:%d: %w", port, err), socket.Close())
	}
	address = netip.AddrPortFrom(netip.AddrFrom4(loopback), uint16(bound.(*syscall.SockaddrInet4).Port)).String()
	// Linux lets a listener share a port with a socket that is only bound, if both set SO_REUSEADDR.
	if runtime.GOOS != "linux" {
		return address, nil, socket.Close()
	}
	return address, socket, nil
}
