package node

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/metrics"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/replica"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A view is at most this old, and is renewed sooner if the leader changes.
	publishEvery = 200 * time.Millisecond
	// Status waits this long in all for fresh views, then uses those of the last tick.
	statusPatience = 100 * time.Millisecond
	// An ordinary recovery is over before it is first mentioned.
	firstRecoveryNotice = time.Second
	noticeEvery         = 10 * time.Second
)

// A view is what a shard last published of itself. It never changes.
type view struct {
	status   *tampv1.ShardStatus
	settings *tampv1.Settings // Nil until the replica has caught up.
	at       time.Duration
	stranded bool
}

func (h *shardHost) publish(now time.Duration) {
	status := h.shard.Status()
	if c := h.shard.Catalog(); c != h.measured {
		h.measured, h.rates = c, nil // The jump to a copied snapshot's totals is no rate.
	}
	h.rates.measure(now, status)
	h.followLevel(status.Level)
	v := &view{status: status, at: now, stranded: h.shard.Replica().Status().Stranded}
	if h.hasCaughtUp(status) {
		v.settings = h.shard.Catalog().Reader().Settings()
	}
	h.view.Store(v)
	h.noteSite()
}

// hasCaughtUp reports whether the replica has applied what was committed when it first heard a leader after its recovery.
func (h *shardHost) hasCaughtUp(status *tampv1.ShardStatus) bool {
	if !isSeated(status) || status.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING {
		h.caughtUpAt = 0
	} else if h.caughtUpAt == 0 && status.Leader != 0 {
		h.caughtUpAt = h.shard.Replica().Status().Commit
	}
	return h.caughtUpAt != 0 && status.AppliedIndex >= h.caughtUpAt
}

// Settings returns those of a replica that has caught up, or nil if this node has none. They may be behind.
func (n *Node) Settings() *tampv1.Settings {
	if m := n.member.Load(); m != nil {
		for _, h := range m.hosted() {
			if settings := h.view.Load().settings; settings != nil {
				return settings
			}
		}
	}
	return nil
}

// Recovers reports whether this node's replica of a shard was loading or recovering at its last tick.
func (n *Node) Recovers(shard uint32) bool {
	h, err := n.hosting(shard)
	return err == nil && h.view.Load().status.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING
}

// Hosts reports whether this node holds a seat in a shard.
func (n *Node) Hosts(shard uint32) bool {
	m := n.member.Load()
	if m == nil {
		return false
	}
	h := m.shard(shard)
	return h != nil && isSeated(h.view.Load().status)
}

// Leads reports whether this node led a shard at its last tick.
func (n *Node) Leads(shard uint32) bool {
	h, err := n.hosting(shard)
	return err == nil && h.view.Load().status.State == tampv1.ReplicaState_REPLICA_STATE_LEADER
}

// LongestUnsettledMs returns the age of the oldest change that one of this node's replicas has not seen saved in the store.
// Unlike Status, it gives the shards no work.
func (n *Node) LongestUnsettledMs() (longest uint64) {
	if m := n.member.Load(); m != nil {
		for _, h := range m.seated() {
			longest = max(longest, h.view.Load().status.GetChain().GetUnsettledMs())
		}
	}
	return longest
}

// SetStalledRetentions gives a shard's status the one figure that needs a wall clock.
func (n *Node) SetStalledRetentions(shard uint32, tables uint64) {
	if h, err := n.hosting(shard); err == nil {
		h.stalledRetentions.Store(tables)
	}
}

// Status answers even while a shard is loading, recovering or stalled. Its parts must not be changed.
func (n *Node) Status() *tampv1.NodeStatus {
	status := &tampv1.NodeStatus{
		SyncMarker:    n.markers != nil,
		Build:         n.cfg.Build,
		Zone:          n.cfg.Zone,
		KnownLevel:    wire.Level,
		Unfit:         n.Unfit(),
		Threads:       readMetric("/sched/threads/total:threads"),
		LiveHeapBytes: readMetric("/gc/heap/live:bytes"),
	}
	status.CpuSeconds, status.PeakRssBytes = processUsage()
	if r := n.reserves.Load(); r != nil {
		status.Resources, status.Warnings = r.resources, slices.Clip(r.warnings)
	}
	m := n.member.Load()
	if m == nil {
		return status
	}
	status.Genesis, status.Id, status.Ready, status.Serving = m.genesis, m.id, n.Ready(), n.Serving()
	status.Placement, status.Addresses = m.placement(), n.Addresses().Addresses
	status.Unreached, status.Unconnected = m.transport.Unreached(), m.transport.Unconnected()
	status.UnreachedMs = m.transport.UnreachedMs()
	m.door.describe(status)
	status.StoredLevel = n.folder.Level()
	status.Balancer, status.LacksStore = m.balancer.status.Load(), m.balancer.store.Load().Lacks
	ctx, cancel := context.WithTimeout(n.ctx, statusPatience)
	defer cancel()
	asked := n.now()
	for _, h := range m.hosted() {
		h.refresh(ctx, asked)
		v := h.view.Load()
		shard := proto.CloneOf(v.status)
		shard.DiskWaitMs, shard.AgeMs = uint64(m.log.wait().Milliseconds()), uint64(h.viewAge(v).Milliseconds())
		shard.StalledRetentions = h.stalledRetentions.Load()
		m.describeFounding(shard)
		if !isSeated(shard) {
			status.Moving = append(status.Moving, shard)
			continue
		}
		status.Shards = append(status.Shards, shard)
	}
	status.Settings = n.Settings()
	return status
}

// refresh has the shard publish a view that is newer than a question. Callers that ask together share one, as when
// thousands of clients start at once, or doubt a slow node. The last view serves if this fails.
func (h *shardHost) refresh(ctx context.Context, asked time.Duration) {
	isOld := func() bool { return h.view.Load().at <= asked }
	if h.isLoaded() && isOld() {
		_ = h.call(ctx, func(now time.Duration) {
			if isOld() {
				h.publish(now)
			}
		})
	}
}

func readMetric(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func processUsage() (cpuSeconds float64, peakRSSBytes uint64) {
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) != nil {
		return 0, 0
	}
	peakRSSBytes = uint64(usage.Maxrss)
	if runtime.GOOS != "darwin" { // The others count in KiB.
		peakRSSBytes <<= 10
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(), peakRSSBytes
}

// narrator tells the operator of changes in a replica's standing.
type narrator struct {
	logger *slog.Logger
	member *member

	leader           uint64
	recovering       bool
	since, noticeAt  time.Duration
	throttleNoticeAt time.Duration
	rebuildNoticeAt  time.Duration
}

// observeThrottling leaves a trace of a spell that is over before anyone asks for the status.
func (n *narrator) observeThrottling(now time.Duration, why string) {
	if why != "" && now >= n.throttleNoticeAt {
		n.throttleNoticeAt = now + noticeEvery
		n.logger.Warn("new leases are held back", "cause", why)
	}
}

func (n *narrator) observe(now time.Duration, s replica.Status) {
	recovering := s.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING
	switch {
	case recovering && !n.recovering:
		n.since, n.noticeAt = now, now+firstRecoveryNotice
	case recovering && now >= n.noticeAt:
		n.noticeAt = now + noticeEvery
		var names []string
		for _, id := range s.WaitingFor {
			names = append(names, n.member.name(id))
		}
		n.logger.Warn("still recovering", "waiting_for", names, "after", (now - n.since).Round(time.Second), "detail", s.Recovery)
	case !recovering && n.recovering:
		n.logger.Info("recovered", "took", (now - n.since).Round(time.Millisecond), "last_index", s.Last)
	}
	n.recovering = recovering
	if s.Leader != n.leader {
		n.leader = s.Leader
		n.logger.Info("leader changed", "leader", n.member.name(s.Leader), "term", s.Term)
	}
}
