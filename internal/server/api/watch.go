package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/tamp/internal/server/overview"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// The store is asked one question this often, and has this long to answer.
	storeProbeEvery = 5 * time.Second
	// While all is well and nobody looks, only one in so many is asked. Shard 0's links notice an outage sooner.
	calmProbes = 6
	// One slow answer is no outage.
	storeFailuresToWarn = 2
)

// watch is what a node finds out by itself, whether or not anyone is looking.
type watch struct {
	history   overview.History
	startedMs atomic.Uint64
	// storeTrouble is nil while the store answers.
	storeTrouble atomic.Pointer[string]
	// viewed is set by each request of the dashboard's.
	viewed atomic.Bool
	// settings are the last that the node read. They stand in for those of a replica, if it has none that has caught up.
	settings atomic.Pointer[tampv1.Settings]
}

func (w *watch) describe(status *tampv1.NodeStatus) {
	status.StartedUnixMs, status.Settings = w.startedMs.Load(), cmp.Or(status.Settings, w.settings.Load())
	if trouble := w.storeTrouble.Load(); trouble != nil {
		status.Warnings, status.LacksStore = append(status.Warnings, "cannot use the store: "+*trouble), true
	}
}

// Watch takes readings of the cluster and checks on the store, until ctx ends.
func (s *Service) Watch(ctx context.Context) {
	s.watch.startedMs.Store(uint64(time.Now().UnixMilli()))
	select {
	case <-s.node.Started():
	case <-ctx.Done():
		return
	}
	var watching sync.WaitGroup
	watching.Go(func() { s.takeReadings(ctx) })
	if s.node.Genesis().GetSettings().GetStore().GetEndpoint() != "" {
		watching.Go(func() { s.probeStore(ctx) })
	}
	watching.Wait()
}

func (s *Service) takeReadings(ctx context.Context) {
	for gathered := false; ctx.Err() == nil; {
		// The members read at the same moments, so that one's reading can stand in for another's.
		now, period := time.Now(), overview.Period(s.node.Placement())
		due := now.Truncate(period).Add(period)
		select {
		case <-time.After(due.Sub(now)):
		case <-ctx.Done():
			return
		}
		cluster, err := s.Overview(ctx, &tampv1.OverviewRequest{})
		if err != nil || ctx.Err() != nil {
			continue
		}
		// A node that was frozen meanwhile has seen another time. The others know what it missed.
		if time.Since(due) > 2*period {
			gathered = false
			continue
		}
		// Gathering now, and not only when someone asks, lets the past outlast a restart of each member in turn.
		if !gathered && s.node.Ready() {
			s.gatherHistory(ctx)
			gathered = true
		}
		s.watch.history.Add(due, cluster)
	}
}

// gatherHistory fills the gaps in this node's history from those of the other members.
func (s *Service) gatherHistory(ctx context.Context) {
	for _, member := range s.askMembers(ctx, s.node.Placement(), &tampv1.StatusRequest{History: true}) {
		if member.Status.GetGenesis().GetClusterId() == s.node.Genesis().ClusterId {
			s.watch.history.Merge(member.Status.GetHistory())
		}
	}
}

// probeStore lists an empty folder. A node that leads no shard would otherwise not know that its keys or its route are bad.
func (s *Service) probeStore(ctx context.Context) {
	failures := 0
	for ticks, n := time.Tick(storeProbeEvery), 0; ; n++ {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		settings := cmp.Or(s.node.Settings(), s.watch.settings.Load())
		troubled := slices.ContainsFunc(s.node.Status().GetShards(), func(shard *tampv1.ShardStatus) bool { return shard.GetChain().GetTrouble() != "" })
		if viewed := s.watch.viewed.Swap(false); settings == nil || n%calmProbes != 0 && failures == 0 && !troubled && !viewed {
			continue
		}
		store, err := s.OpenStore(settings.GetStore())
		if err == nil {
			asking, cancel := context.WithTimeout(ctx, storeProbeEvery)
			_, err = store.List(asking, settings.GetRoot()+"/probe/", "")
			cancel()
		}
		if err == nil {
			failures = 0
			s.watch.storeTrouble.Store(nil)
			continue
		}
		if errors.Is(err, context.DeadlineExceeded) {
			err = errors.New("it does not answer")
		}
		failures++
		if failures >= storeFailuresToWarn {
			s.watch.storeTrouble.Store(new(err.Error()))
		}
	}
}
