package check

import (
	"maps"
	"slices"
)

type row struct {
	key       string
	value     uint64
	tombstone bool
}

// contents is what a scan of one cell returns.
type contents struct {
	// newest holds each key's newest row, for a newest-wins table.
	newest map[string]placedRow
	// counts holds how often each row occurs, for an append-only table.
	counts map[row]int
	// unknown is true if the rows of some file were not recorded.
	unknown bool
}

type placedRow struct {
	row
	position uint64
}

func (c *contents) add(r *run, newestWins bool) {
	if c.newest == nil {
		c.newest, c.counts = map[string]placedRow{}, map[row]int{}
	}
	for _, f := range r.files {
		if f.object.contents == nil {
			c.unknown = true
			return
		}
		for _, row := range f.object.contents.rows {
			if !newestWins {
				c.counts[row]++
			} else if r.position >= c.newest[row.key].position {
				c.newest[row.key] = placedRow{row, r.position}
			}
		}
	}
}

// firstUnmatched returns the least key that c holds and other does not hold alike.
func (c *contents) firstUnmatched(other *contents) (string, bool) {
	keys := map[string]bool{}
	for key, mine := range c.newest {
		if theirs, ok := other.newest[key]; !mine.tombstone && (!ok || theirs.row != mine.row) {
			keys[key] = true
		}
	}
	for row, count := range c.counts {
		if other.counts[row] != count {
			keys[row.key] = true
		}
	}
	if len(keys) == 0 {
		return "", false
	}
	return slices.Min(slices.Collect(maps.Keys(keys))), true
}

// checkRows compares a scan through a listing's files with a scan through all that was ever ingested.
func (p *replay) checkRows(r *read) {
	for _, cell := range p.order {
		if !coversCell(r.list, cell.key) {
			continue
		}
		if cell.recount {
			cell.rows, cell.folded, cell.recount = contents{}, 0, false
		}
		for _, ingested := range cell.ingested[cell.folded:] {
			if !ingested.lost {
				cell.rows.add(ingested, p.table.newestWins())
			}
		}
		cell.folded = len(cell.ingested)
		var got contents
		cell.runs.Scan(func(live *run) bool {
			got.add(live, p.table.newestWins())
			return true
		})
		if got.unknown || cell.rows.unknown {
			p.violate(3, "history", by(r.stamp), "a listing is marked as scanned, but rows of cell %v were not recorded", cell.key)
			continue
		}
		p.report.Verified["rows"] += len(got.newest) + len(got.counts)
		if key, found := cell.rows.firstUnmatched(&got); found {
			p.violate(3, "wrong rows", by(r.stamp), "a scan of version %d of %v loses or changes key %q in cell %v", r.version, p.table, key, cell.key)
		} else if key, found := got.firstUnmatched(&cell.rows); found {
			p.violate(3, "wrong rows", by(r.stamp), "a scan of version %d of %v has key %q in cell %v, which is deleted or was never written", r.version, p.table, key, cell.key)
		}
	}
}
