package sstable_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/proof/fakes/memstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func ofRocksDB(name string) []byte { return must(os.ReadFile("testdata/rocksdb/" + name + ".sst")) }

// checkRows requires a run to have the rows that make-files.cc writes, from one number up to another.
func checkRows(t *testing.T, store *memstore.Store, run *tampv1.Run, first, last int) error {
	next, keys := first, format.KeyRange{Min: fmt.Appendf(nil, "k%06d", first), Max: fmt.Appendf(nil, "k%06d", last)}
	err := format.ScanRange(t.Context(), store, sstable.Format, spec, []*tampv1.Run{run}, keys, func(_ *tampv1.Run, row *format.Row) error {
		if string(row.Key) != fmt.Sprintf("k%06d", next) || string(row.Value) != fmt.Sprint("value", next) {
			t.Fatalf("row %d of %s is %q=%q", next, run.Files[0].Path, row.Key, row.Value)
		}
		next++
		return nil
	})
	if err == nil && next != last+1 {
		t.Fatalf("%s ended at row %d", run.Files[0].Path, next)
	}
	return err
}

func TestEachOfRocksDBsFormatsIsReadAndMerged(t *testing.T) {
	for name, compression := range map[string]string{
		"default": "Snappy", "v3-snappy": "Snappy", "v4-bloom-crc": "Snappy", "v5-bloom": "Snappy", "v5-bloom-prefix": "Snappy",
		"v6-crc-firstkey": "Snappy", "v6-partitioned": "Snappy", "v7-zstd-uniform": "ZSTD", "v7-raw": "NoCompression",
		"v2-ribbon": "Snappy", "v4-ribbon-prefix": "Snappy",
	} {
		e, data := newEngine(t, engines["bloom"]), ofRocksDB(name)
		e.runs = []*tampv1.Run{imported(e.store, name, data)}
		merged := must(e.merge(t))
		if err := errors.Join(checkRows(t, e.store, e.runs[0], 0, 399), checkRows(t, e.store, imported(e.store, "merged", merged), 0, 399)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		out := e.properties(t, merged)
		if out.CompressionName != compression || (out.FilterPolicyName != "") != (strings.Contains(name, "bloom") || strings.Contains(name, "ribbon")) {
			t.Errorf("%s gave an output with %s and the filter %q", name, out.CompressionName, out.FilterPolicyName)
		}
		// A scan reads so small a file whole, so this asks the index itself.
		for i := 0; i < 400; i += 7 {
			key := fmt.Appendf(nil, "k%06d", i)
			reader := must(must(sstable.Format.Codec(spec)).(format.Seeker).NewRangeReader(bytes.NewReader(data), int64(len(data)), format.KeyRange{Min: key, Max: key}))
			rows, found := 0, false
			for row := new(format.Row); reader.Next(row) == nil; rows++ {
				found = found || bytes.Equal(row.Key, key)
			}
			if must(0, reader.Close()); !found || name != "default" && rows > 40 {
				t.Fatalf("a seek of %s in %s gave %d rows, and found it: %t", key, name, rows, found)
			}
		}
	}
}

func TestRocksDBsOlderChecksumIsReadAndItsAbsenceIsNoDamage(t *testing.T) {
	store, data := memstore.New(), ofRocksDB("v2-xxhash")
	run := imported(store, "older", data)
	if err := checkRows(t, store, run, 0, 399); err != nil {
		t.Error(err)
	}
	run.Files[0].Checksum = nil
	if data[bytes.Index(data, []byte("value7"))]++; checkRows(t, store, run, 7, 7) == nil {
		t.Error("a changed value was read")
	}
	const footerBytes = 53
	for _, name := range []string{"v5-bloom", "default"} {
		data = ofRocksDB(name)
		data[len(data)-footerBytes] = 0
		if _, err := sstable.Inspect(bytes.NewReader(data), int64(len(data))); !errors.Is(err, format.ErrUnsupported) || strings.Contains(err.Error(), "footer is damaged") {
			t.Errorf("with no checksums, %s gave %v", name, err)
		}
	}
}

func TestWhatOnlyRocksDBCanReadIsRefusedByName(t *testing.T) {
	for name, want := range map[string]string{"v7-dictionary": "dictionary", "v7-separate": "apart from their keys"} {
		data := ofRocksDB(name)
		if _, err := sstable.Inspect(bytes.NewReader(data), int64(len(data))); !errors.Is(err, format.ErrUnsupported) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestNoFlippedByteOfAFileOfRocksDBChangesItsRows(t *testing.T) {
	for _, name := range []string{"default", "v5-bloom"} {
		store, data := memstore.New(), ofRocksDB(name)
		run := imported(store, name, data)
		run.Files[0].Checksum = nil
		refused := 0
		for i := range data {
			data[i] ^= 1 << (i % 8)
			if checkRows(t, store, run, 0, 399) != nil {
				refused++
			}
			data[i] ^= 1 << (i % 8)
		}
		if refused < len(data)*8/10 {
			t.Errorf("only %d of the %d bytes of %s are checked", refused, len(data), name)
		}
	}
}

// RocksDB gives all rows of a file with this mark one sequence number, so a file that repeats a key must not have it.
func TestAnOutputOfRocksDBsFilesIsMarkedForItsIngest(t *testing.T) {
	for rule, want := range map[tampv1.MergeRule]bool{tampv1.MergeRule_MERGE_RULE_NEWEST_WINS: true, tampv1.MergeRule_MERGE_RULE_APPEND_ONLY: false} {
		codec, data := must(sstable.Format.Codec(&tampv1.TableSpec{MergeRule: rule})), ofRocksDB("default")
		must(0, must(codec.NewReader(bytes.NewReader(data), int64(len(data)))).Close())
		var out bytes.Buffer
		w := must(codec.NewWriter(&out))
		must(0, w.Add(&format.Row{Key: []byte("a")}))
		if !want {
			must(0, w.Add(&format.Row{Key: []byte("a")}))
		}
		must(0, w.Close())
		marks := newEngine(t, engines["bloom"]).properties(t, out.Bytes()).UserProperties
		if got := marks["rocksdb.external_sst_file.version"] == "\x02\x00\x00\x00"; got != want {
			t.Errorf("with %v, the output has %q", rule, marks)
		}
	}
}
