package catalog

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func manyTables(n int) *Catalog {
	c := New(0, 1, nil)
	for i := range n {
		spec := &tampv1.TableSpec{Name: fmt.Sprint(i), Format: "f"}
		applyOne(c, &wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: spec}}})
	}
	return c
}

func pauseDeleting(c *Catalog, t *Table, paused bool) {
	applyOne(c, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{
		Table: t.state.Spec.GetName(), Id: uint64(t.state.TableID), Revision: t.state.Revision, DeletingPaused: &paused,
	}}})
}

func TestPreparingEndsThoughEveryTableKeepsChanging(t *testing.T) {
	const steps = 3
	prepared, plain := manyTables(steps*tablesPerStep), manyTables(steps*tablesPerStep)
	for step := 1; step <= steps; step++ {
		for _, c := range []*Catalog{prepared, plain} {
			for table := range c.Reader().TablesAfter(0) {
				pauseDeleting(c, table, step%2 == 1)
			}
		}
		if done := prepared.Storage().Prepare(); done != (step == steps) {
			t.Fatalf("after step %d, done is %v", step, done)
		}
	}
	if len(prepared.state.tables.stale) > 0 || !bytes.Equal(snapshotOf(t, prepared), snapshotOf(t, plain)) {
		t.Fatalf("%d tables are left, or preparing changed the snapshot", len(prepared.state.tables.stale))
	}
}

func TestBlockedGarbageIsPassedOnceAndComesBack(t *testing.T) {
	c := New(0, 1, nil)
	churn(t, c, 1)
	pin := applyOne(c, &wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}}).GetLease().GetToken()
	churn(t, c, 2)
	c.Apply(&wire.Entry{TimeMs: c.state.lastRemovalMs + c.state.timeMs - c.state.holds.dueBeforeMs() + 5})
	expect := func(when string, due int) {
		t.Helper()
		if got := len(collect.OpenGarbage(c.Reader().DueGarbage(10))); got != due || c.state.tables.dueGarbage.Len() != due || c.reader.garbageOverdueMs() != 5 || c.Reader().Check() != nil {
			t.Fatalf("%s: %d tables are due, %d indexed, overdue by %d ms (%v)", when, got, c.state.tables.dueGarbage.Len(), c.reader.garbageOverdueMs(), c.Reader().Check())
		}
	}
	expect("pinned", 0)
	pauseDeleting(c, c.Reader().Table("t"), true)
	applyOne(c, &wire.Command{Op: &wire.Command_Release{Release: &tampv1.ReleaseRequest{Token: pin}}})
	expect("paused", 0)
	pauseDeleting(c, c.Reader().Table("t"), false)
	expect("resumed", 1)
	pauseDeleting(c, c.Reader().Table("t"), true)
	expect("paused again", 0)
	drop := &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: uint64(c.Reader().Table("t").state.TableID)}}}
	if refusal := applyOne(c, drop).GetRefusal(); refusal.GetCode() != tampv1.RefusalCode_REFUSAL_CODE_CONFLICT {
		t.Fatalf("the drop of a paused table got %v", refusal)
	}
	expect("not dropped", 0)
	pauseDeleting(c, c.Reader().Table("t"), false)
	applyOne(c, drop)
	expect("dropped", 1)
}

// BenchmarkFreeze reports the longest that the loop is held when 100,000 tables have changed.
func BenchmarkFreeze(b *testing.B) {
	for _, inSteps := range []bool{false, true} {
		b.Run(fmt.Sprint("inSteps=", inSteps), func(b *testing.B) {
			c := manyTables(100_000)
			var held time.Duration
			for b.Loop() {
				for t := range c.Reader().TablesAfter(0) {
					c.applier.touch(t)
				}
				var longest time.Duration
				for done := false; !done; {
					start := time.Now()
					if done = !inSteps || c.Storage().Prepare(); done {
						c.Storage().Freeze()
					}
					longest = max(longest, time.Since(start))
				}
				held += longest
			}
			b.ReportMetric(held.Seconds()*1000/float64(b.N), "ms-held/op")
		})
	}
}
