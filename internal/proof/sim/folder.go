package sim

import (
	"slices"

	"github.com/quarrystone/tamp/internal/proof/ageing"
	"github.com/quarrystone/tamp/internal/proof/check"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// fold is the transform of an ager's table. It adds the serials' bits, so a row that is counted twice becomes another.
func (h *holder) fold(rows []*check.Row) (folded []*check.Row, drops *tampv1.Drops) {
	if h.reach("fold attempted"); !slices.Contains(h.capabilities(), h.lease.GetTable().GetFormat()+"+fold") {
		h.fail("%s got a fold, which it has not declared: %v", h.name, h.lease)
	}
	groupOf := func(row *check.Row) ageing.Row {
		r := agedRows("", row)[0]
		return ageing.Row{Series: r.Series, User: r.User, Time: r.Time / ageing.Bucket}
	}
	rows, drops = merge(h.lease, rows)
	for _, row := range rows {
		last := len(folded) - 1
		if last < 0 || row.GetTombstone() || folded[last].GetTombstone() || groupOf(folded[last]) != groupOf(row) {
			folded = append(folded, row)
			continue
		}
		earlier := folded[last].GetValue()
		folded[last] = &check.Row{Key: row.GetKey(), Value: row.GetValue() + uint64(uint32(earlier))}
		drops.Folded, drops.Digest = drops.Folded+1, drops.Digest+earlier-uint64(uint32(earlier))
	}
	return folded, drops
}
