package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ties name the columns of a Parquet table that give each row its cell. Its writers and workers check the rows.
type ties struct {
	PartitionBy   string `json:"partition_by"`
	WindowBy      string `json:"window_by"`
	WindowSeconds int64  `json:"window_seconds"`
}

func tiesOf(spec *tampv1.TableSpec) (found ties) {
	// Most tables have none, and their options may be long.
	if options := spec.GetFormatOptions(); spec.GetFormat() == parquetFormat && (strings.Contains(options, `"partition_by"`) || strings.Contains(options, `"window_by"`)) {
		_ = json.Unmarshal([]byte(options), &found) // Options that do not parse give none.
	}
	return found
}

// judgeTies refuses a new tie unless the table's files have been checked against it, and a retention that would drop a window before its end.
func (t *Table) judgeTies(spec *tampv1.TableSpec, req *tampv1.AlterTableRequest) *wire.Outcome {
	before, after := tiesOf(t.spec), tiesOf(spec)
	if r := cmp.Or(req.GetRetention(), t.retention); r.GetSeconds() != 0 && int64(r.GetWindowSeconds()) < after.WindowSeconds {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "the windows of table %q would be %d s long, and its retention would take them for %d s: give it that length",
			spec.GetName(), after.WindowSeconds, r.GetWindowSeconds())
	}
	newPartitions := after.PartitionBy != "" && after.PartitionBy != before.PartitionBy
	newWindows := after.WindowBy != "" && (after.WindowBy != before.WindowBy || after.WindowSeconds != before.WindowSeconds)
	switch {
	case !newPartitions && !newWindows:
		return nil
	case req.CheckedVersion == nil:
		return t.judgeEmpty(`has files, whose rows may not be in the cells that these options give them: use "tamp table tie", which checks that`)
	case req.GetCheckedVersion() != uint64(t.version) || t.importing:
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q has had other files since they were checked, or is being imported: stop its writers, and try again", spec.GetName())
	}
	return nil
}

// impossibleWindow says why a window cannot be one of the table's, or "".
func (t *tableState) impossibleWindow(window int64) string {
	switch length := t.cached.windowSeconds; {
	case length > 0 && window%length != 0:
		return fmt.Sprintf("window %d is not the start of one of the table's windows, which are Unix seconds and %d s long", window, length)
	case t.retention != nil && window > runstore.MaxTimedWindow:
		return fmt.Sprintf("window %d would never expire: the table's retention reads windows as Unix seconds, so give it in those", window)
	}
	return ""
}
