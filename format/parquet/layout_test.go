package parquet_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	footer "github.com/parquet-go/parquet-go/format"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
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
