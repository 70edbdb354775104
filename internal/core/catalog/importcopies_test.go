package catalog

import (
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestATableImportsOneTryAtACopyFromLevel5(t *testing.T) {
	for level, wantFiles := range map[uint32]uint64{wire.Level4: 2, wire.Level5: 1} {
		c := withImported(0, oldRun)
		c.state.cluster.Level = level
		id := c.Reader().Table("t").ID()
		folder := rules.ImportCopies(c.Reader().Settings().GetRoot(), id)
		offer := func(try, rows uint64) *wire.Outcome {
			run := &tampv1.Run{Files: []*tampv1.File{{Path: rules.WithTry(folder, folder+"day=1/a", try), Bytes: 1, Rows: rows}}}
			return applyOne(c, &wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: uint64(id), Runs: []*tampv1.Run{run}}}})
		}
		for _, try := range []uint64{1, 2, 1} {
			if refusal := offer(try, 1).GetRefusal(); refusal != nil {
				t.Fatal(refusal)
			}
			c = reloaded(t, c)
		}
		if files := c.Reader().Table("t").Info().GetFiles(); files != wantFiles {
			t.Errorf("level %d: the table has %d files", level, files)
		}
		if level < wire.Level5 {
			continue
		}
		if offer(3, 2).GetRefusal() == nil {
			t.Error("a copy with other rows passed for the one that was imported")
		}
		live, spare := rules.WithTry(folder, folder+"day=1/a", 1), rules.WithTry(folder, folder+"day=1/a", 2)
		holdsReleasedRows := func(path string) bool {
			in := c.Reader().Inventory(id)
			return in.WasReleased(path) || in.IsOriginalOfReleased(path) || in.IsOtherCopyOfReleased(path)
		}
		if holdsReleasedRows(live) || holdsReleasedRows(spare) || holdsReleasedRows("day=1/a") {
			t.Error("a live file's rows are said to be released")
		}
		// The ledger outlasts the file.
		c.state.tables.ledger.set(folder+"day=2/a", ledgerEntry{id, 1})
		if !holdsReleasedRows(rules.WithTry(folder, folder+"day=2/a", 9)) || !holdsReleasedRows("day=2/a") {
			t.Error("the search would pass over a spare copy or an original")
		}
	}
}
