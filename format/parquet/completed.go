package parquet

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
	"github.com/quarrystone/tamp/internal/columns"
)

// A Lack is the columns that one file has only in its path.
type Lack struct {
	values []pathValue
	// julian says that Spark reads some of the file's own days in its older calendar.
	julian bool
}

// Lacks reads a file's footer, and returns the columns of its path that it does not have.
func Lacks(path string, file io.ReaderAt, size int64) (Lack, error) {
	in, err := openInput(file, size, nil)
	if err != nil {
		return Lack{}, err
	}
	values, err := in.lackedValues(path)
	if err != nil || len(values) == 0 {
		return Lack{}, err
	}
	own, err := in.describe()
	return Lack{values, err == nil && own.HasJulianDays()}, nil // The copy's inspection gives that error.
}

// Names is empty if the file lacks nothing.
func (l Lack) Names() (names []string) {
	for _, v := range l.values {
		names = append(names, v.name)
	}
	return names
}

// Add lets a file's values decide the types. Add every file before completing any.
func (c *PathColumns) Add(l Lack) {
	c.see(l.values)
	c.julian = c.julian || l.julian
}

// takesGregorianDays reports whether a copy is to lose Spark's older calendar, in which a path's date was never counted.
// A file has one calendar for all its columns, and a column has one in all its files. So the older one stays if a file's own
// days need it, or if the table already has the column in it. If the table has the column in today's calendar, the file's own days
// must be ones on which both agree.
func (c *PathColumns) takesGregorianDays(in *input, l Lack, fields []*columns.Field) (bool, error) {
	for _, f := range fields {
		if f.Type.Logical != "DATE" && f.Type.Logical != "TIMESTAMP" {
			continue
		}
		declared := c.table.Column(f.Name)
		if declared == nil || declared.Untyped() {
			return !c.julian, nil
		}
		if l.julian && declared.Calendar == "" {
			if early, err := in.columnWithEarlyDays(); err != nil {
				return false, err
			} else if early != "" {
				return false, fmt.Errorf("its column %q has days so early that they need Spark's older calendar, so the column %q of its path would be in that too, "+
					"and the table's is not: import the whole folder into a new table that does not declare that column", early, f.Name)
			}
		}
		return declared.Calendar == "", nil
	}
	return false, nil
}

// From these times on, Spark reads a value alike in both of its calendars.
var firstAgreed = map[string]time.Time{
	"DATE":      time.Date(1582, time.October, 15, 0, 0, 0, 0, time.UTC),
	"TIMESTAMP": time.Date(1900, time.January, 1, 0, 0, 0, 0, time.UTC),
}

// columnWithEarlyDays reads every date and timestamp, and names a column that has one from before then, or returns "".
func (in *input) columnWithEarlyDays() (string, error) {
	for _, leaf := range in.leaves {
		first, hasDays := firstAgreed[leaf.kind.Logical]
		if !hasDays || leaf.Type.V == footer.Int96 {
			continue
		}
		seconds, found := unixSecondsOf(leaf), false
		isEarly := func(count uint64) bool { return seconds(int64(count)) < first.Unix() }
		err := (&pass{ctx: context.Background()}).visit(in, leaf, func(v *column.Vector) { found = found || slices.ContainsFunc(v.Numbers, isEarly) })
		if found || err != nil {
			return leaf.part.path(), err
		}
	}
	return "", nil
}

// A Completed file is a copy of one, with the columns that it lacked. It is the first Kept bytes of the original, and then Tail.
// So no page of the original is decoded or changed, and the same original always gives the same copy.
type Completed struct {
	Kept int64
	Tail []byte
}

// Over returns the copy, given the original.
func (c Completed) Over(original io.ReaderAt) *io.SectionReader {
	file := &pieces{}
	file.add(original, column.Extent{Length: c.Kept})
	file.addBytes(c.Tail)
	return file.reader()
}

// The numbers of some fields of parquet.thrift's FileMetaData, and of its RowGroup.
const (
	footerSchema, footerGroups, footerKeyValues, footerOrders = 2, 4, 5, 7
	groupColumns                                              = 1
)

// Complete is safe for concurrent use.
func (c *PathColumns) Complete(l Lack, file io.ReaderAt, size int64) (_ Completed, err error) {
	defer survive(&err)
	in, err := openInput(file, size, nil)
	if err != nil {
		return Completed{}, err
	}
	// The copy would hide this fault, since its footer describes all its bytes.
	if err := in.checkNotJoined(); err != nil {
		return Completed{}, err
	}
	encoded, err := readEncodedFooter(file, size)
	if err != nil {
		return Completed{}, err
	}
	a := &addition{in: in, values: l.values, file: &pieces{}}
	for _, v := range l.values {
		if err := c.checkGuess(v); err != nil {
			return Completed{}, err
		}
		a.fields = append(a.fields, c.field(v))
	}
	if a.gregorian, err = c.takesGregorianDays(in, l, a.fields); err != nil {
		return Completed{}, err
	}
	kept := size - int64(trailerBytes+len(encoded))
	a.file.add(file, column.Extent{Length: kept})
	if encoded, err = a.extend(encoded); err != nil {
		return Completed{}, err
	}
	a.file.addBytes(append(binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded))), magic...))
	tail, err := io.ReadAll(io.NewSectionReader(a.file, kept, a.file.size-kept))
	return Completed{kept, tail}, err
}

// An addition gives one file columns that have the same value in every row.
type addition struct {
	in     *input
	values []pathValue
	fields []*columns.Field
	// added has only the new columns.
	added *schema
	file  *pieces
	// gregorian takes Spark's older calendar out of the metadata.
	gregorian bool
}

// extend adds the new columns' pages to the file, and returns the footer that describes them too. It edits the footer's
// bytes, since decoding and encoding it would turn a count of nulls that a writer left out into a count of 0.
func (a *addition) extend(encoded []byte) (_ []byte, err error) {
	elements := []element{groupElement("schema", footer.Required, len(a.fields))}
	for _, f := range a.fields {
		elements = appendElements(elements, f)
	}
	if a.added, err = newSchema(elements, nil); err != nil {
		return nil, err
	}
	return column.EditLists(encoded, map[int16]column.ListEdit{
		footerSchema: func(had [][]byte) ([][]byte, error) {
			root := a.in.elements[0]
			root.NumChildren.Set(root.NumChildren.V + int32(len(a.fields)))
			if had[0], err = column.Marshal(&root); err != nil {
				return nil, err
			}
			return column.AppendEncoded(had, elements[1:])
		},
		footerGroups:    a.extendGroups,
		footerKeyValues: func([][]byte) ([][]byte, error) { return a.keyValues() },
		footerOrders: func(had [][]byte) ([][]byte, error) {
			return column.AppendEncoded(had, slices.Repeat([]footer.ColumnOrder{{Value: &footer.TypeDefinedOrder{}}}, len(a.fields)))
		},
	})
}

// extendGroups leaves out those that have no rows.
func (a *addition) extendGroups(had [][]byte) (extended [][]byte, _ error) {
	for _, encoded := range had {
		var group footer.RowGroup
		if _, err := column.Unmarshal(encoded, &group); err != nil {
			return nil, err
		}
		if group.NumRows == 0 {
			continue
		}
		chunks, err := a.addChunks(&group)
		if err == nil {
			encoded, err = column.EditLists(encoded, map[int16]column.ListEdit{
				groupColumns: func(had [][]byte) ([][]byte, error) { return column.AppendEncoded(had, chunks) },
			})
		}
		if err != nil {
			return nil, err
		}
		extended = append(extended, encoded)
	}
	return extended, nil
}

// A memorySink is enough, since a column of one value takes a few bytes for each page.
type memorySink struct{ bytes.Buffer }

func (s *memorySink) Size() int64 { return int64(s.Len()) }

func (s *memorySink) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(s.Bytes()).ReadAt(p, offset)
}

// No writer makes a row group of more rows. A damaged count must not keep an import writing pages for days.
const maxCompletedRows = 1 << 31

func (a *addition) addChunks(like *footer.RowGroup) ([]footer.ColumnChunk, error) {
	if like.NumRows > maxCompletedRows {
		return nil, fmt.Errorf("a row group claims to have %d rows", like.NumRows)
	}
	var sink memorySink
	group := &rowGroup{rows: like.NumRows}
	for i := range a.fields {
		chunk, err := a.writeChunk(i, like.NumRows, &sink)
		if err != nil {
			return nil, err
		}
		group.chunks = append(group.chunks, chunk)
	}
	stored := storedGroup{group, &sink}
	described := (&output{schema: a.added}).addGroup(a.file, stored).Columns
	// Some readers want a page index for every column or for none.
	for i := 0; i < len(described) && like.Columns[0].OffsetIndexLength > 0; i++ {
		if err := addOffsetIndex(a.file, stored, group.chunks[i], &described[i]); err != nil {
			return nil, err
		}
	}
	return described, nil
}

func (a *addition) writeChunk(index int, rows int64, sink column.Sink) (*column.Chunk, error) {
	v, f, leaf := a.values[index], a.fields[index], &a.added.leaves[index].stored
	item, err := column.Vector{Numbers: []uint64{0}}, error(nil)
	if !v.null {
		item, err = storedValue(f, v.text)
	} else if leaf.HasTexts() {
		item = column.Vector{Texts: []*column.Text{column.NoText}}
	}
	if err != nil {
		return nil, fmt.Errorf("its path gives column %q the value %q, which is no %s: %w", v.name, v.text, f.ArrowName(), err)
	}
	n := int(min(rows, batchRows))
	batch := column.Vector{Numbers: slices.Repeat(item.Numbers, n), Texts: slices.Repeat(item.Texts, n)}
	if f.Nullable {
		batch.Definitions = slices.Repeat([]byte{byte(column.One(!v.null))}, n)
	}
	var w column.Writer
	w.Start(&column.Plan{Leaf: leaf, OnlyCodes: leaf.Type != footer.Boolean && !v.null, Portable: true}, sink)
	for ; rows > 0; rows -= batchRows {
		some := batch.Slice(0, int(min(rows, batchRows)))
		if err := w.Write(&some); err != nil {
			return nil, err
		}
	}
	return w.Finish()
}

// entry returns the copy's value for one key of the original's metadata.
func (a *addition) entry(key, value string) (_ string, kept bool) {
	if kept = !namesColumns(key); kept && a.gregorian {
		value, kept = columns.InGregorianDays(key, value)
	}
	return columns.WithAddedColumns(key, value, a.fields), kept
}

// keyValues adds the columns to the schemas that Arrow's readers and Spark take from a file's metadata, and drops any other schema.
func (a *addition) keyValues() ([][]byte, error) {
	var entries []footer.KeyValue
	for _, entry := range a.in.metadata {
		if value, kept := a.entry(entry.Key, entry.Value); kept {
			entries = append(entries, footer.KeyValue{Key: entry.Key, Value: value})
		}
	}
	for i, entry := range entries {
		if entry.Key != columns.ArrowKey {
			continue
		}
		metadata := map[string]string{}
		for key, value := range a.in.arrow.Metadata().ToMap() {
			if value, kept := a.entry(key, value); kept {
				metadata[key] = value
			}
		}
		fields := append(a.in.arrow.Fields(), (&columns.Schema{Columns: a.fields}).Arrow(nil, nil).Fields()...)
		message, err := columns.EncodeArrow(arrow.NewSchema(fields, new(arrow.MetadataFrom(metadata))))
		if err != nil {
			return nil, err
		}
		entries[i].Value = base64.StdEncoding.EncodeToString(message)
	}
	return column.AppendEncoded(nil, entries)
}
