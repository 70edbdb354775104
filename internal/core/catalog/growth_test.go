package catalog

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAPinEndsAtItsMaximumAgeHoweverItIsRenewed(t *testing.T) {
	c := New(0, 1, &tampv1.Settings{MaxPinMs: 60_000, DeleteDelayMs: 1000})
	churn(t, c, 1)
	pin := applyOne(c, &wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}}).GetLease().GetToken()
	from := c.state.timeMs
	applyOne(c, &wire.Command{Op: &wire.Command_DropTable{DropTable: &tampv1.DropTableRequest{Table: "t", Id: uint64(c.Reader().Table("t").ID())}}})
	for age := int64(3000); age <= 60_000; age += 3000 {
		renew := &wire.Command{Op: &wire.Command_Renew{Renew: &tampv1.RenewRequest{Token: pin, Progress: uint64(age)}}}
		verdict := c.Apply(&wire.Entry{TimeMs: from + age, Commands: []*wire.Command{renew}})[0].GetVerdict()
		open, due := verdict.GetKind() == tampv1.VerdictKind_VERDICT_KIND_RENEWED, len(collect.OpenGarbage(c.Reader().DueGarbage(10))) > 0
		if open != (age < 60_000) || due == open {
			t.Fatalf("after %d ms the verdict is %v, and garbage is due: %v", age, verdict, due)
		}
	}
}

// emptyTable drops all of churn's files, and has them collected.
func emptyTable(c *Catalog) {
	table := c.Reader().Table("t")
	drop := &tampv1.AlterTableRequest{Table: "t", Id: uint64(table.ID()), Revision: table.Info().GetRevision(), Drop: &tampv1.Cells{MinWindow: new(int64(0))}}
	applyOne(c, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: drop}})
	c.Apply(&wire.Entry{TimeMs: c.state.timeMs + 2000})
	for _, g := range collect.OpenGarbage(c.Reader().DueGarbage(1 << 20)) {
		due := slices.Collect(g.Due)
		applyOne(c, &wire.Command{Op: &wire.Command_Collected{Collected: collectedThrough(c, due[len(due)-1].Number)}})
	}
}

func TestAReplayIsADuplicateLongAfterItsFilesAreGone(t *testing.T) {
	c := New(0, 1, &tampv1.Settings{DeleteDelayMs: 1000, VerdictMemoryMs: 10_000})
	churn(t, c, 1)
	begin := func() *wire.Command {
		o := applyOne(c, &wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
		token := o.GetLease().GetToken()
		file := &tampv1.File{Path: rules.Prefix(o.GetRoot(), TableID(o.GetTableId()), token) + "a", Bytes: 1, Rows: 1, Checksum: new(uint32(7))}
		req := &tampv1.CommitRequest{Token: token, Producer: "p", Sequence: 1, InputsHash: 1, Runs: []*tampv1.Run{{Files: []*tampv1.File{file}}}}
		return &wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}}
	}
	verdict := func(result *wire.Command) *tampv1.Verdict {
		return c.Apply(&wire.Entry{Commands: []*wire.Command{result}})[0].GetVerdict()
	}
	first := begin()
	verdict(first)
	churn(t, c, 3000)
	emptyTable(c)
	c.Apply(&wire.Entry{TimeMs: c.state.timeMs + 11_000})
	c = reloaded(t, c)
	retry, replay := verdict(first), verdict(begin())
	if retry.GetKind() != tampv1.VerdictKind_VERDICT_KIND_TOO_OLD || replay.GetKind() != tampv1.VerdictKind_VERDICT_KIND_DUPLICATE || c.Reader().Table("t").Info().GetFiles() > 0 {
		t.Fatalf("the retry got %v, and the replay %v", retry, replay)
	}
}

func TestStateLevelsOffUnderChurn(t *testing.T) {
	c := New(0, 1, &tampv1.Settings{DeleteDelayMs: 1000, VerdictMemoryMs: 10_000})
	var sizes []int
	for range 12 {
		churn(t, c, 1000)
		emptyTable(c)
		sizes = append(sizes, len(snapshotOf(t, c)))
	}
	if c.Reader().GarbageFiles() > 0 || slices.Max(sizes[8:]) > slices.Max(sizes[:4])*5/4 {
		t.Fatalf("%d files of garbage are left, and the snapshots had %v bytes", c.Reader().GarbageFiles(), sizes)
	}
}
