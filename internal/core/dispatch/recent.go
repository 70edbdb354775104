package dispatch

import (
	"strings"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A new leader's scan takes seconds if millions of runs are not at rest. But if workers were idle, the jobs that its predecessor left
// waiting are those of the last changes. So every replica remembers where those were, and a new leader looks there first.

// This is the changes of about a second, if one shard has 500 jobs in each.
const recentChanges = 1024

// recent holds the cells that last filled a block or had runs freed. It is a follower's catalog.Observer.
type recent struct {
	catalog.Nobody
	cells []tableCell // A ring, once it is full.
	count int
	label string // The last cell's partition, which the next usually shares.
}

type tableCell struct {
	table catalog.TableID
	catalog.Cell
}

// Ingested implements catalog.Observer.
func (r *recent) Ingested(t *catalog.Table, at catalog.Place, _ uint64, facts catalog.Facts) {
	if fanIn := t.FanIn(); fanIn > 0 && (facts.Last+1)%fanIn == 0 {
		r.note(t, at.Cell)
	}
}

// Freed implements catalog.Observer.
func (r *recent) Freed(t *catalog.Table, s catalog.Span, _ []catalog.Run) { r.note(t, s.Cell) }

func (r *recent) note(t *catalog.Table, c catalog.Cell) {
	if c.Partition != r.label {
		r.label = strings.Clone(c.Partition)
	}
	if r.count < recentChanges {
		r.cells = append(r.cells, tableCell{})
	}
	r.cells[r.count%recentChanges] = tableCell{t.ID(), catalog.Cell{Partition: r.label, Window: c.Window}}
	r.count++
}

// scanRecent starts a scan of each of those cells, from the newest.
func (d *Dispatcher) scanRecent() {
	started := map[tableCell]bool{}
	for back := range len(d.recent.cells) {
		c := d.recent.cells[(d.recent.count-1-back)%recentChanges]
		if !started[c] {
			started[c] = true
			if t := d.catalog.TableByID(c.table); t != nil && t.Planned() {
				d.scanCell(d.table(t), c.Cell)
			}
		}
	}
}
