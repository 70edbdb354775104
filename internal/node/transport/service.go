package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Receiver is the node behind a Service. Its methods are called concurrently.
type Receiver interface {
	// Genesis returns nil before init. Until then, no other method is called.
	Genesis() *tampv1.Genesis
	ID() uint64
	Addresses() *AddressBook
	// Greeted says that a member has just connected.
	Greeted(from uint64)
	// Deliver must not block.
	Deliver(from uint64, parcel *wire.Parcel)
	// Lend freezes a shard's state. It returns its place in the log, and a function that writes it as a snapshot file.
	Lend(ctx context.Context, shard uint32, ticket uint64) (*wire.Snapshot, func(io.Writer) error, error)
	// Founded reports whether init is known to have reached a member.
	Founded(member uint64) bool
}

// Service is the receiving side of one member.
type Service struct {
	wire.UnimplementedPeerServer
	receiver Receiver

	mu      sync.Mutex
	streams map[streamKey]*inbound
}

type streamKey struct {
	from uint64
	lane wire.Lane
}

type inbound struct {
	end chan error

	mu    sync.Mutex
	ended bool
}

var errNoCluster = status.Error(codes.FailedPrecondition,
	"that node belongs to no cluster; run `tamp init`, or if it lost its disk, restart it with --name and --join")

// NewService returns the service to register with wire.RegisterPeerServer.
func NewService(r Receiver) *Service {
	return &Service{receiver: r, streams: map[streamKey]*inbound{}}
}

func (s *Service) check(g *wire.Greeting) error {
	genesis := s.receiver.Genesis()
	switch {
	case genesis == nil:
		return errNoCluster
	case g.GetClusterId() != genesis.ClusterId:
		return status.Errorf(codes.PermissionDenied, "that node belongs to cluster %016x, not %016x; check its address and data folder",
			genesis.ClusterId, g.GetClusterId())
	case g.To != s.receiver.ID():
		return status.Errorf(codes.PermissionDenied, "that node is %s, not the member that was called; check its address and data folder",
			genesis.Members[s.receiver.ID()-1].Name)
	case g.From == 0 || g.From == g.To || g.From > uint64(len(genesis.Members)):
		return status.Errorf(codes.PermissionDenied, "member %d is not a peer of that node", g.From)
	}
	return s.receiver.Addresses().admit(g)
}

// Carry implements wire.PeerServer.
func (s *Service) Carry(stream wire.Peer_CarryServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if err := s.check(first.Greeting); err != nil {
		return err
	}
	if _, known := wire.Lane_name[int32(first.Lane)]; !known {
		return status.Errorf(codes.Unimplemented, "that node knows no lane %d; run the same version on all members", first.Lane)
	}
	in := &inbound{end: make(chan error, 1)}
	s.supersede(streamKey{first.Greeting.From, first.Lane}, in)
	s.receiver.Greeted(first.Greeting.From)
	// Only returning ends a stream, so a blocked Recv needs a goroutine other than this one.
	go func() { in.close(s.receive(first.Greeting.From, stream, in)) }()
	return <-in.end
}

// supersede ends a member's earlier stream on a lane. Nothing from that stream is delivered after
// anything from the new one. A sender waits for its first receipt, so a dead process's stream that
// is accepted late carries nothing.
func (s *Service) supersede(key streamKey, in *inbound) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.streams[key]; old != nil {
		old.close(status.Error(codes.Aborted, "a newer stream from this member has replaced this one; check that only one process runs as this member"))
	}
	s.streams[key] = in
}

func (in *inbound) close(err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.ended {
		in.ended = true
		in.end <- err
	}
}

func (s *Service) receive(from uint64, stream wire.Peer_CarryServer, in *inbound) error {
	var confirmed time.Time
	receipt := &wire.Receipt{Moves: s.receiver.Addresses().Moves()}
	for {
		if time.Since(confirmed) >= receiptEvery {
			confirmed = time.Now()
			if err := stream.Send(receipt); err != nil {
				return err
			}
			receipt = &wire.Receipt{}
		}
		parcel, err := stream.Recv()
		if err != nil {
			return err
		}
		in.mu.Lock()
		if !in.ended {
			s.receiver.Deliver(from, parcel)
		}
		in.mu.Unlock()
	}
}

// Join implements wire.PeerServer.
func (s *Service) Join(_ context.Context, request *wire.JoinRequest) (*wire.JoinResponse, error) {
	genesis := s.receiver.Genesis()
	if genesis == nil {
		return nil, errNoCluster
	}
	for _, m := range genesis.Members {
		if m.Name == request.Name && m.Id != s.receiver.ID() {
			return &wire.JoinResponse{Genesis: genesis, Id: m.Id, Founded: s.receiver.Founded(m.Id), Moves: s.receiver.Addresses().Moves()}, nil
		}
	}
	return nil, status.Errorf(codes.NotFound, "that node has no peer named %.64q; give --name the name of the member that this node replaces", request.Name)
}
