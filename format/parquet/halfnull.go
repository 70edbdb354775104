package parquet

import (
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// iceberg-go 0.7 takes a chunk of which exactly half is null for all null, and skips it. So in a published table such a chunk has
// no statistics. parquet-go's footer always has them. These types have the fields that an output sets, and can do without.

type sparseFooter struct {
	Version      int32                `thrift:"1,required"`
	Schema       []element            `thrift:"2,required"`
	NumRows      int64                `thrift:"3,required"`
	RowGroups    []sparseGroup        `thrift:"4,required"`
	KeyValues    []footer.KeyValue    `thrift:"5,optional"`
	CreatedBy    string               `thrift:"6,optional"`
	ColumnOrders []footer.ColumnOrder `thrift:"7,optional"`
}

type sparseGroup struct {
	Columns             []sparseChunk          `thrift:"1,required"`
	TotalByteSize       int64                  `thrift:"2,required"`
	NumRows             int64                  `thrift:"3,required"`
	SortingColumns      []footer.SortingColumn `thrift:"4,optional"`
	FileOffset          int64                  `thrift:"5,optional"`
	TotalCompressedSize int64                  `thrift:"6,optional"`
}

type sparseChunk struct {
	FileOffset int64 `thrift:"2,required"`
	MetaData   struct {
		Type                  footer.Type                `thrift:"1,required"`
		Encoding              []footer.Encoding          `thrift:"2,required"`
		PathInSchema          []string                   `thrift:"3,required"`
		Codec                 footer.CompressionCodec    `thrift:"4,required"`
		NumValues             int64                      `thrift:"5,required"`
		TotalUncompressedSize int64                      `thrift:"6,required"`
		TotalCompressedSize   int64                      `thrift:"7,required"`
		DataPageOffset        int64                      `thrift:"9,required"`
		DictionaryPageOffset  int64                      `thrift:"11,optional"`
		Statistics            *footer.Statistics         `thrift:"12,optional"`
		EncodingStats         []footer.PageEncodingStats `thrift:"13,optional"`
		BloomFilterOffset     int64                      `thrift:"14,optional"`
		BloomFilterLength     int32                      `thrift:"15,optional"`
	} `thrift:"3,optional"`
	OffsetIndexOffset int64 `thrift:"4,optional"`
	OffsetIndexLength int32 `thrift:"5,optional"`
	ColumnIndexOffset int64 `thrift:"6,optional"`
	ColumnIndexLength int32 `thrift:"7,optional"`
}

// ErrHalfNull is the cause of an error of [CheckPublished] if the file has no other fault.
var ErrHalfNull = unfit("a row group's statistics say that half of it is null, so iceberg-go 0.7 would skip it")

func (in *input) checkHalfNulls() error {
	for group := range in.groups {
		for _, leaf := range in.leaves {
			if chunk := in.chunk(group, leaf); chunk.NumValues > 0 && 2*chunk.Statistics.NullCount == chunk.NumValues {
				return fmt.Errorf("column %q: %w", leaf.path, ErrHalfNull)
			}
		}
	}
	return nil
}

// withoutHalfNullStatistics takes an output's encoded footer.
func withoutHalfNullStatistics(encoded []byte) ([]byte, error) {
	var metadata sparseFooter
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), encoded, &metadata); err != nil {
		return nil, err
	}
	changed := false
	for _, group := range metadata.RowGroups {
		for i := range group.Columns {
			if chunk := &group.Columns[i].MetaData; chunk.Statistics != nil && 2*chunk.Statistics.NullCount == chunk.NumValues {
				chunk.Statistics, changed = nil, true
			}
		}
	}
	if !changed {
		return encoded, nil
	}
	return column.Marshal(&metadata)
}
