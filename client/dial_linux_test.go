package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/client"
)

// Loopback cannot lose packets, so this reads the socket's option.
func TestAConnectionToAVanishedMachineIsGivenUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	dialled := make(chan net.Conn, 1)
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			select {
			case dialled <- conn:
			default:
			}
		}
		return conn, err
	}
	c, err := client.New(client.Config{Addresses: []string{listener.Addr().String()}, DialOptions: []grpc.DialOption{grpc.WithContextDialer(dial)}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, _ = c.GetTable(t.Context(), "t") // Any answer shows that the connection is set up.

	socket, err := (<-dialled).(*net.TCPConn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var ms int
	if err := socket.Control(func(fd uintptr) { ms, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) }); err != nil {
		t.Fatal(err)
	}
	if limit := time.Duration(ms) * time.Millisecond; limit == 0 || limit > 10*time.Second {
		t.Errorf("the limit on unacknowledged bytes is %v; want one of 10s at most", limit)
	}
}
