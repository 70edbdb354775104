package parquet_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// addUnjudged stores a file as earlier releases did, with the digest that a scan finds.
func (tb *table) addUnjudged(t *testing.T, data []byte) {
	file, wider, err := parquet.Inspect(tb.spec, bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	codec, _ := parquet.Format.Codec(wider)
	reader, err := codec.NewReader(bytes.NewReader(data), int64(len(data)))
	for err == nil {
		err = reader.Next(new(format.Row))
	}
	if !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	_, digest := reader.(format.Summer).Digests()
	tb.names++
	file.Path, file.ColumnDigest, tb.spec = fmt.Sprint(tb.names, ".parquet"), &digest, wider
	tb.store.SetObject(file.Path, data)
	tb.runs = append(tb.runs, &tampv1.Run{Files: []*tampv1.File{file}})
}

func TestAFileWhoseDigestIsOfUncutIntegersIsScannedRightlyAndStaysUnmerged(t *testing.T) {
	t.Parallel()
	data := withFooter(t, fileOf(t, withNote[int32]{K: 1, Note: new(int32(-56))}), func(metadata *footer.FileMetaData) {
		metadata.Schema[2].LogicalType.Value = &footer.IntType{BitWidth: 8}
	})
	tb := newTable("k")
	if err := tb.ingest(data); err == nil || !strings.Contains(err.Error(), "uint8 cannot hold") {
		t.Errorf("Describe gave %v", err)
	}
	tb.addUnjudged(t, data)
	if rows := tb.scan(t, format.KeyRange{}); !strings.Contains(rows, ":200") {
		t.Errorf("the rows are %s", rows)
	}
	if _, err := tb.tryMerge(tb.runs); !errors.Is(err, worker.ErrUnfit) || !strings.Contains(err.Error(), "replace its cell") {
		t.Errorf("a merge gave %v", err)
	}
}

func TestAMergeMendsATableWhoseMapHasOptionalKeys(t *testing.T) {
	t.Parallel()
	type entry struct {
		Key   *string `parquet:"key,optional"`
		Value int64   `parquet:"value"`
	}
	type row struct {
		K    int64 `parquet:"k"`
		Tags struct {
			Entries []entry `parquet:"key_value"`
		} `parquet:"tags"`
	}
	given := row{K: 1}
	given.Tags.Entries = []entry{{new("a"), 7}}
	data := withFooter(t, fileOf(t, given), func(metadata *footer.FileMetaData) { metadata.Schema[2].ConvertedType.Set(deprecated.Map) })
	tb := newTable("k")
	tb.spec.FormatOptions = `{"sort_by":["k"],"columns":{"k":"INT64 NOT NULL","tags":"MAP<BYTE_ARRAY/STRING, INT64 NOT NULL> NOT NULL"}}`
	tb.addUnjudged(t, data)
	tb.addUnjudged(t, data)
	if err := tb.scanStrictly(t); err == nil || !strings.Contains(err.Error(), "not declared as required") {
		t.Errorf("a check of the contents gave %v", err)
	}
	before := tb.scan(t, format.KeyRange{})
	output := tb.merge(t, 2)[0]
	withFooter(t, output, func(metadata *footer.FileMetaData) {
		if key := metadata.Schema[4]; key.Name != "key" || key.RepetitionType.V != footer.Required {
			t.Errorf("the output's key is %+v", key)
		}
	})
	if after := tb.scan(t, format.KeyRange{}); after != before {
		t.Errorf("the rows were\n%sand are\n%s", before, after)
	}
}

func TestAnImportReadsARowToFindBitPackedLevels(t *testing.T) {
	t.Parallel()
	data := fileWith(t, []withNote[int32]{{K: 1, Note: new(int32(1))}}, pq.DataPageVersion(1))
	var page int64
	data = withFooter(t, data, func(metadata *footer.FileMetaData) {
		chunk := &metadata.RowGroups[0].Columns[1].MetaData
		chunk.Encoding, page = []footer.Encoding{footer.Plain, footer.BitPacked}, chunk.DataPageOffset
	})
	check := func() error {
		return parquet.CheckStored(t.Context(), newTable("k").spec, bytes.NewReader(data), int64(len(data)), false)
	}
	if err := check(); err != nil {
		t.Fatalf("a file that only lists the encoding gave %v", err)
	}
	// In the page's header, the plain encoding of values is followed by RLE for the definition levels.
	data[int(page)+bytes.Index(data[page:], []byte{0x15, 0, 0x15, 6})+3] = 8
	if err := check(); err == nil || !strings.Contains(err.Error(), "its levels have the encoding") {
		t.Errorf("a file that uses it gave %v", err)
	}
}
