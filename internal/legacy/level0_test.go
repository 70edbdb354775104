package legacy_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/legacy"
	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// A logged Collected names garbage by its record's number, and how many records a drop makes depends on the bytes of
// the packed runs. An engine that made fewer would forget later garbage that was never deleted, and the orphan sweep
// would then delete it, with no regard for a pin. One that made more would keep names of files that are gone.
func TestAnOldCollectedNamesTheSameGarbage(t *testing.T) {
	const table, runs = 64, 2000
	const recordsOfTheDrop = 3 // What the first release's collector logs for this drop.
	old := level0.New(0, 1, nil)
	do := func(cmd *wire.Command) {
		data, _ := (&wire.Entry{Commands: []*wire.Command{cmd}}).MarshalVT()
		if err := old.Replay(data); err != nil {
			t.Fatal(err)
		}
	}
	drop := func(revision uint64, window int64) {
		do(&wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{
			Table: "t", Id: table, Revision: revision, Drop: &tampv1.Cells{MaxWindow: &window},
		}}})
	}
	do(&wire.Command{Op: &wire.Command_CreateTable{CreateTable: &tampv1.CreateTableRequest{Spec: &tampv1.TableSpec{Name: "t", Format: "f"}}}})
	var paths []string
	for counter := uint64(1); counter <= runs+2; counter++ {
		do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}})
		token := &tampv1.Token{Incarnation: 1, Counter: counter}
		// One run of one file, packed as level 0 did: an empty partition, the window, no position, 1 byte and no origin.
		run := fmt.Sprintf("\x00%c\x00\x01\x00\x00\x00\x00\x00\x00\x0d0123456789.rs\x01\x01\x01a\x01z\x00\x00", 2*((counter-1)/runs))
		do(&wire.Command{Op: &wire.Command_Result{Result: &wire.Result{Token: token, Runs: fmt.Sprintf("%c%s", len(run), run)}}})
		paths = append(paths, fmt.Sprintf("tamp/00000001/%d/%d-0123456789.rs", table, counter))
	}
	drop(0, 0)
	do(&wire.Command{Op: &wire.Command_Pin{Pin: &tampv1.PinRequest{Table: "t"}}})
	drop(1, 1)
	do(&wire.Command{Op: &wire.Command_Collected{Collected: &wire.Collected{Table: table, Incarnation: 1, Through: recordsOfTheDrop}}})

	var saved bytes.Buffer
	if _, err := old.Freeze().WriteTo(&saved); err != nil {
		t.Fatal(err)
	}
	c, err := legacy.Load(&saved)
	if err != nil {
		t.Fatal(err)
	}
	sweep := collect.NewSweep(c.Reader().Sweep([]catalog.TableID{table}))
	if deleted, pinned := sweep.Orphans(paths[:runs]), sweep.Orphans(paths[runs:]); len(deleted) != runs || len(pinned) > 0 {
		t.Errorf("%d of the %d collected files are forgotten, and the sweep would delete these pinned ones: %v", len(deleted), runs, pinned)
	}
}
