package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/proof/fakes/scripted"
	"github.com/quarrystone/tamp/internal/server/intake"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestLargePlainCallsWaitInTheClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sent atomic.Int64
		answer := make(chan struct{})
		holdLarge := func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			r, isImport := request.(*tampv1.ImportRequest)
			if !isImport {
				return invoke(ctx, method, request, response, conn, options...)
			}
			if len(r.GetRuns()) > 0 {
				sent.Add(int64(proto.Size(r)))
				select {
				case <-answer:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		}
		c := scripted.New(t, 1).Client(func(config *client.Config) {
			config.DialOptions = append(config.DialOptions, grpc.WithChainUnaryInterceptor(holdLarge))
		})
		large := &tampv1.ImportRequest{Table: "t", Runs: []*tampv1.Run{bigRun(1 << 20)}}
		var calls []func() (*tampv1.ImportResponse, error)
		for range 300 {
			calls = append(calls, start(func() (*tampv1.ImportResponse, error) { return c.Import(t.Context(), large) }))
		}
		synctest.Wait()
		held := sent.Load()
		if held == 0 || held > intake.BudgetBytes/4 {
			t.Errorf("%d MiB of requests are unanswered, and a node closes a connection at %d", held>>20, intake.BudgetBytes>>20)
		}
		if _, err := c.Import(timeout(t, time.Second), &tampv1.ImportRequest{Table: "t"}); err != nil {
			t.Errorf("a small call waited behind the large ones: %v", err)
		}
		if _, err := c.Import(timeout(t, time.Second), large); !errors.Is(err, context.DeadlineExceeded) || sent.Load() != held {
			t.Errorf("one more call ended with %v, after %d more bytes were sent", err, sent.Load()-held)
		}
		close(answer)
		for _, call := range calls {
			must(t, call)
		}
		// It is for the node to refuse a request that is larger than all the room.
		if _, err := c.Import(timeout(t, time.Second), &tampv1.ImportRequest{Table: "t", Runs: []*tampv1.Run{bigRun(intake.BudgetBytes / 4)}}); err != nil {
			t.Errorf("an oversized call was never sent: %v", err)
		}
	})
}
