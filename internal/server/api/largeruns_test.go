package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/test/bufconn"

	"github.com/quarrystone/tamp/internal/server/intake"
)

type streamIn struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamIn) Context() context.Context { return s.ctx }

func TestListingsOfLargeRunsTakeTurns(t *testing.T) {
	const packed, readers = 1 << 20, 100
	const atOnce = intake.BudgetBytes / 2 / (2 * packedGrowth * packed)
	synctest.Test(t, func(t *testing.T) {
		s, written := &Service{}, make(chan struct{})
		var begun atomic.Int64
		handler := s.NumberRequests(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			ctx, endCall := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{Addr: bufconn.Listen(1).Addr()}))
			ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(intake.RequestHeader, r.Header.Get(intake.RequestHeader)))
			if awaitRoom := s.largeRuns.roomFor(streamIn{ctx: ctx}); awaitRoom(packed) == nil && awaitRoom(packed+1) == nil {
				begun.Add(1)
			}
			endCall()
			<-written
		}))
		for range readers {
			go func() {
				ctx, end := context.WithCancel(t.Context())
				defer end()
				handler.ServeHTTP(nil, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
			}()
		}
		expect := func(want int64) {
			t.Helper()
			if synctest.Wait(); begun.Load() != want {
				t.Errorf("%d have begun, want %d", begun.Load(), want)
			}
		}
		expect(atOnce)
		time.Sleep(roomLapse)
		expect(2 * atOnce)
		close(written)
		expect(readers)
	})
}

func TestSteadyReadersOfLargeRunsKeepNobodyWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room largeRuns
		stream, start := streamIn{ctx: t.Context()}, time.Now()
		go func() {
			for awaitRoom := room.roomFor(stream); awaitRoom(intake.BudgetBytes) == nil && time.Since(start) < time.Minute; {
				time.Sleep(roomLapse / 4)
			}
		}()
		synctest.Wait()
		if err := room.roomFor(stream)(1 << 20); err != nil || time.Since(start) != roomLapse {
			t.Errorf("another listing waited %v: %v", time.Since(start), err)
		}
		time.Sleep(time.Minute)
	})
}
