package api

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/tamp/internal/node/codec"
	"github.com/quarrystone/tamp/internal/server/intake"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// MaxListingLag ends a listing whose reader is too slow, since it keeps an old version of its table.
	MaxListingLag = 5 * time.Minute
	// A listing lags only while its parts take longer than this, which is about 1 MB a second.
	timeForAPart = 100 * time.Millisecond
)

var errLagging = status.Error(codes.DeadlineExceeded, "the listing was read too slowly; read it faster, or list fewer partitions or windows at a time")

// LimitListings ends listings that lag by so much, or that stalls gives up. It ends the stream itself, because a handler's
// own context cannot interrupt a Send that waits for the client.
func LimitListings(lag time.Duration, stalls *intake.Stalls) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.InTapHandle(func(ctx context.Context, info *tap.Info) (context.Context, error) {
			switch info.FullMethodName {
			case tampv1.Tamp_ListFiles_FullMethodName, tampv1.Tamp_FollowTables_FullMethodName, tampv1.Tamp_ListTables_FullMethodName, tampv1.Tamp_ListUnneeded_FullMethodName, tampv1.Tamp_ListOffsets_FullMethodName:
				ctx, end := context.WithCancelCause(ctx) // The end of the stream cancels the parent.
				return listingContext{context.WithValue(ctx, listingKey{}, &limitedListing{end: end})}, nil
			}
			return ctx, nil
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			listing, limited := stream.Context().Value(listingKey{}).(*limitedListing)
			if !limited {
				return handler(service, stream)
			}
			giveUp := func() { listing.end(errLagging) }
			timer := time.AfterFunc(lag, giveUp)
			defer timer.Stop()
			paced := &pacedStream{ServerStream: stream, maxLag: lag, endsAt: time.Now().Add(lag), timer: timer, stalls: stalls, giveUp: giveUp}
			paced.client, paced.heldBytes = clientOf(stream.Context()), &listing.heldBytes
			err := handler(service, paced)
			// Only the readers of files expect empty parts.
			if err == nil && info.FullMethod == tampv1.Tamp_ListFiles_FullMethodName && paced.lastBytes > 2*partBytes && !throughGateway(stream.Context()) {
				err = paced.SendMsg(&emptypb.Empty{}) // gRPC has only queued the last part. An empty one waits for it.
			}
			if err != nil && errors.Is(context.Cause(stream.Context()), errLagging) {
				return errLagging
			}
			return err
		}),
	}
}

type listingKey struct{}

type limitedListing struct {
	end       context.CancelCauseFunc
	heldBytes atomic.Int64
}

// noteHeld says how much memory a listing now keeps besides its parts. That counts whenever it waits for its reader.
func noteHeld(ctx context.Context, bytes int) {
	if listing, limited := ctx.Value(listingKey{}).(*limitedListing); limited {
		listing.heldBytes.Store(int64(bytes))
	}
}

// gRPC tells the client this context's error if it interrupts a Send, and a cancellation would pass for the client's own.
type listingContext struct{ context.Context }

func (c listingContext) Err() error {
	if errors.Is(context.Cause(c.Context), errLagging) {
		return context.DeadlineExceeded
	}
	return c.Context.Err()
}

type pacedStream struct {
	grpc.ServerStream
	maxLag time.Duration
	endsAt time.Time
	timer  *time.Timer

	stalls    *intake.Stalls
	client    string
	giveUp    func()
	lastBytes int
	heldBytes *atomic.Int64
}

func (s *pacedStream) SendMsg(part any) (err error) {
	now := time.Now()
	// Between its batches, a stream of FollowTables keeps no old version.
	if pause, _ := part.(*tampv1.FollowTablesResponse); pause.GetPauseMs() > 0 {
		s.endsAt = now.Add(s.maxLag)
	}
	left := min(s.endsAt.Sub(now)+timeForAPart, s.maxLag)
	s.endsAt = now.Add(left)
	s.timer.Reset(left)
	queued := s.lastBytes
	s.lastBytes = sizeOf(part)
	s.stalls.Watch(s.client, queued+3*s.lastBytes+int(s.heldBytes.Load()), s.giveUp, func() { err = s.ServerStream.SendMsg(part) })
	return err
}

func sizeOf(part any) int {
	if message, is := part.(interface{ SizeVT() int }); is {
		return message.SizeVT()
	}
	encoded, _ := part.(codec.Encoded)
	return len(encoded)
}

// throughGateway is true of an HTTP call, whose parts wait elsewhere.
func throughGateway(ctx context.Context) bool {
	p, known := peer.FromContext(ctx)
	return known && p.Addr.Network() != "tcp"
}
