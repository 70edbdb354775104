package sstable_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	pebblesst "github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// written puts rows in a store as an ingest does.
func written(t *testing.T, store *memstore.Store, table *tampv1.TableSpec, rows ...format.Row) *tampv1.Run {
	w := must(format.NewRunWriter(t.Context(), worker.NewTask(&tampv1.Lease{Table: table, Prefix: "put-"}, store, nil), sstable.Format))
	defer w.Close()
	return &tampv1.Run{Files: must(w.WriteRun(rows))}
}

// imported puts a file in a store as an import does, with a checksum.
func imported(store *memstore.Store, path string, data []byte) *tampv1.Run {
	file := must(sstable.Inspect(bytes.NewReader(data), int64(len(data))))
	file.Path, file.Checksum = path, new(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
	store.SetObject(path, data)
	return &tampv1.Run{Files: []*tampv1.File{file}}
}

func byPebble(options pebblesst.WriterOptions, rows ...format.Row) []byte {
	var file objstorage.MemObj
	w := pebblesst.NewWriter(&file, options)
	for _, row := range rows {
		must(0, w.Set(row.Key, row.Value))
	}
	must(0, w.Close())
	return file.Data()
}

// scanned returns each row's key and the length of its value.
func scanned(t *testing.T, store *memstore.Store, keys format.KeyRange, runs ...*tampv1.Run) (rows []string, err error) {
	err = format.ScanRange(t.Context(), store, sstable.Format, spec, runs, keys, func(_ *tampv1.Run, row *format.Row) error {
		rows = append(rows, fmt.Sprintf("%s:%d", row.Key, len(row.Value)))
		return nil
	})
	return rows, err
}

func TestTheLargestRowsStayReadable(t *testing.T) {
	small := format.Row{Key: []byte("a"), Value: make([]byte, 20_000)}
	// The second has grown as a row of CSV does when it is made JSON.
	for _, size := range []int{256<<20 - 4096, 258 << 20} {
		e := &engine{store: &memstore.Store{}}
		zstd := byPebble(pebblesst.WriterOptions{TableFormat: pebblesst.TableFormatPebblev4, Compression: pebblesst.ZstdCompression}, small)
		e.runs = []*tampv1.Run{imported(e.store, "small", zstd), written(t, e.store, spec, format.Row{Key: []byte("b"), Value: make([]byte, size)})}
		merged := imported(e.store, "merged", must(e.merge(t)))
		if got, err := scanned(t, e.store, format.KeyRange{}, merged); err != nil || !slices.Equal(got, []string{"a:20000", fmt.Sprint("b:", size)}) {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

func TestADatabaseIngestsAnAppendOnlyFileAndRepeatedKeysKeepTheirOrder(t *testing.T) {
	table, store := &tampv1.TableSpec{Format: sstable.Name, MergeRule: tampv1.MergeRule_MERGE_RULE_APPEND_ONLY}, &memstore.Store{}
	run := written(t, store, table, format.Row{Key: []byte("a"), Value: []byte("1")}, format.Row{Key: []byte("b"), Value: []byte("2")})
	if got := ingestInto(t, engines["default"], store.Object(run.Files[0].Path)).contents(); len(got) != 2 {
		t.Errorf("the database has %v", got)
	}

	// Each of these fills a block.
	var rows []format.Row
	for i, key := range "abbbcc" {
		rows = append(rows, format.Row{Key: []byte{byte(key)}, Value: bytes.Repeat([]byte{byte(i)}, 40_000)})
	}
	file := must(pebblesst.NewMemReader(store.Object(written(t, store, table, rows...).Files[0].Path), pebblesst.ReaderOptions{}))
	defer file.Close()
	entries := must(file.NewIter(pebblesst.NoTransforms, nil, nil, pebblesst.AssertNoBlobHandles))
	defer entries.Close()
	var last pebble.InternalKey
	for kv, i := entries.First(), 0; i < len(rows); kv, i = entries.Next(), i+1 {
		if bytes.Equal(kv.K.UserKey, last.UserKey) && kv.K.Trailer >= last.Trailer || kv.InPlaceValue()[0] != byte(i) {
			t.Errorf("row %d is %s, after %s", i, kv.K, last)
		}
		last = kv.K.Clone()
	}
}

func TestFilesOfRowsThatCompressComeNearASmallTarget(t *testing.T) {
	const target = 32 << 10
	var rows []format.Row
	for i := range 20_000 {
		rows = append(rows, format.Row{Key: fmt.Appendf(nil, "k%08d", i), Value: fmt.Appendf(nil, "%0100d", i%97)})
	}
	files := written(t, &memstore.Store{}, &tampv1.TableSpec{Format: sstable.Name, Policy: &tampv1.Policy{TargetFileBytes: target}}, rows...).Files
	for _, file := range files[:len(files)-1] {
		if file.Bytes < target/2 {
			t.Fatalf("one of %d files has %d bytes", len(files), file.Bytes)
		}
	}
}

func TestNoFlippedBitOfAFooterChangesWhatAKeyReads(t *testing.T) {
	var rows []format.Row
	for i := range 20_000 {
		rows = append(rows, format.Row{Key: fmt.Appendf(nil, "k%05d", i), Value: fmt.Append(nil, 1000+i)})
	}
	store := &memstore.Store{}
	runs := map[string]*tampv1.Run{"ours": written(t, store, spec, rows...)}
	for version := pebblesst.TableFormatPebblev1; version <= pebblesst.TableFormatMax; version++ {
		runs[version.String()] = imported(store, version.String(), byPebble(pebblesst.WriterOptions{TableFormat: version, Compression: pebblesst.NoCompression}, rows...))
	}
	for name, run := range runs {
		path := run.Files[0].Path
		sound := store.Object(path)
		// Bit -1 leaves the file sound. The rest are those of the version's lowest byte.
		for bit := -1; bit < 8; bit++ {
			data := bytes.Clone(sound)
			if bit >= 0 {
				data[len(data)-12] ^= 1 << bit
			}
			store.SetObject(path, data)
			got, err := scanned(t, store, format.KeyRange{Min: rows[5].Key, Max: rows[5].Key}, run)
			if (err == nil || bit < 0) && !slices.Equal(got, []string{"k00005:4"}) {
				t.Errorf("%s with bit %d flipped gave %v, %v", name, bit, got, err)
			}
		}
	}
}

func TestFilesOfRocksDBAreReadOrRefusedAndStayItsOwn(t *testing.T) {
	e := &engine{store: &memstore.Store{}}
	for _, name := range []string{"plain", "blockhash"} {
		e.runs = append(e.runs, imported(e.store, name, must(os.ReadFile("testdata/rocksdb/"+name+".sst"))))
	}
	merged, plain := must(e.merge(t)), e.store.Object("plain")
	if !bytes.HasSuffix(merged, plain[len(plain)-12:]) {
		t.Errorf("the output ends with %x, which is not RocksDB's version and magic number", merged[len(merged)-12:])
	}
	want := must(scanned(t, e.store, format.KeyRange{}, e.runs[0]))
	for _, run := range []*tampv1.Run{e.runs[1], imported(e.store, "merged", merged)} {
		if got, err := scanned(t, e.store, format.KeyRange{}, run); err != nil || len(got) == 0 || !slices.Equal(got, want) {
			t.Errorf("%s has %d rows of %d: %v", run.Files[0].Path, len(got), len(want), err)
		}
	}
	blob := must(os.ReadFile("testdata/rocksdb/blob.sst"))
	if _, err := sstable.Inspect(bytes.NewReader(blob), int64(len(blob))); !errors.Is(err, format.ErrUnsupported) {
		t.Errorf("a file with a blob value gave %v", err)
	}
}

// withMiddleKeyOf returns a file of many blocks, whose first and last keys are short.
func withMiddleKeyOf(length int, kind pebblesst.TableFormat) []byte {
	rows := make([]format.Row, 2000)
	for i := range rows {
		rows[i] = format.Row{Key: fmt.Appendf(nil, "k%04d", i), Value: []byte("a value of some length")}
	}
	rows[1000].Key = append(rows[1000].Key, bytes.Repeat([]byte("x"), length-5)...)
	return byPebble(pebblesst.WriterOptions{TableFormat: kind}, rows...)
}

func TestAFileOfRocksDBIsRefusedForALongKeyAnywhere(t *testing.T) {
	for _, length := range []int{format.MaxKeyBytes, format.MaxKeyBytes + 1} {
		data := withMiddleKeyOf(length, pebblesst.TableFormatRocksDBv2)
		if _, err := sstable.Inspect(bytes.NewReader(data), int64(len(data))); errors.Is(err, format.ErrUnsupported) != (length > format.MaxKeyBytes) {
			t.Errorf("a key of %d bytes gave %v", length, err)
		}
	}
}

func TestKnownBugAnImportMissesALongKeyInsideAFileOfPebble(t *testing.T) {
	data := withMiddleKeyOf(format.MaxKeyBytes+1, pebblesst.TableFormatPebblev2)
	var wrong error
	if _, err := sstable.Inspect(bytes.NewReader(data), int64(len(data))); err == nil {
		wrong = errors.New("a file that no merge takes was not refused")
	} else if !errors.Is(err, format.ErrUnsupported) {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}

func TestAnImportDeclaresAFilesTombstonesSoThatTheyArePurged(t *testing.T) {
	for _, kind := range []pebblesst.TableFormat{pebblesst.TableFormatRocksDBv2, pebblesst.TableFormatPebblev4, pebblesst.TableFormatMax} {
		var file objstorage.MemObj
		w := pebblesst.NewWriter(&file, pebblesst.WriterOptions{TableFormat: kind})
		must(0, errors.Join(w.Delete([]byte("a")), w.Set([]byte("b"), nil), w.Delete([]byte("c")), w.Close()))
		if found := must(sstable.Inspect(bytes.NewReader(file.Data()), int64(len(file.Data())))); found.GetTombstones() != 2 {
			t.Errorf("a file of %v has 2 tombstones, and declares %d", kind, found.GetTombstones())
		}
	}
}

func TestRangeDeletionsThatNoPropertyCountsAreRefused(t *testing.T) {
	var file objstorage.MemObj
	w := pebblesst.NewWriter(&file, pebblesst.WriterOptions{TableFormat: pebblesst.TableFormatPebblev2})
	must(0, errors.Join(w.Set([]byte("c"), nil), w.DeleteRange([]byte("a"), []byte("b")), w.Close()))
	data := file.Data()
	reader := must(pebblesst.NewMemReader(data, pebblesst.ReaderOptions{}))
	at := must(reader.Layout()).Properties
	must(0, reader.Close())
	// The property gets another name, and its block a new checksum.
	properties := data[at.Offset:][:at.Length+5]
	properties[bytes.Index(properties, []byte("deletions"))+8] = 'z'
	binary.LittleEndian.PutUint32(properties[at.Length+1:], (&block.Checksummer{Type: block.ChecksumTypeCRC32c}).Checksum(properties[:at.Length], properties[at.Length]))
	if _, err := sstable.Inspect(bytes.NewReader(data), int64(len(data))); err == nil || !strings.Contains(err.Error(), "range deletions") {
		t.Errorf("got %v", err)
	}
}
