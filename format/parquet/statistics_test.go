package parquet_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"unicode/utf8"

	pq "github.com/parquet-go/parquet-go"
	footer "github.com/parquet-go/parquet-go/format"
)

// Readers skip pages by an output's page indexes, so these must obey the format's rules.
func TestPageIndexesBoundTheirPages(t *testing.T) {
	const rows = 150_000 // Enough for whole pages of nulls.
	binaryOf := func(kind pq.Kind, prefix string, size int) func(int) pq.Value {
		return func(i int) pq.Value {
			return kind.Value(binary.BigEndian.AppendUint64([]byte(prefix), uint64(i)<<40)[:size])
		}
	}
	const high = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"
	columns := map[string]struct {
		node  pq.Node
		value func(i int) pq.Value
	}{
		"bool":    {pq.Leaf(pq.BooleanType), func(i int) pq.Value { return pq.BooleanValue(i > 0) }},
		"int32":   {pq.Int(32), func(i int) pq.Value { return pq.Int32Value(int32(i)) }},
		"uint32":  {pq.Uint(32), func(i int) pq.Value { return pq.Int32Value(int32(i)) }},
		"int64":   {pq.Int(64), func(i int) pq.Value { return pq.Int64Value(int64(i)) }},
		"uint64":  {pq.Uint(64), func(i int) pq.Value { return pq.Int64Value(int64(i)) }},
		"float":   {pq.Leaf(pq.FloatType), func(i int) pq.Value { return pq.FloatValue(float32(i)) }},
		"double":  {pq.Leaf(pq.DoubleType), func(i int) pq.Value { return pq.DoubleValue(float64(i)) }},
		"zeros":   {pq.Leaf(pq.DoubleType), func(i int) pq.Value { return pq.DoubleValue(math.Copysign(0, float64(i%3-1))) }},
		"bytes":   {pq.Leaf(pq.ByteArrayType), binaryOf(pq.ByteArray, "", 3)},
		"empty":   {pq.Leaf(pq.ByteArrayType), func(i int) pq.Value { return pq.ByteArrayValue([]byte("a")[:i&1]) }},
		"long":    {pq.Leaf(pq.ByteArrayType), binaryOf(pq.ByteArray, high, 21)},
		"carry":   {pq.Leaf(pq.ByteArrayType), binaryOf(pq.ByteArray, "a"+high, 22)},
		"text":    {pq.String(), func(i int) pq.Value { return pq.ValueOf("aéééééééééé" + string(rune('a'+i&7))) }},
		"fixed":   {pq.Leaf(pq.FixedLenByteArrayType(3)), binaryOf(pq.FixedLenByteArray, "", 3)},
		"fixed16": {pq.Leaf(pq.FixedLenByteArrayType(16)), binaryOf(pq.FixedLenByteArray, "0123456789", 16)},
		"fixed20": {pq.Leaf(pq.FixedLenByteArrayType(20)), binaryOf(pq.FixedLenByteArray, "0123456789abcdefg", 20)},
		"decimal": {pq.Decimal(2, 9, pq.FixedLenByteArrayType(4)), binaryOf(pq.FixedLenByteArray, "", 4)},
	}
	shapes := map[string]func(row int) (i int, null bool){
		"rising":      func(row int) (int, bool) { return row - rows/2, false },
		"mixed":       func(row int) (int, bool) { return row*7919%rows - rows/2, row%9 == 0 },
		"nulls first": func(row int) (int, bool) { return -row, row < rows/2 },
	}
	for name, column := range columns {
		for shape, at := range shapes {
			t.Run(name+"/"+shape, func(t *testing.T) {
				t.Parallel()
				var input bytes.Buffer
				w := pq.NewWriter(&input, pq.NewSchema("", pq.Group{"id": pq.Int(64), "v": pq.Optional(column.node)}))
				for row := range rows {
					v := pq.NullValue().Level(0, 0, 1)
					if i, null := at(row); !null {
						v = column.value(i).Level(0, 1, 1)
					}
					if _, err := w.WriteRows([]pq.Row{{pq.Int64Value(int64(row)).Level(0, 0, 0), v}}); err != nil {
						t.Fatal(err)
					}
				}
				if err := w.Close(); err != nil {
					t.Fatal(err)
				}
				tb := newTable("id")
				tb.mustIngest(t, input.Bytes())
				output := tb.merge(t, 1)[0]
				f, err := pq.OpenFile(bytes.NewReader(output), int64(len(output)))
				if err != nil {
					t.Fatal(err)
				}
				checkIndex(t, f, column.node.Type())
			})
		}
	}
}

func checkIndex(t *testing.T, f *pq.File, kind pq.Type) {
	chunk := f.Metadata().RowGroups[0].Columns[1]
	index, offsets, stats := f.ColumnIndexes()[1], f.OffsetIndexes()[1], chunk.MetaData.Statistics
	if n := len(offsets.PageLocations); len(index.NullPages) != n || len(index.MinValues) != n || len(index.MaxValues) != n {
		t.Fatalf("%d pages have %d flags, %d minimums and %d maximums", n, len(index.NullPages), len(index.MinValues), len(index.MaxValues))
	}
	value := kind.Kind().Value
	pages := f.RowGroups()[0].ColumnChunks()[1].Pages()
	defer pages.Close()
	var mins, maxes []pq.Value
	var row int64
	for i, location := range offsets.PageLocations {
		page, err := pages.ReadPage()
		if err != nil {
			t.Fatal(err)
		}
		values := make([]pq.Value, page.NumValues())
		if _, err := page.Values().ReadValues(values); err != nil && !errors.Is(err, io.EOF) {
			t.Fatal(err)
		}
		values = slices.DeleteFunc(values, pq.Value.IsNull)
		if location.FirstRowIndex != row || index.NullPages[i] != (len(values) == 0) || index.NullCounts[i] != page.NumNulls() {
			t.Fatalf("page %d has the wrong first row or nulls", i)
		}
		if row += page.NumRows(); len(values) == 0 {
			continue
		}
		low, high := slices.MinFunc(values, kind.Compare), slices.MaxFunc(values, kind.Compare)
		mins, maxes = append(mins, value(index.MinValues[i])), append(maxes, value(index.MaxValues[i]))
		for _, bounds := range [][2][]byte{{index.MinValues[i], index.MaxValues[i]}, {stats.MinValue, stats.MaxValue}} {
			if kind.String() == "STRING" && !utf8.Valid(slices.Concat(bounds[:]...)) {
				t.Fatalf("the bounds %q are not text", bounds)
			}
			if kind.Kind() == pq.FixedLenByteArray && len(bounds[0])+len(bounds[1]) != 2*kind.Length() {
				t.Fatalf("the bounds %x are not of the column's length", bounds)
			}
			if kind.Compare(value(bounds[0]), low) > 0 || kind.Compare(value(bounds[1]), high) < 0 {
				t.Fatalf("page %d goes from %x to %x, and is bounded by %x", i, low.Bytes(), high.Bytes(), bounds)
			}
		}
	}
	if index.BoundaryOrder == footer.Descending {
		slices.Reverse(mins)
		slices.Reverse(maxes)
	}
	if index.BoundaryOrder != footer.Unordered && (!slices.IsSortedFunc(mins, kind.Compare) || !slices.IsSortedFunc(maxes, kind.Compare)) {
		t.Errorf("the pages are not %v", index.BoundaryOrder)
	}
}
