package ageing

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// SerialsColumn is a tied table's column that has a bit for the serial of each row that was folded into a stored one.
const SerialsColumn = "serials"

// This age is by the driver's own time.
const downsampledAfter = 28 * Window

// downsampling returns the rule for the driver's time, or nil if its table has none.
func (d *Driver) downsampling() *tampv1.Downsampling {
	if !d.Downsamples {
		return nil
	}
	rule := &tampv1.Downsampling{AgeSeconds: downsampledAfter + d.behind(), Before: d.now - downsampledAfter}
	if d.Tied {
		rule.StepSeconds, rule.Columns = Bucket, []*tampv1.FoldedColumn{{Column: SerialsColumn, Aggregate: tampv1.Aggregate_AGGREGATE_SUM}}
	} else {
		rule.Transform = "sum the serials"
	}
	if d.leastAge == 0 || rule.AgeSeconds < d.leastAge {
		d.leastAge = rule.AgeSeconds
	}
	return rule
}

// downsampledBefore returns a time from which no row can yet be folded.
func (d *Driver) downsampledBefore() int64 {
	if d.leastAge == 0 {
		return 0
	}
	return d.Now().Unix() - d.leastAge
}

// mayBeFolded returns the cause for which a change from some window on may be refused, or a text that none has.
func (d *Driver) mayBeFolded(window int64) string {
	if window >= d.downsampledBefore() {
		return "\x00"
	}
	return "is downsampled before"
}

// mayBeUncorrectable is mayBeFolded for a write.
func (d *Driver) mayBeUncorrectable(rows []Row) string {
	before := d.downsampledBefore()
	if i := slices.IndexFunc(rows, func(r Row) bool { return r.Window() < before }); d.NewestWins && i >= 0 {
		return d.mayBeFolded(rows[i].Window())
	}
	return "\x00"
}
