package parquet

import (
	"cmp"
	"slices"
	"sort"

	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// reorder is nil, except in a test that plants a bug.
var reorder func(leaf *node, order []uint16) []uint16

// moveColumn moves a column that is not a key through the window's order.
func (p *pass) moveColumn(c *passColumn, groups []*rowGroup) error {
	for run := range c.cursors {
		switch cursor := &c.cursors[run]; {
		case !p.keepReaders:
			cursor.reader = &p.readers[run]
			defer cursor.park()
		case cursor.reader == nil:
			cursor.reader = new(column.Reader)
		}
	}
	for _, group := range groups {
		if group.copyOf != nil {
			continue
		}
		p.startChunk(c)
		for i := range group.batches {
			var err error
			if b := &group.batches[i]; c.isSparse {
				err = p.moveSparseBatch(c, b)
			} else if err = p.readBatch(c, b); err == nil {
				err = p.moveBatch(c, b)
			}
			if err != nil {
				return err
			}
		}
		if err := p.finishChunk(c, group); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) readBatch(c *passColumn, b *batch) error {
	p.unsorted.Reset()
	p.expected = p.expected[:0]
	for _, t := range b.takes {
		cursor := &c.cursors[t.run]
		cursor.reader.MaxItems = p.maxItems
		cursor.reader.Recycle()
		cursor.reader.NotesPages, cursor.reader.Pages = p.mayReusePages(c, b, t), cursor.reader.Pages[:0]
		before := p.unsorted.Len()
		if err := cursor.read(t.in, &p.unsorted, t.rows); err != nil {
			return err
		}
		if cursor.adapter.unchanged {
			p.expected = append(p.expected, cursor.reader.Pages...)
		}
		if p.mends {
			if err := dropSurplus(&p.unsorted, before, c.leaf); err != nil {
				return t.in.blame(err)
			}
		}
	}
	return nil
}

// mayReusePages reports whether one input has nearly all of a batch, and pages that are fit for the output.
func (p *pass) mayReusePages(c *passColumn, b *batch, t take) bool {
	const mostOthers = 64
	if p.out == nil || !t.in.isSealed || c.leaf.maxRepetition > 0 || b.kept == 0 || (b.end-b.start-t.rows)*mostOthers > t.rows {
		return false
	}
	return p.out.layout.level == 0 || t.in.notes != nil && t.in.notes[0].level == p.out.layout.level
}

// moveBatch puts p.unsorted in order, and hashes and writes it. Hashing comes after the move, so that the inputs'
// digests check the move too.
func (p *pass) moveBatch(c *passColumn, b *batch) error {
	if p.progress != nil {
		p.progress()
	}
	order, v := p.orders[b.start:b.end], &p.sorted
	if reorder != nil {
		order = reorder(c.leaf, order)
	}
	switch {
	case b.isInOrder():
		v = &p.unsorted
	case c.leaf.maxRepetition == 0:
		column.Gather(v, &p.unsorted, &c.leaf.stored, order)
	default:
		column.Gather(v, &p.unsorted, &c.leaf.stored, p.orderOfItems(order))
	}
	c.add(p.sums[b.start:b.end], v, &p.hashes)
	if c.indexer != nil {
		if c.leaf.listLevels().firstSurplus(v, 0) >= 0 {
			return column.ErrMustRewrite
		}
		return cmp.Or(p.ctx.Err(), c.indexer.Write(v))
	}
	if err := p.ctx.Err(); err != nil || p.out == nil || b.kept == 0 {
		return err
	}
	if b.kept < len(order) {
		v = new(v.FirstRows(b.kept))
	}
	written := 0
	for _, page := range p.expected {
		at := slices.Index(order[written:b.kept], uint16(page.Item))
		if at < 0 {
			continue
		}
		if err := cmp.Or(c.writer.Write(new(v.Slice(written, written+at))), c.writer.Expect(page)); err != nil {
			return err
		}
		written += at
	}
	return c.writer.Write(new(v.Slice(written, v.Len())))
}

// orderOfItems turns an order of rows into one of the items of p.unsorted.
func (p *pass) orderOfItems(order []uint16) []uint32 {
	repetitions := p.unsorted.Repetitions
	starts, row := column.Resize(&p.starts, len(order)+1), 0
	for i, repetition := range repetitions {
		starts[row] = uint32(i) // It stays if this item begins a row.
		row += column.One(repetition == 0)
	}
	starts[row] = uint32(len(repetitions))
	// Rows' lengths cannot be predicted. So each row's first item gets the distance that the row moves, less that of
	// the row before, and a running sum then gives every item's place with no branch.
	items := column.Resize(&p.items, len(repetitions))
	clear(items)
	var at, distance uint32
	for _, row := range order {
		start, end := starts[row], starts[int(row)+1]
		items[at], distance = start-at-distance, start-at
		at += end - start
	}
	distance = 0
	for i, step := range items {
		distance += step
		items[i] = uint32(i) + distance
	}
	return items
}

// sumDigests adds each row's hash to its group's digest, and to that of the file that it came from.
func (p *pass) sumDigests(group *rowGroup, b *batch) {
	sums := p.sums[b.start:b.end]
	add := func(t take, digest uint64) {
		if *t.in.found.ColumnDigest += digest; !b.isOutside {
			group.digest += digest
			t.in.inSlice.Add(merging.Sum{Rows: uint64(t.rows), Digest: digest})
		}
	}
	if b.isInOrder() {
		add(b.takes[0], sumOfHashes(sums))
	} else {
		hashes := column.Resize(&p.hashes, len(sums))
		// If the order named a row twice, another keeps this 0 and its file's digest differs.
		clear(hashes)
		order := p.orders[b.start:b.end]
		for s := range column.InOrder(order) {
			if s.IsWhole && b.takeAt(order[s.From]) == b.takeAt(order[s.To-1]) {
				hashes[order[s.From]] = sumOfHashes(sums[s.From:s.To])
			} else {
				scatterHashes(hashes, sums[s.From:s.To], order[s.From:s.To])
			}
		}
		for _, t := range b.takes {
			add(t, sumOf(hashes[t.first:][:t.rows]))
		}
	}
	if !b.isOutside {
		deleted, overwritten := sumOfHashes(sums[b.kept:][:b.deleted]), sums[b.kept+b.deleted:]
		lost := merging.Sum{Rows: uint64(len(overwritten)), Digest: sumOfHashes(overwritten)}
		group.digest, group.deleted.Digest = group.digest-deleted-lost.Digest, group.deleted.Digest+deleted
		group.overwritten.Add(lost)
	}
}

// takeAt returns the index of the take that has the row at a place.
func (b *batch) takeAt(place uint16) int {
	return sort.Search(len(b.takes), func(i int) bool { return b.takes[i].first > int(place) }) - 1
}

//go:noinline
func scatterHashes(hashes, sums []uint64, order []uint16) {
	for i, place := range order[:len(sums)] {
		hashes[place] = mix(sums[i])
	}
}

func sumOf(hashes []uint64) (digest uint64) {
	for ; len(hashes) >= 8; hashes = hashes[8:] {
		digest += hashes[0] + hashes[1] + hashes[2] + hashes[3] + hashes[4] + hashes[5] + hashes[6] + hashes[7]
	}
	for _, hash := range hashes {
		digest += hash
	}
	return digest
}

//go:noinline
func sumOfHashes(sums []uint64) (digest uint64) {
	for ; len(sums) >= 4; sums = sums[4:] {
		digest += mix(sums[0]) + mix(sums[1]) + mix(sums[2]) + mix(sums[3])
	}
	for _, sum := range sums {
		digest += mix(sum)
	}
	return digest
}

// isInOrder reports whether a batch's rows are written as they are read, whatever its order says.
func (b *batch) isInOrder() bool { return len(b.takes) == 1 && b.deleted == 0 }
