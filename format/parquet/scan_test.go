package parquet_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"
	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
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

// countingStore counts the bytes that are asked of it.
type countingStore struct {
	worker.Store
	fetched atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	s.fetched.Add(length)
	return s.Store.Get(ctx, path, offset, length)
}

func TestAScanOfAKeyFetchesLittleAndAWholeScanEachByteOnce(t *testing.T) {
	tb := largeTable(t, 400_000)
	tb.merge(t, 2)
	size := int64(tb.runs[0].Files[0].Bytes)
	// A seek takes a page and at most a dictionary of each column, whatever the file's size. These are not compressed.
	const seek = 2 << 20
	// The last rows have the keys 266665 and 266666.
	for _, c := range []struct {
		least, most string
		rows        int
		limit       int64
	}{{"100000", "100001", 6, seek}, {"266665", "", 5, seek}, {"", "0", 3, seek}, {"", "", 800_000, size * 11 / 10}} {
		keys, err := parquet.KeyRange(tb.spec, c.least, c.most)
		store, rows := &countingStore{Store: tb.store}, 0
		if err == nil {
			err = format.ScanRange(t.Context(), store, parquet.Format, tb.spec, tb.runs, keys, func(*tampv1.Run, *format.Row) error {
				rows++
				return nil
			})
		}
		if err != nil || rows != c.rows || store.fetched.Load() > c.limit {
			t.Errorf("%+v: got %d rows for %d bytes of %d: %v", c, rows, store.fetched.Load(), size, err)
		}
	}
}

func TestASeekFindsWhatAScanOfEverythingFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.SampledFrom([]string{"name", "level", "time"}).Draw(t, "column")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		rows := make([]sample, 300)
		for i := range rows {
			rows[i] = randomSample(random, 20)
		}
		slices.SortFunc(rows, sampleOrders[name])
		tb := newTable(name)
		// Only a file that is sealed, and not small, is read in part.
		padding := pq.KeyValueMetadata("padding", strings.Repeat(" ", 70_000))
		tb.mustIngest(t, parquet.Sealed(fileWith(t, rows, pq.MaxRowsPerRowGroup(130), pq.PageBufferSize(50), padding)))
		keysOf := func(keys format.KeyRange) (found [][]byte) {
			err := format.ScanRange(context.Background(), tb.store, parquet.Format, tb.spec, tb.runs, keys, func(_ *tampv1.Run, row *format.Row) error {
				found = append(found, slices.Concat(row.Key, row.Value))
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			return found
		}
		all := keysOf(format.KeyRange{})
		// Each of these is a key followed by a value, so its prefixes lie on keys, between them and inside them.
		end := func(label string) []byte {
			row := rapid.SampledFrom(all).Draw(t, label)
			return row[:rapid.IntRange(1, min(len(row), 20)).Draw(t, "length")]
		}
		keys := format.KeyRange{Min: end("least")}
		if rapid.Bool().Draw(t, "closed") {
			keys.Max = end("most")
		}
		var want [][]byte
		_ = format.Scan(context.Background(), tb.store, parquet.Format, tb.spec, tb.runs, func(_ *tampv1.Run, row *format.Row) error {
			if keys.Overlaps(row.Key, row.Key) {
				want = append(want, slices.Concat(row.Key, row.Value))
			}
			return nil
		})
		if got := keysOf(keys); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("got %d rows, want %d", len(got), len(want))
		}
	})
}

func TestScanShowsTheEndOfADayAsSuch(t *testing.T) {
	type clock struct {
		K int64 `parquet:"k,time(microsecond)"`
	}
	tb := newTable("k")
	tb.mustIngest(t, fileOf(t, clock{0}, clock{86_400_000_000}))
	keys, err := parquet.KeyRange(tb.spec, "24:00:00", "24:00:00")
	if rows := tb.scan(t, keys); err != nil || rows != `{"k":"24:00:00"}`+"\n" {
		t.Errorf("the rows are %s: %v", rows, err)
	}
}

func TestKeysAreReadAsScanShowsThem(t *testing.T) {
	type decimals struct {
		K int64 `parquet:"k,decimal(2:18)"`
	}
	type wideDecimals struct {
		K [9]byte `parquet:"k,decimal(2:20)"`
	}
	type days struct {
		K int32 `parquet:"k,date"`
	}
	type instants struct {
		K int64 `parquet:"k,timestamp(millisecond)"`
	}
	type ids struct {
		K [16]byte `parquet:"k,uuid"`
	}
	for _, file := range [][]byte{
		fileOf(t, keyed[bool]{true}), fileOf(t, keyed[int32]{-5}), fileOf(t, keyed[uint64]{1 << 63}), fileOf(t, keyed[float32]{-0.1}),
		fileOf(t, keyed[float64]{math.NaN()}), fileOf(t, keyed[string]{"é"}), fileOf(t, decimals{-150}), fileOf(t, wideDecimals{[9]byte{0xff, 1}}),
		fileOf(t, days{-400}), fileOf(t, instants{-1_500}), fileOf(t, ids{[16]byte{0, 0xab}}),
		fileOf(t, keyed[[]byte]{[]byte{1, 0xff, 0}}), fileOf(t, keyed[[3]byte]{[3]byte{'a', 'b', 'c'}}),
	} {
		tb := newTable("k")
		tb.mustIngest(t, file)
		line := tb.scan(t, format.KeyRange{})
		text := strings.Trim(strings.TrimPrefix(line, `{"k":`), "\"}\n")
		keys, err := parquet.KeyRange(tb.spec, text, text)
		if err != nil || !bytes.Equal(keys.Min, tb.runs[0].Files[0].MinKey) || tb.scan(t, keys) != line {
			t.Errorf("%s in %s gave %x: %v", text, tb.spec.FormatOptions, keys, err)
		}
		if shown := parquet.KeyPrinter(tb.spec)(nil, keys.Min); string(shown) != text {
			t.Errorf("%s in %s is printed as %s", text, tb.spec.FormatOptions, shown)
		}
		inspected, _, err := parquet.Inspect(tb.spec, bytes.NewReader(file), int64(len(file)))
		if err != nil || !bytes.Equal(inspected.MaxKey, keys.Min) {
			t.Errorf("Inspect found %v: %v", inspected, err)
		}
	}
}

func TestAKeyIsPrintedAsFarAsItCanBeDecoded(t *testing.T) {
	options := `{"sort_by":["host","at"],"columns":{"host":"BYTE_ARRAY/STRING","at":"INT64"}}`
	printKey := parquet.KeyPrinter(&tampv1.TableSpec{Format: parquet.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, FormatOptions: options})
	for key, want := range map[string]string{
		"\x00web\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x07": "web,7",
		"\x00a\x00\xffb\x00\x00\x01":                          "a\x00b,null",
		"\x01\x00\x80":                                        "null,0x0080",
		"\x00web":                                             "0x00776562",
		"\x01\x01\x01":                                        "null,null,0x01",
	} {
		if got := printKey(nil, []byte(key)); string(got) != want {
			t.Errorf("%q is printed as %q, want %q", key, got, want)
		}
	}
}
