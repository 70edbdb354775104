package predicate

import (
	"math"
	"math/big"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Pruner chooses the cells and the files of a listing that has a filter.
type Pruner struct {
	condition *tampv1.Condition
	// seeking is the condition, with lists of integer partitions as their labels.
	seeking       *tampv1.Condition
	newestWins    bool
	windowSeconds int64
}

// NewPruner takes the length of the table's windows, or 0 if they are not tied to a column.
func NewPruner(c *tampv1.Condition, newestWins bool, windowSeconds int64) *Pruner {
	return &Pruner{c, withLabels(c), newestWins, max(windowSeconds, 1)}
}

// Condition returns nil for no pruner.
func (p *Pruner) Condition() *tampv1.Condition {
	if p == nil {
		return nil
	}
	return p.condition
}

// CellAt takes the length of a joined cell, or else 0.
func (p *Pruner) CellAt(partition string, window, joinedSeconds int64) Cell {
	rest := max(p.windowSeconds, joinedSeconds) - 1
	return Cell{partition, window, min(window, math.MaxInt64-rest) + rest}
}

// Keeps reports whether the listing has a file.
func (p *Pruner) Keeps(f *File) bool { return MayShow(p.condition, f, p.newestWins) }

// Shows is Keeps for a file as the API has it.
func (p *Pruner) Shows(run *tampv1.Run, f *tampv1.File) bool {
	cell := p.CellAt(run.GetPartition(), run.GetWindow(), run.GetWindowSeconds())
	return p.Keeps(&File{cell, string(f.GetMinKey()), string(f.GetMaxKey()), string(f.GetBounds())})
}

// NextWindow returns a plain window of a partition, such that no row from a second up to its start can match.
// It may start before that second.
func (p *Pruner) NextWindow(partition string, second int64) (window int64, ok bool) {
	next, ok := earliest(p.seeking, func(test *tampv1.Condition) (int64, bool) {
		if !partitionMayPass(test, partition) {
			return 0, false
		}
		return nextSecond(test, second)
	})
	if next < math.MinInt64+p.windowSeconds {
		return math.MinInt64, ok
	}
	return next - (next%p.windowSeconds+p.windowSeconds)%p.windowSeconds, ok
}

// NextPartition returns a label, at or after one, such that no partition between them can match.
func (p *Pruner) NextPartition(from string) (_ string, ok bool) {
	return earliest(p.seeking, func(test *tampv1.Condition) (string, bool) {
		below := edgesUpTo(test, from)
		if !test.GetIsPartition() || TypeOf(test).Kind != Bytes || below%2 == 1 {
			return from, true
		}
		if below == len(test.GetEdges()) {
			return "", false
		}
		return string(test.Edges[below]), true
	})
}

// earliest returns a place before which a condition is not met, given such a place for each test, or false for one that never passes.
func earliest[P int64 | string](c *tampv1.Condition, ofTest func(*tampv1.Condition) (P, bool)) (place P, found bool) {
	parts, all := partsOf(c)
	if len(parts) == 0 {
		return ofTest(c)
	}
	for _, part := range parts {
		switch other, ok := earliest(part, ofTest); {
		case !ok && all:
			return place, false
		case ok && (!found || (other > place) == all):
			place, found = other, true
		}
	}
	return place, found
}

// nextSecond returns the first from one on in which a time may pass.
func nextSecond(test *tampv1.Condition, from int64) (_ int64, ok bool) {
	if timesMayPass(test, from, from) {
		return from, true
	}
	low, high := from, int64(math.MaxInt64)
	for ok = timesMayPass(test, from, high); ok && low < high; {
		if middle := low + int64(uint64(high-low)/2); timesMayPass(test, from, middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low, ok
}

// A longer list of integer partitions is found by a visit to each that the table has.
const maxLabels = 1000

// withLabels is needed because partitions are in the order of their labels, in which 10 comes before 9.
func withLabels(c *tampv1.Condition) *tampv1.Condition {
	left := maxLabels
	var relabel func(c *tampv1.Condition) *tampv1.Condition
	each := func(parts []*tampv1.Condition) (out []*tampv1.Condition) {
		for _, part := range parts {
			out = append(out, relabel(part))
		}
		return out
	}
	relabel = func(c *tampv1.Condition) *tampv1.Condition {
		if parts, _ := partsOf(c); len(parts) > 0 {
			return &tampv1.Condition{All: each(c.GetAll()), Any: each(c.GetAny())}
		}
		edges := c.GetEdges()
		if !c.GetIsPartition() || TypeOf(c).Kind != Exact || len(edges)%2 == 1 || len(edges) > 0 && len(edges[0]) == 0 {
			return c
		}
		var labels []span
		for ; len(edges) > 0; edges = edges[2:] {
			for n, end := IntegerOf(string(edges[0])), IntegerOf(string(edges[1])); n.Cmp(end) < 0; n.Add(n, big.NewInt(1)) {
				if left--; left < 0 {
					return c
				}
				labels = append(labels, pointSpan(n.Append(nil, 10)))
			}
		}
		return &tampv1.Condition{IsPartition: true, Kind: uint32(Bytes), Edges: edgesOf(tampv1.Operator_OPERATOR_IN, labels)}
	}
	return relabel(c)
}
