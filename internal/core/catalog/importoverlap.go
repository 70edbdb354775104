package catalog

import (
	"maps"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// FirstHiding returns the path of a file, in those of some runs that are not present, that may hide one of the table's rows, or "".
func (im *Image) FirstHiding(runs []*tampv1.Run, present []bool) (path string) {
	if !im.NewestWins() {
		return ""
	}
	byCell := map[Cell][]*tampv1.Run{}
	for i, run := range runs {
		if home := im.home(rules.CellOf(run)); !present[i] {
			byCell[home] = append(byCell[home], run)
		}
	}
	for _, cell := range slices.SortedFunc(maps.Keys(byCell), Cell.Compare) {
		im.runsIn(&tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}, func(old *Run) bool {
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
