package parquet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"reflect"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
)

const (
	// A row group is held in memory until it is whole.
	rowGroupBytes = 32 << 20
	rowGroupRows  = 1 << 20
	// Rows go to the columns' encoders in batches of about this size.
	batchBytes      = 64 << 10
	dictionaryBytes = 1 << 20
	// Longer minimums and maximums would swell the footer.
	maxStatisticBytes = 4096
)

type writer struct {
	schema *schema
	sink   sink
	file   *parquet.GenericWriter[any]
	leaves []leafWriter
	// columns are in a value's order.
	columns []columnWriter
	// batch holds the bytes of the leaves' pending values.
	batch []byte
	// size is the file's without the batch. groupStart is its size when the row group began.
	size, groupStart int64
	groupRows        int
}

type columnWriter struct {
	id     uint64
	leaves []leafWriter
}

type leafWriter struct {
	*node
	index   int
	pending []parquet.Value
	// hasNaN marks a column whose minimum and maximum would leave out some of its values.
	hasNaN bool
}

// sink passes bytes on until tail is set, and then collects them.
type sink struct {
	file io.Writer
	tail *bytes.Buffer
}

func (s *sink) Write(p []byte) (int, error) {
	if s.tail != nil {
		return s.tail.Write(p)
	}
	return s.file.Write(p)
}

func (c *codec) NewWriter(file io.Writer) (format.Writer, error) {
	if len(c.inputs) == 0 {
		return nil, errors.New("a Parquet table takes whole files, not keys and values: write one with any Parquet library")
	}
	s, err := union(c.inputs)
	if err != nil {
		return nil, err
	}
	w := &writer{schema: s, sink: sink{file: file}}
	root, first := &group{}, map[*column]int{}
	for _, column := range s.columns {
		root.fields = append(root.fields, fieldOf(column.tree))
		first[column] = len(w.leaves)
		for _, leaf := range column.leaves {
			w.leaves = append(w.leaves, leafWriter{node: leaf, index: len(w.leaves)})
		}
	}
	for _, column := range inValueOrder(s.columns) {
		w.columns = append(w.columns, columnWriter{column.id, w.leaves[first[column]:][:len(column.leaves)]})
	}
	var sorting []parquet.SortingColumn
	for _, name := range c.SortBy {
		sorting = append(sorting, parquet.Ascending(name))
	}
	w.file = parquet.NewGenericWriter[any](&w.sink, parquet.NewSchema(s.root.Name, root),
		parquet.Compression(&parquet.Zstd), parquet.DataPageVersion(1), parquet.DataPageStatistics(false),
		parquet.DictionaryMaxBytes(dictionaryBytes), parquet.WriteBufferSize(0),
		// parquet-go would cut a page's bounds at 16 bytes, even inside a character.
		parquet.ColumnIndexSizeLimit(func([]string) int { return maxStatisticBytes }),
		parquet.SortingWriterConfig(parquet.SortingColumns(sorting...)))
	return w, nil
}

// group and field keep their fields' order, where parquet.Group would sort them.
type group struct {
	parquet.Group
	fields []parquet.Field
}

func (g *group) Fields() []parquet.Field { return g.fields }

type field struct {
	parquet.Node
	name string
}

func (f *field) Name() string                    { return f.name }
func (*field) Value(reflect.Value) reflect.Value { return reflect.Value{} }

// fieldOf gives parquet-go what it needs to encode a column and to order its statistics, and no more.
func fieldOf(n *node) parquet.Field {
	var made parquet.Node
	if n.Type.Valid {
		made = leafOf(n)
	} else {
		g := &group{}
		for _, child := range n.children {
			g.fields = append(g.fields, fieldOf(child))
		}
		made = g
	}
	switch n.repetition() {
	case footer.Optional:
		made = parquet.Optional(made)
	case footer.Repeated:
		made = parquet.Repeated(made)
	}
	return &field{made, n.Name}
}

func leafOf(n *node) parquet.Node {
	var t parquet.Type
	switch n.Type.V {
	case footer.Boolean:
		return parquet.Leaf(parquet.BooleanType)
	case footer.Int96:
		return parquet.Leaf(parquet.Int96Type)
	case footer.Float:
		return parquet.Leaf(parquet.FloatType)
	case footer.Double:
		return parquet.Leaf(parquet.DoubleType)
	case footer.Int32:
		if t = parquet.Int32Type; n.unsigned() {
			t = parquet.Uint(32).Type()
		}
	case footer.Int64:
		if t = parquet.Int64Type; n.unsigned() {
			t = parquet.Uint(64).Type()
		}
	default:
		if t = parquet.ByteArrayType; n.Type.V == footer.FixedLenByteArray {
			t = parquet.FixedLenByteArrayType(int(n.TypeLength.V))
		}
		if decimal, ok := n.logical.(*footer.DecimalType); ok {
			t = parquet.Decimal(int(decimal.Scale), int(decimal.Precision), t).Type()
		}
	}
	return parquet.Encoded(parquet.Leaf(t), &parquet.RLEDictionary)
}

// Add takes values from this package's reader only, which has checked them.
func (w *writer) Add(row *format.Row) error {
	start := len(w.batch)
	w.batch = append(w.batch, row.Value...)
	value := w.batch[start:]
	for _, column := range w.columns {
		present := len(value) > 0 && binary.LittleEndian.Uint64(value) == column.id
		if present {
			value = value[8:]
		}
		for i := range column.leaves {
			if leaf := &column.leaves[i]; present {
				value = leaf.addRow(value)
			} else {
				leaf.pending = append(leaf.pending, parquet.NullValue().Level(0, 0, leaf.index))
			}
		}
	}
	if len(value) > 0 {
		return errors.New("a row has a column that no input's footer had")
	}
	if w.groupRows++; len(w.batch) < batchBytes && len(w.leaves[0].pending) < 1024 {
		return nil
	}
	return w.flushBatch()
}

func (l *leafWriter) addRow(value []byte) (rest []byte) {
	for value[0] != 0 {
		level, n := binary.Uvarint(value)
		definition, repetition := int(level)-1, int(value[n])
		value = value[n+1:]
		var v parquet.Value
		if definition == l.maxDefinition {
			length, n := binary.Uvarint(value)
			v, value = parquet.Kind(l.Type.V).Value(value[n:][:length]), value[n:][length:]
			l.hasNaN = l.hasNaN || l.Type.V == footer.Double && math.IsNaN(v.Double()) || l.Type.V == footer.Float && math.IsNaN(float64(v.Float()))
		}
		l.pending = append(l.pending, v.Level(repetition, definition, l.index))
	}
	return value[1:]
}

func (w *writer) flushBatch() error {
	for i, encoder := range w.file.ColumnWriters() {
		leaf := &w.leaves[i]
		if _, err := encoder.WriteRowValues(leaf.pending); err != nil {
			return err
		}
		leaf.pending = leaf.pending[:0]
	}
	w.batch, w.size = w.batch[:0], w.file.Size()
	if w.size-w.groupStart < rowGroupBytes && w.groupRows < rowGroupRows {
		return nil
	}
	err := w.file.Flush()
	w.size = w.file.Size()
	w.groupStart, w.groupRows = w.size, 0
	return err
}

// Size leaves out the batch, which is far larger than what it becomes.
func (w *writer) Size() uint64 { return uint64(w.size) }

// Close has parquet-go write the page indexes and the footer, and puts the inputs' types back into that footer.
func (w *writer) Close() error {
	if err := errors.Join(w.flushBatch(), w.file.Flush()); err != nil {
		return err
	}
	w.sink.tail = new(bytes.Buffer)
	if err := w.file.Close(); err != nil {
		return err
	}
	tail := w.sink.tail.Bytes()
	end := len(tail) - 4 - len(magic)
	start := end - int(binary.LittleEndian.Uint32(tail[end:]))
	var metadata footer.FileMetaData
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), tail[start:end], &metadata); err != nil {
		return err
	}
	w.restore(&metadata)
	tail, err := appendFooter(tail[:start], &metadata)
	if err != nil {
		return err
	}
	_, err = w.sink.file.Write(tail)
	return err
}

// magic begins and ends a file.
const magic = "PAR1"

func appendFooter(file []byte, metadata *footer.FileMetaData) ([]byte, error) {
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	return append(binary.LittleEndian.AppendUint32(append(file, encoded...), uint32(len(encoded))), magic...), err
}

func (w *writer) restore(metadata *footer.FileMetaData) {
	root := w.schema.root
	root.NumChildren.Set(int32(len(w.schema.columns)))
	metadata.Schema, metadata.KeyValueMetadata = []footer.SchemaElement{root}, w.schema.metadata
	for _, column := range w.schema.columns {
		metadata.Schema = append(metadata.Schema, column.elements...)
	}
	// Readers skip row groups and pages by their statistics, so those that could mislead must go.
	for _, rowGroup := range metadata.RowGroups {
		for i, leaf := range w.leaves {
			chunk := &rowGroup.Columns[i]
			stats := &chunk.MetaData.Statistics
			if leaf.hasNaN || !leaf.ordered() || max(len(stats.MinValue), len(stats.MaxValue)) > maxStatisticBytes {
				*stats = footer.Statistics{NullCount: stats.NullCount}
				chunk.ColumnIndexOffset, chunk.ColumnIndexLength = 0, 0
			}
		}
	}
}
