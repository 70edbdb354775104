package api_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server"
	"github.com/quarrystone/tamp/internal/server/servertest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The parts that these followers hold take a tenth of the node's limit for slow readers. Their pages of tables take more than all of it.
func TestFollowersThatDoNotReadCountWithTheirPages(t *testing.T) {
	const shards, tables, followers = 24, 4000, 32
	n := servertest.Run(t, server.Config{Node: node.Config{MemoryBytes: 1 << 30}})
	n.TampClient = servertest.Dial(t, n.Address, grpc.WithStaticStreamWindowSize(64<<10))
	servertest.Init(t, []*servertest.Node{n}, shards, 1, longLeases)
	var creating sync.WaitGroup
	for i := range tables {
		creating.Go(func() {
			spec := &tampv1.TableSpec{Name: fmt.Sprint("t", i), Format: "f", FormatOptions: strings.Repeat("x", 1000)}
			if _, err := n.CreateTable(t.Context(), &tampv1.CreateTableRequest{Spec: spec}); err != nil {
				t.Error(err)
			}
		})
		if i%200 == 199 {
			creating.Wait()
		}
	}
	follow := func() tampv1.Tamp_FollowTablesClient {
		return must(n.FollowTables(t.Context(), &tampv1.FollowTablesRequest{Once: true}))(t)
	}
	// Only reading shows whether one was ended. On a slow machine they take longer to get stuck.
	for wait := time.Second; wait < time.Minute; wait *= 3 {
		var streams []tampv1.Tamp_FollowTablesClient
		for range followers {
			streams = append(streams, follow())
		}
		time.Sleep(wait)
		_, _ = drain(follow()) // The limit is applied when another part is sent.
		for _, stream := range streams {
			if _, err := drain(stream); status.Code(err) == codes.DeadlineExceeded {
				return
			}
		}
	}
	t.Error("none of the followers was ended")
}
