package catalog

import (
	"fmt"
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

// A clone, and a table that has imported an export, list copies that were made for another table.
func TestATableKnowsTheOriginalOfAnInheritedCopyFromLevel6(t *testing.T) {
	copyIn := func(root string, table TableID, try uint64) *tampv1.Run {
		folder := rules.ImportCopies(root, table)
		return &tampv1.Run{Files: []*tampv1.File{{Path: rules.WithTry(folder, folder+"old/day=1/a", try), Bytes: 1, Rows: 1}}}
	}
	for _, level := range []uint32{wire.Level5, wire.Level6} {
		importer := withImported(0, oldRun)
		importer.state.cluster.Level = level
		id := importer.Reader().Table("t").ID()
		applyOne(importer, &wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: uint64(id), Runs: []*tampv1.Run{copyIn("first", 9, 1)}}}})
		for name, c := range map[string]*Catalog{"importer": reloaded(t, importer), "clone": cloneAt(t, importer, level)} {
			id, root := c.Reader().Table("t").ID(), c.Reader().Settings().GetRoot()
			got := c.Reader().JudgeImport(&tampv1.ImportRequest{Table: "t", Id: uint64(id), Runs: []*tampv1.Run{copyIn(root, id, 2)}})
			if got.GetRefusal() != nil || got.Present[0] != (level == wire.Level6) {
				t.Errorf("level %d: the %s answers %v to its own copy of that original", level, name, got)
			}
			if c.Reader().Inventory(id).IsOriginalOfReleased("old/day=1/a") {
				t.Errorf("level %d: the %s takes a live file for released", level, name)
			}
		}
	}
}

func cloneAt(t *testing.T, parent *Catalog, level uint32) *Catalog {
	t.Helper()
	clone, err := parent.Offline().Clone(&tampv1.Genesis{Level: level, Shards: 1, Settings: &tampv1.Settings{Root: "clone"}, ClonedFrom: &tampv1.Parent{Root: "tamp"}})
	if err != nil {
		t.Fatal(err)
	}
	return clone
}

func TestACloneDoesNotImportWhatItsParentHadDropped(t *testing.T) {
	runOf := func(window int) *tampv1.Run {
		return &tampv1.Run{Window: int64(window), Files: []*tampv1.File{{Path: fmt.Sprint("old/", window), Bytes: 1, Rows: 1}}}
	}
	parent := withImported(2, runOf)
	parent.state.cluster.Level = wire.Level6
	offer := func(window int) *tampv1.Refusal {
		clone := cloneAt(t, parent, wire.Level6).Reader()
		return clone.JudgeImport(&tampv1.ImportRequest{Table: "t", Id: uint64(clone.Table("t").ID()), Runs: []*tampv1.Run{runOf(window)}}).GetRefusal()
	}
	if refusal := offer(2); refusal != nil {
		t.Fatalf("a clone of a whole table refuses a new file: %v", refusal)
	}
	drop := &tampv1.AlterTableRequest{Table: "t", Id: uint64(parent.Reader().Table("t").ID()), Revision: parent.Reader().Table("t").Info().GetRevision()}
	drop.Drop = &tampv1.Cells{MaxWindow: new(int64(0))}
	if outcome := applyOne(parent, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: drop}}); outcome.GetTable().GetFiles() != 1 {
		t.Fatalf("the drop gives %v", outcome)
	}
	if offer(0) == nil {
		t.Error("the clone takes the dropped file again")
	}
}
