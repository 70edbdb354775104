package catalog

import (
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
	type sides struct{ outside, earlier, later bool }
	columns := map[string]sides{}
	im.runsIn(&tampv1.Cells{Partition: partition, MinWindow: &window, MaxWindow: &window}, func(run *Run) bool {
		for f := range run.EachFile() {
			timed := false
			for b := range predicate.EachBounds(f.Bounds) {
				// A date does not say when in its day a row is.
				if b.HasValues && (b.Type.Kind == predicate.Timestamp || b.Type.Kind == predicate.Date && start%daySeconds == 0) {
					had := columns[b.Column]
					timed, columns[b.Column] = true, sides{
						had.outside || isBefore(b.Type, b.Least, window), had.earlier || isBefore(b.Type, b.Least, start), had.later || !isBefore(b.Type, b.Most, start),
					}
				}
			}
			rows.unknown = rows.unknown || !timed
		}
		return true
	})
	for _, c := range columns {
		if c.outside {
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
