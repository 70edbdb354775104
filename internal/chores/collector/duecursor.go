package collector

import (
	"maps"
	"time"

	"github.com/quarrystone/tamp/internal/chores/checks"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
)

// A dueCursor cuts a shard's due garbage into rounds that follow each other. It serves while the terms stay the same.
//
// A view whose removals rest on a backup's million files takes seconds to pass over them, and longer to read them. So it serves that
// table's later rounds too. That is safe, since every file that it names as live or kept can become garbage only after the view's
// own removals, and so outlasts them.
type dueCursor struct {
	// taken has the last removal of each table that is in a round.
	taken map[catalog.TableID]uint64
	// costly has those views, and copies what has been read for them.
	costly map[catalog.TableID]*collect.Garbage
	copies copyReadings
}

// next returns a round of about maxFiles, given a new result of Reader.DueGarbage.
func (d *dueCursor) next(tables []*collect.Garbage, maxFiles int, desk *checks.Desk, now time.Time) *Round {
	if len(d.costly) == 0 {
		d.copies = copyReadings{}
	}
	for _, found := range d.copies {
		if found.isOld(now) && d.costly[found.table.Table()] == found.table {
			delete(d.costly, found.table.Table())
		}
	}
	for i, table := range tables {
		if earlier := d.costly[table.Table()]; earlier != nil {
			tables[i] = earlier
		}
	}
	round := DueRound(tables, d.taken, maxFiles, desk)
	round.copies, d.costly = d.copies, map[catalog.TableID]*collect.Garbage{}
	for _, table := range round.unfinished {
		if table.RestsOnBackups() {
			d.costly[table.Table()] = table
		}
	}
	return round
}

// forget frees the views that neither an open round nor a later one will use.
func (d *dueCursor) forget(open []*openRound) {
	if len(d.copies) == 0 {
		return
	}
	used := map[*collect.Garbage]bool{}
	for _, o := range open {
		for i := range o.removals {
			used[o.removals[i].table] = true
		}
	}
	maps.DeleteFunc(d.copies, func(_ *collect.BackupCopy, found *copyReading) bool {
		return !used[found.table] && d.costly[found.table.Table()] != found.table
	})
}
