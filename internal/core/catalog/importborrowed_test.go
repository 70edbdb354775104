package catalog

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestNoFileThatAnEarlyReleaseMayHaveBorrowedIsReleasable(t *testing.T) {
	const tamps, engines = "other/a7682351/64/1-0.sst", "old/1.sst"
	for _, test := range []struct {
		lastBackup uint64
		level      uint32
		path       string
		listed     int
	}{{OldHoldsFrom, wire.BaseLevel, tamps, 0}, {OldHoldsFrom, wire.BaseLevel, engines, 1}, {OldHoldsFrom, wire.Level4, tamps, 1}, {0, wire.BaseLevel, tamps, 1}} {
		c := newBackedUp()
		c.state.cluster.Level, c.state.holds.backups.Backups = test.level, &wire.Backups{Last: test.lastBackup}
		run := &tampv1.Run{Files: []*tampv1.File{{Path: test.path, Bytes: 1, Rows: 1}}}
		c.do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: rules.MaxShards, Runs: []*tampv1.Run{run}, Borrowed: new(false)}}})
		c.do(dropOf(c, &tampv1.Cells{}))
		c.finishTidying()
		condemnAll(c.Catalog)
		c.do(&wire.Command{Op: &wire.Command_Collected{Collected: collectedThrough(c.Catalog, 1)}})
		loaded := reloaded(t, c.Catalog)
		if parts := slices.Collect(loaded.Reader().Releasable(loaded.Reader().Table("t"), 1)); len(parts) != test.listed {
			t.Errorf("%+v lists %v", test, parts)
		}
		if judged := loaded.Reader().JudgeImport(&tampv1.ImportRequest{Table: "t", Id: rules.MaxShards, DryRun: true}); test.path == tamps && judged.GetTable().GetBorrowed() != (test.listed == 0) {
			t.Errorf("%+v tells an export %v", test, judged)
		}
	}
}

// The source was cloned between two exports, and the second adds no run.
func TestAFreshExportThatOnlyLendsTheFilesStopsTheirRelease(t *testing.T) {
	c := newBackedUp()
	c.state.cluster.Level = wire.Level4
	run := &tampv1.Run{Files: []*tampv1.File{{Path: "other/a7682351/64/1-0.sst", Bytes: 1, Rows: 1}}}
	c.do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: rules.MaxShards, Runs: []*tampv1.Run{run}, Borrowed: new(false)}}})
	c.do(dropOf(c, &tampv1.Cells{}))
	c.finishTidying()
	condemnAll(c.Catalog)
	c.do(&wire.Command{Op: &wire.Command_Collected{Collected: collectedThrough(c.Catalog, 1)}})
	if parts := slices.Collect(c.Reader().Releasable(c.Reader().Table("t"), 1)); len(parts) != 1 {
		t.Fatalf("at first it lists %v", parts)
	}
	c.do(&wire.Command{Op: &wire.Command_Import{Import: &tampv1.ImportRequest{Table: "t", Id: rules.MaxShards, Borrowed: new(true)}}})
	if parts := slices.Collect(c.Reader().Releasable(c.Reader().Table("t"), 1)); len(parts) > 0 || !c.Reader().Table("t").Info().GetBorrowed() {
		t.Errorf("it lists %v of %v", parts, c.Reader().Table("t").Info())
	}
}
