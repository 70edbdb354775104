package parquet

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/worker"
)

// Scans, and the older kind of digest, take a file row by row. A row's value has its top-level columns in the order
// of their names. It leaves out those that are null, so a row keeps its hash when a merge adds a column:
//
//	value  = { column id (8 bytes), for each leaf: { item }, end }
//	item   = definition level + 1 (uvarint), repetition level (1 byte), unless null: length (uvarint), plain bytes
//	end    = 0

const (
	// A row reader decodes this many rows at a time, or fewer if they would take more than rowBatchBytes in one column.
	rowBatchRows  = 256
	rowBatchBytes = 256 << 10
	// A row group of a larger file is copied from the store before it is read.
	smallFileBytes = 1 << 20
)

// rowReader is a [format.Reader], and a [format.Summer].
type rowReader struct {
	in     *input
	leaves []leafReader
	// columns are in a value's order.
	columns []columnReader
	keys    []*leafReader
	// versions is nil unless the table has a version column. version is that of the last row given.
	versions  *leafReader
	version   version
	batchRows int
	// group is the row group being read, of which left rows are not yet decoded.
	group int
	left  int64
	// sums has the hashes of the decoded rows that have not been given.
	sums, sumBuffer, hashes []uint64
	digest, columnDigest    uint64
	key, value              []byte
	// local is nil if the file is read in place.
	local *groupCopy
	// The reader ends at the first key above maxKey, unless that is nil.
	maxKey []byte
	// filter may be nil. Otherwise meets says which of the decoded rows it chose.
	filter *matcher
	meets  []bool
}

type columnReader struct {
	id     uint64
	leaves []leafReader
}

type leafReader struct {
	hasher
	cursor cursor
	reader column.Reader
	// The next row starts at item next of decoded.
	decoded column.Vector
	next    int
}

// NewReader implements [format.Codec].
func (c *codec) NewReader(file io.ReaderAt, size int64) (format.Reader, error) {
	in, err := openInput(file, size, nil)
	if err != nil {
		return nil, err
	}
	r, err := c.newRowReader(in)
	if err != nil {
		return nil, err
	}
	if size > smallFileBytes {
		r.local = &groupCopy{file: file}
		in.data = r.local
	}
	return r, nil
}

func (c *codec) newRowReader(in *input) (*rowReader, error) {
	keys, err := in.sortColumns(c.table.SortBy)
	if err != nil {
		return nil, in.blame(err)
	}
	r := &rowReader{in: in, leaves: make([]leafReader, len(in.leaves)), group: -1}
	r.batchRows = int(min(max(rowBatchBytes/in.bytesPerRow(), 1), rowBatchRows))
	for i, leaf := range in.leaves {
		r.leaves[i].hasher, r.leaves[i].cursor = newHasher(leaf), cursor{leaf: leaf, reader: &r.leaves[i].reader}
		r.leaves[i].reader.Uncut = true // Earlier releases took digests of the stored bits.
	}
	for _, top := range slices.SortedFunc(slices.Values(in.root.children), func(a, b *node) int { return cmp.Compare(a.Name, b.Name) }) {
		r.columns = append(r.columns, columnReader{top.id(), r.leaves[top.firstLeaf().index : top.lastLeaf().index+1]})
	}
	for _, leaf := range keys {
		r.keys = append(r.keys, &r.leaves[leaf.index])
	}
	versions, err := in.versionColumn(c.table.Version)
	if versions != nil {
		r.versions = &r.leaves[versions.index]
	}
	return r, in.blame(err)
}

// id stands for a column's name in a row's value.
func (n *node) id() uint64 { return xxhash.Sum64String(n.Name) }

func (r *rowReader) Next(row *format.Row) error {
	if len(r.sums) == 0 {
		if err := r.decode(); err != nil {
			return err
		}
	}
	r.key, r.value = r.key[:0], r.value[:0]
	for _, key := range r.keys {
		r.key = appendKey(r.key, key.leaf, &key.decoded, key.next)
	}
	if r.maxKey != nil && bytes.Compare(r.key, r.maxKey) > 0 {
		return io.EOF
	}
	if r.versions != nil {
		r.version = versionOf(r.versions.leaf, &r.versions.decoded, r.versions.next)
	}
	for _, top := range r.columns {
		start, null := len(r.value), true
		r.value = binary.LittleEndian.AppendUint64(r.value, top.id)
		for i := range top.leaves {
			leaf := &top.leaves[i]
			null = null && leaf.leaf.maxDefinition > 0 && leaf.decoded.Definitions[leaf.next] == 0
			r.value = leaf.appendRow(r.value)
		}
		if null {
			r.value = r.value[:start]
		}
	}
	*row = format.Row{Key: r.key, Value: r.value}
	r.digest, r.columnDigest, r.sums = r.digest+row.Hash(), r.columnDigest+mix(r.sums[0]), r.sums[1:]
	return nil
}

// Digests implements [format.Summer].
func (r *rowReader) Digests() (digest, columnDigest uint64) { return r.digest, r.columnDigest }

func (r *rowReader) decode() error {
	if r.left == 0 {
		if r.group+1 >= len(r.in.groups) {
			return io.EOF
		}
		r.group++
		r.left = r.in.groups[r.group].NumRows
		if r.local != nil {
			if err := r.local.load(r.in, r.group); err != nil {
				return err
			}
		}
	}
	rows := int(min(int64(r.batchRows), r.left))
	r.sums, r.left = column.Resize(&r.sumBuffer, rows), r.left-int64(rows)
	clear(r.sums)
	for i := range r.leaves {
		leaf := &r.leaves[i]
		leaf.next = 0
		leaf.decoded.Reset()
		leaf.reader.Recycle()
		if err := leaf.cursor.read(r.in, &leaf.decoded, rows); err != nil {
			return err
		}
		leaf.add(r.sums, &leaf.decoded, &r.hashes)
		leaf.leaf.stored.Cut(leaf.decoded.Numbers)
	}
	if r.filter != nil {
		var tested []column.Vector
		for _, leaf := range r.filter.leaves {
			tested = append(tested, r.leaves[leaf.index].decoded)
		}
		r.filter.mark(column.Resize(&r.meets, rows), tested)
	}
	return nil
}

// isChosen reports whether the last row given meets the filter.
func (r *rowReader) isChosen() bool { return r.filter == nil || r.meets[len(r.meets)-len(r.sums)-1] }

func (l *leafReader) appendRow(value []byte) []byte {
	v, stored := &l.decoded, &l.leaf.stored
	for more := true; more; more = l.next < len(v.Repetitions) && v.Repetitions[l.next] != 0 {
		definition := levelAt(v.Definitions, l.next)
		value = append(binary.AppendUvarint(value, uint64(definition)+1), levelAt(v.Repetitions, l.next))
		if definition == stored.MaxDefinition {
			length := max(stored.Width, 1)
			if stored.HasTexts() {
				length = len(v.Texts[l.next].Data)
			}
			value = stored.AppendValue(binary.AppendUvarint(value, uint64(length)), v, l.next)
		}
		l.next++
	}
	return append(value, 0)
}

func (r *rowReader) Close() error {
	if r.local != nil {
		r.local.scratch.Close()
	}
	return nil
}

// groupCopy stands in for a file in the store, and holds one of its row groups. Rows need all columns at once, which
// would take a request for each page. A copy takes the file's bytes in order, each once.
type groupCopy struct {
	file    io.ReaderAt
	scratch worker.Scratch
	offset  int64
}

func (g *groupCopy) load(in *input, group int) error {
	start, end := int64(math.MaxInt64), int64(0)
	for _, leaf := range in.leaves {
		extent := column.ExtentOf(in.chunk(group, leaf))
		start, end = min(start, extent.Offset), max(end, extent.End())
	}
	g.scratch.Close()
	g.offset = start
	_, err := g.scratch.Append(io.NewSectionReader(g.file, start, end-start), end-start)
	if err == io.EOF { //nolint:errorlint // Only a bare EOF could be taken for the last row.
		return io.ErrUnexpectedEOF
	}
	return err
}

func (g *groupCopy) ReadAt(p []byte, offset int64) (int, error) {
	return g.scratch.ReadAt(p, offset-g.offset)
}
