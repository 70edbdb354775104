package links

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestACutHoldsOneDirectionUntilItIsHealed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	network, err := Open([]string{listener.Addr().String(), listener.Addr().String()})
	must(t, err)
	defer network.Close()
	caller, err := net.Dial("tcp", network.Address(0, 1))
	must(t, err)
	defer caller.Close()
	callee, err := listener.Accept()
	must(t, err)
	defer callee.Close()

	// Node 1 did not dial, yet what it sends is what must stop.
	network.Cut(1, 0)
	send(t, callee, "held")
	send(t, caller, "free")
	expect(t, callee, "free")
	must(t, caller.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	if _, err := caller.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read across the cut gave %v, want silence", err)
	}
	network.Heal()
	expect(t, caller, "held")

	// Close must not wait for a cut to end.
	network.Isolate(0)
	send(t, caller, "lost")
}

func send(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	must(t, err)
}

func expect(t *testing.T, conn net.Conn, want string) {
	t.Helper()
	must(t, conn.SetReadDeadline(time.Now().Add(time.Minute)))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
