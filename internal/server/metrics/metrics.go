// Package metrics shows a node's status to Prometheus. It keeps nothing, so the commit path pays nothing for it.
//
// The only labels are the shard, the format, the build, the resource, the peer and the kind of request, so no number of tables or workers adds a series.
package metrics

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/telemetry"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A leader whose loop has been stuck this long has been replaced, and its figures would count twice.
const maxLeaderAgeMs = 1000

// Handler serves the status, with detail, that a function returns.
func Handler(status func() *tampv1.NodeStatus) http.Handler {
	return telemetry.Handler(collector(status))
}

type collector func() *tampv1.NodeStatus

// Describe gives nothing, since the series depend on what the node leads.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	status := c()
	s := sink{out: out}
	s.node(status)
	for _, shard := range status.Shards {
		s := s.with("shard", strconv.Itoa(int(shard.Shard)))
		leads := shard.State == tampv1.ReplicaState_REPLICA_STATE_LEADER && shard.AgeMs < maxLeaderAgeMs
		s.gauge("leader", "1 if this node leads the shard.", one(leads))
		s.replica(shard, status.Id)
		if leads {
			s.leader(shard, len(status.Placement.Holders(shard.Shard)))
		}
	}
}

func (s sink) node(status *tampv1.NodeStatus) {
	s.with("build", status.Build).gauge("build_info", "1, with this binary's build.", 1)
	s.gauge("ready", "1 if this node is fit to serve, as /readyz says.", one(status.Unfit == ""))
	s.gauge("known_level", "The highest level of formats and rules that this node's release knows.", float64(status.KnownLevel))
	s.gauge("sessions", "Client sessions at this node's door.", float64(status.Sessions))
	s.gauge("idle_slots", "Polls that wait at this node's door.", float64(status.WaitingSlots))
	s.gauge("rationing", "1 if this node's door rations new ingests, because their leaders are short of CPU.", one(status.Rationing))
	s.gauge("rationed_calls_waiting", "Requests for new ingests that wait for that ration.", float64(status.RationedCallsWaiting))
	s.counter("rationed_calls", "Requests for new ingests that the ration has delayed.", status.RationedCalls)
	s.gauge("certificate_expiry_timestamp_seconds", "When the first of this node's certificates expires, or 0.", float64(status.CertificateExpiryUnix))
	for _, r := range status.Resources {
		s.with("resource", r.Name).gauge("resource_used_bytes", "The memory or disk in use.", float64(r.UsedBytes))
		s.with("resource", r.Name).gauge("resource_limit_bytes", "The use at which ingests begin to be refused.", float64(r.LimitBytes))
	}
	s.balancer(status.Balancer, status.Id)
	moving, waiting := status.Placement.Moves()
	s.gauge("replicas_to_move", "Replicas that are moving to another member, or wait their turn. Every node counts those of the whole cluster.", float64(moving+waiting))
	detail := status.Detail
	if detail.GetCommitSeconds() == nil {
		return
	}
	var workers, slots, blocked float64
	for _, w := range detail.Workers {
		if catalog.Blocked(status.Settings, w.Build) {
			blocked++
		} else {
			workers, slots = workers+1, slots+float64(w.Slots)
		}
	}
	s.gauge("workers", "Workers at this node's door, apart from blocked ones.", workers)
	s.gauge("worker_slots", "The slots of those workers.", slots)
	s.gauge("blocked_workers", "Workers at this node's door whose build is blocked.", blocked)
	s.histogram("commit_seconds", "From a result's arrival at this node until its verdict.", detail.CommitSeconds)
	s.histogram("start_delay_seconds", "From the change that made a job possible until it was planned.", detail.StartDelaySeconds)
	s.histogram("batch_commands", "Commands in each log entry that this node proposed.", detail.BatchCommands)
}

func (s sink) balancer(b *tampv1.BalancerStatus, member uint64) {
	s.counter("balancer_handovers", "Shards that the balancer has asked this node to hand over.", b.GetHandovers())
	s.gauge("balancer_paused", "1 if an operator has paused the balancer.", one(b.GetPaused()))
	own := &tampv1.MemberLoad{Weight: 1} // Until its first report.
	for _, m := range b.GetMembers() {
		if m.Id == member {
			own = m
		}
	}
	s.gauge("cpu_wait_seconds", "How long this node's work waited for a processor in the last second, on average.", own.CpuWaitMs/1000)
	s.gauge("balancer_weight", "The part of an even share of the load that this node is given. It falls while the node is short of CPU.", own.Weight)
	s.gauge("balancer_excluded", "1 if this node is given no shard to lead for now.", one(own.Excluded != ""))
	for _, l := range b.GetLinks() {
		if peer, isOwn := map[string]string{l.First: l.Second, l.Second: l.First}[own.Name]; isOwn {
			s := s.with("peer", peer)
			s.gauge("link_round_trip_seconds", "The median round trip between this node and another member, over the last 5 s.", l.RoundTripMs/1000)
			s.gauge("link_slow_ratio", "The part of those round trips that took far longer than is usual in the cluster. Lost packets do that too.", l.SlowShare)
			s.gauge("link_bad", "1 if so many did that one of the two members should lead no shard.", one(l.Bad))
		}
	}
}

func (s sink) replica(shard *tampv1.ShardStatus, member uint64) {
	recovering := shard.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING
	s.gauge("recovering", "1 if this replica is recovering.", one(recovering))
	s.gauge("replica_differs", "1 if this replica's state was found to differ from the others'.", one(slices.Contains(shard.Diverged, member)))
	s.gauge("replica_damaged", "1 if some of this replica's state cannot be read from its disk.", one(shard.Damaged))
	s.gauge("term", "This replica's Raft term.", float64(shard.Term))
	s.gauge("applied_index", "The last log entry that this replica applied.", float64(shard.AppliedIndex))
	s.gauge("disk_wait_seconds", "The age of the write to disk that is under way.", float64(shard.DiskWaitMs)/1000)
	s.gauge("loop_wait_seconds", "The time since this replica's loop last ran.", float64(shard.AgeMs)/1000)
	s.counter("syncs", "Synced writes to the log.", shard.Syncs)
	s.counter("snapshots", "Snapshots saved.", shard.Snapshots)
	s.counter("cold_reads", "Reads of the disk that commands and planning waited for.", shard.ColdReads)
	s.counter("stalled_reads", "Reads of the disk that held up the whole shard.", shard.StalledReads)
	s.counter("throttled_calls", "Requests for a lease that this node turned away for now.", shard.ThrottledCalls)
	if shard.Replaying || recovering {
		return // Its totals start again from a snapshot, which would look like a reset.
	}
	s.counter("committed_jobs", "Jobs that the shard has committed. Every replica counts them.", shard.CommittedJobs)
	s.counter("retired_files", "Input files less output files. Every replica counts them.", shard.RetiredFiles)
	s.counter("expired_leases", "Leases that ran out. Every replica counts them.", shard.ExpiredLeases)
	s.counter("ingested_bytes", "Bytes that writers committed. Every replica counts them.", shard.IngestedBytes)
	s.counter("merged_bytes", "Bytes that workers committed. Every replica counts them.", shard.MergedBytes)
}

// leader gives what only the leader reports, so that a plain sum is the cluster's figure.
func (s sink) leader(shard *tampv1.ShardStatus, replicas int) {
	s.gauge("level", "The level in force. It is below the known one until an upgrade is finished.", float64(shard.Level))
	s.gauge("tables", "Tables.", float64(shard.Tables))
	s.gauge("files", "Live files.", float64(shard.Files))
	s.gauge("backlog_runs", "About how many runs merging will still remove.", float64(shard.BacklogRuns))
	if shard.Counted {
		s.gauge("resting_backlog_runs", "The part of the backlog in tables that are paused, or have no job running or ready.", float64(shard.RestingBacklogRuns))
		s.gauge("live_bytes", "The size of the live files.", float64(shard.Bytes))
		s.gauge("overlaid_rows", "Rows above the oldest run of a newest-wins cell. At most this many rows are dead.", float64(shard.OverlaidRows))
		s.gauge("garbage_bytes", "The size of the replaced files that are not yet deleted.", float64(shard.GarbageBytes))
		s.gauge("backup_bytes", "The size of the replaced files that are kept because a backup names them.", float64(shard.BackupBytes))
	}
	s.gauge("running_jobs", "Jobs with an open lease.", float64(shard.RunningJobs))
	s.gauge("waiting_jobs", "Jobs between attempts, and parts of merges that are yet to start.", float64(shard.WaitingJobs))
	s.gauge("tables_deleting_rows", "Tables that have an open deletion of rows.", float64(shard.TablesDeletingRows))
	s.gauge("failing_jobs", "Jobs that have failed three times or more.", float64(shard.FailingJobs))
	s.gauge("quarantined_runs", "Runs that are set aside for a bad file.", float64(shard.QuarantinedRuns))
	s.gauge("open_leases", "Attempts, ingests and pins.", float64(shard.OpenLeases))
	s.gauge("garbage_files", "Replaced files that are not yet deleted.", float64(shard.GarbageFiles))
	s.gauge("packs", "Packs of which a file has committed.", float64(shard.Packs))
	s.gauge("emptied_packs", "Packs that have no file left in any table, and are not yet deleted.", float64(shard.EmptiedPacks))
	s.gauge("garbage_overdue_seconds", "How long the oldest garbage has been past its delete delay.", float64(shard.GarbageOverdueMs)/1000)
	s.gauge("garbage_lag_seconds", "How far deleting is behind: the time past its delay of the oldest garbage that no pin or pause keeps.", float64(shard.GarbageLagMs)/1000)
	s.gauge("held_files", "Replaced files that are kept because their outputs are missing, or the store refuses to delete them.", float64(shard.HeldFiles))
	s.gauge("stalled_retentions", "Tables whose retention, or whose deletions of rows, wait for an operator.", float64(shard.StalledRetentions))
	s.gauge("backup_files", "Replaced files that are kept because a backup names them.", float64(shard.BackupFiles))
	s.gauge("backup_due_timestamp_seconds", "When the next backup is due, or 0. It moves on only when one completes.", float64(shard.BackupDueUnixMs)/1000)
	chain := shard.GetChain()
	s.gauge("unsaved_seconds", "The age of the oldest change that is not yet in the store.", float64(chain.GetUnsettledMs())/1000)
	s.gauge("unsaved_bytes", "The size of the log since that change.", float64(chain.GetUnsettledBytes()))
	s.gauge("saving_is_late", "1 if changes are overdue in the store, or the shard cannot use the store. It then deletes nothing.", one(chain.GetLate()))
	s.gauge("store_lease_ended", "1 if the shard serves no table, because no member or worker has lately found the store to be its own.",
		one(chain.GetNoStoreLease() != "" && !chain.GetAwaitsPredecessor()))
	s.gauge("store_lease_left_seconds", "How long the shard serves unless its store lease is renewed. 0 if it has none, or needs none.", float64(chain.GetStoreLeaseLeftMs())/1000)
	s.gauge("store_is_foreign", "1 if another copy of the cluster has continued its history in the store, or its folders are copies.",
		one(slices.Contains([]tampv1.ChainPhase{chainstate.Lost, chainstate.Halted, chainstate.Copy}, chain.GetPhase())))
	s.gauge("unsalvaged_ingests", "Acknowledged ingests that a takeover has left out, and that wait for a salvage.", float64(shard.UnsalvagedIngests))
	s.gauge("lost_changes", "Acknowledged changes other than ingests that a takeover has left out, and that nobody has repeated or given up.", float64(shard.LostChanges))
	s.gauge("throttled", "1 if the shard is holding back new leases.", one(shard.Throttled != ""))
	s.gauge("deep_cells", "Cells that have passed their target of runs, and are not yet down to half of it.", float64(shard.DeepCells))
	s.gauge("deepest_cell_runs", "The runs that wait for a slot in the deepest of those cells, or 0.", float64(shard.DeepestCellRuns))
	s.gauge("waiting_writers", "Writers that were refused an ingest in the last 5 s, since their table's merges are behind.", float64(shard.WaitingWriters))
	s.gauge("held_back_tables", "The tables of those writers.", float64(shard.HeldBackTables))
	s.gauge("lagging_replicas", "Followers that are down or behind.", float64(replicas-1-len(shard.KeepingUp)))
	for _, ready := range shard.Ready {
		s.with("format", ready.Format).gauge("ready_jobs", "About how many jobs of this format wait only for a slot. Absent if none does.", float64(ready.Jobs))
		s.with("format", ready.Format).gauge("ready_bytes", "About how many bytes those jobs will read.", float64(ready.Bytes))
	}
	for _, format := range shard.ReadyFormats {
		s.with("format", format).gauge("job_ready", "1 if a job of this format could start now. Otherwise absent.", 1)
	}
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// A sink emits series that share labels.
type sink struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s sink) with(name, value string) sink {
	labels := prometheus.Labels{name: strings.ToValidUTF8(value, "?")}
	maps.Copy(labels, s.labels)
	return sink{s.out, labels}
}

func (s sink) describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc("tamp_"+name, help, nil, s.labels)
}

func (s sink) gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name, help), prometheus.GaugeValue, value)
}

func (s sink) counter(name, help string, value uint64) {
	s.out <- prometheus.MustNewConstMetric(s.describe(name+"_total", help), prometheus.CounterValue, float64(value))
}

func (s sink) histogram(name, help string, h *tampv1.Histogram) {
	var count uint64
	atMost := map[float64]uint64{}
	for i, n := range h.Counts {
		count += n
		if i < len(h.Bounds) {
			atMost[h.Bounds[i]] = count
		}
	}
	s.out <- prometheus.MustNewConstHistogram(s.describe(name, help), count, h.Sum, atMost)
}
