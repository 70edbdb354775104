package transport

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/wire"
)

// slowConn writes 400 kB a second at most.
type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, 8_000) {
		time.Sleep(time.Duration(len(part)) * time.Second / 400_000)
		n, err := c.Conn.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestALargeMessageCrossesASlowLink(t *testing.T) {
	t.Parallel()
	f := startFar(t)
	near := f.connect(t, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return slowConn{conn}, err
	}))
	large := &wire.Forward{Ids: []uint64{1}, Commands: []*wire.Command{{Op: &wire.Command_Result{Result: string(make([]byte, 1<<20))}}}}
	for range 120 {
		near.Forward(2, large)
		near.Flush()
		select {
		case <-f.ids:
			return
		case <-time.After(500 * time.Millisecond):
		}
	}
	t.Error("it never arrived")
}
