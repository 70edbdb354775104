package catalog

import (
	"cmp"
	"fmt"
	"math/big"

	"github.com/quarrystone/tamp/internal/core/predicate"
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

func (im *Image) rowTimesOf(partition *string, window, start int64) (rows rowTimes) {
	if im.spec.GetFormat() != parquetFormat {
		return rows
	}
	type sides struct{ outside, varies, earlier, later bool }
	columns := map[string]sides{}
	im.runsIn(&tampv1.Cells{Partition: partition, MinWindow: &window, MaxWindow: &window}, func(run *Run) bool {
		for f := range run.EachFile() {
			timed := false
			for b := range predicate.EachBounds(f.Bounds) {
				// A date does not say when in its day a row is.
				if b.HasValues && (b.Type.Kind == predicate.Timestamp || b.Type.Kind == predicate.Date && start%daySeconds == 0) {
					had := columns[b.Column]
					timed, columns[b.Column] = true, sides{
						had.outside || isBefore(b.Type, b.Least, window), had.varies || !isBefore(b.Type, b.Most, window+1),
						had.earlier || isBefore(b.Type, b.Least, start), had.later || !isBefore(b.Type, b.Most, start),
					}
				}
			}
			rows.unknown = rows.unknown || !timed
		}
		return true
	})
	for _, c := range columns {
		if c.outside || !c.varies { // One that only repeats the window's start says nothing of the rows.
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

// judgeEachPartition finds a window that a start cuts though others fit it, as if tenants have the days of their own zones.
// It reads a day of runs, or two declared windows, so a follower has it only for its first listing.
func (im *Image) judgeEachPartition(filter *tampv1.ListFilesRequest) (doubt string, err error) {
	start, length := filter.GetMinWindow(), im.windowSeconds()
	if im.cached.windowSeconds != 0 || length == 1 || filter.GetSince() != "" || length == 0 && im.spec.GetFormat() != parquetFormat {
		return "", nil
	}
	// Each partition's last window up to the start, and how far it is from the one before.
	type last struct {
		Cell
		gap int64
	}
	var lasts []last
	from := start - cmp.Or(2*length, daySeconds+hourSeconds)
	im.runsIn(&tampv1.Cells{Partition: filter.Partition, MinWindow: &from, MaxWindow: &start}, func(run *Run) bool {
		if n := len(lasts) - 1; n < 0 || lasts[n].Partition != run.Partition {
			lasts = append(lasts, last{Cell: run.Cell})
		} else if gap := run.Window - lasts[n].Window; gap != 0 {
			lasts[n] = last{run.Cell, gap}
		}
		return true
	})
	for _, l := range lasts {
		switch {
		case l.Window == start || length != 0 && l.Window+length <= start || im.IsJoined(l.Cell):
		case length != 0 && l.gap == length && longestBeside(start-l.Window) < length && im.keepsToLength(filter, l.Partition):
			return "", startsInside(start, l.Window, length)
		case doubt != "" || l.gap != 0 && l.gap <= start-l.Window:
		case length != 0 && !im.calendarEndsEarly(filter, l.Window), im.rowTimesOf(&l.Partition, l.Window, start).spanning > 0:
			doubt = fmt.Sprintf("the range may start inside window %d of partition %q, whose rows are left out. Start there, and filter the rows by their time", l.Window, l.Partition)
		}
	}
	return doubt, nil
}

// keepsToLength reports whether all of a partition's nearby windows are whole declared lengths apart.
func (im *Image) keepsToLength(filter *tampv1.ListFilesRequest, partition string) bool {
	cells := im.cellsNearStart(filter)
	cells.Partition = &partition
	_, length := im.windowBefore(filter.GetMinWindow(), cells)
	return length == im.windowSeconds()
}

func isBefore(t predicate.Type, value string, second int64) bool {
	n, limit := predicate.IntegerOf(value), big.NewInt(second)
	if t.Kind == predicate.Date {
		n.Mul(n, big.NewInt(daySeconds))
	}
	for range t.Scale {
		limit.Mul(limit, big.NewInt(10))
	}
	return n.Cmp(limit) < 0
}
