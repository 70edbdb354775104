package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/admin"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

type statusCmd struct {
	clusterFlag
	jsonFlag
}

func (*statusCmd) Help() string {
	return "It needs no quorum. The exit status is 1 unless some node is ready to serve."
}

// clusterStatus joins the views of all the members.
type clusterStatus struct {
	ClusterID string         `json:"cluster_id"`
	Ready     bool           `json:"ready"`
	Members   []memberStatus `json:"members"`
	Totals    totals         `json:"totals"`
	Warnings  []string       `json:"warnings"`
}

type memberStatus struct {
	Name    string     `json:"name"`
	Address string     `json:"address"`
	Error   string     `json:"error,omitempty"`
	Status  *protoJSON `json:"status,omitempty"`

	node *tampv1.NodeStatus
}

// totals add up the shards, each as its most advanced replica has it.
type totals struct {
	Tables          uint64 `json:"tables"`
	Files           uint64 `json:"files"`
	BacklogRuns     uint64 `json:"backlog_runs"`
	RunningJobs     uint64 `json:"running_jobs"`
	WaitingJobs     uint64 `json:"waiting_jobs"`
	QuarantinedRuns uint64 `json:"quarantined_runs"`
	CommittedJobs   uint64 `json:"committed_jobs"`
	RetiredFiles    uint64 `json:"retired_files"`
	GarbageFiles    uint64 `json:"garbage_files"`
	HeldFiles       uint64 `json:"held_files"`
	IdleSlots       uint64 `json:"idle_slots"`
}

func (c *statusCmd) Run(ctx context.Context, out *console) error {
	cl, nodes, err := c.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	address, first, err := findNode(ctx, cl, nodes, isMember)
	if err != nil {
		return err
	}
	var members []string
	for _, member := range first.Genesis.Members {
		members = append(members, member.Address)
	}
	members[first.Id-1] = address // It may differ from the one given at init, and it works.
	status := gatherStatus(ctx, cl, first.Genesis, members)
	if c.JSON {
		err = printJSON(out.stdout, status)
	} else {
		err = status.print(out.stdout)
	}
	if err == nil && !status.Ready {
		return errors.New("no node is ready: a majority of the members must be up, connected and recovered")
	}
	return err
}

func gatherStatus(ctx context.Context, cl *client.Client, genesis *tampv1.Genesis, addresses []string) *clusterStatus {
	s := &clusterStatus{ClusterID: fmt.Sprintf("%016x", genesis.ClusterId), Warnings: []string{}}
	warn := func(format string, args ...any) { s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...)) }
	nodes, errs := admin.StatusOfEach(ctx, cl, addresses)
	shards := map[uint32]*tampv1.ShardStatus{}
	for i, node := range nodes {
		member := memberStatus{Name: genesis.Members[i].Name, Address: addresses[i]}
		switch {
		case errs[i] != nil:
			member.Error = trouble(errs[i])
		case node.Genesis == nil:
			member.Error = fmt.Sprintf("its data folder is empty; restart it with --name %s --join %s", member.Name, strings.Join(addresses, ","))
		case node.Genesis.ClusterId != genesis.ClusterId:
			member.Error = "a node of another cluster has its address"
		default:
			member.node, member.Status = node, &protoJSON{node}
		}
		s.Members = append(s.Members, member)
		if member.node == nil {
			warn("%s is down: %s", member.Name, member.Error)
			continue
		}
		s.Ready = s.Ready || node.Ready
		s.Totals.IdleSlots += node.WaitingSlots
		if recovery := describeRecovery(node); recovery != "" {
			warn("%s %s.", member.Name, recovery)
		}
		for _, shard := range node.Shards {
			if shard.AppliedIndex >= shards[shard.Shard].GetAppliedIndex() {
				shards[shard.Shard] = shard
			}
			if shard.Throttled != "" {
				warn("Shard %d is slowing grants: %s", shard.Shard, shard.Throttled)
			}
		}
	}
	for shard := range maps.Values(shards) {
		s.Totals.add(shard)
	}
	if t := s.Totals; s.Ready && t.BacklogRuns > 0 && t.RunningJobs == 0 && t.IdleSlots == 0 {
		warn("There is a backlog, and no worker is asking for jobs. Start \"tamp worker\".")
	}
	if n := s.Totals.QuarantinedRuns; n > 0 {
		warn("Quarantined for a bad file: %s. See \"tamp jobs --failing\".", plural(n, "run"))
	}
	if n := s.Totals.HeldFiles; n > 0 {
		warn("Kept because the outputs that replaced them are missing from the store: %s. See \"tamp table list --json\".", plural(n, "file"))
	}
	return s
}

func (t *totals) add(shard *tampv1.ShardStatus) {
	t.Tables += shard.Tables
	t.Files += shard.Files
	t.BacklogRuns += shard.BacklogRuns
	t.RunningJobs += shard.RunningJobs
	t.WaitingJobs += shard.WaitingJobs
	t.QuarantinedRuns += shard.QuarantinedRuns
	t.CommittedJobs += shard.CommittedJobs
	t.RetiredFiles += shard.RetiredFiles
	t.GarbageFiles += shard.GarbageFiles
	t.HeldFiles += shard.HeldFiles
}

func (s *clusterStatus) print(w io.Writer) error {
	g := newGrid(w, "NODE", "ADDRESS", "STATE", "READY", "SESSIONS", "MEMORY", "BUILD")
	for _, m := range s.Members {
		if m.node == nil {
			g.row(m.Name, m.Address, "down", "no", "-", "-", "-")
		} else {
			g.row(m.Name, m.Address, describeReplicas(m.node), yesNo(m.node.Ready), m.node.Sessions, byteSize(m.node.LiveHeapBytes), m.node.Build)
		}
	}
	t := s.Totals
	g.row()
	g.row("Catalog", plural(t.Tables, "table")+", "+plural(t.Files, "file"))
	g.row("Backlog", plural(t.BacklogRuns, "run"))
	g.row("Jobs", fmt.Sprintf("%s running, %s waiting to retry, %s committed", count(t.RunningJobs), count(t.WaitingJobs), count(t.CommittedJobs)))
	g.row("Workers", plural(t.IdleSlots, "idle slot"))
	g.row("Garbage", plural(t.GarbageFiles, "replaced file")+" not yet deleted")
	if len(s.Warnings) > 0 {
		g.row()
	}
	for _, warning := range s.Warnings {
		g.row(warning)
	}
	return g.flush()
}

// describeReplicas gives "leader", or with several shards "leader of 2, follower of 4".
func describeReplicas(node *tampv1.NodeStatus) string {
	counts := map[string]int{}
	for _, shard := range node.Shards {
		counts[enumWord(shard.State, "REPLICA_STATE_")]++
	}
	states := slices.Sorted(maps.Keys(counts))
	if len(states) == 0 {
		return "no replica"
	}
	if len(node.Shards) > 1 {
		for i, state := range states {
			states[i] = fmt.Sprintf("%s of %d", state, counts[state])
		}
	}
	return strings.Join(states, ", ")
}

// describeRecovery completes a sentence about a node, or is empty if none of its replicas is recovering.
func describeRecovery(node *tampv1.NodeStatus) string {
	i := slices.IndexFunc(node.Shards, func(s *tampv1.ShardStatus) bool { return s.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING })
	if i < 0 {
		return ""
	}
	var missing []string
	for _, member := range node.Genesis.Members {
		if slices.ContainsFunc(node.Shards, func(s *tampv1.ShardStatus) bool { return slices.Contains(s.WaitingFor, member.Id) }) {
			missing = append(missing, member.Name)
		}
	}
	text := "is recovering"
	if len(missing) > 0 {
		text += ", and waits for " + strings.Join(missing, " and ")
	}
	if shard := node.Shards[i]; shard.Recovery != "" {
		text += fmt.Sprintf(". Shard %d: %s", shard.Shard, shard.Recovery)
	}
	return text
}
