package listing

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// If a table declares no length, all that its windows prove is that they are no longer than the shortest gap between two.
// A start that this does not clear may be sound or not. See journal/cells-that-lose-rows.md.

// Two windows of a year fit in this.
const undeclaredLookBack = 2 * 366 * table.DaySeconds

// A doubt is a window before a range that may reach into it.
type doubt struct {
	before int64
	// All that were seen, in order, and the shortest gap between two.
	windows []int64
	gap     int64
}

// doubtOf looks far back only if the nearby windows neither clear the start nor are short, and so many.
func doubtOf(im *table.Image, filter *tampv1.ListFilesRequest) *doubt {
	start, declared := filter.GetMinWindow(), im.WindowSeconds()
	// Only a tie holds writers to a length. Any other is the most that a window has, as 31 days is for months.
	if !im.MayStartInside(filter) || im.CachedSpec().WindowSeconds != 0 || declared == 1 {
		return nil
	}
	d := doubtWithin(im, filter, table.NearbyWindows*max(table.DaySeconds, declared), 0)
	if d != nil && declared == 0 && (d.before == math.MinInt64 || d.gap > table.HourSeconds) {
		d = doubtWithin(im, filter, undeclaredLookBack, start-max(d.before, start-table.NearbyWindows*table.DaySeconds))
	}
	if d == nil || d.before == math.MinInt64 {
		return nil
	}
	for _, length := range [...]int64{declared, d.calendarLength()} {
		if length != 0 && start-d.before >= length {
			return nil
		}
	}
	return d
}

// doubtWithin returns nil once the windows clear a start. None is known to begin less than clearance before it.
// The doubt's window is math.MinInt64 if there is none in the look back.
func doubtWithin(im *table.Image, filter *tampv1.ListFilesRequest, lookBack, clearance int64) *doubt {
	start, seen, cleared := filter.GetMinWindow(), map[int64]bool{}, false
	before, last := runstore.Cell{Window: math.MinInt64}, int64(0)
	im.RunsIn(table.CellsFrom(filter, lookBack), func(run *runstore.Run) bool {
		if gap := run.Window - last; len(seen) > 0 && 0 < gap && gap <= undeclaredLookBack {
			cleared = table.LongestBeside(gap) <= clearance || table.LongestBeside(gap) == gap && (start-last)%gap == 0
		}
		if last, seen[run.Window] = run.Window, true; before.Window < last && last < start {
			before = run.Cell
		}
		cleared = cleared || last == start
		return !cleared
	})
	if cleared {
		return nil
	}
	d := &doubt{before: before.Window, windows: slices.Sorted(maps.Keys(seen)), gap: undeclaredLookBack / 2}
	for i := 1; i < len(d.windows); i++ {
		d.gap = min(d.gap, d.windows[i]-d.windows[i-1])
	}
	if d.before != math.MinInt64 && (start-d.before >= table.LongestBeside(d.gap) || im.IsJoined(before)) {
		return nil
	}
	return d
}

// calendarLength returns the length of the doubted window if the table's are weeks or months of UTC, and otherwise 0.
func (d *doubt) calendarLength() int64 {
	weeks, months := d.gap == WeekSeconds, d.gap <= 31*table.DaySeconds
	for _, window := range d.windows {
		if window%table.DaySeconds != 0 {
			return 0
		}
		weeks = weeks && (window-d.before)%WeekSeconds == 0
		months = months && startsMonth(window)
	}
	switch {
	case weeks:
		return WeekSeconds
	case months:
		return time.Unix(d.before, 0).UTC().AddDate(0, 1, 0).Unix() - d.before
	}
	return 0
}
