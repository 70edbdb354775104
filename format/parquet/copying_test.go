package parquet_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type stretchRow struct {
	K     int64    `parquet:"k"`
	A     int64    `parquet:"a"`
	B     int64    `parquet:"b"`
	Host  *string  `parquet:"host,optional,dict"`
	Level *float64 `parquet:"level,optional"`
	Tags  []string `parquet:"tags,list"`
}

func readingAt(random *rand.Rand, k int64) stretchRow {
	r := stretchRow{K: k, A: random.Int64(), B: random.Int64(), Tags: slices.Repeat([]string{fmt.Sprint(k % 7)}, random.IntN(3))}
	if random.IntN(5) > 0 {
		r.Host, r.Level = new(fmt.Sprint("host", random.IntN(20))), new(random.NormFloat64())
	}
	return r
}

func readings(random *rand.Rand, from, to int64) (rows []stretchRow) {
	for k := from; k < to; k++ {
		rows = append(rows, readingAt(random, k))
	}
	return rows
}

// The three kinds of input: with notes, with only a seal as Python writes them, and with neither.
const (
	noted = iota
	sealed
	imported
)

func (tb *table) add(t fataler, kind int, rows []stretchRow, groupRows int64, options ...pq.WriterOption) {
	t.Helper()
	data := fileWith(t, rows, append(options, pq.MaxRowsPerRowGroup(groupRows), pq.DataPageVersion(1), pq.PageBufferSize(256), pq.DefaultEncoding(&pq.Plain))...)
	switch kind {
	case noted:
		if err := tb.put(data); err != nil {
			t.Fatalf("%v", err)
		}
	case sealed:
		tb.mustIngest(t, parquet.Sealed(data))
		tb.runs[len(tb.runs)-1].Files[0].ColumnDigest = nil
	default:
		tb.mustIngest(t, data)
	}
}

func withGroupsOf(tb *table, size uint64) *table {
	tb.spec.Policy.Layout = &tampv1.Layout{BlockBytes: &size}
	return tb
}

// risingTable gives each run the next stretch of keys, and some late rows. It returns the rows that a merge of them all must have.
func risingTable(t *rapid.T) (tb *table, want []stretchRow) {
	random, newestWins := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), rapid.Bool().Draw(t, "newestWins")
	if tb = newTable("k"); newestWins {
		tb = newestWinsTable("")
	}
	withGroupsOf(tb, 3000)
	var next int64
	for range rapid.IntRange(1, 5).Draw(t, "runs") {
		var rows []stretchRow
		for range rapid.IntRange(0, 3).Draw(t, "late") {
			rows = append(rows, readingAt(random, random.Int64N(next+1)))
		}
		for range 1 + random.IntN(400) {
			rows, next = append(rows, readingAt(random, next)), next+int64(min(random.IntN(4), 1))
		}
		slices.SortStableFunc(rows, byK)
		if newestWins {
			rows = slices.CompactFunc(rows, func(a, b stretchRow) bool { return a.K == b.K })
		}
		tb.add(t, rapid.IntRange(noted, imported).Draw(t, "kind"), rows, 50)
		want = append(want, rows...)
	}
	if slices.SortStableFunc(want, byK); newestWins {
		slices.Reverse(want)
		want = slices.CompactFunc(want, func(a, b stretchRow) bool { return a.K == b.K })
		slices.Reverse(want)
	}
	return tb, want
}

func byK(a, b stretchRow) int { return cmp.Compare(a.K, b.K) }

func keyOfK(k int64) []byte {
	return []byte{0, 0x80, 0, 0, 0, byte(k >> 24), byte(k >> 16), byte(k >> 8), byte(k)}
}

func TestCopyingGivesTheRowsOfAStableSort(t *testing.T) {
	var withNotes, withoutNotes int
	defer parquet.CopyEveryGroup()()
	defer parquet.CountCopies(&withNotes, &withoutNotes)()
	rapid.Check(t, func(t *rapid.T) {
		tb, want := risingTable(t)
		var outputs [][]byte
		for _, runs := range []int{min(2, len(tb.runs)), max(len(tb.runs)-1, 1)} {
			tb.spec.Policy.TargetFileBytes, tb.cuts = rapid.SampledFrom([]uint64{12_000, 1 << 20}).Draw(t, "target"), nil
			for _, k := range slices.Sorted(slices.Values(rapid.SliceOfN(rapid.Int64Range(0, 900), 0, 2).Draw(t, "cuts"))) {
				tb.cuts = append(tb.cuts, keyOfK(k))
			}
			outputs = tb.merge(t, runs)
			checkBoundaries(t, tb.runs[0].Files, tb.cuts)
		}
		if got := rowsOf[stretchRow](t, outputs...); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %d rows and want %d, or they differ", len(got), len(want))
		}
	})
	if withNotes < 100 || withoutNotes < 50 {
		t.Errorf("only %d row groups with notes were copied, and %d without", withNotes, withoutNotes)
	}
}

func twoStretches(t *testing.T, kind int, options ...pq.WriterOption) *table {
	t.Cleanup(parquet.CopyEveryGroup())
	tb, random := withGroupsOf(newTable("k"), 8000), rand.New(rand.NewPCG(1, 2))
	tb.add(t, kind, readings(random, 0, 1000), 200, options...)
	tb.add(t, kind, readings(random, 1000, 2000), 200, options...)
	return tb
}

func openOutput(t *testing.T, data []byte) *pq.File {
	t.Helper()
	f, err := pq.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestACopiedRowGroupKeepsItsStatisticsIndexesAndFilters(t *testing.T) {
	var copies int
	defer parquet.CountCopies(&copies, new(int))()
	tb := twoStretches(t, noted, pq.BloomFilters(pq.SplitBlockFilter(10, "a")))
	input := openOutput(t, tb.store.Object(tb.runs[0].Files[0].Path))
	data := tb.merge(t, 2)[0]
	output := openOutput(t, data)
	if copies < 6 || !reflect.DeepEqual(output.ColumnIndexes()[:12], input.ColumnIndexes()[:12]) {
		t.Fatalf("%d row groups were copied, or the first two have other column indexes", copies)
	}
	for i, chunk := range output.Metadata().RowGroups[1].Columns {
		if want := input.Metadata().RowGroups[1].Columns[i].MetaData.Statistics; !reflect.DeepEqual(chunk.MetaData.Statistics, want) {
			t.Errorf("column %d has the statistics %v, and had %v", i, chunk.MetaData.Statistics, want)
		}
	}
	rows := rowsOf[stretchRow](t, data)
	for _, group := range output.RowGroups() {
		if has, err := group.ColumnChunks()[1].BloomFilter().Check(pq.Int64Value(rows[0].A)); !has || err != nil {
			t.Errorf("the filter lacks the value of row %d: %v", rows[0].K, err)
		}
		rows = rows[group.NumRows():]
	}
}

func TestAnotherWritersPagesGetStatisticsFromTheirValues(t *testing.T) {
	var copies int
	defer parquet.CountCopies(new(int), &copies)()
	defer parquet.CopyEveryGroup()()
	for _, hasNaN := range []bool{false, true} {
		tb, rows := withGroupsOf(newTable("k"), 40_000), readings(rand.New(rand.NewPCG(1, 2)), 0, 1000)
		if hasNaN {
			rows[500].Level = new(math.NaN())
		}
		tb.add(t, sealed, rows, 1000)
		f := openOutput(t, tb.merge(t, 1)[0])
		checkIndex(t, f, pq.Int64Type)
		if level := f.Metadata().RowGroups[0].Columns[4]; (level.ColumnIndexOffset == 0) != hasNaN || (level.MetaData.Statistics.MaxValue == nil) != hasNaN {
			t.Errorf("with a NaN %v, the floats are described as %v", hasNaN, level)
		}
	}
	if copies != 2 {
		t.Errorf("%d row groups were copied", copies)
	}
}

func TestSmallRowGroupsGrow(t *testing.T) {
	tb, random := newTable("k"), rand.New(rand.NewPCG(1, 2))
	for run := range int64(4) {
		tb.add(t, noted, readings(random, run*5000, (run+1)*5000), 5000)
	}
	if groups := len(openOutput(t, tb.merge(t, 4)[0]).RowGroups()); groups != 1 {
		t.Errorf("four files of 150 kB became %d row groups", groups)
	}
}

func TestNothingIsCopiedThatAChangeMayTouch(t *testing.T) {
	type wider struct {
		K    int64    `parquet:"k"`
		A    int64    `parquet:"a"`
		B    int64    `parquet:"b"`
		Tags []string `parquet:"tags,list"`
		C    *int32   `parquet:"c,optional"`
	}
	for name, change := range map[string]func(*table){
		"a deletion":        func(tb *table) { tb.deleteRows(t, "k = 1999", "", "") },
		"a new column":      func(tb *table) { tb.mustIngest(t, fileOf(t, wider{K: 5000, C: new(int32(1))})) },
		"a new compression": func(tb *table) { tb.spec.Policy.Layout.Compression = tampv1.Compression_COMPRESSION_ZSTD },
		"a new level":       func(tb *table) { tb.spec.Policy.Layout.CompressionLevel = new(uint32(9)) },
		"larger row groups": func(tb *table) { withGroupsOf(tb, 1<<20) },
	} {
		var copies int
		restore := parquet.CountCopies(&copies, &copies)
		tb := twoStretches(t, noted)
		tb.runs[0].Position, tb.runs[1].Position = 1, 2
		change(tb)
		tb.merge(t, len(tb.runs))
		if restore(); copies > 0 {
			t.Errorf("after %s, %d row groups were copied", name, copies)
		}
	}
}

func TestARowGroupThatIsCopiedWronglyFailsTheJobAndBlamesNoInput(t *testing.T) {
	for bug := range parquet.CopyingBugs {
		for _, kind := range []int{noted, sealed} {
			tb := twoStretches(t, kind)
			if _, err := tb.tryMerge(tb.runs); err != nil { // Later jobs are seldom read back.
				t.Fatal(err)
			}
			restore := parquet.Plant(bug)
			_, err := tb.tryMerge(tb.runs)
			restore()
			if _, bad := errors.AsType[*worker.BadInputError](err); bad || err == nil || !strings.Contains(err.Error(), "that were copied into it") {
				t.Errorf("if %s, a merge of kind %d gives %v", bug, kind, err)
			}
		}
	}
}

func TestDamageIsNotCopiedEvenFromAFileWithNoChecksum(t *testing.T) {
	for _, kind := range []int{noted, sealed} {
		tb := twoStretches(t, kind, pq.BloomFilters(slices.Repeat([]pq.BloomFilterColumn{pq.SplitBlockFilter(10, "a")}, 1-kind)...))
		file := tb.runs[1].Files[0]
		sound, groups := tb.store.Object(file.Path), openOutput(t, tb.store.Object(file.Path)).Metadata().RowGroups
		chunk := groups[1].Columns[1].MetaData
		places := []int64{chunk.DataPageOffset + 3, chunk.DataPageOffset + chunk.TotalCompressedSize - 5}
		if kind == noted {
			places = append(places, chunk.BloomFilterOffset+40)
		}
		for _, at := range places {
			damaged := bytes.Clone(sound)
			damaged[at] ^= 4
			tb.store.SetObject(file.Path, damaged)
			file.Checksum = nil
			_, err := tb.tryMerge(tb.runs)
			if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != file.Path {
				t.Errorf("with damage at %d of kind %d: %v", at, kind, err)
			}
		}
	}
}

func TestAFileWithFalseNotesIsNamed(t *testing.T) {
	for _, overlaps := range []bool{false, true} {
		tb := twoStretches(t, noted)
		if overlaps {
			tb.add(t, imported, readings(rand.New(rand.NewPCG(3, 4)), 1000, 2000), 1000)
		}
		// The first row group that is copied is always read back.
		file := tb.runs[map[bool]int{true: 1}[overlaps]].Files[0]
		tb.store.SetObject(file.Path, parquet.WithFalseNotes(tb.store.Object(file.Path)))
		file.Checksum = nil
		parquet.ForgetAudits()
		_, err := tb.tryMerge(tb.runs)
		if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != file.Path {
			t.Errorf("if another file overlaps it is %v, and the merge gives %v", overlaps, err)
		}
	}
}

func TestAnUnsortedFileIsNamedThoughItIsSealed(t *testing.T) {
	for _, swap := range [][2]int{{300, 301}, {199, 200}} {
		tb, rows := twoStretches(t, sealed), readings(rand.New(rand.NewPCG(1, 2)), 1000, 2000)
		rows[swap[0]], rows[swap[1]] = rows[swap[1]], rows[swap[0]]
		file := tb.runs[1].Files[0]
		data := parquet.Sealed(fileWith(t, rows, pq.MaxRowsPerRowGroup(200), pq.DataPageVersion(1), pq.DefaultEncoding(&pq.Plain)))
		file.Bytes, file.Checksum = uint64(len(data)), nil
		tb.store.SetObject(file.Path, data)
		if _, err := tb.tryMerge(tb.runs); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("not sorted: row %d ", swap[1]+1)) {
			t.Errorf("with rows %v swapped: %v", swap, err)
		}
	}
}

// bodiesOf returns the stored pages of one column, without their headers' worth of bytes.
func bodiesOf(t *testing.T, data []byte, column int) (bodies []string) {
	f := openOutput(t, data)
	for group := range f.RowGroups() {
		for _, page := range f.OffsetIndexes()[group*len(f.Schema().Columns())+column].PageLocations {
			bodies = append(bodies, string(data[page.Offset+64:page.Offset+int64(page.CompressedPageSize)]))
		}
	}
	return bodies
}

func TestALateRowCostsOnePageOfPlainNumbers(t *testing.T) {
	t.Parallel()
	type gauge struct {
		K int64   `parquet:"k,timestamp(millisecond)"`
		V float64 `parquet:"v"`
	}
	random, want := rand.New(rand.NewPCG(1, 2)), make([]gauge, 100_000)
	for i := range want {
		want[i] = gauge{int64(2 * i), float64(random.IntN(1 << 20))}
	}
	// A merge would compress the pages otherwise than this level does, so only one that is reused can be the same.
	tb := newTable("k")
	tb.spec.Policy.Layout = &tampv1.Layout{Compression: tampv1.Compression_COMPRESSION_ZSTD, CompressionLevel: new(uint32(19))}
	late := []gauge{{50_001, -1}, {120_001, -2}}
	if err := errors.Join(tb.put(fileWith(t, want)), tb.put(fileWith(t, late))); err != nil {
		t.Fatal(err)
	}
	tb.spec.Policy.Layout = nil
	before := bodiesOf(t, tb.store.Object(tb.runs[0].Files[0].Path), 1)
	output := tb.merge(t, 2)[0]
	after := bodiesOf(t, output, 1)
	// The first page also decides the encoding.
	if lost := slices.DeleteFunc(slices.Clone(before), func(body string) bool { return slices.Contains(after, body) }); len(lost) > 3 || len(before) < 20 || len(after) > len(before)+1 {
		t.Errorf("%d of %d pages were compressed again, and there are now %d", len(lost), len(before), len(after))
	}
	want = slices.Insert(slices.Insert(want, 60_001, late[1]), 25_001, late[0])
	if !slices.Equal(rowsOf[gauge](t, output), want) {
		t.Error("the rows differ")
	}
}

func TestSeriesThatComeRoundAtEachTimeTakeLittleRoom(t *testing.T) {
	t.Parallel()
	type sample struct {
		K      int64  `parquet:"k"`
		Series string `parquet:"series,dict"`
	}
	rows := make([]sample, 200_000)
	for i := range rows {
		rows[i] = sample{int64(i / 5001), fmt.Sprintf("%05d", i%5001)}
	}
	tb := newTable("k", "series")
	tb.mustIngest(t, fileWith(t, rows, pq.Compression(&pq.Zstd)))
	if output := tb.merge(t, 1)[0]; len(output) > len(rows)/2 || !slices.Equal(rowsOf[sample](t, output), rows) {
		t.Errorf("the rows differ, or take %d bytes", len(output))
	}
}

func TestAFileWithNotesIsNotMergedInACellThatSomeOfItsRowsAreNotOf(t *testing.T) {
	defer parquet.CopyEveryGroup()()
	type timed struct {
		K int64 `parquet:"k,timestamp(millisecond)"`
	}
	for last, fits := range map[int64]bool{59_999: true, 60_000: false} {
		tb := newTable("k")
		if err := tb.put(fileOf(t, timed{0}, timed{5}, timed{last})); err != nil {
			t.Fatal(err)
		}
		tb.spec.FormatOptions = strings.Replace(tb.spec.FormatOptions, "{", `{"window_by":"k","window_seconds":60,`, 1)
		if _, err := tb.tryMerge(tb.runs); (err == nil) != fits || !fits && !strings.Contains(err.Error(), "window 60") {
			t.Errorf("with a row at %d ms: %v", last, err)
		}
	}
}
