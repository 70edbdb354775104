package listing

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table without the safe defaults has readers that were written before a range had to be provably whole: see rangestart.go.
// For such a table, a range that rangestart.go cannot clear is refused only if it very likely starts inside a window, as
// earlier releases did. This file, rangerows.go and rangedoubt.go make that guess, from the table's declared length, else the times
// of that window's rows, else what the windows' starts look like. They can go once no supported release makes such tables.

// guessRangeStart refuses a range of windows that very likely starts inside one that has rows.
func guessRangeStart(im *table.Image, filter *tampv1.ListFilesRequest) error {
	if !im.MayStartInside(filter) {
		return nil
	}
	// The rest looks at every partition, so a follower has it only for its first listing.
	if err := judgeLastWindow(im, filter); err != nil || im.WindowSeconds() == 1 || filter.GetSince() != "" {
		return err
	}
	if err := judgeLengthOfEach(im, filter); err != nil {
		return err
	}
	return judgeRowsOfEach(im, filter)
}

// judgeLastWindow takes all the listed partitions to have the same windows.
func judgeLastWindow(im *table.Image, filter *tampv1.ListFilesRequest) error {
	start, d := filter.GetMinWindow(), doubtOf(im, filter)
	before, length := windowBefore(im, start, im.CellsNearStart(filter))
	seemsInside := length != 0 && before > start-length
	if !seemsInside {
		if d == nil {
			return nil
		}
		before, length = d.before, d.calendarLength()
		seemsInside = length != 0 && !im.JoinsToAtMost(d.gap)
	}
	if im.WindowSeconds() != 0 {
		if seemsInside && (im.CachedSpec().WindowSeconds != 0 || !calendarEndsEarly(im, filter, before)) {
			return table.StartsInside(start, before, length)
		}
		return nil
	}
	switch rows := rowTimesOf(im, filter.Partition, before, start); {
	case seemsInside && !rows.allEarlier():
		return fmt.Errorf("%w. If windows are shorter than that, %s", table.StartsInside(start, before, length), giveTheLength)
	case rows.span():
		return cutsRows(start, before)
	}
	return nil
}

// calendarEndsEarly reports whether a window may end at a range's start, short of the declared length, because months differ or the clocks went forward.
func calendarEndsEarly(im *table.Image, filter *tampv1.ListFilesRequest, window int64) bool {
	length, end := im.WindowSeconds(), filter.GetMinWindow()
	if end-window >= length || table.LongestBeside(end-window) < length {
		return false
	}
	// The zone is that in which the window starts a month.
	near := time.Unix(window+table.DaySeconds, 0).UTC()
	offset := time.Date(near.Year(), near.Month(), 1, 0, 0, 0, 0, time.UTC).Unix() - window
	fits := func(other int64) bool {
		if length < 28*table.DaySeconds {
			return window%table.DaySeconds != 0 && other != window+length
		}
		return slices.ContainsFunc([]int64{0, -table.HourSeconds, table.HourSeconds}, func(change int64) bool {
			local := other + offset + change
			return (change == 0 || offset != 0) && -table.DaySeconds < offset && offset < table.DaySeconds && local%table.DaySeconds == 0 && startsMonth(local)
		})
	}
	all := fits(end)
	im.RunsIn(im.CellsNearStart(filter), func(run *runstore.Run) bool {
		all = all && fits(run.Window)
		return all
	})
	return all
}

func startsMonth(midnight int64) bool { return time.Unix(midnight, 0).UTC().Day() == 1 }

// windowBefore returns the last of some cells' windows before a time, and how long windows are. The length is 0 if the
// time may be the start of one. A table that declares none is taken to have the longest that its windows' starts allow:
// a day, an hour, or an even part of an hour down to a minute.
func windowBefore(im *table.Image, time int64, cells *tampv1.Cells) (before, length int64) {
	declared, first, several := im.WindowSeconds(), int64(0), false
	before = math.MinInt64
	im.RunsIn(cells, func(run *runstore.Run) bool {
		if length == 0 {
			first, length = run.Window, declared
			if declared == 0 {
				length = gcd(table.DaySeconds, first)
			}
		}
		length, several = gcd(length, run.Window-first), several || run.Window != first
		if declared == 0 && (length < table.DaySeconds || im.JoinsToAtMost(table.DaySeconds)) {
			length = gcd(length, table.HourSeconds)
		}
		if run.Window < time {
			before = max(before, run.Window)
		}
		return (time-first)%length != 0
	})
	if declared == 0 && !several && length != 0 {
		length = gcd(length, table.HourSeconds) // One start at midnight does not show that windows are days.
	}
	if length == 0 || (time-first)%length == 0 || declared == 0 && length < table.MinuteSeconds {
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
