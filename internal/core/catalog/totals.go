package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/memo"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// noteMarks follows each new mark. It keeps no view of the runs, or none of their segments could leave the disk until the drop's end.
func (t *Table) noteMarks() { t.state.Marked = table.MarkedRuns{Count: &memo.Value[table.RunTally]{}} }

// Descriptions lets a reader describe tables on the shard's loop, and leave the slow part until it is off the loop.
type Descriptions struct{ unfinished []func() }

// Add returns info, a description of the table as it is now, whose totals are right once Finish has returned.
func (d *Descriptions) Add(t *Table, info *tampv1.Table) *tampv1.Table {
	if t.Tidying() {
		d.unfinished = append(d.unfinished, t.state.LeaveOutMarked(new(t.state.RunList.Frozen()), info))
	}
	return info
}

// Finish must not be called on the shard's loop.
func (d *Descriptions) Finish() {
	for _, finish := range d.unfinished {
		finish()
	}
	d.unfinished = nil
}
