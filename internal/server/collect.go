package server

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/chores/joins"
	"github.com/quarrystone/tamp/internal/chores/retention"
	"github.com/quarrystone/tamp/internal/chores/rewrites"
	"github.com/quarrystone/tamp/internal/chores/roster"
	"github.com/quarrystone/tamp/internal/chores/shipper"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/outbox"
	"github.com/quarrystone/tamp/internal/core/shard"
	"github.com/quarrystone/tamp/internal/core/timing"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// collect runs the chores of every shard, from init until ctx ends. Each rests unless this node leads its shard.
func collect(ctx context.Context, n *node.Node, service *api.Service, log *slog.Logger) {
	select {
	case <-n.Started():
	case <-ctx.Done():
		return
	}
	shipping := shipper.DefaultConfig()
	host, _ := os.Hostname() // It is only for people to read.
	shipping.Writer = fmt.Sprintf("%s of cluster %s, on %s", n.Placement().Name(n.ID()), tampv1.FormatClusterID(n.Genesis().GetClusterId()), host)
	shipping.Addresses = func() (addresses []string) {
		for _, member := range n.Placement().Current() {
			addresses = append(addresses, n.AdvertisedAddress(member.GetId()))
		}
		return addresses
	}
	shipping.Clocks = func(ctx context.Context) []time.Time {
		times, _ := service.MembersClocks(ctx)
		return times
	}
	shipping.Lookout = service.Lookout
	var collectors sync.WaitGroup
	for id := range n.Genesis().Shards {
		collectors.Go(func() { retention.Run(ctx, hosted{n, service, id}, service.Clock, log.With("shard", id)) })
		runner := chores.Runner{Env: chores.Machine{Scratch: n.DataDir()}, Shard: hosted{n, service, id}, Log: log.With("shard", id), Beat: timing.Tick}
		shipping.MayClaim = (&copyWatch{hosted: hosted{n, service, id}, log: runner.Log}).mayClaim
		all := roster.Chores(runner.Env, shipping, n.Genesis(), id, hosted{n, service, id}, service.Checks, service.OpenStore, runner.Log)
		all = append(all, joins.Chore(id, hosted{n, service, id}, service.Clock.Now), rewrites.Downsampling(runner.Env, id, hosted{n, service, id}, service.Clock.Now))
		collectors.Go(func() { runner.RepeatAll(ctx, all) })
	}
	collectors.Go(func() { copySettings(ctx, hosted{n, service, catalog.ClusterShard}, log) })
	collectors.Go(func() { moveSeats(ctx, n, service, log) })
	collectors.Go(func() { watchStore(ctx, n, service) })
	collectors.Wait()
	service.CloseStore()
}

// rebuilder has a client of the store for each use, since a replica may ask before the service exists.
func rebuilder(dataDir string) node.Rebuilder {
	return func(ctx context.Context, cluster uint64, request *shard.Rebuild) (*wire.Snapshot, io.WriterTo, error) {
		var store roster.Connection
		defer store.Close()
		return chain.Rebuild(ctx, chores.Machine{Scratch: dataDir}, cluster, store.Open, request)
	}
}

// hosted is a roster.Shard and a retention.Shard on this node.
type hosted struct {
	node    *node.Node
	service *api.Service
	id      uint32
}

func (h hosted) Leads() bool { return h.node.Leads(h.id) }

func (h hosted) Inspect(ctx context.Context, f func(*catalog.Reader)) error {
	return h.node.Inspect(ctx, h.id, f)
}

func (h hosted) Read(ctx context.Context, f func(*catalog.Reader)) error {
	return h.node.Read(ctx, h.id, f)
}

func (h hosted) Outbox(ctx context.Context, f func(*catalog.Reader, *outbox.Outbox)) error {
	return h.node.Outbox(ctx, h.id, f)
}

func (h hosted) Log(ctx context.Context, shard uint32, commands ...*wire.Command) (*wire.Outcome, error) {
	return h.service.Log(ctx, shard, commands...)
}

func (h hosted) Alter(ctx context.Context, req *tampv1.AlterTableRequest) error {
	return h.service.MoveCutoff(ctx, req)
}

func (h hosted) SetStalled(tables uint64) { h.node.SetStalledRetentions(h.id, tables) }
