package parquet_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	footer "github.com/parquet-go/parquet-go/format"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type loggedLine struct {
	K       int64  `parquet:"k"`
	Message string `parquet:"message,plain"`
}

// logsTable has three files whose rows alternate. It returns their size too.
func logsTable(t *testing.T, options ...pq.WriterOption) (tb *table, size int) {
	random, templates := rand.New(rand.NewPCG(1, 2)), make([]string, 300)
	for i := range templates {
		for range 8 {
			templates[i] += fmt.Sprintf("%x ", random.IntN(500)*7919)
		}
	}
	tb = newTable("k")
	for file := range 3 {
		rows := make([]loggedLine, 10_000)
		for i := range rows {
			rows[i] = loggedLine{int64(3*i + file), strings.Join([]string{templates[random.IntN(300)], fmt.Sprint(random.IntN(100)), templates[random.IntN(20)]}, "=")}
		}
		data := fileWith(t, rows, options...)
		tb.mustIngest(t, data)
		size += len(data)
	}
	return tb, size
}

func TestAMergeDoesNotUndoHardCompression(t *testing.T) {
	t.Parallel()
	tb, size := logsTable(t, pq.Compression(&zstd.Codec{Level: zstd.SpeedBestCompression}), pq.PageBufferSize(1<<20))
	if output := tb.merge(t, 3)[0]; len(output) > size*11/10 {
		t.Errorf("%d bytes became %d", size, len(output))
	}
}

func TestALookupReadsAboutAsMuchOfTheOutputAsOfTheInputs(t *testing.T) {
	t.Parallel()
	tb, size := logsTable(t, pq.MaxRowsPerRowGroup(1000))
	groups := openOutput(t, tb.merge(t, 3)[0]).Metadata().RowGroups
	if len(groups) < 2 || groups[0].TotalCompressedSize < 2<<20 || groups[0].TotalCompressedSize > 3<<20 {
		t.Errorf("%d bytes in small row groups became %d groups, the first of %d bytes", size, len(groups), groups[0].TotalCompressedSize)
	}
}

func TestMergesAndWritersFollowATablesLayout(t *testing.T) {
	t.Parallel()
	sizes := map[uint32]int{}
	for _, level := range []uint32{1, 19} {
		tb, _ := logsTable(t, pq.Compression(&pq.Snappy))
		tb.spec.Policy.Layout = &tampv1.Layout{Compression: tampv1.Compression_COMPRESSION_ZSTD, CompressionLevel: &level, BlockBytes: new(uint64(100_000))}
		if err := tb.put(tb.store.Object(tb.runs[0].Files[0].Path)); err != nil {
			t.Fatal(err)
		}
		for _, data := range [][]byte{tb.store.Object(tb.runs[3].Files[0].Path), tb.merge(t, 3)[0]} {
			sizes[level] += len(data)
			for _, group := range openOutput(t, data).Metadata().RowGroups {
				if group.Columns[1].MetaData.Codec != footer.Zstd || group.TotalCompressedSize > 200_000 {
					t.Errorf("a row group has %d bytes of %v", group.TotalCompressedSize, group.Columns[1].MetaData.Codec)
				}
			}
		}
	}
	if sizes[19] > sizes[1]*9/10 {
		t.Errorf("by level, the sizes are %v", sizes)
	}
}

// Each input repeats 300 KB of texts of its own, so in the output a repeat lies 1.8 MB back.
func TestRepeatsThatAMergeMovesFarApartAreStillFound(t *testing.T) {
	t.Parallel()
	const files = 6
	tb, random, size := newTable("k"), rand.New(rand.NewPCG(1, 2)), 0
	var want []loggedLine
	for file := range files {
		texts, rows := make([]string, 300), make([]loggedLine, 2500)
		for i := range texts {
			for len(texts[i]) < 1000 {
				texts[i] += fmt.Sprintf("%x ", random.Uint32())
			}
		}
		for i := range rows {
			rows[i] = loggedLine{int64(files*i + file), fmt.Sprint(i, texts[i%len(texts)])}
		}
		data := fileWith(t, rows, pq.Compression(&zstd.Codec{Level: zstd.SpeedDefault}), pq.PageBufferSize(1<<20))
		tb.mustIngest(t, data)
		size, want = size+len(data), append(want, rows...)
	}
	slices.SortFunc(want, func(a, b loggedLine) int { return int(a.K - b.K) })
	if output := tb.merge(t, files)[0]; len(output) > size*3/2 || !slices.Equal(rowsOf[loggedLine](t, output), want) {
		t.Errorf("%d bytes became %d, or the rows differ", size, len(output))
	}
}

func TestSmallRowGroupsOfManyColumnsStayWithinAWorkersMemory(t *testing.T) {
	const columns, budget = 100, 96 << 20
	fields := []reflect.StructField{{Name: "K", Type: reflect.TypeFor[int64](), Tag: `parquet:"k"`}}
	for i := range columns {
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("C", i), Type: reflect.TypeFor[float64]()})
	}
	tb, random, row := newTable("k"), rand.New(rand.NewPCG(1, 2)), reflect.New(reflect.StructOf(fields))
	for file := range 2 {
		var data bytes.Buffer
		w := pq.NewWriter(&data, pq.SchemaOf(row.Interface()))
		for i := range 15_000 {
			row.Elem().Field(0).SetInt(int64(2*i + file))
			for c := range columns {
				row.Elem().Field(1 + c).SetFloat(random.Float64())
			}
			_ = w.Write(row.Interface()) // Close fails too.
		}
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		tb.mustIngest(t, data.Bytes())
	}
	tb.spec.Policy.Layout, tb.budget = &tampv1.Layout{BlockBytes: new(uint64(32 << 10))}, new(worker.NewBudget(budget))
	result, err := tb.tryMerge(tb.runs)
	if err != nil {
		t.Fatal(err)
	}
	// A chunk was seen to take nearly 3,000 bytes of memory until its file is uploaded.
	if groups := len(openOutput(t, tb.store.Object(result.Files[0].Path)).Metadata().RowGroups); groups*columns*3000 > budget/2 || groups < 20 {
		t.Errorf("the output has %d row groups", groups)
	}
}
