package catalog

import (
	"cmp"
	"fmt"
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// LaterRestore is why the end of a table's use of a backup is refused, if its door must look at the table again.
const LaterRestore = "another restore has begun meanwhile, and may need the backup"

func withUses(had, more *tampv1.BackupUses) *tampv1.BackupUses {
	return &tampv1.BackupUses{
		Exported: had.GetExported() || more.GetExported(),
		Clones:   union(had.GetClones(), more.GetClones()),
		Copies:   union(had.GetCopies(), more.GetCopies()),
	}
}

// withoutUses returns nil if none is left.
func withoutUses(had, ended *tampv1.BackupUses) *tampv1.BackupUses {
	left := &tampv1.BackupUses{
		Exported: had.GetExported() && !ended.GetExported(),
		Clones:   without(had.GetClones(), ended.GetClones()),
		Copies:   without(had.GetCopies(), ended.GetCopies()),
	}
	if left.Exported && len(had.GetExports()) > 0 {
		left.Exports = without(had.GetExports(), ended.GetExports())
		left.Exported = len(left.Exports) > 0
	}
	if left.SizeVT() == 0 {
		return nil
	}
	return left
}

func union[T cmp.Ordered](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func without[T comparable](a, b []T) []T {
	return slices.DeleteFunc(slices.Clone(a), func(item T) bool { return slices.Contains(b, item) })
}

// WhyKept says, of a backup, which of its uses a request to delete it does not allow for. It is empty if there is none.
func WhyKept(uses *tampv1.BackupUses, req *tampv1.DeleteBackupRequest) string {
	switch {
	case uses.GetExported() && !req.GetExported():
		return "was exported, and keeps the cluster from deleting the manifest's files; keep it until nothing reads them, and then add --exported"
	case len(uses.GetClones()) > 0 && !req.GetCloned():
		return fmt.Sprintf("was cloned, and keeps the files that the clusters %016x share with this one. Without it they lose rows, and so does any cluster that was "+
			"cloned or imported from them; add --clone with the id of each that is gone for good, or --cloned if there is only one", uses.GetClones())
	case len(uses.GetCopies()) > 0 && !req.GetCopying():
		return fmt.Sprintf(`is being copied to table %q; finish that, end it with "tamp table restore --cancel", or add --copying`, uses.GetCopies()[0])
	}
	return ""
}

// WhyShared says which kind of use a backup has several of, or "". A request to delete it allows for one of a kind, since
// whoever ends one may not know of another.
func WhyShared(uses *tampv1.BackupUses) string {
	const advice = `has %d %ss, and keeps the files of them all. End each that is over by itself, with KeepBackup, or this release's "tamp backup delete --%[2]s"`
	switch {
	case len(uses.GetExports()) > 1:
		return fmt.Sprintf(advice, len(uses.GetExports()), "export")
	case len(uses.GetClones()) > 1:
		return fmt.Sprintf(advice, len(uses.GetClones()), "clone")
	}
	return ""
}
