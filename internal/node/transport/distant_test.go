package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/quarrystone/tamp/internal/wire"
)

// distantStream takes a round trip to give each reply.
type distantStream struct {
	grpc.ClientStream
	roundTrip time.Duration
}

func (s distantStream) RecvMsg(m any) error {
	time.Sleep(s.roundTrip)
	return s.ClientStream.RecvMsg(m)
}

// distant returns a member, and options that reach it as TLS does: TCP, TLS and HTTP/2 each take a round trip to open.
func distant(t *testing.T, roundTrip time.Duration) (*far, []grpc.DialOption) {
	listener := bufconn.Listen(bufferBytes)
	return serveFar(t, listener), []grpc.DialOption{
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-time.After(3 * roundTrip):
				return listener.DialContext(ctx)
			}
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, options...)
			return distantStream{stream, roundTrip}, err
		}),
	}
}

func connectOver(t *testing.T, roundTrip time.Duration) (err error) {
	synctest.Test(t, func(t *testing.T) {
		f, options := distant(t, roundTrip)
		near := f.connect(t, options...)
		time.Sleep(10 * time.Second)
		if !near.peer(2).replica.connected.Load() {
			err = errors.New("the members have not connected in 10 s")
		}
	})
	return err
}

func TestMembersConnectWithTLSOverLongRoundTrips(t *testing.T) {
	for _, ms := range []int{380, 450, 600} {
		if err := connectOver(t, time.Duration(ms)*time.Millisecond); err != nil {
			t.Error(err)
		}
	}
}

func TestAJoinOverLongRoundTripsOutlastsTheSearchForASilentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, options := distant(t, 380*time.Millisecond)
		search := grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if err := call(ctx, method, request, reply, conn, options...); err != nil {
				return err
			}
			time.Sleep(identifyTimeout + 380*time.Millisecond) // As if the answer had taken this long.
			return ctx.Err()
		})
		if _, err := Join(t.Context(), f.address, &wire.JoinRequest{Name: "near"}, append(options, search)); err != nil {
			t.Error(err)
		}
	})
}
