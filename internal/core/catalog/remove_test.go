package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// fill adds runs of one file, perCell to a window.
func (c *backedUp) fill(runs, perCell int) {
	for first := 0; first < runs; first += 1000 {
		token := c.do(&wire.Command{Op: &wire.Command_BeginIngest{BeginIngest: &tampv1.BeginIngestRequest{Table: "t"}}}).GetLease().GetToken()
		req := &tampv1.CommitRequest{Token: token}
		for i := first; i < min(runs, first+1000); i++ {
			key := fmt.Appendf(nil, "%016d", i)
			file := &tampv1.File{Path: fmt.Sprint(rules.Prefix("tamp", rules.MaxShards, token), i-first, ".sst"), Bytes: 1 << 20, Rows: 1000, MinKey: key, MaxKey: key, Digest: new(uint64)}
			req.Runs = append(req.Runs, &tampv1.Run{Window: int64(i / perCell), Files: []*tampv1.File{file}})
		}
		c.do(&wire.Command{Op: &wire.Command_Result{Result: rules.ResultOf(req)}})
	}
}

func dropOf(c *backedUp, cells *tampv1.Cells) *wire.Command {
	return &wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{Table: "t", Id: rules.MaxShards, Revision: c.Reader().Table("t").state.Revision, Drop: cells}}}
}

func TestADropOfManyStepsLeavesTheOtherWindows(t *testing.T) {
	for _, perCell := range []int{1, 7, 1500} {
		c := newBackedUp()
		c.fill(6000, perCell)
		c.do(c.backUp()...)
		c.fill(6000, perCell)
		before := c.Reader().Follow(c.Reader().Table("t"), table.Cursor{})
		last := int64(6000/perCell - 2)
		c.do(dropOf(c, &tampv1.Cells{MinWindow: new(int64(1)), MaxWindow: &last}))
		c.finishTidying()
		if err := c.Reader().Check(); err != nil {
			t.Fatal(err)
		}
		var want, got []Place
		for run := range before.Runs {
			if run.Window < 1 || run.Window > last {
				want = append(want, run.Place)
			}
		}
		for run := range c.Reader().Table("t").Runs {
			got = append(got, run.Place)
		}
		if gone := 12000 - int64(len(want)); !slices.Equal(got, want) || c.state.gauges.kept != gone/2 || c.state.gauges.garbage != gone/2 {
			t.Fatalf("%d a cell: %d runs are left, want %d; %+v", perCell, len(got), len(want), c.state.gauges)
		}
	}
}
