package dispatch

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// Most jobs are of a block that has just filled. Whether that merges whole follows from its slab's bytes, which never
// change, and from the policy. So it is worked out off the loop, which later only checks that the slab is the same.

// A forecast is one block's. Until it is done, only the work that TakeForecasts returns may use positions.
type forecast struct {
	packed     string
	first      catalog.Position
	policy     catalog.Sizing
	fanIn, era int
	done       bool

	// These are set if the block merges whole.
	positions []catalog.Position
	bytes     uint64
	own       [10]catalog.Position
}

func (d *Dispatcher) forecastBlock(t *table, c *cell) {
	if packed := t.SlabOf(c.Cell); c.blockStart != 0 && packed != "" {
		c.forecast = &forecast{packed: packed, first: c.blockStart, policy: t.Sizing(), fanIn: int(t.fanIn), era: t.era}
		d.forecasts = append(d.forecasts, c.forecast)
	}
}

// TakeForecasts returns work for another goroutine, or nil. What that returns must be run on the loop.
func (d *Dispatcher) TakeForecasts() func() func() {
	all := d.forecasts
	if d.forecasts = nil; len(all) == 0 {
		return nil
	}
	return func() func() {
		for _, f := range all {
			f.work()
		}
		return func() {
			for _, f := range all {
				f.done = true
			}
		}
	}
}

func (f *forecast) work() {
	var first, rest catalog.Weight
	positions := f.own[:0]
	runstore.Prefetch(f.packed)
	for run := range runstore.Each(f.packed) {
		if run.Position < f.first {
			continue
		}
		facts := run.Facts()
		if facts.Full || f.policy.TooLarge(run.Bytes, run.PackedBytes()) {
			return
		}
		if positions = append(positions, run.Position); len(positions) == 1 {
			first = catalog.Weight{Bytes: run.Bytes, Rows: facts.Rows}
		} else {
			rest = catalog.Weight{Bytes: rest.Bytes + run.Bytes, Rows: rest.Rows + facts.Rows}
		}
	}
	if len(positions) == f.fanIn && !first.Outweighs(rest, 2, f.policy.NewestWins) {
		f.positions, f.bytes = positions, first.Bytes+rest.Bytes
	}
}

// foreseen returns the block of a hint, if it is known to merge whole. Its runs have only their places, and the first has all the bytes.
func (p *picker) foreseen(h hint) []seenRun {
	t, f := p.table, p.cell.forecast
	if f == nil || !f.done || f.positions == nil || f.first != h.blockStart || f.era != t.era || t.SlabOf(p.cell.Cell) != f.packed {
		return nil
	}
	taken := func(at catalog.Position) bool { return t.Reserved(at) || t.tentative.Has(at) }
	if slices.ContainsFunc(f.positions, taken) || t.Fenced(catalog.Span{Cell: p.cell.Cell, First: f.first, Last: h.position}) {
		return nil
	}
	p.view = slices.Grow(p.view[:0], f.fanIn)[:f.fanIn]
	clear(p.view)
	for i, at := range f.positions {
		p.view[i].Place = catalog.Place{Cell: p.cell.Cell, Position: at}
	}
	p.view[0].Bytes = f.bytes
	return p.view
}
