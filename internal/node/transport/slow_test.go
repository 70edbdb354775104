package transport

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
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

func dialSlowly(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return slowConn{conn}, err
}

func TestALargeMessageCrossesASlowLink(t *testing.T) {
	t.Parallel()
	f := startFar(t)
	near := f.connect(t, grpc.WithContextDialer(dialSlowly))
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

func TestAHeartbeatPassesAnEntryThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	f := startFar(t)
	near := f.connect(t, grpc.WithContextDialer(dialSlowly))
	send := func(shard uint32, m *wire.RaftMessage) {
		near.Send(2, shard, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: m}})
		near.Flush()
	}
	next := func() uint32 {
		select {
		case id := <-f.ids:
			return uint32(id)
		case <-time.After(10 * time.Second):
			return 0
		}
	}
	// Any message may be lost, so there are several tries.
	for entry := uint32(1); entry < 16; entry += 2 {
		send(entry, &wire.RaftMessage{Type: int32(raftpb.MsgApp), Entries: []*wire.LogEntry{{Data: make([]byte, 1<<20)}}})
		for l, waits := near.peer(2).replica, true; waits; time.Sleep(100 * time.Millisecond) {
			l.queue.mu.Lock()
			waits = l.queue.bytes > 1<<20
			l.queue.mu.Unlock()
		}
		send(entry+1, &wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat)})
		if got := [2]uint32{next(), next()}; got == [2]uint32{entry + 1, entry} {
			return
		}
	}
	t.Error("no heartbeat arrived before the entry that it followed")
}

func TestHeartbeatsWaitBehindEntriesThatHaveLongBeenLate(t *testing.T) {
	l := newLink(nil, wire.Lane_LANE_REPLICA, nil)
	l.heartbeats = newLink(nil, wire.Lane_LANE_HEARTBEAT, nil)
	if l.forHeartbeats() != l {
		t.Fatal("a heartbeat took a lane that is not connected")
	}
	l.heartbeats.connected.Store(true)
	ownLaneAfter := func(pings, behind int) bool {
		for range pings {
			l.backlog.arrived.Store(uint64(max(0, int(l.backlog.queued.Add(1))-behind)))
			l.backlog.ping()
		}
		return l.forHeartbeats() != l
	}
	got := [...]bool{ownLaneAfter(200, 3), ownLaneAfter(40, 10), ownLaneAfter(20, 10), ownLaneAfter(1, 0)}
	if got != [...]bool{true, true, false, true} {
		t.Errorf("a little behind, late for 8 s, late for 12 s, and caught up: heartbeats had their own lane: %v", got)
	}
}

func TestHeartbeatsWaitBehindStuckEntriesForLongEnoughToElect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &peer{addresses: NewAddressBook(&wire.Identity{Genesis: &tampv1.Genesis{}}, nil, nil)}
		l := newLink(p, wire.Lane_LANE_REPLICA, nil)
		l.heartbeats = newLink(p, wire.Lane_LANE_HEARTBEAT, nil)
		l.heartbeats.connected.Store(true)
		dropped := make(chan error, 1)
		go func() { dropped <- l.watch(t.Context(), p.address()) }()
		var passed, waited time.Duration
		for synctest.Wait(); len(dropped) == 0; synctest.Wait() {
			if l.forHeartbeats() == l {
				waited += timing.Tick
			} else {
				passed += timing.Tick
			}
			time.Sleep(timing.Tick)
		}
		if election := timing.MaxElectionTicks * timing.Tick; passed == 0 || passed > election || waited <= election {
			t.Errorf("with no receipt, heartbeats passed for %v, and waited for %v before the connection was replaced", passed, waited)
		}
	})
}
