package parquet

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table whose cells are tied to its columns takes rows in any order. A conversion then reads its file a slice at a time,
// and writes each cell's rows of the slice, sorted, to a small file in its scratch. It merges each cell's small files last.

const (
	// A slice has about this much of one column, or sizes.groupRows.
	sliceBytes = 32 << 20
	// Each row also has its cell, its key, its sum and its place in the order.
	sliceBytesPerRow = 128
	// A commit has no more files.
	maxCells = 10_000
)

// A slice is some rows that follow each other in a file.
type slice struct {
	cells []Cell
	// keys has them all, and row i's is from ends[i] up to ends[i+1].
	keys     []byte
	ends     []int
	versions []version
	// sums has what the columns so far have added to each row's hash.
	sums []uint64
}

func (s *slice) key(row int32) []byte { return s.keys[s.ends[row]:s.ends[row+1]] }

// A share is one cell's rows of a slice, in order.
type share struct {
	cell   Cell
	rows   []int32
	chunks []*column.Chunk
}

// split returns the small files of each cell, as runs in the order of their rows' arrival.
func (c *conversion) split(given Cell) (map[Cell][][]*input, error) {
	p, runs := c.pass, map[Cell][][]*input{}
	readers, err := p.survey(c.in)
	if err != nil {
		return nil, err
	}
	// The columns that place a row are read twice, each time by a cursor of their own.
	ties, placing := tiesOf(c.table.Ties, p.schema), p.buffers[0]
	tied := make([]cursor, len(ties))
	for i, t := range ties {
		tied[i] = cursor{leaf: t.leaf, reader: new(column.Reader)}
	}
	step := min(max(sliceBytes/c.in.bytesPerRow(), 1), int64(sizes.groupRows))
	memory := readers.inTurn + min(step, c.in.rows)*(3*c.in.bytesPerRow()+sliceBytesPerRow)
	// Pages leave little garbage, so they may also take the room that is kept for that. Their file then runs alone.
	if limit := c.task.MemoryLimit(); memory-readers.inTurn*2/3 <= limit {
		memory = min(memory, limit)
	}
	release, err := c.reserve(memory)
	if err != nil {
		return nil, err
	}
	defer release()
	defer p.dropPages(readers)
	for left := c.in.rows; left > 0; left -= step {
		rows := int(min(left, step))
		s := &slice{cells: slices.Repeat([]Cell{given}, rows), sums: make([]uint64, rows)}
		for i, t := range ties {
			if err := c.readSlice(&tied[i], &p.unsorted, rows); err != nil {
				return nil, err
			}
			if err := t.apply(s.cells, &p.unsorted); err != nil {
				return nil, err
			}
		}
		if err := c.readKeys(s, placing); err != nil {
			return nil, err
		}
		shares := s.shares(!p.rule.AppendOnly)
		if err := c.writeShares(s, shares); err != nil {
			return nil, err
		}
		for _, share := range shares {
			small, err := c.open(s, share)
			if err != nil {
				return nil, err
			}
			runs[share.cell] = append(runs[share.cell], []*input{small})
		}
		if len(runs) > maxCells {
			return nil, fmt.Errorf("its rows are of over %d cells, which is the limit of one commit; write them in several", maxCells)
		}
	}
	return runs, nil
}

// dropPages frees what a pass has read, which no reservation will cover any longer.
func (p *pass) dropPages(held need) {
	clear(p.readers)
	p.unsorted, p.sorted, p.writer, p.buffers, p.columns, p.keys, p.sorter = column.Vector{}, column.Vector{}, column.Writer{}, nil, nil, nil, sorter{}
	if held.inTurn > readerAllowance {
		runtime.GC() // The next file's pages should take their place, and not come on top.
	}
}

func (c *conversion) readSlice(from *cursor, v *column.Vector, rows int) error {
	v.Reset()
	from.reader.Recycle()
	c.task.Progress()
	return cmp.Or(c.ctx.Err(), from.read(c.in, v, rows))
}

func (c *conversion) readKeys(s *slice, b *keyBuffer) error {
	for i := range b.columns {
		if err := c.readSlice(&b.columns[i].cursor, &b.columns[i].values, len(s.cells)); err != nil {
			return err
		}
	}
	if b.version != nil {
		if err := c.readSlice(&b.version.cursor, &b.version.values, len(s.cells)); err != nil {
			return err
		}
	}
	s.ends = append(s.ends, 0)
	for row := range s.cells {
		s.keys = b.appendKey(s.keys, row)
		s.ends, s.versions = append(s.ends, len(s.keys)), append(s.versions, bufferedRow{b, row}.version())
		if length := len(s.key(int32(row))); length > format.MaxKeyBytes {
			return fmt.Errorf("the sort columns of a row take %d bytes, and the limit is %d", length, format.MaxKeyBytes)
		}
	}
	return nil
}

// shares keeps only the row that wins each key, if unique is set.
func (s *slice) shares(unique bool) (shares []*share) {
	byCell := map[Cell]*share{}
	for row, cell := range s.cells {
		if byCell[cell] == nil {
			byCell[cell] = &share{cell: cell}
			shares = append(shares, byCell[cell])
		}
		byCell[cell].rows = append(byCell[cell].rows, int32(row))
	}
	for _, share := range shares {
		slices.SortFunc(share.rows, func(a, b int32) int { return cmp.Or(bytes.Compare(s.key(a), s.key(b)), cmp.Compare(a, b)) })
		if !unique {
			continue
		}
		winners := share.rows[:1]
		for _, row := range share.rows[1:] {
			if best := &winners[len(winners)-1]; !bytes.Equal(s.key(*best), s.key(row)) {
				winners = append(winners, row)
			} else if s.versions[row].replaces(s.versions[*best]) {
				*best = row
			}
		}
		share.rows = winners
	}
	return shares
}

// writeShares moves each column in turn. It hashes the rows before it moves them, so that the merge checks the move.
func (c *conversion) writeShares(s *slice, shares []*share) error {
	p := c.pass
	for _, leaf := range p.columns {
		from := &leaf.cursors[0]
		from.reader = &p.readers[0]
		err := c.readSlice(from, &p.unsorted, len(s.cells))
		if from.park(); err == nil {
			err = dropSurplus(&p.unsorted, 0, leaf.leaf)
		}
		if err != nil {
			return err
		}
		leaf.add(s.sums, &p.unsorted, &p.hashes)
		starts := p.starts[:0]
		for item := range p.unsorted.Len() {
			if levelAt(p.unsorted.Repetitions, item) == 0 {
				starts = append(starts, uint32(item))
			}
		}
		p.starts = append(starts, uint32(p.unsorted.Len())) //nolint:gocritic // It is the same memory.
		for _, share := range shares {
			chunk, err := c.writeChunk(leaf, share.rows)
			if err != nil {
				return err
			}
			share.chunks = append(share.chunks, chunk)
		}
	}
	return nil
}

func (c *conversion) writeChunk(leaf *passColumn, rows []int32) (*column.Chunk, error) {
	p := c.pass
	p.writer.Start(&leaf.plan, c.scratch)
	for some := range slices.Chunk(rows, batchRows) {
		p.sorted.Reset()
		for _, row := range some {
			p.sorted.Append(p.unsorted.Slice(int(p.starts[row]), int(p.starts[row+1])))
		}
		if err := p.writer.Write(&p.sorted); err != nil {
			return nil, err
		}
	}
	return p.writer.Finish()
}

// open makes a file of a share's chunks, and notes what a merge must find in it.
func (c *conversion) open(s *slice, share *share) (*input, error) {
	rows, target := int64(len(share.rows)), c.pass.schema
	out := &output{schema: target, groups: []storedGroup{{&rowGroup{rows: rows, chunks: share.chunks}, c.scratch}}}
	data, err := out.assemble(rows)
	if err != nil {
		return nil, err
	}
	small, err := openInput(data.reader(), data.size, target)
	if err != nil {
		return nil, err
	}
	small.expected = &tampv1.File{Rows: uint64(rows), MaxKey: bytes.Clone(s.key(share.rows[rows-1])), ColumnDigest: new(uint64)}
	for _, row := range share.rows {
		*small.expected.ColumnDigest += mix(s.sums[row])
	}
	return small, nil
}

func sortedCells(runs map[Cell][][]*input) []Cell {
	return slices.SortedFunc(maps.Keys(runs), func(a, b Cell) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Window, b.Window))
	})
}
