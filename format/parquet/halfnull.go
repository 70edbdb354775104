package parquet

import (
	"bytes"
	"fmt"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// Two kinds of sound statistics make an engine skip rows that pass its filter. iceberg-go 0.7 takes a chunk of which exactly half
// is null for all null. pyarrow takes the bounds -0 and +0 of a chunk of zeros for the constant -0, which "IN (0.0, 7.0)" does not
// match. So in a published table such chunks have no statistics.
//
// parquet-go's footer always has them. These types have the fields that an output sets, and can do without.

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

// ErrHalfNull is the cause of an error of [CheckPublished] if the file has no other fault than such statistics.
var ErrHalfNull = unfit("a row group's statistics say that half of it is null, or that all of it is zero, so some Iceberg engine would skip it")

// misleads reports whether a chunk's statistics are of either kind.
func misleads(stored footer.Type, values int64, statistics *footer.Statistics) bool {
	isZero := func(bound []byte) bool { // Of either sign, which is the top bit of the last byte.
		return len(bound) > 0 && bound[len(bound)-1]&0x7f == 0 && len(bytes.Trim(bound[:len(bound)-1], "\x00")) == 0
	}
	onlyZeros := isZero(statistics.MinValue) && isZero(statistics.MaxValue) || isZero(statistics.Min) && isZero(statistics.Max)
	return values > 0 && 2*statistics.NullCount == values || onlyZeros && (stored == footer.Float || stored == footer.Double)
}

func (in *input) checkStatistics() error {
	for group := range in.groups {
		for _, leaf := range in.leaves {
			if chunk := in.chunk(group, leaf); misleads(chunk.Type, chunk.NumValues, &chunk.Statistics) {
				return fmt.Errorf("column %q: %w", leaf.path, ErrHalfNull)
			}
		}
	}
	return nil
}

// withoutMisleadingStatistics takes an output's encoded footer.
func withoutMisleadingStatistics(encoded []byte) ([]byte, error) {
	var metadata sparseFooter
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), encoded, &metadata); err != nil {
		return nil, err
	}
	changed := false
	for _, group := range metadata.RowGroups {
		for i := range group.Columns {
			if chunk := &group.Columns[i].MetaData; chunk.Statistics != nil && misleads(chunk.Type, chunk.NumValues, chunk.Statistics) {
				chunk.Statistics, changed = nil, true
			}
		}
	}
	if !changed {
		return encoded, nil
	}
	return column.Marshal(&metadata)
}
