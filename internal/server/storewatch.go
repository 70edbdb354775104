package server

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/balance"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/node"
	"github.com/quarrystone/tamp/internal/server/api"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

const (
	storeWatchEvery = 250 * time.Millisecond
	// A probe follows an answer by storeProbeEvery. A member that has waited for storePatience says that it lacks the store.
	storeProbeEvery, storePatience = time.Second, 2 * time.Second
	// A slow probe is left to finish, so that the members can compare their waits. Others follow it meanwhile,
	// since it may hang on a dead connection.
	storeProbeLimit = 20 * time.Second
	// A link is overdue after this much more than the time between links.
	linkSlackMs = 750
)

// watchStore tells the balancer whether this member can list the store and write to it, and how long that takes.
// It asks only once one of its shards has an overdue link. All of that shard's replicas then do, so no leader moves
// if the store is down or slow for them all.
func watchStore(ctx context.Context, n *node.Node, service *api.Service) {
	watch := storeWatch{
		written:      bytesWritten,
		storesDiffer: n.StoresDiffer,
		redial:       service.CloseStore,
		report: func(health balance.StoreHealth) {
			health.Other = service.Lookout.HasOtherStore()
			n.SetStoreHealth(health)
		},
		isOverdue: func() bool { return n.LongestUnsettledMs() > n.Settings().GetShipEveryMs()+linkSlackMs },
		probe: func(ctx context.Context) error {
			status := n.Status()
			settings := status.GetSettings()
			if settings.GetStore().GetEndpoint() == "" {
				return nil
			}
			store, err := service.OpenStore(settings.GetStore())
			if err != nil {
				return err
			}
			if _, err = store.Now(ctx, settings.GetRoot()+"/chain/"); err != nil {
				return err
			}
			return probeWriting(ctx, n, store, status.GetShards())
		},
	}
	watch.run(ctx)
}

// bytesWritten grows whenever the store accepts an object from this process.
func bytesWritten() (sum uint64) {
	for _, usage := range s3store.ProcessUsage() {
		if usage.Kind == "put" {
			sum += usage.Bytes
		}
	}
	return sum
}

// A storeWatch times how long the member waits for a sign that the store serves it: a probe that works, or any other
// write that is accepted. A busy store keeps giving such signs, however long each request takes.
type storeWatch struct {
	isOverdue func() bool
	probe     func(context.Context) error
	written   func() uint64
	report    func(balance.StoreHealth)
	// While the members' stores differ, redial closes idle connections. The store's name may have come to lead elsewhere for
	// everyone, writers included, and only an old connection still to the real store. The cluster must then stop.
	storesDiffer func() bool
	redial       func()

	health balance.StoreHealth
	// waitingSince is when the first probe since the last sign began, or zero.
	waitingSince time.Time
	signAt       time.Time
	// After a probe has failed, only a probe is a sign: the keys may allow writing but not listing.
	failed bool
}

func (w *storeWatch) run(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	answers, ticker := make(chan error), time.NewTicker(storeWatchEvery)
	defer ticker.Stop()
	probeAt, written := time.Now().Add(storeProbeEvery), w.written()
	redialAt := probeAt
	for {
		select {
		case <-ctx.Done():
			return
		case err := <-answers:
			probeAt = time.Now().Add(storeProbeEvery)
			if w.failed = err != nil; !w.failed {
				w.noteSign()
			}
		case <-ticker.C:
		}
		if total := w.written(); total != written {
			if written = total; !w.failed {
				w.noteSign()
			}
		}
		now := time.Now()
		if !now.Before(redialAt) && w.storesDiffer() {
			redialAt = now.Add(storeProbeEvery)
			w.redial()
		}
		if !now.Before(probeAt) && (w.failed || !w.waitingSince.IsZero() || w.health.LastWait >= storePatience || w.isOverdue()) {
			probeAt, w.waitingSince = now.Add(storeProbeEvery+storePatience), cmp.Or(w.waitingSince, now)
			probes.Go(func() { w.ask(ctx, answers) })
		}
		w.health.Waiting, w.health.SinceServed = now.Sub(cmp.Or(w.waitingSince, now)), 0
		if !w.signAt.IsZero() {
			w.health.SinceServed = max(now.Sub(w.signAt), time.Millisecond)
		}
		w.health.Lacks = w.failed || w.health.Waiting >= storePatience
		w.report(w.health)
	}
}

// ask makes one probe. One that runs out of time has no answer.
func (w *storeWatch) ask(ctx context.Context, answers chan<- error) {
	brief, cancel := context.WithTimeout(ctx, storeProbeLimit)
	defer cancel()
	if err := w.probe(brief); brief.Err() == nil {
		select {
		case answers <- err:
		case <-ctx.Done():
		}
	}
}

func (w *storeWatch) noteSign() {
	if w.signAt = time.Now(); !w.waitingSince.IsZero() {
		w.health.LastWait, w.waitingSince = time.Since(w.waitingSince), time.Time{}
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
	err := n.Inspect(ctx, folder.Shard, func(c *catalog.Reader) {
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
