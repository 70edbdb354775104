package server

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	storeProbeEvery, storeProbeLimit = time.Second, 2 * time.Second
	// A link is overdue after this much more than the time between links.
	linkSlackMs = 2000
)

// watchStore tells the balancer whether this member can list the store, and write to it. It asks only once one of its shards has an overdue link.
// All of that shard's replicas then do, so no leader moves if the store is down for them all.
func watchStore(ctx context.Context, n *node.Node, service *api.Service) {
	for lacks := false; (chores.Machine{}).Sleep(ctx, storeProbeEvery); {
		status := n.Status()
		settings := status.GetSettings()
		isOverdue := func(s *tampv1.ShardStatus) bool {
			return s.GetChain().GetUnsettledMs() > settings.GetShipEveryMs()+linkSlackMs
		}
		if settings.GetStore().GetEndpoint() == "" || !lacks && !slices.ContainsFunc(status.GetShards(), isOverdue) {
			continue
		}
		store, err := service.OpenStore(settings.GetStore())
		if err == nil {
			brief, cancel := context.WithTimeout(ctx, storeProbeLimit)
			_, err = store.Now(brief, settings.GetRoot()+"/chain/")
			if err == nil {
				err = probeWriting(brief, n, store, status.GetShards())
			}
			cancel()
		}
		lacks = err != nil
		n.SetLacksStore(lacks)
	}
}

// probeWriting tries a write beside the chain of some shard, if the store has that shard's settled link and so is the cluster's own.
func probeWriting(ctx context.Context, n *node.Node, store *s3store.Store, shards []*tampv1.ShardStatus) error {
	i := slices.IndexFunc(shards, func(s *tampv1.ShardStatus) bool {
		return s.GetChain().GetPhase() == chainstate.Open && s.GetChain().GetSettledLink() != ""
	})
	if i < 0 {
		return nil
	}
	folder, link := chain.Folder{Env: chores.Machine{}, Store: store, Shard: shards[i].GetShard()}, chain.Name(shards[i].GetChain().GetSettledLink())
	err := n.Inspect(ctx, folder.Shard, func(c *catalog.Catalog) {
		folder.Root, folder.ID = c.Settings().GetRoot(), backup.ChainOf(n.Genesis(), c)
	})
	if err != nil {
		return nil //nolint:nilerr // That says nothing of the store.
	}
	if _, err = store.Stat(ctx, folder.Prefix()+string(link)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return folder.TryWriting(ctx)
}
