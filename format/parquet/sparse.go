package parquet

import (
	"fmt"
	"slices"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// Where many sources each have columns of their own, nearly every row of a column is null. A pass then moves and hashes only the
// rows that are not, and finds their places in the output by the inverse of each batch's order.
const (
	// A column is sparse if at most one row in this many has a value.
	sparseRows = 8
	// In a smaller pass, finding that out would cost more than it saves.
	leastSparseRows = 1 << 10
)

// sparseMover has what a pass reuses for such columns.
type sparseMover struct {
	// positions has, for each row of the window as it is read, its place in its batch's order. It is empty until that is needed.
	positions []uint16
	// These are of the rows of one batch that are not null.
	places, order []uint16
	words         []uint32
	sums          []uint64
}

// findSparseColumns goes by the inputs' counts of nulls. A false count costs only time.
func (p *pass) findSparseColumns(rows int64) {
	inputs := slices.Concat(p.runs...)
	for _, c := range p.columns {
		if rows < leastSparseRows || c.leaf.maxDefinition == 0 || c.leaf.maxRepetition > 0 || c.groups[0] != 0 || c.indexer != nil {
			continue
		}
		var values int64
		var a *adapter
		for i, in := range inputs {
			if i == 0 || in.schema != inputs[i-1].schema {
				a = newAdapter(in.schema, c.leaf)
			}
			if a.source != nil && !a.unchanged || values > rows/sparseRows {
				values = rows
				break
			}
			for group := 0; a.source != nil && group < len(in.groups); group++ {
				chunk := in.chunk(group, a.source)
				values += chunk.NumValues - chunk.Statistics.NullCount
			}
		}
		c.isSparse = values <= rows/sparseRows
	}
}

// positionsOf returns the inverse of a batch's order.
func (p *pass) positionsOf(b *batch) []uint16 {
	// The columns go through the window's batches in order.
	if len(p.sparse.positions) == b.start {
		positions := column.Extend(&p.sparse.positions, b.end-b.start)
		for i, place := range p.orders[b.start:b.end] {
			positions[place] = uint16(i)
		}
	}
	return p.sparse.positions[b.start:b.end]
}

// moveSparseBatch is readBatch and moveBatch for a sparse column.
func (p *pass) moveSparseBatch(c *passColumn, b *batch) error {
	s, first := &p.sparse, 0
	p.unsorted.Reset()
	s.places = s.places[:0]
	for _, t := range b.takes {
		if err := c.cursors[t.run].readPresent(t.in, &p.unsorted, &s.places, first, t.rows); err != nil {
			return err
		}
		first += t.rows
	}
	positions, words := p.positionsOf(b), column.Resize(&s.words, len(s.places))
	for i, place := range s.places {
		words[i] = uint32(positions[place])<<16 | uint32(i)
	}
	if !slices.IsSorted(words) {
		slices.Sort(words)
	}
	order, sums, kept := column.Resize(&s.order, len(words)), column.Resize(&s.sums, len(words)), 0
	for i, word := range words {
		s.places[i], order[i] = uint16(word>>16), uint16(word)
		kept += column.One(int(word>>16) < b.kept)
	}
	column.Gather(&p.sorted, &p.unsorted, &c.leaf.stored, order)
	clear(sums)
	c.add(sums, &p.sorted, &p.hashes)
	for i, position := range s.places {
		p.sums[b.start+int(position)] += sums[i]
	}
	if p.progress != nil {
		p.progress()
	}
	if err := p.ctx.Err(); err != nil || p.out == nil || b.kept == 0 {
		return err
	}
	return c.writer.WriteAmongNulls(new(p.sorted.FirstRows(kept)), s.places[:kept], b.kept)
}

// readPresent is read for a leaf that a file either lacks, or has unchanged. See [column.Reader.ReadPresent].
func (c *cursor) readPresent(in *input, v *column.Vector, places *[]uint16, first, rows int) error {
	if c.in != in {
		c.start(in, 0)
	}
	if c.adapter.source == nil {
		return nil
	}
	c.reader.Recycle()
	err := c.advance(rows, func(rows int) error {
		first += rows
		return c.reader.ReadPresent(v, places, first-rows, rows)
	})
	if err != nil {
		return in.blame(fmt.Errorf("reading column %q: %w", c.adapter.source.path, err))
	}
	return nil
}
