package parquet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
)

// A row's value has its top-level columns in the order of their names. It leaves out those that are
// null, so a row keeps its hash when a merge adds a column:
//
//	value  = { column id (8 bytes), for each leaf: { item }, end }
//	item   = definition level + 1 (uvarint), repetition level (1 byte), unless null: length (uvarint), plain bytes
//	end    = 0

const (
	// Each column of a row group is read through a buffer of its own, of up to this size.
	chunkBufferBytes = 256 << 10
	valuesAtOnce     = 128
	maxPasses        = 1 << 20
)

type reader struct {
	file io.ReaderAt
	// opened counts the groups that have been. footers has their metadata.
	groups, widened []parquet.RowGroup
	footers         []footer.RowGroup
	opened          int
	// left counts the rows of the open row group.
	left   int64
	leaves []leafReader
	// columns are in a value's order, and keys in the key's.
	columns    []columnReader
	keys       []*leafReader
	key, value []byte
}

type columnReader struct {
	id     uint64
	leaves []leafReader
}

func (c *codec) NewReader(file io.ReaderAt, size int64) (format.Reader, error) {
	f, s, err := open(file, size)
	if err != nil {
		return nil, err
	}
	r := &reader{file: file, groups: f.RowGroups(), footers: f.Metadata().RowGroups}
	if r.widened, err = widenedGroups(f); err != nil {
		return nil, err
	}
	first := map[*column]int{}
	for _, column := range s.columns {
		first[column] = len(r.leaves)
		for _, leaf := range column.leaves {
			r.leaves = append(r.leaves, leafReader{node: leaf, column: column.name})
		}
	}
	for _, column := range inValueOrder(s.columns) {
		r.columns = append(r.columns, columnReader{column.id, r.leaves[first[column]:][:len(column.leaves)]})
	}
	for _, name := range c.SortBy {
		column, err := sortColumn(s, name)
		if err != nil {
			return nil, err
		}
		r.keys = append(r.keys, &r.leaves[first[column]])
	}
	return r, nil
}

func (r *reader) Next(row *format.Row) (err error) {
	for r.left <= 0 {
		if err := r.nextGroup(); err != nil {
			return err
		}
	}
	r.left--
	r.key, r.value = r.key[:0], r.value[:0]
	for _, leaf := range r.keys {
		if err := leaf.need(); err != nil {
			return err
		}
		if r.key, err = appendKey(r.key, leaf.node, leaf.unread[0]); err != nil {
			return err
		}
	}
	for _, column := range r.columns {
		start, null := len(r.value), true
		r.value = binary.LittleEndian.AppendUint64(r.value, column.id)
		for i := range column.leaves {
			leaf := &column.leaves[i]
			if err := leaf.need(); err != nil {
				return err
			}
			null = null && leaf.maxDefinition > 0 && leaf.unread[0].DefinitionLevel() == 0
			if r.value, err = leaf.appendRow(r.value); err != nil {
				return err
			}
		}
		// Level 0 in every leaf is also what the writer gives a column that a value lacks.
		if null {
			r.value = r.value[:start]
		}
	}
	*row = format.Row{Key: r.key, Value: r.value}
	return nil
}

func (r *reader) nextGroup() error {
	for i := range r.leaves {
		if leaf := &r.leaves[i]; leaf.pages != nil {
			if more, err := leaf.fill(); err != nil {
				return err
			} else if more {
				return fmt.Errorf("column %q has more rows than its row group", leaf.column)
			}
		}
	}
	if err := r.Close(); err != nil {
		return err
	}
	if r.opened == len(r.groups) {
		return io.EOF
	}
	g := r.opened
	r.opened, r.left = g+1, r.groups[g].NumRows()
	if len(r.groups[g].ColumnChunks()) != len(r.leaves) {
		return errors.New("a row group has other columns than the schema")
	}
	for i, described := range r.footers[g].Columns {
		group := r.groups[g]
		if onlyInt32Deltas(described) {
			group = r.widened[g]
		}
		r.leaves[i].open(group.ColumnChunks()[i].(*parquet.FileColumnChunk), r.file, described.MetaData.TotalCompressedSize)
	}
	return nil
}

func (r *reader) Close() error {
	var err error
	for i := range r.leaves {
		err = errors.Join(err, r.leaves[i].close())
	}
	return err
}

// leafReader reads one leaf's values in one row group.
type leafReader struct {
	*node
	column string
	pages  *parquet.FilePages
	page   parquet.Page
	values parquet.ValueReader
	// left counts the values in the pages not yet read.
	left int64
	// passes is how many more pages may be passed over.
	passes int64
	// unread is the end of buffer. Its bytes are the page's.
	buffer, unread []parquet.Value
	source         bufferedFile
}

func (l *leafReader) open(chunk *parquet.FileColumnChunk, file io.ReaderAt, chunkBytes int64) {
	l.source = bufferedFile{file: file, left: chunkBytes, data: l.source.data[:0]}
	l.pages, l.left = chunk.PagesFrom(&l.source), chunk.NumValues()
	l.passes = min(chunkBytes, maxPasses)
	if n := int(min(max(chunk.NumValues(), 1), valuesAtOnce)); len(l.buffer) < n {
		l.buffer = make([]parquet.Value, n)
	}
}

func (l *leafReader) close() error {
	pages := l.pages
	parquet.Release(l.page)
	l.pages, l.page, l.values, l.unread = nil, nil, nil, nil
	if pages == nil {
		return nil
	}
	return pages.Close()
}

// fill reports whether there is an unread value.
func (l *leafReader) fill() (bool, error) {
	for len(l.unread) == 0 {
		if l.values == nil {
			if l.left <= 0 {
				return false, nil
			}
			if err := l.nextPage(); err != nil {
				return false, fmt.Errorf("reading column %q, with %d values to go: %w", l.column, l.left, err)
			}
			continue
		}
		n, err := l.values.ReadValues(l.buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, fmt.Errorf("reading column %q: %w", l.column, err)
		}
		if l.unread = l.buffer[:n]; n == 0 {
			l.values = nil
		}
	}
	return true, nil
}

// nextPage may pass over a page without opening one. pyarrow writes version 2 pages with no values,
// and parquet-go panics once it has consumed one. Passing over any other would leave the chunk short
// of its count of values, which is an error.
func (l *leafReader) nextPage() (err error) {
	parquet.Release(l.page)
	l.page = nil
	defer func() {
		// Pages are passed over a bounded number of times, in case a panic has consumed nothing.
		if p := recover(); p != nil {
			if l.passes--; l.passes < 0 {
				err = fmt.Errorf("a page cannot be decoded: %v", p)
			}
		}
	}()
	page, err := l.pages.ReadPage()
	if err == nil {
		l.page, l.values, l.left = page, page.Values(), l.left-page.NumValues()
	}
	return err
}

func (l *leafReader) need() error {
	if len(l.unread) > 0 {
		return nil
	}
	more, err := l.fill()
	if err == nil && !more {
		return fmt.Errorf("column %q has fewer rows than its row group", l.column)
	}
	return err
}

// appendRow moves the values of one row, whose first is unread.
func (l *leafReader) appendRow(value []byte) ([]byte, error) {
	for first := true; ; first = false {
		v := l.unread[0]
		if (v.RepetitionLevel() == 0) != first {
			if first {
				return nil, fmt.Errorf("column %q starts in the middle of a row", l.column)
			}
			break
		}
		if v.DefinitionLevel() > l.maxDefinition || v.RepetitionLevel() > l.maxRepetition || v.IsNull() && v.DefinitionLevel() == l.maxDefinition {
			return nil, fmt.Errorf("column %q has a level that its type does not allow", l.column)
		}
		value = append(binary.AppendUvarint(value, uint64(v.DefinitionLevel())+1), byte(v.RepetitionLevel()))
		if v.DefinitionLevel() == l.maxDefinition {
			var plain []byte
			switch l.Type.V {
			case footer.ByteArray, footer.FixedLenByteArray:
				plain = v.ByteArray()
			case footer.Int32: // It may have been widened.
				plain = binary.LittleEndian.AppendUint32(make([]byte, 0, 4), v.Uint32())
			default:
				plain = v.AppendBytes(make([]byte, 0, 12))
			}
			value = append(binary.AppendUvarint(value, uint64(len(plain))), plain...)
		}
		if l.unread = l.unread[1:]; l.maxRepetition == 0 {
			break
		}
		if more, err := l.fill(); err != nil {
			return nil, err
		} else if !more {
			break
		}
	}
	return append(value, 0), nil
}

// bufferedFile turns the small reads of one column chunk, which come in order, into large ones.
// Columns are read in turn, so a buffer that they shared would serve none of them.
type bufferedFile struct {
	file io.ReaderAt
	// left is what remains of the chunk after data.
	left   int64
	offset int64
	data   []byte
}

func (b *bufferedFile) ReadAt(p []byte, offset int64) (int, error) {
	n := 0
	if b.offset <= offset && offset < b.offset+int64(len(b.data)) {
		n = copy(p, b.data[offset-b.offset:])
	}
	rest, at := p[n:], offset+int64(n)
	size := int(min(b.left, chunkBufferBytes))
	if len(rest) == 0 {
		return n, nil
	}
	if len(rest) >= size {
		m, err := b.file.ReadAt(rest, at)
		b.left -= int64(m)
		return n + m, err
	}
	if cap(b.data) < size {
		b.data = make([]byte, size)
	}
	m, err := b.file.ReadAt(b.data[:size], at)
	b.offset, b.data, b.left = at, b.data[:m], b.left-int64(m)
	if m >= len(rest) {
		err = nil
	}
	return n + copy(rest, b.data), err
}
