package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// act carries out some steps on table "t".
func (c *backedUp) act(t *testing.T, steps string) {
	t.Helper()
	const restorer = "restore 0123456789abcdef-20260102T150405.000Z 64"
	do := func(format string, args ...any) *wire.Outcome {
		t.Helper()
		outcome := applyLines(t, c.Catalog, fmt.Sprintf(format, args...))
		if outcome.GetRefusal() != nil || outcome.GetVerdict().GetReason() != "" {
			t.Fatal(outcome)
		}
		return outcome
	}
	for step := range strings.FieldsSeq(steps) {
		switch c.calls++; step {
		case "write":
			writeWindows(c.Catalog, 1, 1)
		case "delete":
			c.do(deleteKey(c.Catalog, table.Mix(c.state.lastCounter, c.calls), "k"))
		case "finish":
			counts := []*wire.DeletionCount{{Request: c.Reader().Table("t").state.Deletions.GetOpen()[0].Shown.Request}}
			c.do(&wire.Command{Op: &wire.Command_DeletionProgress{DeletionProgress: &wire.DeletionProgress{Table: uint64(c.state.tables.byName["t"]), Incarnation: c.Reader().Incarnation(), Counts: counts}}})
		case "pause", "resume":
			c.applier.pauseDeletions(c.Reader().Table("t"), step == "pause")
		case "drop1", "drop2":
			do(`alter_table {table: "t" id: %d revision: %d drop {min_window: %s max_window: %[3]s}}`, c.state.tables.byName["t"], c.Reader().Table("t").state.Revision, step[4:])
		case "remake":
			c.act(t, "unmake make")
		case "unmake":
			do(`drop_table {table: "t" id: %d}`, c.state.tables.byName["t"])
		case "make":
			do(`create_table {spec {name: "t" format: "f" merge_rule: MERGE_RULE_APPEND_ONLY}}`)
		case "fill":
			lease := do(`begin_ingest {table: "t"}`)
			file := &tampv1.File{Path: rules.Prefix(lease.Root, TableID(lease.TableId), lease.Lease.Token) + "0", Bytes: 1, Rows: 1, Digest: new(uint64(1))}
			c.do(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(&tampv1.CommitRequest{
				Token: lease.Lease.Token, Producer: restorer, Sequence: 1, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}},
			})}})
		default:
			t.Fatal("there is no step ", step)
		}
	}
}

func TestASalvageKeepsEachWriteOnItsSideOfEveryRemovalOfRows(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		// Both histories had the first. The last is the operator's, after the takeover.
		shared, lost, adopted, repeated string
		undo                            bool
		committed                       uint64
		obstacle                        string
	}{
		{shared: "delete drop1", lost: "write", committed: 1},
		{lost: "write", adopted: "drop1", obstacle: "older than the drop of all rows from window 1"},
		{lost: "write", adopted: "drop1", undo: true, committed: 1},
		{lost: "write", repeated: "drop1", obstacle: "older than the drop"},
		{lost: "write", adopted: "drop2", committed: 1},
		{lost: "write", adopted: "drop1" + strings.Repeat(" drop2", 64), obstacle: "over 64 times"},
		{shared: strings.Repeat("drop1 ", 70), lost: "write", adopted: "drop2", committed: 1},
		{lost: "write", adopted: "remake", obstacle: "has since been dropped"},
		{lost: "write drop1 write", committed: 1, obstacle: "came after the drop"},
		{lost: "drop2 write", committed: 1},
		{shared: "drop1", lost: "drop1 write", repeated: "drop1", committed: 1},
		{lost: "write delete write", committed: 1, obstacle: "came after the deletion"},
		{lost: "delete write", repeated: "delete", committed: 1},
		{lost: "delete write", adopted: "delete", obstacle: "older than deletions [1]"},
		{shared: "delete", lost: "finish write", repeated: "pause", obstacle: "open again"},
		{shared: "delete", lost: "finish write", repeated: "pause resume", committed: 1},
		{shared: "delete", lost: "finish write", repeated: "pause resume delete", committed: 1},
		{shared: "delete", lost: "write", repeated: "pause", committed: 1},
		{lost: "remake write", obstacle: "dropped and made again"},
		{lost: "remake write", repeated: "remake", committed: 1},
		{lost: "remake write", undo: true, committed: 1},
		{shared: "write", lost: "remake fill write", obstacle: "dropped and made again"},
		{shared: "write", lost: "remake fill write", undo: true, obstacle: "count twice"},
		{shared: "write", lost: "remake fill write", repeated: "remake fill", committed: 1},
		{shared: "write", lost: "remake fill write", repeated: "remake", obstacle: "sequences and joined windows"},
		{shared: "write", lost: "remake fill write", repeated: "remake remake fill", undo: true, committed: 1},
		{lost: "write", repeated: "remake", obstacle: "has since been dropped"},
		{lost: "write", repeated: "remake", undo: true, committed: 1},
		{lost: "write", adopted: "remake", repeated: "remake", obstacle: "has since been dropped"},
		{lost: "remake write", repeated: "remake remake", obstacle: "has since been dropped"},
		{lost: "write", adopted: "unmake", repeated: "make remake", committed: 1},
		{lost: "write", adopted: "unmake", repeated: "make write remake", obstacle: "has since been dropped"},
		{shared: "write", lost: "write", adopted: "delete finish unmake", repeated: "make", obstacle: "has since been dropped"},
	} {
		loser := newBackedUp()
		loser.do(loser.coldStart(1))
		loser.act(t, test.shared)
		head := loser.fork(t)
		loser.act(t, test.lost)
		head.do(head.coldStart(2))
		head.act(t, test.adopted)
		head.applier.inheritLost(loser.Catalog)
		head = head.fork(t)
		head.calls = 1000
		head.act(t, test.repeated)
		list := salvage.get(head.state.parts).Lists[0]
		step := &wire.SalvageStep{Kind: wire.SalvageStep_KIND_FORECAST, List: list.Number, Terms: head.applier.termsOf(list), UndoDeletions: test.undo}
		did := head.do(&wire.Command{Op: &wire.Command_Salvage{Salvage: step}}).GetSalvage().GetDid()
		if did.GetCommitted() != test.committed || !strings.Contains(did.GetObstacle(), test.obstacle) || (did.GetLeft() == 0) != (test.obstacle == "") {
			t.Errorf("%+v: %v", test, did)
		}
	}
}
