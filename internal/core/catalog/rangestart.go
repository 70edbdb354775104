package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A window is named by its start, so a range that starts inside one would leave out its later rows. Such a listing is
// refused. To add the window instead would give other cells than were asked for, which a replacement then drops.

const (
	minuteSeconds = 60
	hourSeconds   = 60 * minuteSeconds
	daySeconds    = 24 * hourSeconds
	weekSeconds   = 7 * daySeconds

	// A check looks this many windows, or days, before a start.
	nearbyWindows = 8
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

// CheckRangeStart refuses a range of windows that starts inside one that has rows, or that cuts a joined cell unawares.
func (im *Image) CheckRangeStart(filter *tampv1.ListFilesRequest) error {
	if filter.GetSequences() && !filter.GetCopiesJoining() && im.spec.GetDownsampling() != nil {
		return errors.New("the table is downsampled, and a copy of it by this program would not know which rows are folded: upgrade it")
	}
	if filter.GetSequences() && !filter.GetCopiesJoining() && strings.Contains(im.spec.GetSchema(), `"dropped":[`) {
		return errors.New("the table has dropped columns, and a copy of it by this program would bring them back: upgrade it")
	}
	if err := im.checkJoinedCells(filter); err != nil {
		return err
	}
	if !im.mayStartInside(filter) {
		return nil
	}
	start := filter.GetMinWindow()
	before, length := im.windowBefore(start, im.cellsNearStart(filter))
	if length == 0 || before <= start-length {
		if d := im.doubtOf(filter); d != nil && !im.joinsToAtMost(d.gap) {
			before, length = d.before, d.calendarLength()
		}
	}
	if length == 0 || before <= start-length {
		return nil
	}
	return startsInside(start, before, length)
}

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
