package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A window is named by its start, so a range that starts inside a window leaves out that window's later rows. Suppose that a
// partition has windows of six hours. A range from 03:00 does not have the window of 00:00, and so misses the row of 04:00.
// To add that window would give other cells than were asked for, which a drop or a replacement then removes.
//
// So a range passes only if no earlier window can reach into it. The table's length of windows says how far one reaches.
// Without a length, any earlier window may. From level 5 a replacement is judged by this rule when it is applied,
// so a change to checkRangeStart needs a new level.

const (
	minuteSeconds = 60
	hourSeconds   = 60 * minuteSeconds
	daySeconds    = 24 * hourSeconds
	weekSeconds   = 7 * daySeconds

	giveTheLength = `give the length with "tamp table retain --window-length"`
)

// windowSeconds is the length that the table declares of its windows, or 0.
func (t *tableState) windowSeconds() int64 {
	return cmp.Or(t.cached.windowSeconds, int64(t.UntiedWindowSeconds()))
}

// JudgeListing refuses a listing that its caller would misread. In a table without the safe defaults it lets a range pass that only
// may start inside a window, and returns the doubt. No call that removes rows may go on with a doubt.
func (im *Image) JudgeListing(filter *tampv1.ListFilesRequest) (doubt string, _ error) {
	if filter.GetSequences() && !filter.GetCopiesJoining() && im.spec.GetDownsampling() != nil {
		return "", errors.New("the table is downsampled, and a copy of it by this program would not know which rows are folded: upgrade it")
	}
	if filter.GetSequences() && !filter.GetCopiesJoining() && strings.Contains(im.spec.GetSchema(), `"dropped":[`) {
		return "", errors.New("the table has dropped columns, and a copy of it by this program would bring them back: upgrade it")
	}
	if err := im.checkJoinedCells(filter); err != nil {
		return "", err
	}
	err := im.CheckRangeStart(filter)
	if err == nil || im.spec.GetSafeDefaults() {
		return "", err
	}
	return err.Error(), im.guessRangeStart(filter)
}

// CheckRangeStart refuses a range of windows that may start inside one that has rows.
func (im *Image) CheckRangeStart(filter *tampv1.ListFilesRequest) error {
	return im.checkRangeStart(cellsOf(filter))
}

// isRange reports whether some cells have a start that could be inside a window. One window alone is asked for by its name,
// and only a length shows that a name is doubtful. A retention that gives no length says that windows are named by their end.
func (t *tableState) isRange(cells *tampv1.Cells) bool {
	start, end := runstore.WindowsOf(cells)
	namedByEnd := t.retention != nil && t.windowSeconds() == 0
	return start != math.MinInt64 && !namedByEnd && (start < end || start == end && t.windowSeconds() != 0)
}

// isOneUntiedWindow reports whether some cells are of one window, in a table whose windows may overlap. Under a length of
// six hours, 03:00 can then name an hourly window as well as be inside the window of 00:00.
func (t *tableState) isOneUntiedWindow(cells *tampv1.Cells) bool {
	start, end := runstore.WindowsOf(cells)
	return start == end && t.cached.windowSeconds == 0
}

// cellsAroundStart returns the cells of a listing, and the earlier ones that JudgeListing looks at.
func (t *tableState) cellsAroundStart(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	cells := cellsOf(filter)
	switch {
	case !t.isRange(cells):
	case t.windowSeconds() == 0:
		cells.MinWindow = nil
	case !t.spec.GetSafeDefaults() && t.mayStartInside(filter):
		return t.cellsNearStart(filter)
	default:
		cells.MinWindow = new(t.firstToReach(cells.GetMinWindow()))
	}
	return cells
}

// firstToReach returns the earliest window that can have rows of a time, by the table's length.
func (t *tableState) firstToReach(start int64) int64 {
	length := t.windowSeconds()
	// A length of 1 s says that windows are only names. Otherwise a number that is too large for Unix seconds is in
	// milliseconds, microseconds or nanoseconds. A tie always gives seconds.
	for n := start; t.cached.windowSeconds == 0 && length > 1 && n > runstore.MaxTimedWindow && length < math.MaxInt64/1000; n /= 1000 {
		length *= 1000
	}
	return max(start, math.MinInt64+length) - length + 1
}

func (t *tableState) checkRangeStart(cells *tampv1.Cells) (err error) {
	if !t.isRange(cells) {
		return nil
	}
	start := cells.GetMinWindow()
	if t.windowSeconds() == 0 {
		t.eachLiveCell(cells.Partition, math.MinInt64, start-1, func(earlier Cell) bool {
			if !t.countsUpTo(earlier, start) {
				err = fmt.Errorf("table %q does not say how long its windows are, so the range from %d may start inside an earlier window of partition %q, whose later rows would be left out. "+
					`Give the greatest length once, as in "tamp table retain %s off --window-length 1h", or 1s if windows are only names`,
					t.spec.GetName(), start, earlier.Partition, t.spec.GetName())
			}
			return err == nil
		})
		return err
	}
	if t.isOneUntiedWindow(cells) && t.hasWindowIn(cells.Partition, start, start) {
		return nil
	}
	if first := t.firstToReach(start); first < start {
		t.eachLiveCell(cells.Partition, first, start-1, func(earlier Cell) bool {
			// A listing has all of a joined cell that it starts inside, and a removal has its own check of that.
			if !t.IsJoined(earlier) && !t.endsEarly(earlier, start) {
				err = startsInside(start, earlier.Window, start-first+1)
			}
			return err == nil
		})
	}
	return err
}

// eachLiveCell visits the cell of each live run in a range of windows, while visit returns true.
func (t *tableState) eachLiveCell(partition *string, first, last int64, visit func(Cell) bool) {
	t.runs.Stretches(&tampv1.Cells{Partition: partition, MinWindow: &first, MaxWindow: &last}, math.MaxInt, func(run *Run) bool {
		return !t.Live(run) || visit(run.Cell)
	})
}

func (t *tableState) hasWindowIn(partition *string, first, last int64) (found bool) {
	t.eachLiveCell(partition, first, last, func(Cell) bool { found = true; return false })
	return found
}

// countsUpTo reports whether a window is a counter, such as a batch's number, that a range's start cannot be inside:
// the start is too small to be a time, and the partition has that very number or the one before.
func (t *tableState) countsUpTo(earlier Cell, start int64) bool {
	return start < runstore.MinTimedWindow && t.hasWindowIn(&earlier.Partition, start-1, start)
}

// endsEarly reports whether the calendar ends a window at a range's start, before the table's length has passed.
// February is shorter than a length of 31 days, and the day on which the clocks go forward has 23 hours.
func (t *tableState) endsEarly(earlier Cell, start int64) bool {
	length, gap := t.windowSeconds(), start-earlier.Window
	if t.cached.windowSeconds != 0 || length < daySeconds {
		return false
	}
	// These are the days of the longest month, quarter, half and year.
	if slices.Contains([]int64{31, 92, 184, 366}, length/daySeconds) {
		zone, next := zoneOfMonth(earlier.Window), zoneOfMonth(start)
		if longestBeside(gap) < length || max(zone, -zone) >= daySeconds || max(next-zone, zone-next) > hourSeconds {
			return false
		}
		if zone == next {
			return true
		}
	} else if days := length / daySeconds * daySeconds; length-days > hourSeconds || gap != days && gap != days-hourSeconds {
		return false
	}
	// Either the clocks changed, or the start is midnight in the next zone. Only this partition's own next window shows which.
	return t.hasWindowIn(&earlier.Partition, start, start)
}

// zoneOfMonth returns the offset from UTC, in seconds, of the zone in which a time starts a month. If there is none, it is a day or more either way.
func zoneOfMonth(start int64) int64 {
	near := time.Unix(start+daySeconds, 0).UTC()
	return time.Date(near.Year(), near.Month(), 1, 0, 0, 0, 0, time.UTC).Unix() - start
}

// longestBeside returns how long a table's other windows can be if one has a length. Months, quarters and years
// differ by up to three days, and a change of the clocks takes an hour from a day or a week.
func longestBeside(length int64) int64 {
	switch {
	case length >= 28*daySeconds-hourSeconds:
		return length + 3*daySeconds + 2*hourSeconds
	case length%daySeconds == daySeconds-hourSeconds:
		return length + 2*hourSeconds
	}
	return length
}

func startsInside(start, before, length int64) error {
	return fmt.Errorf("the min window, %d, is inside the window from %d to %d, whose rows would be left out: start at one of those two, and filter the rows by their time",
		start, before, before+length)
}
