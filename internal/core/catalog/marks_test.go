package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// finishTidying returns the longest time that an entry took.
func (c *backedUp) finishTidying() (longest time.Duration) {
	for c.Reader().Tidying() {
		start := time.Now()
		c.Apply(&wire.Entry{Commands: []*wire.Command{c.Reader().NextTidy()}})
		longest = max(longest, time.Since(start))
	}
	return longest
}

// ingestInto returns the commit of a run in each cell, and their paths.
func (c *backedUp) ingestInto(cells []Cell) (*tampv1.CommitRequest, []string) {
	req := &tampv1.CommitRequest{Token: c.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}).GetLease().GetToken()}
	var paths []string
	for i, cell := range cells {
		paths = append(paths, fmt.Sprint(rules.Prefix("tamp", c.Reader().Table("t").ID(), req.Token), i))
		req.Runs = append(req.Runs, &tampv1.Run{Partition: cell.Partition, Window: cell.Window, Files: []*tampv1.File{{Path: paths[i], Bytes: 1, Rows: 1}}})
	}
	return req, paths
}

func commitOf(req *tampv1.CommitRequest) *wire.Command {
	return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
}

// checkTotals compares what readers are told of a table with its live runs.
func checkTotals(t *testing.T, tbl *Table) {
	var live []Run
	for run := range tbl.Runs {
		live = append(live, *run)
	}
	want, pairs := tbl.state.MeasureRuns(live)
	var described Descriptions
	onTheLoop := described.Add(tbl, tbl.Info())
	described.Finish()
	for _, info := range []*tampv1.Table{onTheLoop, tbl.Image().Info()} {
		got := table.Size{Runs: info.GetRuns(), Files: info.GetFiles(), Bytes: info.GetBytes(), Rows: info.GetRows(), UntimedRuns: info.GetUntimedRuns(), OverlaidRows: info.GetOverlaidRows()}
		if got != want || info.GetBacklogRuns() != uint64(pairs) {
			t.Fatalf("the totals are %+v and a backlog of %d, not %+v and %d", got, info.GetBacklogRuns(), want, pairs)
		}
	}
}

func TestMarkedRunsAreGoneAtOnceAndBecomeGarbageOnce(t *testing.T) {
	marked := 0
	for seed := range uint64(4) {
		c, random := newBackedUp(), rand.New(rand.NewPCG(seed, 0))
		anyCell := func() Cell { return Cell{Partition: fmt.Sprint(random.IntN(600)), Window: random.Int64N(3)} }
		live, backedUp, all := map[string]Cell{}, map[string]bool{}, 0
		follower := c.Reader().Follow(c.Reader().Table("t"), table.Cursor{})
		for step := range uint64(24) {
			cells := make([]Cell, 1500)
			for i := range cells {
				cells[i] = anyCell()
			}
			req, paths := c.ingestInto(cells)
			// A drop of a window visits every partition, so two of them are more than an entry's budget.
			var commands []*wire.Command
			for i := range uint64(random.IntN(3)) {
				cell := anyCell()
				drop := []*tampv1.Cells{{MaxWindow: &cell.Window}, {MinWindow: &cell.Window, MaxWindow: &cell.Window}, {Partition: &cell.Partition}}[random.IntN(3)]
				commands = append(commands, dropOf(c, drop))
				commands[i].GetAlterTable().Revision += i
				maps.DeleteFunc(live, func(_ string, in Cell) bool { return in.In(drop) })
			}
			commands = append(commands, commitOf(req))
			for i, path := range paths {
				live[path] = cells[i]
			}
			all += len(paths)
			if random.IntN(6) == 0 {
				commands = append(commands, c.backUp()...)
				for path := range live {
					backedUp[path] = true
				}
			}
			c.do(commands...)

			if listed, _ := liveIn(c.Catalog); !slices.Equal(slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(live))) {
				t.Fatalf("seed %d, step %d: %d files are listed, not %d", seed, step, len(listed), len(live))
			}
			checkTotals(t, c.Reader().Table("t"))
			if follower = c.Reader().Follow(c.Reader().Table("t"), follower.Cursor); c.Reader().Tidying() {
				marked++
				if step%2 == 0 {
					c.Catalog = reloaded(t, c.Catalog)
					checkTotals(t, c.Reader().Table("t"))
				}
				if known := len(slices.Collect(c.Reader().Table("t").Known)); known != all || (len(commands) > 4 && follower.ChangesOnly) {
					t.Fatalf("seed %d, step %d: the sweep knows %d files of %d, or a follower was not told", seed, step, known, all)
				}
			}
		}
		version := c.Reader().Table("t").state.Version
		c.finishTidying()
		maps.DeleteFunc(backedUp, func(path string, _ bool) bool { _, isLive := live[path]; return isLive })
		want := gauges{files: int64(len(live)), kept: int64(len(backedUp)), garbage: int64(all - len(live) - len(backedUp))}
		if got := reloaded(t, c.Catalog).state.gauges; got.files != want.files || got.kept != want.kept || got.garbage != want.garbage || c.Reader().Table("t").state.Version != version {
			t.Fatalf("seed %d: the catalog has %+v, not %+v, or tidying made a version", seed, got, want)
		}
	}
	if marked < 10 {
		t.Errorf("only %d steps left a mark", marked)
	}
}

func TestNoJobTakesAMarkedRunAndADroppedTableWaitsForItsMark(t *testing.T) {
	const runs = 4 * tidyRunsPerEntry
	c := newBackedUp()
	c.fill(runs, runs)
	running := c.beginJob([]Position{runs - 3, runs - 2})
	grant := &wire.Command{Op: &wire.Command_Grant{Grant: &wire.Grant{Table: rules.MaxShards, Positions: []uint64{runs - 1, runs}}}}
	outcomes := c.Apply(&wire.Entry{Commands: []*wire.Command{dropOf(c, &tampv1.Cells{}), running, grant}})
	if outcomes[1].GetVerdict().GetKind() != tampv1.VerdictKind_VERDICT_KIND_LATE || outcomes[2].GetLease() != nil || !c.Reader().Tidying() {
		t.Fatalf("under a mark, a result got %v and a grant %v", outcomes[1], outcomes[2])
	}
	checkTotals(t, c.Reader().Table("t"))
	ifEmpty := &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: rules.MaxShards, IfEmpty: true}}}
	if refusal := c.Apply(&wire.Entry{Commands: []*wire.Command{ifEmpty}})[0].GetRefusal(); refusal.GetCode() != tampv1.RefusalCode_REFUSAL_CODE_THROTTLED {
		t.Fatalf("under a mark, a drop of an empty table got %v", refusal)
	}
	c.do(&wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: rules.MaxShards}}})
	c.Catalog = reloaded(t, c.Catalog)
	c.finishTidying()
	if c.Reader().GarbageFiles() != runs || c.state.tables.spent.Len() > 0 || c.Reader().Check() != nil {
		t.Errorf("%d of %d files are garbage, or the table is spent (%v)", c.Reader().GarbageFiles(), runs, c.Reader().Check())
	}
}

func TestACutoffSearchesThePartitionsOnlyIfItPassesAWindow(t *testing.T) {
	c := newBackedUp()
	var cells []Cell
	for partition := range 2000 {
		cells = append(cells, Cell{Partition: fmt.Sprint(partition), Window: 10}, Cell{Partition: fmt.Sprint(partition), Window: 20 + int64(partition%2)})
	}
	req, _ := c.ingestInto(cells)
	c.do(commitOf(req))
	for _, step := range []struct {
		cutoff   int64
		searches bool
		left     uint64
	}{{10, false, 4000}, {11, true, 2000}, {20, false, 2000}, {21, true, 1000}, {21, false, 1000}} {
		move := dropOf(c, nil)
		move.GetAlterTable().Retention = &tampv1.Retention{Seconds: 1, Cutoff: step.cutoff}
		c.do(move)
		searches := c.Reader().Tidying()
		c.Catalog = reloaded(t, c.Catalog)
		c.finishTidying()
		if left := c.Reader().Table("t").state.Size.Runs; searches != step.searches || left != step.left || c.Reader().Check() != nil {
			t.Errorf("at cutoff %d, searching is %v and %d runs are left (%v)", step.cutoff, searches, left, c.Reader().Check())
		}
	}
}

// BenchmarkLongestApply reports the longest that one entry holds the loop, for changes to a table of 2 million runs.
func BenchmarkLongestApply(b *testing.B) {
	const runs = 2_000_000
	alter := func(change *tampv1.AlterTableRequest) *wire.Command {
		change.Table, change.Id = "t", rules.MaxShards
		return &wire.Command{Op: &wire.Command_AlterTable{AlterTable: change}}
	}
	for _, change := range []struct {
		name string
		cmd  *wire.Command
	}{
		{"drop table", &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: rules.MaxShards}}}},
		{"cutoff", alter(&tampv1.AlterTableRequest{Retention: &tampv1.Retention{Seconds: 1, Cutoff: runs}})},
		{"policy", alter(&tampv1.AlterTableRequest{Policy: &tampv1.Policy{FanIn: 4}})},
	} {
		for _, perCell := range []int{2, runs} {
			b.Run(fmt.Sprintf("%s/%d a cell", change.name, perCell), func(b *testing.B) {
				var longest time.Duration
				for b.Loop() {
					b.StopTimer()
					c := newBackedUp()
					c.fill(runs, perCell)
					b.StartTimer()
					start := time.Now()
					if outcome := c.do(change.cmd); outcome.GetRefusal() != nil {
						b.Fatal(outcome)
					}
					longest = max(longest, time.Since(start), c.finishTidying())
				}
				b.ReportMetric(longest.Seconds()*1000, "longest-ms")
			})
		}
	}
}

// A replica that loads a snapshot counts from scratch, and must agree with one that counted as it went.
func TestTheFirstRunAfterAMarkOverlaysNothing(t *testing.T) {
	const runs = 4 * tidyRunsPerEntry
	c := &backedUp{Catalog: New(0, 1, nil)}
	c.do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	c.fill(runs, runs)
	req, _ := c.ingestInto([]Cell{{}})
	c.do(dropOf(c, &tampv1.Cells{}), commitOf(req))
	if !c.Reader().Tidying() {
		t.Fatal("the drop left no mark")
	}
	c.Catalog = reloaded(t, c.Catalog)
	c.finishTidying()
	if info := c.Reader().Table("t").Info(); info.GetRuns() != 1 || info.GetOverlaidRows() != 0 {
		t.Errorf("%d runs are left, with %d overlaid rows", info.GetRuns(), info.GetOverlaidRows())
	}
}
