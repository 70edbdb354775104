package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/tamp/internal/server/intake"
)

// A listing never divides a run, so a part may take megabytes, and one commit can wake thousands of followers for it.
// So a listing waits for room before it encodes a large run, and keeps that until its answer has left.
const (
	largePackedBytes = 64 << 10
	// Its encodings and their copies take about twice this many times a run's packed size.
	packedGrowth = 12
	// A longer listing gives the room back after this long, so that steady readers keep nobody waiting. intake.Stalls counts it by then.
	roomLapse = time.Second
)

// largeRuns is the room for a node's listings. The zero value is ready.
type largeRuns struct {
	budget intake.Budget
	// The contexts of the HTTP requests under way, by their numbers.
	requests    sync.Map
	lastRequest atomic.Uint64
}

// NumberRequests lets a listing keep its room while the gateway still works on its last part.
func (s *Service) NumberRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		number := strconv.FormatUint(s.largeRuns.lastRequest.Add(1), 10)
		s.largeRuns.requests.Store(number, r.Context())
		defer s.largeRuns.requests.Delete(number)
		r.Header.Set(intake.RequestHeader, number)
		next.ServeHTTP(w, r)
	})
}

// outermost returns the context that ends once a call's answer has left.
func (l *largeRuns) outermost(ctx context.Context) context.Context {
	if numbers := metadata.ValueFromIncomingContext(ctx, intake.RequestHeader); len(numbers) > 0 && throughGateway(ctx) {
		if request, open := l.requests.Load(numbers[0]); open {
			return request.(context.Context)
		}
	}
	return ctx
}

// roomFor returns what one listing calls before it encodes so many packed bytes.
func (l *largeRuns) roomFor(stream grpc.ServerStream) func(packedBytes int) error {
	fits, release := largePackedBytes, func() {}
	return func(packedBytes int) error {
		if packedBytes > fits {
			release()
			showLife(stream)
			ctx := stream.Context()
			// Those that wait mostly share their pages, through the cache.
			taken, err := l.budget.TakeUpTo(ctx, ownerOf(ctx), packedBytes/8, packedBytes*packedGrowth)
			if errors.Is(err, intake.ErrCrowded) {
				return throttled(err)
			} else if err != nil {
				return statusOfFault(err)
			}
			fits, release = 2*packedBytes, sync.OnceFunc(taken)
			time.AfterFunc(roomLapse, release)
			context.AfterFunc(l.outermost(ctx), release)
		}
		return nil
	}
}
