package table

import (
	"cmp"
	"fmt"
	"math"
	"slices"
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
// so a change to CheckRangeStart needs a new level.

const (
	MinuteSeconds = 60
	HourSeconds   = 60 * MinuteSeconds
	DaySeconds    = 24 * HourSeconds
)

// windowSeconds is the length that the table declares of its windows, or 0.
func (t *State) windowSeconds() int64 {
	return cmp.Or(t.CachedSpec.WindowSeconds, int64(t.UntiedWindowSeconds()))
}

// isRange reports whether some cells have a start that could be inside a window. One window alone is asked for by its name,
// and only a length shows that a name is doubtful. A retention that gives no length says that windows are named by their end.
func (t *State) isRange(cells *tampv1.Cells) bool {
	start, end := runstore.WindowsOf(cells)
	namedByEnd := t.Retention != nil && t.windowSeconds() == 0
	return start != math.MinInt64 && !namedByEnd && (start < end || start == end && t.windowSeconds() != 0)
}

// isOneUntiedWindow reports whether some cells are of one window, in a table whose windows may overlap. Under a length of
// six hours, 03:00 can then name an hourly window as well as be inside the window of 00:00.
func (t *State) isOneUntiedWindow(cells *tampv1.Cells) bool {
	start, end := runstore.WindowsOf(cells)
	return start == end && t.CachedSpec.WindowSeconds == 0
}

// CellsAroundStart returns the cells of a listing, and the earlier ones that Judge looks at.
func (t *State) CellsAroundStart(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	cells := CellsOf(filter)
	switch {
	case !t.isRange(cells):
	case t.windowSeconds() == 0:
		cells.MinWindow = nil
	case !t.Spec.GetSafeDefaults() && t.mayStartInside(filter):
		return t.cellsNearStart(filter)
	default:
		cells.MinWindow = new(t.firstToReach(cells.GetMinWindow()))
	}
	return cells
}

// firstToReach returns the earliest window that can have rows of a time, by the table's length.
func (t *State) firstToReach(start int64) int64 {
	length := t.windowSeconds()
	// A length of 1 s says that windows are only names. Otherwise a number that is too large for Unix seconds is in
	// milliseconds, microseconds or nanoseconds. A tie always gives seconds.
	for n := start; t.CachedSpec.WindowSeconds == 0 && length > 1 && n > runstore.MaxTimedWindow && length < math.MaxInt64/1000; n /= 1000 {
		length *= 1000
	}
	return max(start, math.MinInt64+length) - length + 1
}

func (t *State) CheckRangeStart(cells *tampv1.Cells) (err error) {
	if !t.isRange(cells) {
		return nil
	}
	start := cells.GetMinWindow()
	if t.windowSeconds() == 0 {
		t.eachLiveCell(cells.Partition, math.MinInt64, start-1, func(earlier runstore.Cell) bool {
			if !t.countsUpTo(earlier, start) {
				err = fmt.Errorf("table %q does not say how long its windows are, so the range from %d may start inside an earlier window of partition %q, whose later rows would be left out. "+
					`Give the greatest length once, as in "tamp table retain %s off --window-length 1h", or 1s if windows are only names`,
					t.Spec.GetName(), start, earlier.Partition, t.Spec.GetName())
			}
			return err == nil
		})
		return err
	}
	if t.isOneUntiedWindow(cells) && t.hasWindowIn(cells.Partition, start, start) {
		return nil
	}
	if first := t.firstToReach(start); first < start {
		t.eachLiveCell(cells.Partition, first, start-1, func(earlier runstore.Cell) bool {
			// A listing has all of a joined cell that it starts inside, and a removal has its own check of that.
			if !t.IsJoined(earlier) && !t.endsEarly(earlier, start) {
				err = StartsInside(start, earlier.Window, start-first+1)
			}
			return err == nil
		})
	}
	return err
}

// eachLiveCell visits the cell of each live run in a range of windows, while visit returns true.
func (t *State) eachLiveCell(partition *string, first, last int64, visit func(runstore.Cell) bool) {
	t.RunList.Stretches(&tampv1.Cells{Partition: partition, MinWindow: &first, MaxWindow: &last}, math.MaxInt, func(run *runstore.Run) bool {
		return !t.Live(run) || visit(run.Cell)
	})
}

func (t *State) hasWindowIn(partition *string, first, last int64) (found bool) {
	t.eachLiveCell(partition, first, last, func(runstore.Cell) bool { found = true; return false })
	return found
}

// countsUpTo reports whether a window is a counter, such as a batch's number, that a range's start cannot be inside:
// the start is too small to be a time, and the partition has that very number or the one before.
func (t *State) countsUpTo(earlier runstore.Cell, start int64) bool {
	return start < runstore.MinTimedWindow && t.hasWindowIn(&earlier.Partition, start-1, start)
}

// endsEarly reports whether the calendar ends a window at a range's start, before the table's length has passed.
// February is shorter than a length of 31 days, and the day on which the clocks go forward has 23 hours.
func (t *State) endsEarly(earlier runstore.Cell, start int64) bool {
	length, gap := t.windowSeconds(), start-earlier.Window
	if t.CachedSpec.WindowSeconds != 0 || length < DaySeconds {
		return false
	}
	// These are the days of the longest month, quarter, half and year.
	if slices.Contains([]int64{31, 92, 184, 366}, length/DaySeconds) {
		zone, next := zoneOfMonth(earlier.Window), zoneOfMonth(start)
		if LongestBeside(gap) < length || max(zone, -zone) >= DaySeconds || max(next-zone, zone-next) > HourSeconds {
			return false
		}
		if zone == next {
			return true
		}
	} else if days := length / DaySeconds * DaySeconds; length-days > HourSeconds || gap != days && gap != days-HourSeconds {
		return false
	}
	// Either the clocks changed, or the start is midnight in the next zone. Only this partition's own next window shows which.
	return t.hasWindowIn(&earlier.Partition, start, start)
}

// zoneOfMonth returns the offset from UTC, in seconds, of the zone in which a time starts a month. If there is none, it is a day or more either way.
func zoneOfMonth(start int64) int64 {
	near := time.Unix(start+DaySeconds, 0).UTC()
	return time.Date(near.Year(), near.Month(), 1, 0, 0, 0, 0, time.UTC).Unix() - start
}

// LongestBeside returns how long a table's other windows can be if one has a length. Months, quarters and years
// differ by up to three days, and a change of the clocks takes an hour from a day or a week.
func LongestBeside(length int64) int64 {
	switch {
	case length >= 28*DaySeconds-HourSeconds:
		return length + 3*DaySeconds + 2*HourSeconds
	case length%DaySeconds == DaySeconds-HourSeconds:
		return length + 2*HourSeconds
	}
	return length
}

func StartsInside(start, before, length int64) error {
	return fmt.Errorf("the min window, %d, is inside the window from %d to %d, whose rows would be left out: start at one of those two, and filter the rows by their time",
		start, before, before+length)
}

// A guess looks this many windows, or days, before a start.
const NearbyWindows = 8

// mayStartInside reports whether a listing's range starts at a time, which can be inside a window.
func (t *State) mayStartInside(filter *tampv1.ListFilesRequest) bool {
	cells := CellsOf(filter)
	return t.isRange(cells) && !t.isOneUntiedWindow(cells) && (runstore.Cell{Window: filter.GetMinWindow()}).Untimed() == 0
}

func (t *State) cellsNearStart(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	return CellsFrom(filter, NearbyWindows*max(DaySeconds, t.windowSeconds()))
}

func CellsFrom(filter *tampv1.ListFilesRequest, lookBack int64) *tampv1.Cells {
	cells := CellsOf(filter)
	cells.MinWindow = new(filter.GetMinWindow() - lookBack)
	return cells
}
