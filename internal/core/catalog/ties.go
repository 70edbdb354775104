package catalog

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// judgeTies refuses a new tie unless the table's files have been checked against it, and a retention that would drop a window before its end.
func (t *Table) judgeTies(spec *tampv1.TableSpec, req *tampv1.AlterTableRequest) *wire.Outcome {
	before, after := table.TiesOf(t.state.Spec), table.TiesOf(spec)
	if r := cmp.Or(req.GetRetention(), t.state.Retention); r.GetSeconds() != 0 && int64(r.GetWindowSeconds()) < after.WindowSeconds {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "the windows of table %q would be %d s long, and its retention would take them for %d s: give it that length",
			spec.GetName(), after.WindowSeconds, r.GetWindowSeconds())
	}
	newPartitions := after.PartitionBy != "" && after.PartitionBy != before.PartitionBy
	newWindows := after.WindowBy != "" && (after.WindowBy != before.WindowBy || after.WindowSeconds != before.WindowSeconds)
	switch {
	case !newPartitions && !newWindows:
		return nil
	case req.CheckedVersion == nil:
		return t.state.JudgeEmpty(`has files, whose rows may not be in the cells that these options give them: use "tamp table tie", which checks that`)
	case req.GetCheckedVersion() != uint64(t.state.Version) || t.state.Importing:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q has had other files since they were checked, or is being imported: stop its writers, and try again", spec.GetName())
	}
	return nil
}
