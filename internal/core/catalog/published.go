package catalog

import (
	"cmp"
	"fmt"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Engines find a column by its field id, so every file of a published table must have the table's. From the moment that it is
// published, only programs that write those get leases. An admin's command checks the files from before, and says when it has.

// Unpublished says why engines may not read a table, or returns "".
func Unpublished(spec *tampv1.TableSpec) string {
	switch {
	case spec.GetIceberg() == nil:
		return fmt.Sprintf(`table %q is not published: run "tamp table alter --iceberg" on it`, spec.GetName())
	case spec.GetIceberg().GetUnchecked() != 0:
		return fmt.Sprintf(`table %q has files from before it was published, which engines may misread: let "tamp table alter --iceberg" finish checking them`, spec.GetName())
	}
	return ""
}

// published returns how a table is published after a change, which may be nil.
func (t *tableState) published(change *tampv1.IcebergChange, level uint32) *tampv1.Iceberg {
	before := t.spec.GetIceberg()
	if change == nil {
		return before
	} else if change.GetOff() {
		return nil
	}
	after := overlay(before, &tampv1.Iceberg{KeepMs: change.GetKeepMs(), Tags: change.Tags, Strict: before == nil && level >= wire.Level4})
	after.KeepMs, after.BlindAppends = cmp.Or(after.KeepMs, defaultKeepMs), *cmp.Or(change.BlindAppends, &after.BlindAppends)
	if before == nil && t.size.runs > 0 {
		after.Unchecked = t.revision + 1
	} else if change.GetChecked() == after.Unchecked {
		after.Unchecked = 0
	}
	return after
}

// takesRewrites reports whether single runs may be submitted as jobs, to give their files the table's ids and columns.
func (t *tableState) takesRewrites(level uint32) bool {
	return t.spec.GetIceberg().GetUnchecked() != 0 || t.spec.GetIceberg() != nil && level >= wire.Level5
}
