package table

import (
	"maps"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// No token has counter 0, so such an origin marks files whose name is their whole path.
var (
	ImportedOrigin = runstore.Origin{}
	// Only in garbage: an operator has allowed these to be deleted.
	ReleasedOrigin = runstore.Origin{Incarnation: 1}
)

// imports is a table's state that only imports give it.
type imports struct {
	ImportedRuns uint64
	ImportName   string            // That of the unfinished import.
	ImportBegan  runstore.Position // The table's last before that import.
	// Another cluster may still use some imported objects. Nothing says which, so none becomes unneeded.
	Borrowed bool
	// Only in a shard that began before level 3, where an import said nothing of borrowing: all of the table's are later.
	BorrowingKnown bool
	// Another cluster has written or merged some of its rows, so the ledger may lack paths whose rows it has had.
	ChangedElsewhere bool
	// An export that let an importer delete its files has ended.
	WasHandedOver bool
	// A folder that has every imported path, or its original. Empty means the whole bucket. From level 6 it is hidden by rules.HideFolder.
	ImportedUnder string
	// Garbage records that were collected, cut down to their imported objects.
	UnneededLog garbage.Log
}

// DroppedAfterExport is as in a tampv1.Table.
func (t *State) DroppedAfterExport() bool { return t.Dropped && t.WasHandedOver }

// HasImportedFiles reports whether any of the table's live files was imported.
func (im *Image) HasImportedFiles() bool {
	if im.state.ImportedRuns == 0 {
		return false
	}
	for run := range im.Runs {
		for f := range run.EachFile() {
			if f.Origin == ImportedOrigin {
				return true
			}
		}
	}
	return false
}

// TakesImports reports whether the table has never been written to.
func (t *State) TakesImports() bool { return t.LastPosition == runstore.Position(t.ImportedRuns) }

// FirstHiding returns the path of a file, in those of some runs that are not present, that may hide one of the table's rows, or "".
func (im *Image) FirstHiding(runs []*tampv1.Run, present []bool) (path string) {
	if !im.NewestWins() {
		return ""
	}
	byCell := map[runstore.Cell][]*tampv1.Run{}
	for i, run := range runs {
		if home := im.state.HomeCell(rules.CellOf(run)); !present[i] {
			byCell[home] = append(byCell[home], run)
		}
	}
	for _, cell := range slices.SortedFunc(maps.Keys(byCell), runstore.Cell.Compare) {
		im.RunsIn(&tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}, func(old *runstore.Run) bool {
			for f := range old.EachFile() {
				for _, run := range byCell[cell] {
					i := sort.Search(len(run.Files), func(i int) bool { return string(run.Files[i].MaxKey) >= f.MinKey })
					if i < len(run.Files) && string(run.Files[i].MinKey) <= f.MaxKey {
						path = run.Files[i].Path
						return false
					}
				}
			}
			return true
		})
		if path != "" {
			break
		}
	}
	return path
}
