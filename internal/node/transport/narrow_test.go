package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
)

// A narrowLink carries so many bits a second. Its connections take turns, packet by packet.
type narrowLink struct {
	bits   time.Duration
	mu     sync.Mutex
	freeAt time.Time
}

func (l *narrowLink) reserve(bytes int) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(time.Until(l.freeAt), 0) + time.Duration(8*bytes)*time.Second/l.bits
	l.freeAt = time.Now().Add(wait)
	return wait
}

type narrowConn struct {
	net.Conn
	link *narrowLink
}

func (c narrowConn) Write(p []byte) (written int, err error) {
	for packet := range slices.Chunk(p, 1500) {
		time.Sleep(c.link.reserve(len(packet)))
		n, err := c.Conn.Write(packet)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// longestWait sends shard 1 an entry of 1.7 MB, and shard 2 a small message at each heartbeat. It returns the longest time
// in which none of those arrived, until the entry did.
func longestWait(t *testing.T, bits time.Duration, small raftpb.MessageType) (longest time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		listener, link := bufconn.Listen(1<<20), &narrowLink{bits: bits}
		f := serveFar(t, listener)
		near := f.connect(t, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			conn, err := listener.DialContext(ctx)
			return narrowConn{conn, link}, err
		}))
		send := func(shard uint32, m *wire.RaftMessage) {
			near.Send(2, shard, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: m}})
			near.Flush()
		}
		f.await(near, 0)
		time.Sleep(time.Second)
		send(1, &wire.RaftMessage{Type: int32(raftpb.MsgApp), Entries: []*wire.LogEntry{{Data: make([]byte, 1_700_000)}}})
		for began, heard, arrived := time.Now(), time.Now(), false; !arrived; {
			if time.Since(began) > time.Minute {
				t.Fatal("the entry never arrived")
			}
			time.Sleep(timing.HeartbeatTicks * timing.Tick)
			synctest.Wait()
			longest = max(longest, time.Since(heard))
			for len(f.ids) > 0 {
				id := <-f.ids
				arrived = arrived || id == 1
				if id == 2 {
					heard = time.Now()
				}
			}
			send(2, &wire.RaftMessage{Type: int32(small)})
		}
		time.Sleep(time.Second) // No write may be asleep when the bubble ends.
		near.Close()
		time.Sleep(time.Second)
	})
	return longest
}

func TestALargeEntryHoldsUpNoOtherShardAndCausesNoElection(t *testing.T) {
	for _, c := range []struct {
		bits  time.Duration
		small raftpb.MessageType
		limit time.Duration
	}{
		{10e6, raftpb.MsgHeartbeat, timing.LeaseTicks * timing.Tick},
		{10e6, raftpb.MsgApp, timing.LeaseTicks * timing.Tick * 2},
		{1e6, raftpb.MsgHeartbeat, timing.MaxElectionTicks * timing.Tick},
	} {
		waited := longestWait(t, c.bits, c.small)
		if t.Logf("at %d bit/s, a %v waited %v", int64(c.bits), c.small, waited); waited >= c.limit {
			t.Errorf("the limit is %v", c.limit)
		}
	}
}
