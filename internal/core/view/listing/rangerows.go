package listing

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"sync"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// rowTimes is what the bounds of a window's files say of its rows, against the start of a range. Nothing says which column
// the writer took its windows from, so it counts each column of times that has none before the window, and all must agree.
type rowTimes struct {
	columns, earlier, spanning int
	// Some file has no bounds of times.
	unknown bool
}

// allEarlier reports whether a range from that start leaves out no row of its own.
func (r rowTimes) allEarlier() bool { return r.columns > 0 && r.earlier == r.columns && !r.unknown }

// span reports whether the window has rows on both sides of the start.
func (r rowTimes) span() bool { return r.columns > 0 && r.spanning == r.columns }

// sides says where a column's times lie in a window: whether any is before it, after its first second, and on each side of a time.
type sides struct{ outside, varies, earlier, later bool }

// A column that only repeats the window's start says nothing of the rows.
func (s sides) mayGiveWindow() bool { return s.varies && !s.outside }

func sidesOf(im *table.Image, partition *string, window, time int64) (columns map[string]sides, unknown bool) {
	if im.Spec().GetFormat() != table.ParquetFormat {
		return nil, true
	}
	columns = map[string]sides{}
	im.RunsIn(&tampv1.Cells{Partition: partition, MinWindow: &window, MaxWindow: &window}, func(run *runstore.Run) bool {
		for f := range run.EachFile() {
			timed := false
			for b := range predicate.EachBounds(f.Bounds) {
				// A date does not say when in its day a row is.
				if b.HasValues && (b.Type.Kind == predicate.Timestamp || b.Type.Kind == predicate.Date && time%table.DaySeconds == 0) {
					had := columns[b.Column]
					timed, columns[b.Column] = true, sides{
						had.outside || isBefore(b.Type, b.Least, window), had.varies || !isBefore(b.Type, b.Most, window+1),
						had.earlier || isBefore(b.Type, b.Least, time), had.later || !isBefore(b.Type, b.Most, time),
					}
				}
			}
			unknown = unknown || !timed
		}
		return true
	})
	return columns, unknown
}

func rowTimesOf(im *table.Image, partition *string, window, start int64) rowTimes {
	return countSides(sidesOf(im, partition, window, start))
}

func countSides(columns map[string]sides, unknown bool) rowTimes {
	rows := rowTimes{unknown: unknown}
	for _, c := range columns {
		if !c.mayGiveWindow() {
			continue
		}
		if rows.columns++; !c.later {
			rows.earlier++
		} else if c.earlier {
			rows.spanning++
		}
	}
	return rows
}

// judgeRowsOfEach finds a window with rows on both sides of a start that others fit, as if tenants have the days of their own zones.
func judgeRowsOfEach(im *table.Image, filter *tampv1.ListFilesRequest) error {
	if im.Spec().GetFormat() != table.ParquetFormat {
		return nil
	}
	start := filter.GetMinWindow()
	from := start - cmp.Or(im.WindowSeconds(), undeclaredLookBack/2) + 1
	overrunning := sync.OnceValue(func() map[string]bool { return overrunningColumns(im, filter) })
	for _, last := range im.RunList().LastCellsIn(&tampv1.Cells{Partition: filter.Partition, MinWindow: &from, MaxWindow: &start}) {
		if last.Window == start || im.IsJoined(last) {
			continue
		}
		columns, _ := sidesOf(im, &last.Partition, last.Window, start)
		if countSides(columns, false).spanning == 0 || calendarEndsEarly(im, filter, last.Window) {
			continue
		}
		maps.DeleteFunc(columns, func(name string, _ sides) bool { return overrunning()[name] })
		if countSides(columns, false).span() {
			return cutsRows(start, last.Window)
		}
	}
	return nil
}

// overrunningColumns returns those that windows cannot go by, since a nearby window has times that its partition's next one would have taken.
// The time at which a row was loaded is one.
func overrunningColumns(im *table.Image, filter *tampv1.ListFilesRequest) map[string]bool {
	const mostPairs = 4096
	overrunning, pairs, before := map[string]bool{}, 0, runstore.Cell{Window: math.MaxInt64}
	im.RunsIn(im.CellsNearStart(filter), func(run *runstore.Run) bool {
		if run.Partition == before.Partition && run.Window > before.Window {
			columns, _ := sidesOf(im, &before.Partition, before.Window, run.Window)
			for name, c := range columns {
				overrunning[name] = overrunning[name] || c.later
			}
			pairs++
		}
		before = run.Cell
		return pairs < mostPairs
	})
	return overrunning
}

// judgeLengthOfEach finds a window of the declared length that a start cuts, though other partitions' windows fit it.
func judgeLengthOfEach(im *table.Image, filter *tampv1.ListFilesRequest) error {
	start, length := filter.GetMinWindow(), im.WindowSeconds()
	if length == 0 {
		return nil
	}
	// Each partition's last window up to the start, and how far it is from the one before.
	type last struct {
		runstore.Cell
		gap int64
	}
	var lasts []last
	im.RunsIn(&tampv1.Cells{Partition: filter.Partition, MinWindow: new(start - 2*length), MaxWindow: &start}, func(run *runstore.Run) bool {
		if n := len(lasts) - 1; n < 0 || lasts[n].Partition != run.Partition {
			lasts = append(lasts, last{Cell: run.Cell})
		} else if gap := run.Window - lasts[n].Window; gap != 0 {
			lasts[n] = last{run.Cell, gap}
		}
		return true
	})
	for _, l := range lasts {
		reachesIn := l.Window != start && l.Window+length > start && !im.IsJoined(l.Cell)
		if reachesIn && l.gap == length && table.LongestBeside(start-l.Window) < length && keepsToLength(im, filter, l.Partition) {
			return table.StartsInside(start, l.Window, length)
		}
	}
	return nil
}

func cutsRows(start, window int64) error {
	return fmt.Errorf("the min window, %d, is inside the window from %d, whose rows of later times would be left out: start there, and filter the rows by their time. "+
		"If windows do not go by those times, %s", start, window, giveTheLength)
}

// keepsToLength reports whether all of a partition's nearby windows are whole declared lengths apart.
func keepsToLength(im *table.Image, filter *tampv1.ListFilesRequest, partition string) bool {
	cells := im.CellsNearStart(filter)
	cells.Partition = &partition
	_, length := windowBefore(im, filter.GetMinWindow(), cells)
	return length == im.WindowSeconds()
}

func isBefore(t predicate.Type, value string, second int64) bool {
	n, limit := predicate.IntegerOf(value), big.NewInt(second)
	if t.Kind == predicate.Date {
		n.Mul(n, big.NewInt(table.DaySeconds))
	}
	for range t.Scale {
		limit.Mul(limit, big.NewInt(10))
	}
	return n.Cmp(limit) < 0
}
