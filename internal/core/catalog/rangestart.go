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

// A window is named by its start, so a range that starts inside one would leave out its later rows. Such a listing is
// refused. To add the window instead would give other cells than were asked for, which a replacement then drops.
//
// Whether a start is inside a window is decided by the best evidence there is: the table's declared length, else the
// times of that window's rows, and only without both, what the windows' starts look like.

const (
	minuteSeconds = 60
	hourSeconds   = 60 * minuteSeconds
	daySeconds    = 24 * hourSeconds
	weekSeconds   = 7 * daySeconds

	// A check looks this many windows, or days, before a start.
	nearbyWindows = 8

	giveTheLength = `give the length with "tamp table retain --window-length"`
)

// windowSeconds is the length that the table declares of its windows, or 0.
func (t *tableState) windowSeconds() int64 {
	return cmp.Or(t.cached.windowSeconds, int64(t.UntiedWindowSeconds()))
}

// mayStartInside reports whether a listing's range can start inside a window.
func (t *tableState) mayStartInside(filter *tampv1.ListFilesRequest) bool {
	start, end := runstore.WindowsOf(cellsOf(filter))
	namedByEnd := t.retention != nil && t.windowSeconds() == 0
	// One window is asked for by its name, which only a tie shows to be impossible.
	return (start < end || start == end && t.cached.windowSeconds != 0) && !namedByEnd && (Cell{Window: start}).Untimed() == 0
}

// cellsAroundStart returns the cells of a listing, and those before it that show whether it starts inside a window.
func (t *tableState) cellsAroundStart(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	switch {
	case !t.mayStartInside(filter):
		return cellsOf(filter)
	case t.windowSeconds() == 0:
		return cellsFrom(filter, undeclaredLookBack)
	}
	return t.cellsNearStart(filter)
}

func (t *tableState) cellsNearStart(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	return cellsFrom(filter, nearbyWindows*max(daySeconds, t.windowSeconds()))
}

func cellsFrom(filter *tampv1.ListFilesRequest, lookBack int64) *tampv1.Cells {
	cells := cellsOf(filter)
	cells.MinWindow = new(filter.GetMinWindow() - lookBack)
	return cells
}

// JudgeListing refuses what its caller would misread, and otherwise is JudgeRangeStart.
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
	return im.JudgeRangeStart(filter)
}

// JudgeRangeStart refuses a range of windows that starts inside one that has rows. If it only may, the doubt names that window.
func (im *Image) JudgeRangeStart(filter *tampv1.ListFilesRequest) (doubt string, _ error) {
	if !im.mayStartInside(filter) {
		return "", nil
	}
	doubt, err := im.judgeLastWindow(filter)
	// The rest looks at every partition, so a follower has it only for its first listing.
	if err != nil || im.cached.windowSeconds != 0 || im.windowSeconds() == 1 || filter.GetSince() != "" {
		return doubt, err
	}
	ofLength, err := im.judgeLengthOfEach(filter)
	if err != nil {
		return "", err
	}
	ofRows, err := im.judgeRowsOfEach(filter)
	return cmp.Or(doubt, ofLength, ofRows), err
}

// judgeLastWindow takes all the listed partitions to have the same windows.
func (im *Image) judgeLastWindow(filter *tampv1.ListFilesRequest) (doubt string, _ error) {
	start, d := filter.GetMinWindow(), im.doubtOf(filter)
	before, length := im.windowBefore(start, im.cellsNearStart(filter))
	seemsInside := length != 0 && before > start-length
	if !seemsInside {
		if d == nil {
			return "", nil
		}
		before, length = d.before, d.calendarLength()
		seemsInside = length != 0 && !im.joinsToAtMost(d.gap)
	}
	if im.windowSeconds() != 0 {
		switch {
		case im.cached.windowSeconds == 0 && im.calendarEndsEarly(filter, before):
			if start-before > weekSeconds { // Months are known, and the days on which clocks change are not.
				return "", nil
			}
		case seemsInside:
			return "", startsInside(start, before, length)
		}
		return fmt.Sprintf("the windows of table %q are not all of its declared length, so the range may start inside window %d, whose rows are left out", im.spec.GetName(), before), nil
	}
	switch rows := im.rowTimesOf(filter.Partition, before, start); {
	case seemsInside && !rows.allEarlier():
		return "", fmt.Errorf("%w. If windows are shorter than that, %s", startsInside(start, before, length), giveTheLength)
	case rows.span():
		return "", cutsRows(start, before)
	}
	return fmt.Sprintf("table %q does not say how long its windows are, so the range may start inside window %d, whose rows are left out. Start there, or %s", im.spec.GetName(), before, giveTheLength), nil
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

func startsInside(start, before, length int64) error {
	return fmt.Errorf("the min window, %d, is inside the window from %d to %d, whose rows would be left out: start at one of those two, and filter the rows by their time",
		start, before, before+length)
}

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
