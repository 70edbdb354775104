package parquet_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/worker"
)

type numbers[I, U, F any] struct {
	K int64 `parquet:"k"`
	I I     `parquet:"i"`
	U U     `parquet:"u"`
	F F     `parquet:"f"`
}

type (
	narrow = numbers[int32, uint32, float32]
	wide   = numbers[int64, int64, float64]
)

func (tb *table) mustPut(t fataler, files ...[]byte) {
	t.Helper()
	for _, data := range files {
		if err := tb.put(data); err != nil {
			t.Fatalf("%v", err)
		}
	}
}

func (tb *table) drop(t *testing.T, names ...string) {
	s, err := columns.Load(tb.spec)
	if err == nil {
		s, err = s.Drop(names)
	}
	if err != nil {
		t.Fatal(err)
	}
	tb.spec.FormatOptions, tb.spec.Schema = s.Texts()
}

func widenedTable(t *testing.T) *table {
	tb := newTable("k")
	tb.mustPut(t, fileOf(t, narrow{1, -1, math.MaxUint32, 0.1}, narrow{3, 2, 3, -4}), fileOf(t, wide{2, 1 << 40, -1, 1e40}))
	return tb
}

func TestWidenedColumnsKeepTheirValuesAndAccountForTheirDigests(t *testing.T) {
	t.Parallel()
	tb := widenedTable(t)
	before := tb.scan(t, format.KeyRange{})
	want := []wide{{1, -1, math.MaxUint32, float64(float32(0.1))}, {2, 1 << 40, -1, 1e40}, {3, 2, 3, -4}}
	if got := rowsOf[wide](t, tb.merge(t, 2)...); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
	if after := tb.scan(t, format.KeyRange{}); after != before {
		t.Errorf("a scan gave %s before the merge, and %s after", before, after)
	}
}

func TestAHalfFloatIsShownAlikeBeforeAndAfterAMergeWidensIt(t *testing.T) {
	t.Parallel()
	half := withFooter(t, fileOf(t, numbers[int32, int32, [2]byte]{K: 1, F: [2]byte{0x66, 0x2e}}), func(m *footer.FileMetaData) {
		m.Schema[4].LogicalType.Value = &footer.Float16Type{}
	})
	for want, wider := range map[string][]byte{
		`"f":0.099975586,`:     fileOf(t, numbers[int32, int32, float32]{K: 2}),
		`"f":0.0999755859375,`: fileOf(t, numbers[int32, int32, float64]{K: 2}),
	} {
		tb := newTable("k")
		tb.mustPut(t, half, wider)
		before := tb.scan(t, format.KeyRange{})
		tb.merge(t, 2)
		if after := tb.scan(t, format.KeyRange{}); after != before || !strings.Contains(before, want) {
			t.Errorf("a scan gave %s before the merge, and %s after", before, after)
		}
	}
}

func TestAMergeThatWidensStillChecksItsInputsAndItself(t *testing.T) {
	tb := widenedTable(t)
	tb.runs[1].Files[0].ColumnDigest = nil
	restore := parquet.Misalign("f")
	_, err := tb.tryMerge(tb.runs)
	if restore(); err == nil || !strings.Contains(err.Error(), "the merger is faulty") {
		t.Errorf("a column that is out of step gave %v", err)
	}
	*tb.runs[0].Files[0].ColumnDigest++
	_, err = tb.tryMerge(tb.runs)
	if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != tb.runs[0].Files[0].Path || errors.Is(err, worker.ErrUnfit) {
		t.Errorf("a wrong digest gave %v", err)
	}
}

// The catalog calls a replay invalid if it has another digest than its original.
func TestAFileThatIsPutAgainAfterItsTableWidenedHasNoOtherDigest(t *testing.T) {
	t.Parallel()
	tb, data := newTable("k"), fileOf(t, narrow{1, -1, math.MaxUint32, 0.1})
	tb.mustPut(t, data, fileOf(t, wide{}), data)
	if first, again := tb.runs[0].Files[0], tb.runs[2].Files[0]; again.ColumnDigest != nil && *again.ColumnDigest != first.GetColumnDigest() {
		t.Errorf("it was %v, and is %v", first, again)
	}
}

func TestADroppedColumnIsHiddenAndThenLeavesTheFiles(t *testing.T) {
	t.Parallel()
	tb, noted := newTable("k"), fileOf(t, withNote[point]{1, &point{Tags: []string{"secret"}}, 10})
	tb.mustPut(t, noted, fileOf(t, base{2, 20}))
	tb.drop(t, "note")
	before := tb.scan(t, format.KeyRange{})
	output := tb.merge(t, 2)[0]
	if after := tb.scan(t, format.KeyRange{}); after != before || strings.Contains(before, "note") || bytes.Contains(output, []byte("secret")) {
		t.Errorf("a scan gave %s before the merge, and %s after, or the file has the value", before, after)
	}
	if err := tb.put(noted); err == nil || !strings.Contains(err.Error(), `"note" was dropped`) {
		t.Errorf("a file that has it gave %v", err)
	}
}

func TestFilesWithOnlyTheOlderDigestAreWidenedToo(t *testing.T) {
	t.Parallel()
	data, digest, _ := digestedFile(t)
	tb := newTable("k")
	tb.mustIngest(t, data, data)
	for _, run := range tb.runs {
		run.Files[0].Digest, run.Files[0].ColumnDigest = &digest, nil
	}
	tb.drop(t, "points")
	result, err := tb.tryMerge(tb.runs)
	if err != nil || result.Drops.GetDigest() == 0 || result.Files[0].GetDigest()+result.Drops.GetDigest() != 2*digest {
		t.Errorf("got %v: %v", result, err)
	}
}

type repeatedTags struct {
	K    int64    `parquet:"k"`
	Tags []string `parquet:"tags"`
}

type listedTags struct {
	K    int64    `parquet:"k"`
	Tags []string `parquet:"tags,list"`
}

// twoLevels is as Spark writes a list in its legacy format, if the elements cannot be null.
func twoLevels(t *testing.T, rows ...repeatedTags) []byte { return inTwoLevels(t, fileOf(t, rows...)) }

// inTwoLevels takes a file whose second column is repeated.
func inTwoLevels(t *testing.T, file []byte) []byte {
	return withFooter(t, file, func(m *footer.FileMetaData) {
		list := footer.SchemaElement{
			Name: m.Schema[2].Name, RepetitionType: thrift.New(footer.Required), NumChildren: thrift.New[int32](1), ConvertedType: thrift.New(deprecated.List),
		}
		m.Schema[2].Name = "array"
		m.Schema = slices.Insert(m.Schema, 2, list)
	})
}

func TestEveryLayoutOfAListBecomesTheStandardOne(t *testing.T) {
	t.Parallel()
	want := []listedTags{{1, []string{"a", "b"}}, {2, []string{}}, {3, []string{"c"}}, {4, []string{"d", ""}}}
	files := [][]byte{twoLevels(t, repeatedTags(want[0]), repeatedTags(want[1])), fileOf(t, repeatedTags(want[2])), fileOf(t, want[3])}
	for name, store := range map[string]func(*table, fataler, ...[]byte){"put": (*table).mustPut, "import": (*table).mustIngest} {
		tb := newTable("k")
		store(tb, t, files...)
		if got := rowsOf[listedTags](t, tb.merge(t, 3)...); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestATableThatDeclaredAnOlderListKeepsItsTextForItsWriters(t *testing.T) {
	t.Parallel()
	const options = `{"sort_by":["k"],"columns":{"k":"INT64 NOT NULL","tags":"STRUCT/LIST<\"array\" BYTE_ARRAY/STRING REPEATED> NOT NULL"}}`
	tb := newTable("k")
	tb.spec.FormatOptions = options
	tb.mustIngest(t, twoLevels(t, repeatedTags{1, []string{"a"}}))
	tb.mustPut(t, fileOf(t, listedTags{2, []string{"b"}}))
	if got := rowsOf[listedTags](t, tb.merge(t, 2)...); len(got) != 2 || got[0].Tags[0] != "a" || tb.spec.FormatOptions != options {
		t.Errorf("got %v, and the options %s", got, tb.spec.FormatOptions)
	}
}

func fileOfColumns(t *testing.T, first, count int) []byte {
	group, row := pq.Group{"k": pq.Leaf(pq.Int64Type)}, map[string]any{"k": int64(first)}
	for i := first; i < first+count; i++ {
		name := fmt.Sprintf("label_release_%05d", i)
		group[name], row[name] = pq.Optional(pq.String()), name
	}
	return fileWith(t, []map[string]any{row}, pq.NewSchema("rows", group))
}

func TestAMergeWritesTheColumnsThatItsInputsLackUnlessTheyAreMany(t *testing.T) {
	t.Parallel()
	for others, want := range map[int]int{100: 103, columns.MaxColumns - 3: 3} {
		tb := newTable("k")
		tb.mustPut(t, fileOfColumns(t, 0, 1), fileOfColumns(t, 1, 1), fileOfColumns(t, 2, others))
		data := tb.merge(t, 2)[0]
		if file, err := pq.OpenFile(bytes.NewReader(data), int64(len(data))); err != nil || len(file.Schema().Fields()) != want {
			t.Errorf("beside %d other columns, the output does not have %d: %v", others, want, err)
		}
		if err := tb.put(fileOfColumns(t, 20_000, 1)); (err != nil) != (others > 100) || err != nil && !strings.Contains(err.Error(), "10001 columns") {
			t.Errorf("one more column than %d gave %v", others+3, err)
		}
	}
}

// Spark's legacy format has a "bag" for a list whose elements may be null, and otherwise repeats the element itself.
func TestSparksListsOfStructsKeepTheirFields(t *testing.T) {
	t.Parallel()
	type repeatedPoints struct {
		K      int64   `parquet:"k"`
		Points []point `parquet:"points"`
	}
	type listedPoints struct {
		K      int64   `parquet:"k"`
		Points []point `parquet:"points,list"`
	}
	want := []listedPoints{{1, []point{{new(int32(7)), []string{"a", "b"}}, {nil, []string{}}}}, {2, []point{}}, {3, []point{{nil, []string{"c"}}}}}
	bag := withFooter(t, fileOf(t, want[2]), func(m *footer.FileMetaData) { m.Schema[3].Name, m.Schema[4].Name = "bag", "array" })
	tb := newTable("k")
	tb.mustPut(t, inTwoLevels(t, fileOf(t, repeatedPoints(want[0]), repeatedPoints(want[1]))), bag)
	if got := rowsOf[listedPoints](t, tb.merge(t, 2)...); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}
