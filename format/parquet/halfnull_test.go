package parquet_test

import (
	"bytes"
	"reflect"
	"testing"

	parquetgo "github.com/parquet-go/parquet-go"
	footer "github.com/parquet-go/parquet-go/format"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAPublishedFooterLacksOnlyTheStatisticsOfHalfNullChunks(t *testing.T) {
	type row struct {
		K int64  `parquet:"k"`
		V *int64 `parquet:"v,optional"`
	}
	var footers []*footer.FileMetaData
	for _, published := range []*tampv1.Iceberg{nil, {}} {
		tb := newTable()
		tb.spec.FormatOptions = `{"sort_by":["k"]}`
		tb.mustIngest(t, fileOf(t, row{1, new(int64(5))}, row{2, nil}))
		tb.spec.Iceberg = published
		data := tb.merge(t, 1)[0]
		file, err := parquetgo.OpenFile(bytes.NewReader(data), int64(len(data)))
		if err != nil {
			t.Fatal(err)
		}
		footers = append(footers, file.Metadata())
	}
	footers[0].RowGroups[0].Columns[1].MetaData.Statistics = footer.Statistics{}
	if !reflect.DeepEqual(footers[0], footers[1]) {
		t.Errorf("got\n%+v\nwant\n%+v", footers[1], footers[0])
	}
}
