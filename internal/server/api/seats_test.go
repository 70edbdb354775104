package api

import (
	"context"
	"log/slog"
	"net"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/node/transport"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// seatRig is member 1 of a cluster with one seat, which the test moves at the very moment that it wants.
// The rig itself plays member 2.
type seatRig struct {
	tampv1.UnimplementedTampServer
	wire.UnimplementedPeerServer
	t       *testing.T
	service *Service
	members []*tampv1.Member
}

func (r *seatRig) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func newSeatRig(t *testing.T) *seatRig {
	t.Parallel()
	r := &seatRig{t: t}
	n, err := node.Open(node.Config{DataDir: t.TempDir(), MarkerDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	r.check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	r.check(err)
	peer := grpc.NewServer(append(transport.ServerOptions(), grpc.WaitForHandlers(true))...)
	tampv1.RegisterTampServer(peer, r)
	wire.RegisterPeerServer(peer, r)
	t.Cleanup(func() {
		peer.Stop()
		r.check(n.Close())
	})
	r.service = New(n, NoCertificate, slog.Default())
	r.members = []*tampv1.Member{{Id: 1, Name: "n1", Address: "127.0.0.1:0"}, {Id: 2, Name: "n2", Address: listener.Addr().String()}}
	go func() { _ = peer.Serve(listener) }()
	r.check(n.Init(&tampv1.Genesis{ClusterId: 1, Incarnation: 1, Shards: 1, Replicas: 1, Members: r.members[:1], Level: wire.ReleaseLevel}, 1))
	r.await(func(s *tampv1.NodeStatus) bool { return s.Ready })
	return r
}

func (r *seatRig) await(holds func(*tampv1.NodeStatus) bool) {
	for deadline := time.Now().Add(time.Minute); !holds(r.service.node.Status()); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Errorf("the node is still %v", r.service.node.Status())
			return
		}
	}
}

// place returns once the node has so many replicas that are seated, and so many that are not.
func (r *seatRig) place(seat *tampv1.Seat, seated, moving int) {
	n := r.service.node
	p := &tampv1.Placement{Version: n.Placement().GetVersion() + 1, Members: r.members, Shards: []*tampv1.ShardPlacement{{Seats: []*tampv1.Seat{seat}}}}
	if err := n.LearnPlacement(p); err != nil {
		r.t.Error(err)
	}
	r.await(func(s *tampv1.NodeStatus) bool {
		return len(s.Shards) == seated && len(s.Moving) == moving && (moving == 0 || s.Moving[0].Seat != 0)
	})
}

func (r *seatRig) Carry(stream wire.Peer_CarryServer) (err error) {
	for err == nil {
		if _, err = stream.Recv(); err == nil {
			err = stream.Send(&wire.Receipt{})
		}
	}
	return err
}

// CheckStore gives the seat to member 1 in place of an answer.
func (r *seatRig) CheckStore(context.Context, *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
	r.place(&tampv1.Seat{Id: 1, Holder: 1, Epoch: 1, Former: []uint64{2}}, 0, 1)
	r.place(&tampv1.Seat{Id: 1, Holder: 1, Epoch: 1}, 1, 0)
	return nil, statusOfFault(node.ErrNotHosted)
}

// A member is in this state for a moment when it boots as its move ends.
func TestAReadOfAShardWhoseOnlyHolderHasNotStartedIsUnavailable(t *testing.T) {
	r := newSeatRig(t)
	r.place(&tampv1.Seat{Id: 1, Holder: 2}, 0, 0)
	r.place(&tampv1.Seat{Id: 1, Holder: 2, Epoch: 1, Former: []uint64{1}}, 0, 1)
	r.place(&tampv1.Seat{Id: 1, Holder: 1}, 0, 1)
	if _, err := r.service.GetTable(t.Context(), &tampv1.GetTableRequest{Table: "t"}); status.Code(err) != codes.Unavailable {
		t.Errorf("the read gave %v", err)
	}
}

func TestASeatThatArrivesDuringTheCheckOfAStoreOnlyHasItRepeated(t *testing.T) {
	r := newSeatRig(t)
	r.place(&tampv1.Seat{Id: 1, Holder: 2}, 0, 0)
	if _, err := r.service.CheckStore(t.Context(), &tampv1.CheckStoreRequest{}); status.Code(err) != codes.Unavailable {
		t.Errorf("the check gave %v", err)
	}
}

func TestAListOfTablesIsNotCutShortByASeatThatLeavesAndReturns(t *testing.T) {
	r := newSeatRig(t)
	for i := range tablesPerVisit + 1 {
		_, err := r.service.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t" + strconv.Itoa(i), Format: "f"}})
		r.check(err)
	}
	err := r.service.sendTables(t.Context(), 0, &tampv1.ListTablesRequest{}, func(*tampv1.ListTablesResponse) error {
		r.place(&tampv1.Seat{Id: 1, Holder: 2, Epoch: 1}, 0, 0)
		r.place(&tampv1.Seat{Id: 1, Holder: 1, Epoch: 2, Former: []uint64{2}}, 0, 1)
		return nil
	})
	if status.Code(err) != codes.Unavailable {
		t.Errorf("a list that lacks a table ended with %v", err)
	}
}
