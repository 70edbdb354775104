package catalog

import (
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ExportsOf returns the times of a backup's exports. All those that gave none share the time 0.
func ExportsOf(uses *tampv1.BackupUses) []int64 {
	if uses.GetExported() && len(uses.GetExports()) == 0 {
		return []int64{0}
	}
	return uses.GetExports()
}

// withExports is withUses, and tells exports apart if the level allows.
func (ap *applier) withExports(had, more *tampv1.BackupUses) *tampv1.BackupUses {
	uses := withUses(had, more)
	if ap.Level() >= wire.Level4 && len(had.GetExports())+len(more.GetExports()) > 0 {
		uses.Exported, uses.Exports = true, union(ExportsOf(had), ExportsOf(more))
	}
	return uses
}

// mayEndOtherExports reports whether some backups have exports beyond those that are named. It allows for one from before they had names.
func mayEndOtherExports(holds []*wire.BackupHold, named *tampv1.BackupUses) bool {
	var others []int64
	for _, h := range holds {
		others = append(others, without(ExportsOf(h.Uses), named.GetExports())...)
	}
	return len(others) > 1 || len(others) == 1 && others[0] != 0
}
