// Package overview joins the members' own views into one of the cluster. It asks nobody anything.
//
// The views were taken at slightly different moments, and some may be missing, so nothing here is linearizable and
// no quorum is needed. Each shard is described by its latest leader, or else by its most advanced replica. From that
// picture come the operator's warnings, and the judgement of whether a member may be stopped, which errs towards "no".
//
// A History keeps an hour of such pictures, reduced to readings, so that any member can show what happened.
package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/server/upgrade"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const maxListedWorkers = 1000

// cluster is a status in the making.
type cluster struct {
	*tampv1.ClusterStatus
	// workers holds all of them, however many are listed.
	workers  []*tampv1.Worker
	unserved []*tampv1.Backlog
}

// Join takes each member's answer, with detail, by id. It takes them over.
// It fails only if a table is named that does not exist.
func Join(genesis *tampv1.Genesis, placement *tampv1.Placement, members []*tampv1.MemberStatus, table string) (*tampv1.ClusterStatus, error) {
	c := &cluster{ClusterStatus: &tampv1.ClusterStatus{Genesis: genesis, Placement: placement, Members: members}}
	c.vetMembers()
	c.joinShards()
	c.joinWorkers()
	c.findUnserved()
	c.joinBalancer()
	c.Upgrade = cmp.Or(upgrade.Describe(members, c.Shards), upgrade.DescribeDefaults(members, c.Shards))
	for _, m := range members {
		c.Ready = c.Ready || m.Status.GetReady()
		c.WorstTables = append(c.WorstTables, m.Status.GetDetail().GetWorstTables()...)
		m.StopRisk = c.stopRisk(m.Id)
	}
	c.findStopped()
	c.Ready = c.Ready && len(Unmended(c.ClusterStatus))+len(c.StoppedShards)+len(c.ReadOnlyShards) == 0
	c.rankTables()
	c.joinDepth()
	c.Moves = c.describeMoves()
	c.warn()
	if table != "" {
		c.Diagnosis = c.diagnose(table)
		if c.Diagnosis == nil {
			return nil, fmt.Errorf("there is no table %q", table)
		}
	}
	for _, m := range members {
		if m.Status != nil {
			m.Status.Genesis, m.Status.Placement = nil, nil
		}
		if d := m.Status.GetDetail(); d != nil {
			d.Workers, d.WorstTables, d.Diagnosis, d.Backlogs = nil, nil, nil, nil
			d.DeepCells, d.HeldBackTables = nil, nil
		}
	}
	return c.ClusterStatus, nil
}

// vetMembers discards an answer that is not from the member that was asked.
func (c *cluster) vetMembers() {
	for i, m := range c.Members {
		switch s := m.Status; {
		case s == nil:
		case s.Genesis == nil:
			var others []string
			for _, other := range slices.Concat(c.Members[:i], c.Members[i+1:]) {
				others = append(others, other.Address)
			}
			m.Error = fmt.Sprintf("its data folder is empty; restart it with --name %s --join %s", m.Name, strings.Join(others, ","))
		case s.Genesis.ClusterId != c.Genesis.ClusterId || s.Id != m.Id:
			m.Error = "another node has its address"
		}
		if m.Error != "" {
			m.Status = nil
		}
	}
}

// statusOf returns a member's answer, or nil if it gave none or is not in the placement.
func statusOf(c *tampv1.ClusterStatus, member uint64) *tampv1.NodeStatus {
	if i := slices.IndexFunc(c.Members, func(m *tampv1.MemberStatus) bool { return m.Id == member }); i >= 0 {
		return c.Members[i].Status
	}
	return nil
}

// replica returns a member's own view of a shard, or nil.
func (c *cluster) replica(member uint64, shard uint32) *tampv1.ShardStatus {
	return find(statusOf(c.ClusterStatus, member).GetShards(), shard)
}

func find(shards []*tampv1.ShardStatus, shard uint32) *tampv1.ShardStatus {
	if i := slices.IndexFunc(shards, func(s *tampv1.ShardStatus) bool { return s.Shard == shard }); i >= 0 {
		return shards[i]
	}
	return nil
}

func leads(s *tampv1.ShardStatus) bool {
	return s.GetState() == tampv1.ReplicaState_REPLICA_STATE_LEADER
}

// outranks prefers the latest leader, and then whoever has applied most.
func outranks(a, b *tampv1.ShardStatus) bool {
	switch {
	case b == nil:
		return true
	case leads(a) != leads(b):
		return leads(a)
	case leads(a):
		return a.Term > b.Term
	}
	return a.AppliedIndex > b.AppliedIndex
}

func (c *cluster) joinShards() {
	for shard := range c.Genesis.Shards {
		var best *tampv1.ShardStatus
		for _, m := range c.Members {
			if s := find(m.Status.GetShards(), shard); s != nil && outranks(s, best) {
				best = s
			}
		}
		if best != nil {
			c.Shards = append(c.Shards, best)
		}
		unknown := best == nil || best.Replaying || best.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING
		if unknown {
			c.UnknownShards++
		}
		if unknown || !best.Counted {
			c.UncountedShards++
		}
	}
	c.Totals = Sum(c.Shards)
}

// Sum adds up the counts and rates of different shards. It finds them by type, so a new one needs no line here.
func Sum(shards []*tampv1.ShardStatus) *tampv1.ShardStatus {
	total := &tampv1.ShardStatus{}
	sum := total.ProtoReflect()
	for _, shard := range shards {
		total.GarbageLagMs = max(total.GarbageLagMs, shard.GetGarbageLagMs())
		total.PacksKeptBy = cmp.Or(total.PacksKeptBy, shard.GetPacksKeptBy())
		total.DeepestCellRuns = max(total.DeepestCellRuns, shard.GetDeepestCellRuns())
		for f, v := range shard.ProtoReflect().Range {
			switch {
			case f.IsList() || slices.Contains([]protoreflect.Name{"leader", "term", "applied_index", "seat", "seat_epoch", "deepest_cell_runs"}, f.Name()) || strings.HasSuffix(string(f.Name()), "_ms"):
			case f.Kind() == protoreflect.Uint64Kind:
				sum.Set(f, protoreflect.ValueOfUint64(sum.Get(f).Uint()+v.Uint()))
			case f.Kind() == protoreflect.DoubleKind:
				sum.Set(f, protoreflect.ValueOfFloat64(sum.Get(f).Float()+v.Float()))
			}
		}
	}
	return total
}

// joinWorkers takes each worker from the door that heard it last.
func (c *cluster) joinWorkers() {
	byName := map[string]*tampv1.Worker{}
	for _, m := range c.Members {
		for _, w := range m.Status.GetDetail().GetWorkers() {
			if other := byName[w.Name]; other == nil || w.SilentMs < other.SilentMs {
				byName[w.Name] = w
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		w := byName[name]
		// A member without replicas has no settings, so its door cannot tell.
		w.Blocked = slices.ContainsFunc(c.Members, func(m *tampv1.MemberStatus) bool {
			return m.Status.GetReady() && catalog.Blocked(m.Status.GetSettings(), w.Build)
		})
		c.workers = append(c.workers, w)
		if !w.Blocked {
			c.Slots += uint64(w.Slots)
			c.IdleSlots += uint64(w.IdleSlots)
		}
	}
	c.WorkerCount, c.Workers = uint64(len(c.workers)), c.workers[:min(len(c.workers), maxListedWorkers)]
}

func (c *cluster) rankTables() {
	slices.SortFunc(c.WorstTables, func(a, b *tampv1.Table) int {
		return cmp.Or(cmp.Compare(b.BacklogRuns, a.BacklogRuns), cmp.Compare(a.Id, b.Id))
	})
	// Two members may both have led a shard while they were asked.
	seen := map[uint64]bool{}
	c.WorstTables = slices.DeleteFunc(c.WorstTables, func(t *tampv1.Table) bool {
		repeated := seen[t.Id]
		seen[t.Id] = true
		return repeated
	})
	c.WorstTables = c.WorstTables[:min(len(c.WorstTables), catalog.WorstTables)]
}
