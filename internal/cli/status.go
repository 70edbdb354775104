package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/overview"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	overviewTimeout = 3 * time.Second
	watchEvery      = time.Second
	shownTables     = 5
	clearScreen     = "\x1b[H\x1b[2J"
)

type statusCmd struct {
	Table   string `arg:"" optional:"" help:"Say why this table is or is not merging."`
	Watch   bool   `short:"w" help:"Show it again every second, until Ctrl-C."`
	Workers bool   `help:"List the workers too."`
	clusterFlag
	jsonFlag
}

func (*statusCmd) Help() string {
	return "It needs no quorum. The exit status is 1 unless some node is ready to serve every shard, each has a sound replica, and none refuses reads or writes for want of its store."
}

func (c *statusCmd) Run(ctx context.Context, out *console) error {
	cl, nodes, err := c.dial(nil)
	if err != nil {
		return err
	}
	defer cl.Close()
	if !c.Watch {
		return c.show(ctx, cl, nodes, out.stdout)
	}
	for ticks := time.Tick(watchEvery); ; {
		var frame bytes.Buffer
		if !c.JSON && isTerminal(out.stdout) {
			frame.WriteString(clearScreen)
		} else if !c.JSON {
			fmt.Fprintf(&frame, "--- %s\n", time.Now().Format(time.DateTime))
		}
		trouble := c.show(ctx, cl, nodes, &frame)
		if ctx.Err() != nil {
			return nil
		}
		if _, err := frame.WriteTo(out.stdout); err != nil {
			return err
		}
		if trouble != nil {
			fmt.Fprintln(out.stderr, printableLines(trouble.Error()))
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
}

func (c *statusCmd) show(ctx context.Context, cl *client.Client, nodes addresses, w io.Writer) error {
	status, err := askOverview(ctx, cl, nodes, c.Table)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(w, status)
	} else {
		err = c.print(w, status)
	}
	if err == nil && !status.Ready {
		return errors.New(overview.WhyNotReady(status))
	}
	return err
}

// askOverview prefers a ready node, since one that is cut off takes all the others to be down.
func askOverview(ctx context.Context, cl *client.Client, nodes addresses, table string) (*tampv1.ClusterStatus, error) {
	address, err := findMember(ctx, cl, nodes)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	return cl.Overview(ctx, address, table)
}

func (c *statusCmd) print(w io.Writer, s *tampv1.ClusterStatus) error {
	g := newGrid(w)
	if c.Table != "" {
		printDiagnosis(g, c.Table, s.Diagnosis, settingsOf(s))
	} else {
		printMembers(g, s)
		printTotals(g, s)
		printWorstTables(g, s.WorstTables)
		printDeepCells(g, s.DeepCells)
		printHeldBackTables(g, s.HeldBackTables)
	}
	if c.Workers {
		printWorkers(g, s)
	}
	if len(s.Warnings) > 0 {
		g.row()
	}
	for _, warning := range s.Warnings {
		g.row(warning)
	}
	return g.flush()
}

func printMembers(g *grid, s *tampv1.ClusterStatus) {
	zones := ""
	if slices.ContainsFunc(s.Members, func(m *tampv1.MemberStatus) bool { return overview.Zone(s, m.Id) != "" }) {
		zones = "ZONE"
	}
	g.row("NODE", "ADDRESS", "STATE", "READY", "SESSIONS", "MEMORY", "BUILD", zones)
	for _, m := range s.Members {
		if node, zone := m.Status, overview.Zone(s, m.Id); node == nil {
			g.row(m.Name, m.Address, "down", "no", "-", "-", "-", zone)
		} else {
			g.row(m.Name, m.Address, describeReplicas(node), overview.Readiness(s, node), node.Sessions, byteSize(node.LiveHeapBytes), node.Build, zone)
		}
	}
}

func printTotals(g *grid, s *tampv1.ClusterStatus) {
	g.row()
	if s.Tables != "" {
		g.row("Limit", fmt.Sprintf("only tables that start with %q are listed; the totals are of the whole cluster", s.Tables))
	}
	if s.UnknownShards > 0 {
		g.row("Catalog", "unknown, without a recovered replica of "+words.Plural(uint64(s.UnknownShards), "shard"))
	} else {
		printCatalog(g, s.Totals, s.UncountedShards == 0)
	}
	g.row("Workers", fmt.Sprintf("%s, with %s, %s idle", words.Count(s.WorkerCount), words.Plural(s.Slots, "slot"), words.Count(s.IdleSlots)))
	if n := s.Totals.GetTablesDeletingRows(); n > 0 {
		g.row("Deletions", fmt.Sprintf(`open in %s; "tamp table list" says which`, words.Plural(n, "table")))
	}
	if s.Totals.GetPacks() > 0 {
		g.row("Packs", describePacks(s.Totals))
	}
	printBackupAge(g, s)
	printParent(g, s)
	printEarlierUploads(g, s.Totals)
	if len(s.Members) > 1 {
		g.row("Balancer", s.Balancer.GetSummary())
	}
	if s.Moves != "" {
		g.row("Seats", s.Moves)
	}
	if s.Upgrade != "" {
		g.row("Upgrade", s.Upgrade)
	}
}

// printCatalog leaves out what only leaders know, unless they have all counted it.
func printCatalog(g *grid, t *tampv1.ShardStatus, counted bool) {
	size, backlog, garbage := "size unknown", words.Plural(t.BacklogRuns, "run"), describeGarbage(t.GarbageFiles, 0, 0)
	if counted {
		size, backlog, garbage = byteSize(t.Bytes).String(), describeBacklog(t), describeGarbage(t.GarbageFiles, t.GarbageBytes, t.BackupBytes)
	}
	g.row("Catalog", words.Plural(t.Tables, "table")+", "+words.Plural(t.Files, "file")+", "+size)
	g.row("Backlog", backlog)
	if counted && t.ReadyJobs > 0 {
		g.row("Ready", fmt.Sprintf("about %s, of %v, for any free slot", words.Plural(t.ReadyJobs, "job"), byteSize(t.ReadyBytes)))
	}
	g.row("Jobs", fmt.Sprintf("%s running, %s waiting, %s committed, %s a second",
		words.Count(t.RunningJobs), words.Count(t.WaitingJobs), words.Count(t.CommittedJobs), rate(t.JobsPerSecond)))
	if t.GarbageLagMs >= 1000 {
		garbage += fmt.Sprintf("; the oldest has been due for %v", time.Duration(t.GarbageLagMs/1000)*time.Second)
	}
	g.row("Garbage", garbage)
}

func describeGarbage(files, bytes, backupBytes uint64) string {
	text := words.Plural(files, "replaced file") + " not yet deleted"
	if bytes > 0 {
		text += fmt.Sprintf(", %v", byteSize(bytes))
	}
	if backupBytes > 0 {
		text += fmt.Sprintf("; %v more stays for backups", byteSize(backupBytes))
	}
	return text
}

func describeBacklog(t *tampv1.ShardStatus) string {
	text, resting := words.Plural(t.BacklogRuns, "run"), min(t.RestingBacklogRuns, t.BacklogRuns)
	merging := t.BacklogRuns - resting
	if resting > 0 {
		text += fmt.Sprintf(" (%s paused, resting or with no worker)", words.Count(resting))
	}
	switch drain := t.DrainPerSecond; {
	case drain < 0 && t.BacklogRuns > 0:
		return fmt.Sprintf("%s, growing by %s a second", text, rate(-drain))
	case merging == 0:
		return text
	case drain > 0:
		left := time.Duration(math.Ceil(min(float64(merging)/drain, 1e9))) * time.Second
		return fmt.Sprintf("%s, falling by %s a second; %v to go at this rate", text, rate(drain), left)
	}
	return text + ", steady"
}

func rate(perSecond float64) string {
	if perSecond > 0 && perSecond < 10 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return words.Count(int64(math.Round(perSecond)))
}

func printWorstTables(g *grid, tables []*tampv1.Table) {
	if len(tables) == 0 {
		return
	}
	g.row()
	g.row("TABLE", "BACKLOG", "JOBS", "FILES")
	for _, t := range tables[:min(len(tables), shownTables)] {
		g.row(t.Spec.GetName(), words.Count(t.BacklogRuns), words.Count(t.Jobs), words.Count(t.Files))
	}
}

func printWorkers(g *grid, s *tampv1.ClusterStatus) {
	g.row()
	g.row("WORKER", "BUILD", "FORMATS", "SLOTS", "IDLE", "JOBS", "DOOR", "LAST HEARD", "TABLES")
	for _, w := range s.Workers {
		build := w.Build
		if w.Blocked {
			build += " (blocked)"
		}
		g.row(w.Name, build, strings.Join(withoutPackKinds(w.Formats), ","), w.Slots, w.IdleSlots, words.Count(w.Jobs), w.Door, fmt.Sprintf("%ds ago", w.SilentMs/1000), w.Tables+"*")
	}
	if unlisted := s.WorkerCount - uint64(len(s.Workers)); unlisted > 0 {
		g.row("And " + words.Count(unlisted) + " more.")
	}
}

func printDiagnosis(g *grid, name string, d *tampv1.Diagnosis, settings *tampv1.Settings) {
	g.row("Table", name)
	if t := d.GetTable(); t != nil {
		g.row("Files", fmt.Sprintf("%s in %s, %v", words.Count(t.Files), words.Plural(t.Runs, "run"), byteSize(t.Bytes)))
		if t.HeldByBackupUnixMs != 0 && settings != nil {
			g.row("Backups", describeHold(t, settings))
		}
		g.row("Backlog", words.Plural(t.BacklogRuns, "run"))
		garbage := describeGarbage(t.GarbageFiles, t.GarbageBytes, t.BackupBytes)
		if t.DeletingPaused {
			garbage += "; deleting is paused"
		}
		g.row("Garbage", garbage)
	}
	g.row()
	for _, f := range d.GetFindings() {
		g.row(f.Text)
	}
}

// describeReplicas gives "leader", or with several shards "leader in 2 shards, follower in 4 shards".
func describeReplicas(node *tampv1.NodeStatus) string {
	counts := map[tampv1.ReplicaState]int{}
	for _, shard := range node.Shards {
		counts[shard.State]++
	}
	var states []string
	for _, state := range slices.Backward(slices.Sorted(maps.Keys(counts))) {
		word := enumWord(state, "REPLICA_STATE_")
		if len(node.Shards) == 1 {
			return word
		}
		states = append(states, fmt.Sprintf("%s in %s", word, words.Plural(counts[state], "shard")))
	}
	if len(states) == 0 {
		return "no replica"
	}
	return strings.Join(states, ", ")
}
