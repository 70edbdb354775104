package rules

import (
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// CheckOutsideRoot refuses a run with a path that is Tamp's own to name and to delete.
func CheckOutsideRoot(root string, run *tampv1.Run) error {
	for _, f := range run.GetFiles() {
		if rest, ok := strings.CutPrefix(f.GetPath(), root); ok && strings.HasPrefix(rest, "/") {
			return fmt.Errorf("%q is under this cluster's root, %q, where only Tamp names objects: move it, or use a cluster with another root", f.GetPath(), root)
		}
	}
	return nil
}

// PackImported packs runs whose files' names are their whole paths.
func PackImported(runs ...*tampv1.Run) string { return string(appendRuns(nil, runs, 0)) }
