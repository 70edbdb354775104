package catalog

import (
	"strings"

	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// mayHaveWidened reports whether a table may have had one column's numbers in 32 bits and in 64, with hashes that collide.
func mayHaveWidened(spec *tampv1.TableSpec) bool {
	return spec.GetFormat() == table.ParquetFormat && strings.HasPrefix(spec.GetSchema(), `{"evolved":true`) &&
		(strings.Contains(spec.GetSchema(), `"widened":`) || !strings.Contains(spec.GetSchema(), `"noted":true`))
}

// noteOptions precedes a change of a table's spec, at its new revision. Whether the options only extend the old ones is
// the door's judgement, since the rules for that may grow, and a log must replay as it was applied.
func (ap *applier) noteOptions(t *Table, options string, extended bool) {
	if table.ChangesOrder(t.state.Spec, options) || options != t.state.Spec.GetFormatOptions() && !extended {
		ap.closeIngests(t) // Their files were written for the old options.
		t.state.OptionsRevision = t.state.Revision
	} else if options != t.state.Spec.GetFormatOptions() && t.state.Spec.GetFormat() != table.ParquetFormat {
		t.state.OptionsRevision = t.state.Revision
	}
}
