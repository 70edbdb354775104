package listing

import (
	"errors"
	"fmt"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	WeekSeconds = 7 * table.DaySeconds

	giveTheLength = `give the length with "tamp table retain --window-length"`
)

// Judge refuses a listing that its caller would misread. In a table without the safe defaults it lets a range pass that only
// may start inside a window, and returns the doubt. No call that removes rows may go on with a doubt.
func Judge(im *table.Image, filter *tampv1.ListFilesRequest) (doubt string, _ error) {
	if table.MayListPacked(im.Spec()) && !filter.GetReadsPacks() {
		return "", errors.New(`the table has packs, so a file may be a range of an object, and this program has not said that it reads those: upgrade it, or have it set "reads_packs"`)
	}
	if filter.GetSequences() && !filter.GetCopiesJoining() && im.Spec().GetDownsampling() != nil {
		return "", errors.New("the table is downsampled, and a copy of it by this program would not know which rows are folded: upgrade it")
	}
	if filter.GetSequences() && !filter.GetCopiesJoining() && strings.Contains(im.Spec().GetSchema(), `"dropped":[`) {
		return "", errors.New("the table has dropped columns, and a copy of it by this program would bring them back: upgrade it")
	}
	if err := checkJoinedCells(im, filter); err != nil {
		return "", err
	}
	err := CheckRangeStart(im, filter)
	if err == nil || im.Spec().GetSafeDefaults() {
		return "", err
	}
	return err.Error(), guessRangeStart(im, filter)
}

// CheckRangeStart refuses a range of windows that may start inside one that has rows.
func CheckRangeStart(im *table.Image, filter *tampv1.ListFilesRequest) error {
	return im.CheckRangeStart(table.CellsOf(filter))
}

// checkJoinedCells refuses a listing whose reader would take a joined cell's rows for those of fewer windows.
func checkJoinedCells(im *table.Image, filter *tampv1.ListFilesRequest) (err error) {
	if len(im.Joining().GetJoined()) == 0 {
		return nil
	}
	if filter.GetSequences() && !filter.GetCopiesJoining() {
		return errors.New("the table has joined windows, and a copy of it by this program would put later writes in the wrong cells: upgrade it")
	}
	cells, length := table.CellsOf(filter), im.CachedSpec().WindowSeconds
	for _, end := range im.WindowsAtEnds(cells) {
		im.RunsIn(&tampv1.Cells{Partition: cells.Partition, MinWindow: &end.First, MaxWindow: &end.Last}, func(run *runstore.Run) bool {
			w, start := im.JoinedAround(run.Cell), filter.GetMinWindow()
			switch cut := w.CutBy(cells); {
			case length > 0 && start%length > 0 && w.First < start && start < w.Last+length:
				err = table.StartsInside(start, start-start%length, length)
			case cut != "" && length == 0:
				err = errors.New(cut)
			case cut != "" && !filter.GetFiltersRows():
				err = fmt.Errorf(`%s, or keep only the rows whose time is in the range and set "filters_rows"`, cut)
			}
			return err == nil
		})
	}
	return err
}
