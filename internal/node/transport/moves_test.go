package transport

import (
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
)

func TestAMoveIsPassedOnOverAnOpenConnection(t *testing.T) {
	f := startFar(t)
	near := f.connect(t)
	await := func(failure string, done func() bool) {
		for end := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatal(failure)
			}
		}
	}
	p := near.peer(2)
	await("not every lane is open", func() bool {
		return p.replica.connected.Load() && p.door.connected.Load() && p.replica.heartbeats.connected.Load()
	})
	f.peers.cfg.Addresses.learn(&wire.Move{Member: 3, Address: "127.0.0.1:3", Number: 1})
	await("the move was not passed on", func() bool { return near.cfg.Addresses.move(3) != nil })
}

func TestAReplacedMachineIsCutOffOnceItsSuccessorIsHeardOf(t *testing.T) {
	f := startFar(t)
	f.expect(5)
	stream, err := f.greet(t, &wire.Greeting{ClusterId: cluster, From: 1, To: 2, Process: 5, Level: wire.Level})
	if err != nil {
		t.Fatal(err)
	}
	f.peers.cfg.Addresses.learn(&wire.Move{Member: 1, Address: "127.0.0.1:0", Number: 1})
	time.Sleep(receiptEvery)
	_ = stream.Send(&wire.Parcel{}) // Recv has the cause.
	if _, err := stream.Recv(); status.Code(err) != codes.PermissionDenied {
		t.Errorf("the replaced machine got %v", err)
	}
}

func TestAMemberTakesItsOwnMoveFromAPeerOnlyIfItLeadsToItself(t *testing.T) {
	f := startFar(t)
	near := f.connect(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(ServerOptions()...)
	wire.RegisterPeerServer(server, NewService(&far{peers: near}))
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	for i, address := range []string{"127.0.0.1:0", f.address, listener.Addr().String()} {
		f.peers.cfg.Addresses.learn(&wire.Move{Member: 1, Address: address, Number: uint64(i + 1)})
		near.recallOwnMove(near.peer(2))
		if own := near.cfg.Addresses.Own(); (own != nil) != (i == 2) {
			t.Errorf("told that it is at %s, it has the move %v", address, own)
		}
	}
}
