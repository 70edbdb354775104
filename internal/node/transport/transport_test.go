package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const cluster = 7

// far is member 2. It records the ids of the forwards, and the shards of the messages, that reach it.
type far struct {
	genesis  *tampv1.Genesis
	address  string
	peers    *Transport
	ids      chan uint64
	snapshot []byte
	// saw, if set, is shown each parcel first.
	saw func(*wire.Parcel)
}

func (f *far) Transport() *Transport { return f.peers }
func (f *far) Founded(uint64) bool   { return true }

func (f *far) Founding(uint64) *wire.Founding { return nil }

// expect spares member 1's process the call back, since it listens nowhere. Package node tests that.
func (f *far) expect(process uint64) { f.peers.peer(1).admission.admitted.Store(process) }

func (f *far) Deliver(_ uint64, parcel *wire.Parcel) {
	if f.saw != nil {
		f.saw(parcel)
	}
	for _, forward := range parcel.Forwards {
		f.ids <- forward.Ids[0]
	}
	for _, m := range parcel.ShardMessages {
		f.ids <- uint64(m.Shard)
	}
}

func (f *far) Donate(_ context.Context, request *wire.CopySnapshotRequest) (*wire.Snapshot, func(io.Writer) error, error) {
	if request.Ticket != 1 {
		return nil, nil, errors.New("no such ticket")
	}
	return &wire.Snapshot{Index: 7}, func(w io.Writer) error {
		_, err := w.Write(f.snapshot)
		return err
	}, nil
}

func startFar(t testing.TB) *far {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return serveFar(t, listener)
}

func serveFar(t testing.TB, listener net.Listener) *far {
	f := &far{
		address: listener.Addr().String(), ids: make(chan uint64, 1<<16),
		snapshot: bytes.Repeat([]byte("state"), maxChunkBytes),
		// The address is wrong on purpose: every test reaches it through the override.
		genesis: &tampv1.Genesis{ClusterId: cluster, Members: []*tampv1.Member{{Id: 1, Name: "near", Address: "127.0.0.1:0"}, {Id: 2, Name: "far", Address: "127.0.0.1:0"}}},
	}
	f.peers = New(Config{
		Genesis: f.genesis, ID: 2, Logger: slog.New(slog.DiscardHandler),
		Addresses: NewAddressBook(&wire.Identity{Genesis: f.genesis, Id: 2}, nil, func() {}),
	})
	t.Cleanup(f.peers.Close)
	server := grpc.NewServer(ServerOptions()...)
	wire.RegisterPeerServer(server, NewService(f))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return f
}

func (f *far) connect(t testing.TB, options ...grpc.DialOption) *Transport {
	near := New(Config{
		Genesis: f.genesis, ID: 1, DialOptions: options, Logger: slog.New(slog.DiscardHandler),
		Addresses: NewAddressBook(&wire.Identity{Genesis: f.genesis, Id: 1}, map[string]string{"far": f.address}, func() {}),
	})
	t.Cleanup(near.Close)
	f.expect(near.process)
	return near
}

// await repeats a message, as the machines do, until it arrives.
func (f *far) await(near *Transport, id uint64) {
	for {
		near.Forward(2, &wire.Forward{Ids: []uint64{id}})
		near.Flush()
		select {
		case got := <-f.ids:
			if got == id {
				return
			}
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	f := startFar(t)
	near := f.connect(t)
	f.await(near, 0)
	const count = 20_000
	for id := range uint64(count) {
		near.Forward(2, &wire.Forward{Ids: []uint64{id + 1}})
	}
	near.Flush()
	for want := uint64(1); want <= count; {
		if got := <-f.ids; got == want {
			want++
		} else if got != 0 {
			t.Fatalf("got message %d, want %d", got, want)
		}
	}
}

// lossyConn loses what it writes once its era has passed, with no error: a black hole.
type lossyConn struct {
	net.Conn
	born int32
	era  *atomic.Int32
}

func (c lossyConn) Write(p []byte) (int, error) {
	if c.era.Load() != c.born {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestSilentConnectionsAreReplaced(t *testing.T) {
	f := startFar(t)
	var era atomic.Int32
	near := f.connect(t, grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return lossyConn{conn, era.Load(), &era}, err
	}))
	call := func() error {
		_, err := wire.NewPeerClient(near.Conn(2)).Join(t.Context(), &wire.JoinRequest{Name: "near"})
		return err
	}
	f.await(near, 1)
	if err := call(); err != nil {
		t.Fatal(err)
	}
	era.Add(1)
	if err := call(); status.Code(err) != codes.Unavailable {
		t.Errorf("a call into the black hole gave %v", err)
	}
	f.await(near, 2)
	if err := call(); err != nil {
		t.Errorf("a call after the redial gave %v", err)
	}
}

func TestQueueIsBoundedAndCutIntoParcels(t *testing.T) {
	l := newLink(nil, wire.Lane_LANE_DOOR, nil)
	const size = maxParcelBytes/4 - messageOverheadBytes
	for range 2 * maxQueuedBytes / size {
		l.enqueue(slip{bytes: size}, func(p *wire.Parcel) { p.Forwards = append(p.Forwards, nil) })
	}
	if parcels := l.queue.tracks[quick]; len(parcels) != maxQueuedBytes/maxParcelBytes || len(parcels[0].Forwards) != 4 {
		t.Errorf("queued %d parcels of %d messages", len(parcels), len(parcels[0].Forwards))
	}
}

func TestAHeartbeatOvertakesAFullQueueOfEntries(t *testing.T) {
	l := newLink(nil, wire.Lane_LANE_REPLICA, nil)
	tr := &Transport{}
	tr.peers.Store(&map[uint64]*peer{2: {replica: l}})
	send := func(shard uint32, m *wire.RaftMessage) {
		tr.Send(2, shard, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: m}})
	}
	for _, size := range []int{maxParcelBytes, 1} {
		entries := []*wire.LogEntry{{Data: make([]byte, size)}}
		for before := -1; l.queue.bytes > before; {
			before = l.queue.bytes
			send(0, &wire.RaftMessage{Type: int32(raftpb.MsgApp), Entries: entries})
		}
	}
	send(0, &wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat)})
	if next := l.queue.next(bulk).ShardMessages; next[len(next)-1].Message.GetRaft().Type != int32(raftpb.MsgHeartbeat) {
		t.Errorf("the heartbeat is not in the next of %d parcels", len(l.queue.tracks[bulk]))
	}
}

func (f *far) greet(t *testing.T, greeting *wire.Greeting) (wire.Peer_CarryClient, error) {
	t.Helper()
	conn, err := Dial(f.address, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	stream, err := wire.NewPeerClient(conn).Carry(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	_ = stream.Send(&wire.Parcel{Greeting: greeting}) // Recv has the cause.
	_, err = stream.Recv()
	return stream, err
}

func TestStrangersAreRefused(t *testing.T) {
	f := startFar(t)
	for _, greeting := range []*wire.Greeting{
		nil,
		{ClusterId: cluster + 1, From: 1, To: 2},
		{ClusterId: cluster, From: 2, To: 1},
		{ClusterId: cluster, From: 2, To: 2, Level: wire.Level},
		{ClusterId: cluster, From: 3, To: 2, Level: wire.Level},
	} {
		if _, err := f.greet(t, greeting); status.Code(err) != codes.PermissionDenied {
			t.Errorf("greeting %v gave %v", greeting, err)
		}
	}
	if _, err := Join(t.Context(), f.address, &wire.JoinRequest{Name: "stranger"}, nil); status.Code(err) != codes.NotFound {
		t.Errorf("a stranger's join gave %v", err)
	}
}

// The second release names no generations, so a lost disk's acknowledgement could go on counting beside it.
func TestAMemberOfAnEarlierReleaseTakesNoPart(t *testing.T) {
	f := startFar(t)
	for level := range uint32(wire.BaseLevel) {
		_, err := f.greet(t, &wire.Greeting{ClusterId: cluster, From: 1, To: 2, Process: 5, Level: level, StoredLevel: level})
		if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "stop this node, and upgrade it") {
			t.Errorf("a peer of level %d got %v", level, err)
		}
	}
}

func TestNewStreamEndsTheMembersEarlierOne(t *testing.T) {
	f := startFar(t)
	greeting := &wire.Greeting{ClusterId: cluster, From: 1, To: 2, Process: 5, Level: wire.Level}
	f.expect(5)
	earlier, earlierErr := f.greet(t, greeting)
	later, laterErr := f.greet(t, greeting)
	if err := errors.Join(earlierErr, laterErr); err != nil {
		t.Fatal(err)
	}
	_ = earlier.Send(&wire.Parcel{Forwards: []*wire.Forward{{Ids: []uint64{1}}}})
	if _, err := earlier.Recv(); status.Code(err) != codes.Aborted {
		t.Errorf("the earlier stream got %v", err)
	}
	_ = later.Send(&wire.Parcel{Forwards: []*wire.Forward{{Ids: []uint64{2}}}})
	if id := <-f.ids; id != 2 {
		t.Errorf("message %d was delivered", id)
	}
}

func TestSnapshotIsCopiedWholeOrFails(t *testing.T) {
	f := startFar(t)
	near := f.connect(t)
	var copied []byte
	consume := func(snapshot *wire.Snapshot, r io.Reader) (err error) {
		if snapshot.GetIndex() != 7 {
			t.Errorf("the state is said to end at %v", snapshot)
		}
		copied, err = io.ReadAll(r)
		return err
	}
	if err := near.CopySnapshot(t.Context(), 2, &wire.CopySnapshotRequest{Ticket: 1}, consume); err != nil || !bytes.Equal(copied, f.snapshot) {
		t.Errorf("copied %d of %d bytes, error %v", len(copied), len(f.snapshot), err)
	}
	if err := near.CopySnapshot(t.Context(), 2, &wire.CopySnapshotRequest{Ticket: 2}, consume); err == nil {
		t.Error("copied without a ticket")
	}
}

func BenchmarkOneWay(b *testing.B) {
	for name, burst := range map[string]int{"single": 1, "burst-of-1000": 1000} {
		b.Run(name, func(b *testing.B) {
			f := startFar(b)
			near := f.connect(b)
			for b.Loop() {
				for range burst {
					near.Forward(2, &wire.Forward{Ids: []uint64{1}})
				}
				near.Flush()
				for range burst {
					<-f.ids
				}
			}
		})
	}
}
