package check

import (
	"cmp"
	"slices"

	"github.com/anishathalye/porcupine"
)

// Porcupine's memory grows with the square of a history's length, so it gets one stretch at a time.
const stretchOps = 512

// An access is a read or a write of a table's version. Lineage ties each version to one content,
// so a table is linearizable if its version is.
type access struct {
	stamp
	version uint64
	write   bool
}

// compareAccesses gives the only order that a rising version allows.
func compareAccesses(a, b access) int {
	if a.version != b.version || a.write == b.write {
		return cmp.Compare(a.version, b.version)
	}
	if a.write {
		return -1
	}
	return 1
}

func (c *Checker) checkLinearizable(t *table) {
	var accesses []access
	for _, r := range t.reads {
		accesses = append(accesses, access{stamp: r.stamp, version: r.version})
	}
	for _, l := range t.leases {
		if l.result != nil && l.version != 0 {
			at := stamp{l.acknowledged.event, l.result.first.sent, l.acknowledged.received}
			// A result without files may leave the version as it is.
			accesses = append(accesses, access{at, l.version, len(l.inputs)+len(l.result.runs) > 0 || t.erasesRuns(l)})
		}
	}
	c.report.Verified["linearized calls"] += len(accesses)
	slices.SortStableFunc(accesses, compareAccesses)
	accesses = extremes(accesses)
	// The access that was sent last carries all that earlier stretches demand of later ones.
	var stretch []access
	for chunk := range slices.Chunk(accesses, stretchOps) {
		stretch = append(stretch, chunk...)
		if !linearizable(stretch) {
			c.explain(t, stretch)
			return
		}
		stretch = []access{slices.MaxFunc(stretch, func(a, b access) int { return cmp.Compare(a.sent, b.sent) })}
	}
}

// extremes keeps, of the reads of a version and of its writes, the one answered first and the one
// sent last. If those two fit, all between them do.
func extremes(sorted []access) []access {
	var kept []access
	for len(sorted) > 0 {
		first, last, n := sorted[0], sorted[0], 1
		for ; n < len(sorted) && compareAccesses(sorted[0], sorted[n]) == 0; n++ {
			if sorted[n].received < first.received {
				first = sorted[n]
			}
			if sorted[n].sent > last.sent {
				last = sorted[n]
			}
		}
		kept = append(kept, first)
		if last != first {
			kept = append(kept, last)
		}
		sorted = sorted[n:]
	}
	return kept
}

// linearizable models a version that only rises. The state is how many accesses have taken effect,
// and one may do so once all of a lower rank have.
func linearizable(sorted []access) bool {
	operations := make([]porcupine.Operation, len(sorted))
	rank := 0
	for i, a := range sorted {
		if compareAccesses(sorted[rank], a) != 0 {
			rank = i
		}
		operations[i] = porcupine.Operation{Input: rank, Call: int64(a.sent), Return: int64(max(a.sent, a.received))}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return 0 },
		Step: func(state, input, _ any) (bool, any) {
			done, _ := state.(int)
			rank, _ := input.(int)
			return done >= rank, done + 1
		},
	}, operations)
}

// explain names two accesses whose order in time contradicts their versions.
func (c *Checker) explain(t *table, sorted []access) {
	for i, old := range sorted {
		for _, newer := range sorted[i+1:] {
			if compareAccesses(old, newer) == 0 || newer.received >= old.sent {
				continue
			}
			promise, rule := 2, "stale read"
			if old.write {
				promise, rule = 1, "version went back"
			}
			c.violate(promise, rule, by(newer.stamp, old.stamp), "%v was at version %d by %v, and a call sent at %v got version %d",
				t, newer.version, newer.received, old.sent, old.version)
			return
		}
	}
	c.violate(2, "not linearizable", by(sorted[0].stamp), "the calls on %v from version %d on fit no order", t, sorted[0].version)
}

// checkExistence checks that tables are found from their creation to their drop, and not afterwards.
func (c *Checker) checkExistence() {
	for _, a := range c.absences {
		for _, t := range a.name.tables {
			if t.seen.received < a.sent && a.received < t.dropSent {
				c.violate(2, "table not found", by(t.seen, a.stamp), "%v exists, yet was not found", t)
			}
		}
	}
	for _, t := range c.tableOrder {
		for _, r := range t.reads {
			if t.dropped.received < r.sent {
				c.violate(2, "dropped table found", by(t.dropped, r.stamp), "%v was read after its drop", t)
			}
		}
		for _, l := range t.leases {
			// A block is granted for no table.
			foundOpen := l.block == nil || l.lastOpen != l.granted
			if foundOpen && t.dropped.received < l.lastOpen.sent || l.certain && t.dropped.received < l.result.first.sent {
				c.violate(2, "dropped table found", by(t.dropped, l.granted), "%v was open after the drop of %v", l.token, t)
			}
		}
	}
}
