package transport

import (
	"context"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
)

// Receiver is the node behind a Service. Its methods are called concurrently.
type Receiver interface {
	// Transport returns nil before init. Until then, no other method is called.
	Transport() *Transport
	// Deliver may do brief work, and must wait for nothing.
	Deliver(from uint64, parcel *wire.Parcel)
	// Donate freezes a shard's state. It returns its place in the log, and a function that writes it as a snapshot file.
	Donate(ctx context.Context, request *wire.CopySnapshotRequest) (*wire.Snapshot, func(io.Writer) error, error)
	// Founded reports whether init is known to have reached a member.
	Founded(member uint64) bool
	// Founding returns the members that init may yet have to reach, for one that joins, or nil.
	Founding(member uint64) *wire.Founding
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
	process uint64
	end     chan error

	mu    sync.Mutex
	ended bool
}

var errNoCluster = status.Error(codes.FailedPrecondition,
	"that node belongs to no cluster. For a new cluster, run `tamp init`. If that node lost its disk, restart it with --name and --join. If every node did, run `tamp recover`")

// NewService returns the service to register with wire.RegisterPeerServer.
func NewService(r Receiver) *Service {
	return &Service{receiver: r, streams: map[streamKey]*inbound{}}
}

// check returns the member's transport, unless the caller must be refused.
func (s *Service) check(ctx context.Context, g *wire.Greeting) (*Transport, error) {
	t := s.receiver.Transport()
	if t == nil {
		return nil, errNoCluster
	}
	genesis, from := t.cfg.Genesis, t.peer(g.GetFrom())
	switch {
	case g.GetClusterId() != genesis.ClusterId:
		return nil, status.Errorf(codes.PermissionDenied, "that node belongs to cluster %016x, not %016x; check its address and data folder",
			genesis.ClusterId, g.GetClusterId())
	case g.To != t.cfg.ID:
		t.heedStray(ctx, from, g)
		return nil, status.Errorf(codes.PermissionDenied, "that node is %s, not the member that was called; check its address and data folder",
			t.name(t.cfg.ID))
	case g.Level < max(wire.BaseLevel, t.storedLevel()):
		return nil, status.Error(codes.FailedPrecondition, "that node has been upgraded, and cannot work with this release; stop this node, and upgrade it too")
	case g.StoredLevel > wire.Level:
		return nil, status.Error(codes.FailedPrecondition, "that node runs an earlier release than this cluster's; stop it, and upgrade it too")
	case from == nil:
		return nil, status.Errorf(codes.PermissionDenied, "member %d is not a peer of that node", g.From)
	}
	err := t.admit(ctx, from, g)
	if err == nil && t.cfg.RaiseLevel != nil {
		err = t.cfg.RaiseLevel(g.StoredLevel)
	}
	return t, err
}

// Carry implements wire.PeerServer.
func (s *Service) Carry(stream wire.Peer_CarryServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	t, err := s.check(stream.Context(), first.Greeting)
	if err != nil {
		return err
	}
	if _, known := wire.Lane_name[int32(first.Lane)]; !known {
		return status.Errorf(codes.Unimplemented, "that node knows no lane %d; run the same version on all members", first.Lane)
	}
	in := &inbound{process: first.Greeting.Process, end: make(chan error, 1)}
	s.supersede(streamKey{first.Greeting.From, first.Lane}, in)
	t.redial(first.Greeting.From)
	// Only returning ends a stream, so a blocked Recv needs a goroutine other than this one.
	go func() { in.close(s.receive(t, first.Greeting, stream, in)) }()
	return <-in.end
}

// supersede ends a member's earlier stream on a lane, and those of its earlier process on all. Nothing from them is delivered after
// anything from the new one. A sender waits for its first receipt, so a dead process's stream that
// is accepted late carries nothing.
func (s *Service) supersede(key streamKey, in *inbound) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for other, old := range s.streams {
		if other == key || other.from == key.from && old.process != in.process {
			old.close(status.Error(codes.Aborted, "a newer stream from this member has replaced this one; check that only one process runs as this member"))
		}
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

func (s *Service) receive(t *Transport, caller *wire.Greeting, stream wire.Peer_CarryServer, in *inbound) error {
	var (
		confirmed time.Time
		pieces    assembly
		arrived   uint64
		// The latest parcel left at leftUs by the sender's clock, and came at cameUs by this one.
		leftUs, cameUs uint64
	)
	receipt := &wire.Receipt{}
	for {
		if time.Since(confirmed) >= receiptEvery {
			if err := t.checkNotReplaced(caller); err != nil {
				return err
			}
			confirmed, receipt.Arrived, receipt.Moves = time.Now(), arrived, t.cfg.Addresses.Moves()
			if leftUs != 0 {
				receipt.EchoUs = leftUs + microsNow() - cameUs
			}
			if err := stream.Send(receipt); err != nil {
				return err
			}
			receipt = &wire.Receipt{}
		}
		if err := stream.RecvMsg(&pieces.decoder); err != nil {
			return err
		}
		arrived = pieces.decoder.Last.Sent
		if leftUs = pieces.decoder.Last.LeftUs; leftUs != 0 {
			cameUs = microsNow()
		}
		parcel, err := pieces.add(pieces.decoder.Last)
		if err != nil {
			return err
		}
		for _, report := range parcel.GetReports() {
			if !report.RestoreFilters() {
				return status.Error(codes.InvalidArgument, "a job names a filter that its report lacks")
			}
		}
		in.mu.Lock()
		if !in.ended && parcel != nil {
			s.receiver.Deliver(caller.From, parcel)
		}
		in.mu.Unlock()
	}
}

// Join implements wire.PeerServer.
func (s *Service) Join(ctx context.Context, request *wire.JoinRequest) (*wire.JoinResponse, error) {
	t := s.receiver.Transport()
	if t == nil {
		return nil, errNoCluster
	}
	for _, m := range t.cfg.Addresses.Placement().Current() {
		if m.Name != request.Name || m.Id == t.cfg.ID || request.ClusterId != 0 && request.ClusterId != t.cfg.Genesis.ClusterId {
			continue
		}
		address := t.cfg.Addresses.Address(m.Id)
		if found := t.processAt(ctx, address, m.Id); found != 0 && found != request.Process {
			return nil, status.Errorf(codes.AlreadyExists, "member %s is running at %s; give --name the name of the member that this node replaces", m.Name, address)
		}
		return &wire.JoinResponse{
			Genesis: t.cfg.Genesis, Id: m.Id, Founded: s.receiver.Founded(m.Id), Founding: s.receiver.Founding(m.Id),
			Moves: t.cfg.Addresses.Moves(), Placement: t.cfg.Addresses.Placement(),
		}, nil
	}
	return nil, status.Errorf(codes.NotFound, "that node has no peer named %.64q; if this node is new, run `tamp node add`, and otherwise give --name the name of the member that it replaces", request.Name)
}

// Identify implements wire.PeerServer.
func (s *Service) Identify(context.Context, *wire.IdentifyRequest) (*wire.Process, error) {
	t := s.receiver.Transport()
	if t == nil {
		return nil, errNoCluster
	}
	return &wire.Process{ClusterId: t.cfg.Genesis.ClusterId, Member: t.cfg.ID, Id: t.process}, nil
}
