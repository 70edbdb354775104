package parquet_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"testing"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// scan returns the rows as JSON, a line for each.
func (tb *table) scan(t fataler, keys format.KeyRange) string {
	t.Helper()
	var lines bytes.Buffer
	err := parquet.ScanRange(context.Background(), tb.store, tb.spec, tb.runs, keys, func(_ *tampv1.Run, columns map[string]any) error {
		return json.NewEncoder(&lines).Encode(columns)
	})
	if err != nil {
		t.Fatalf("%v", err)
	}
	return lines.String()
}

// withFooter returns a copy of a file whose footer has been changed.
func withFooter(t fataler, file []byte, change func(*footer.FileMetaData)) []byte {
	t.Helper()
	end := len(file) - 8
	start := end - int(binary.LittleEndian.Uint32(file[end:]))
	var metadata footer.FileMetaData
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), file[start:end], &metadata); err != nil {
		t.Fatalf("%v", err)
	}
	change(&metadata)
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &metadata)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return append(binary.LittleEndian.AppendUint32(append(file[:start:start], encoded...), uint32(len(encoded))), "PAR1"...)
}

func olderListOf[T any](t fataler, repeatedName string, elements ...T) []byte {
	type twoLevels struct{ Elements []T }
	return withFooter(t, fileOf(t, withNote[twoLevels]{Note: &twoLevels{elements}}), func(metadata *footer.FileMetaData) {
		metadata.Schema[2].ConvertedType.Set(deprecated.List)
		metadata.Schema[3].Name = repeatedName
	})
}

func TestScanShowsAnOlderWritersListAsAList(t *testing.T) {
	type one struct{ A int32 }
	type two struct{ A, B int32 }
	for want, file := range map[string][]byte{
		`[1,2]`:           olderListOf[int32](t, "array", 1, 2),
		`[]`:              olderListOf[int32](t, "array"),
		`[{"A":1}]`:       olderListOf(t, "array", one{1}),
		`[{"A":2}]`:       olderListOf(t, "note_tuple", one{2}),
		`[3]`:             olderListOf(t, "bag", one{3}),
		`[{"A":1,"B":2}]`: olderListOf(t, "element", two{1, 2}),
	} {
		tb := newTable("k")
		tb.mustIngest(t, file)
		before := tb.scan(t, format.KeyRange{})
		tb.merge(t, 1)
		if after := tb.scan(t, format.KeyRange{}); before != `{"k":0,"note":`+want+`,"v":0}`+"\n" || after != before {
			t.Errorf("got %s and after a merge %s, want %s", before, after, want)
		}
	}
}
