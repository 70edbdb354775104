package catalog

import (
	"fmt"
	"math"
	"slices"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table without the safe defaults has readers that were written before a range had to be provably whole: see rangestart.go.
// For such a table, a range that rangestart.go cannot clear is refused only if it very likely starts inside a window, as
// earlier releases did. This file, rangerows.go and rangedoubt.go make that guess, from the table's declared length, else the times
// of that window's rows, else what the windows' starts look like. They can go once no supported release makes such tables.

// A guess looks this many windows, or days, before a start.
const nearbyWindows = 8

// mayStartInside reports whether a listing's range starts at a time, which can be inside a window.
func (t *tableState) mayStartInside(filter *tampv1.ListFilesRequest) bool {
	cells := cellsOf(filter)
	return t.isRange(cells) && !t.isOneUntiedWindow(cells) && (Cell{Window: filter.GetMinWindow()}).Untimed() == 0
}

func (t *tableState) cellsNearStart(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	return cellsFrom(filter, nearbyWindows*max(daySeconds, t.windowSeconds()))
}

func cellsFrom(filter *tampv1.ListFilesRequest, lookBack int64) *tampv1.Cells {
	cells := cellsOf(filter)
	cells.MinWindow = new(filter.GetMinWindow() - lookBack)
	return cells
}

// guessRangeStart refuses a range of windows that very likely starts inside one that has rows.
func (im *Image) guessRangeStart(filter *tampv1.ListFilesRequest) error {
	if !im.mayStartInside(filter) {
		return nil
	}
	// The rest looks at every partition, so a follower has it only for its first listing.
	if err := im.judgeLastWindow(filter); err != nil || im.windowSeconds() == 1 || filter.GetSince() != "" {
		return err
	}
	if err := im.judgeLengthOfEach(filter); err != nil {
		return err
	}
	return im.judgeRowsOfEach(filter)
}

// judgeLastWindow takes all the listed partitions to have the same windows.
func (im *Image) judgeLastWindow(filter *tampv1.ListFilesRequest) error {
	start, d := filter.GetMinWindow(), im.doubtOf(filter)
	before, length := im.windowBefore(start, im.cellsNearStart(filter))
	seemsInside := length != 0 && before > start-length
	if !seemsInside {
		if d == nil {
			return nil
		}
		before, length = d.before, d.calendarLength()
		seemsInside = length != 0 && !im.joinsToAtMost(d.gap)
	}
	if im.windowSeconds() != 0 {
		if seemsInside && (im.cached.windowSeconds != 0 || !im.calendarEndsEarly(filter, before)) {
			return startsInside(start, before, length)
		}
		return nil
	}
	switch rows := im.rowTimesOf(filter.Partition, before, start); {
	case seemsInside && !rows.allEarlier():
		return fmt.Errorf("%w. If windows are shorter than that, %s", startsInside(start, before, length), giveTheLength)
	case rows.span():
		return cutsRows(start, before)
	}
	return nil
}

// calendarEndsEarly reports whether a window may end at a range's start, short of the declared length, because months differ or the clocks went forward.
func (im *Image) calendarEndsEarly(filter *tampv1.ListFilesRequest, window int64) bool {
	length, end := im.windowSeconds(), filter.GetMinWindow()
	if end-window >= length || longestBeside(end-window) < length {
		return false
	}
	// The zone is that in which the window starts a month.
	near := time.Unix(window+daySeconds, 0).UTC()
	offset := time.Date(near.Year(), near.Month(), 1, 0, 0, 0, 0, time.UTC).Unix() - window
	fits := func(other int64) bool {
		if length < 28*daySeconds {
			return window%daySeconds != 0 && other != window+length
		}
		return slices.ContainsFunc([]int64{0, -hourSeconds, hourSeconds}, func(change int64) bool {
			local := other + offset + change
			return (change == 0 || offset != 0) && -daySeconds < offset && offset < daySeconds && local%daySeconds == 0 && startsMonth(local)
		})
	}
	all := fits(end)
	im.runsIn(im.cellsNearStart(filter), func(run *Run) bool {
		all = all && fits(run.Window)
		return all
	})
	return all
}

func startsMonth(midnight int64) bool { return time.Unix(midnight, 0).UTC().Day() == 1 }

// windowBefore returns the last of some cells' windows before a time, and how long windows are. The length is 0 if the
// time may be the start of one. A table that declares none is taken to have the longest that its windows' starts allow:
// a day, an hour, or an even part of an hour down to a minute.
func (im *Image) windowBefore(time int64, cells *tampv1.Cells) (before, length int64) {
	declared, first, several := im.windowSeconds(), int64(0), false
	before = math.MinInt64
	im.runsIn(cells, func(run *Run) bool {
		if length == 0 {
			first, length = run.Window, declared
			if declared == 0 {
				length = gcd(daySeconds, first)
			}
		}
		length, several = gcd(length, run.Window-first), several || run.Window != first
		if declared == 0 && (length < daySeconds || im.joinsToAtMost(daySeconds)) {
			length = gcd(length, hourSeconds)
		}
		if run.Window < time {
			before = max(before, run.Window)
		}
		return (time-first)%length != 0
	})
	if declared == 0 && !several && length != 0 {
		length = gcd(length, hourSeconds) // One start at midnight does not show that windows are days.
	}
	if length == 0 || (time-first)%length == 0 || declared == 0 && length < minuteSeconds {
		return before, 0
	}
	return before, length
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}
