package collector

import (
	"time"

	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
)

// A dueCursor cuts a shard's due garbage into rounds that follow each other. It serves while the terms stay the same.
//
// A view that has gathered a backup's million files took seconds to do so. So it serves that table's later rounds too. That is
// safe, since every file that it names as live or kept can become garbage only after the view's own removals, and so outlasts them.
type dueCursor struct {
	// taken has the last removal of each table that is in a round.
	taken map[catalog.TableID]uint64
	// costly has those views, which date from costlySince or later.
	costly      map[catalog.TableID]*collect.Garbage
	costlySince time.Time
}

// next returns a round of about maxFiles, given a new result of Reader.DueGarbage.
func (d *dueCursor) next(tables []*collect.Garbage, maxFiles int, desk *checks.Desk, now time.Time) *Round {
	if len(d.costly) == 0 || now.Sub(d.costlySince).Abs() > keptReadingsLast {
		d.costly, d.costlySince = nil, now
	}
	for i, table := range tables {
		if earlier := d.costly[table.Table()]; earlier != nil {
			tables[i] = earlier
		}
	}
	round := DueRound(tables, d.taken, maxFiles, desk)
	d.costly = map[catalog.TableID]*collect.Garbage{}
	for _, table := range round.unfinished {
		if table.HasGatheredBackups() {
			d.costly[table.Table()] = table
		}
	}
	return round
}
