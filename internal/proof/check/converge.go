package check

import (
	"cmp"
	"math"
	"slices"
)

const defaultTargetFileBytes = 128 << 20

// checkConverged holds the last whole listing of each table to promise 14, if the history says that merging had settled.
func (c *Checker) checkConverged(inv inventory) {
	for _, t := range c.tableOrder {
		if !inv.settled || t.lastWhole == nil || t.dropSent != never {
			continue
		}
		listed := t.lastWhole.byCell()
		for _, cell := range t.cellOrder {
			// Nothing merges a full run but a worker that honours cuts. The promise holds on each side of it.
			staysFull := func(r shownRun) bool {
				return totalOf(r.files).bytes >= t.fullRunBytes() && !inv.cutting
			}
			runs := listed[cell.key]
			for oldest := true; len(runs) > 0; oldest = false {
				end := slices.IndexFunc(runs, staysFull)
				if end < 0 {
					end = len(runs)
				}
				c.checkShape(t, cell, runs[:end], oldest)
				runs = runs[min(end+1, len(runs)):]
			}
			c.checkRewriting(t, cell)
		}
	}
}

// checkShape judges some adjacent runs, which are the oldest of their cell or follow a full one.
func (c *Checker) checkShape(t *table, in *cell, runs []shownRun, oldest bool) {
	policy := t.spec.GetPolicy()
	var bytes, rows, mergedFiles uint64
	smallest := ^uint64(0)
	for _, r := range runs {
		size := totalOf(r.files).bytes
		bytes, rows, smallest = bytes+size, rows+totalOf(r.files).rows, min(smallest, size)
		for _, f := range r.files {
			if f.maker != nil && f.maker.kind == attempt && !f.maker.replacement {
				mergedFiles++
			}
		}
	}
	if len(runs) == 0 {
		return
	}
	c.verified("settled cells")
	at := by(t.lastWhole.stamp)
	if limit := 1 + math.Log2(float64(bytes)/float64(smallest)); float64(len(runs)) > limit {
		c.violate(14, "too many runs", at, "cell %v of %v has settled with %d runs, for %d bytes of which the smallest has %d", *in.key, t, len(runs), bytes, smallest)
	}
	if got := scanOf(runs, true); oldest && t.newestWins() && !got.unknown {
		c.verified("cells' overwritten rows")
		if keys := uint64(len(got.newest)); 4*(rows-keys) > keys {
			c.violate(14, "too many dead rows", at, "cell %v of %v has settled with %d rows for %d keys", *in.key, t, rows, keys)
		}
	}
	target := cmp.Or(policy.GetTargetFileBytes(), defaultTargetFileBytes)
	// A writer's own small files are its choice, so only those that merges made count.
	if limit := uint64(len(runs)) + 2*bytes/target; mergedFiles > limit {
		c.violate(14, "too many files", at, "cell %v of %v has settled with %d merged files in %d runs, for %d bytes", *in.key, t, mergedFiles, len(runs), bytes)
	}
}

// checkRewriting bounds the bytes that were merged in a cell, by a logarithm of what it received. A byte may be
// rewritten each time that its run grows by half, and a merge in parts may cut it first.
func (c *Checker) checkRewriting(t *table, in *cell) {
	if t.name.altered != never || len(in.ingested) == 0 {
		return
	}
	var received, merged uint64
	smallest := ^uint64(0)
	for _, a := range in.ingested {
		size := totalOf(a.files).bytes
		received, smallest = received+size, min(smallest, size)
	}
	for _, l := range slices.Concat(t.attempts[in.key], c.wholes()) {
		if l.applied && l.table == t && l.inputRuns[0].cell == in.key {
			merged += totalOf(l.inputs).bytes
		}
	}
	c.verified("cells' rewriting")
	times := 1 + math.Log(float64(received)/float64(smallest))/math.Log(1.5)
	if t.newestWins() {
		times += 5 // Newer runs of a quarter its size may have the oldest rewritten.
	}
	for _, d := range t.deletions {
		if d.covers(in.key) {
			times++
		}
	}
	if t.purgesSoon() {
		// A purge may rewrite the cell, but needs a new delete, and comes only once in a period or after a clock's jump.
		periods := (t.lastWhole.received - in.ingested[0].lease.result.first.sent) / (t.purgePeriod() * 9 / 10)
		times += float64(min(len(in.ingested), int(periods)+len(c.jumps)))
	}
	if limit := 2 * times; float64(merged) > limit*float64(received) {
		c.violate(14, "too much rewriting", by(t.lastWhole.stamp), "cell %v of %v received %d bytes, and %d were merged", *in.key, t, received, merged)
	}
}
