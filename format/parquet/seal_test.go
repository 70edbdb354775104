package parquet_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"testing"

	pq "github.com/parquet-go/parquet-go"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func TestAFlippedBitInAFooterNeverChangesWhatASeekFinds(t *testing.T) {
	for _, merged := range []bool{false, true} {
		tb, _ := metricsTable(t, 10_000)
		if tb.runs = tb.runs[:1]; merged {
			tb.merge(t, 1)
		}
		file := tb.runs[0].Files[0]
		keys := format.KeyRange{Min: file.MaxKey, Max: file.MaxKey}
		seek := func() (found []byte, err error) {
			err = format.ScanRange(t.Context(), tb.store, parquet.Format, tb.spec, tb.runs, keys, func(_ *tampv1.Run, row *format.Row) error {
				found = append(found, row.Value...)
				return nil
			})
			return found, err
		}
		sound := tb.store.Object(file.Path)
		want, err := seek()
		if err != nil || len(want) == 0 || len(sound) < 70_000 {
			t.Fatal(want, err, len(sound))
		}
		footerBytes := int(binary.LittleEndian.Uint32(sound[len(sound)-8:]))
		for at := len(sound) - footerBytes - 100; at < len(sound); at += 3 {
			damaged := slices.Clone(sound)
			damaged[at] ^= 2
			tb.store.SetObject(file.Path, damaged)
			if got, err := seek(); err == nil && !bytes.Equal(got, want) {
				t.Fatalf("merged: %v; a flip at %d of %d changed the rows", merged, at, len(sound))
			}
		}
	}
}

func TestAFlippedBitInAPagesHeaderNeverChangesWhatASeekFinds(t *testing.T) {
	tb, _ := metricsTable(t, 10_000)
	tb.runs = tb.runs[:1]
	tb.merge(t, 1)
	file := tb.runs[0].Files[0]
	seek := func() (found []byte, err error) {
		keys := format.KeyRange{Min: file.MinKey, Max: file.MinKey}
		err = format.ScanRange(t.Context(), tb.store, parquet.Format, tb.spec, tb.runs, keys, func(_ *tampv1.Run, row *format.Row) error {
			found = append(found, row.Value...)
			return nil
		})
		return found, err
	}
	sound := tb.store.Object(file.Path)
	want, err := seek()
	opened, openErr := pq.OpenFile(bytes.NewReader(sound), int64(len(sound)))
	if err != nil || openErr != nil || len(want) == 0 || len(sound) < 70_000 {
		t.Fatal(want, err, openErr, len(sound))
	}
	for _, chunk := range opened.Metadata().RowGroups[0].Columns {
		for bit := range int64(8 * 18) {
			damaged := slices.Clone(sound)
			damaged[chunk.MetaData.DataPageOffset+bit/8] ^= 1 << (bit % 8)
			tb.store.SetObject(file.Path, damaged)
			if got, err := seek(); err == nil {
				t.Fatalf("a flip of bit %d of column %v's first header went unnoticed; the same rows: %v", bit, chunk.MetaData.PathInSchema, bytes.Equal(got, want))
			}
		}
	}
}

func TestAFileWhoseFooterWasEditedUnderItsSealIsRefused(t *testing.T) {
	tb := newTable("name")
	file := parquet.Sealed(fileWith(t, []sample{{}}, pq.KeyValueMetadata("owner", "before")))
	for owner, want := range map[string]bool{"before": true, "edited": false} {
		edited := bytes.Replace(file, []byte("before"), []byte(owner), 1)
		if _, _, err := parquet.Describe(tb.spec, bytes.NewReader(edited), int64(len(edited))); (err == nil) != want {
			t.Errorf("%s: got %v", owner, err)
		}
	}
}

// The sample has the keys below 9,000, and a seal that ends in "TampSeal" and has no copies of headers.
func TestAFileWithASealOfTheFirstLayoutIsReadAsOneWithNone(t *testing.T) {
	sound, err := os.ReadFile("testdata/first-seal.parquet")
	if err != nil {
		t.Fatal(err)
	}
	tb := newTable("k")
	tb.mustIngest(t, sound)
	file := tb.runs[0].Files[0]
	seek := func() (rows int, err error) {
		keys := format.KeyRange{Min: file.MinKey, Max: file.MinKey}
		err = format.ScanRange(t.Context(), tb.store, parquet.Format, tb.spec, tb.runs, keys, func(*tampv1.Run, *format.Row) error {
			rows++
			return nil
		})
		return rows, err
	}
	if rows, err := seek(); rows != 1 || err != nil {
		t.Fatal(rows, err)
	}
	damaged := slices.Clone(sound)
	damaged[5] ^= 2 // The first page's type
	tb.store.SetObject(file.Path, damaged)
	if _, err := seek(); err == nil {
		t.Error("a damaged header went unnoticed")
	}
}
