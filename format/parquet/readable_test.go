package parquet_test

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	footer "github.com/parquet-go/parquet-go/format"
)

func TestWhatAnOlderMergeIntroducedIsNamedAndRemoved(t *testing.T) {
	type row struct {
		K     int64   `parquet:"k,delta"`
		Ratio float64 `parquet:"ratio"`
		ID    []byte  `parquet:"id"`
	}
	for name, odd := range map[string]row{"ratio": {Ratio: math.NaN()}, "id": {ID: []byte{1, 0xff}}} {
		tb := newTable("k")
		tb.mustIngest(t, fileWith(t, []row{odd}, pq.CreatedBy("tamp", "1.0.0", "columns"), pq.BloomFilters(pq.SplitBlockFilter(10, name))))
		if err := tb.scanStrictly(t); err == nil || !strings.Contains(err.Error(), "Bloom filter") {
			t.Errorf("%s: a strict scan gave %v", name, err)
		}
		data := tb.merge(t, 1)[0]
		file, err := pq.OpenFile(bytes.NewReader(data), int64(len(data)))
		if err != nil {
			t.Fatal(err)
		}
		for _, chunk := range file.Metadata().RowGroups[0].Columns {
			if m := chunk.MetaData; m.BloomFilterOffset > 0 || slices.Contains(m.Encoding, footer.DeltaBinaryPacked) {
				t.Errorf("%s: column %v has %v, and a filter at %d", name, m.PathInSchema, m.Encoding, m.BloomFilterOffset)
			}
		}
	}
}
