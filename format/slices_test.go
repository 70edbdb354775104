package format_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// meteredStore counts the requests for bytes, and the bytes that they ask for.
type meteredStore struct {
	worker.Store
	gets, bytes atomic.Int64
}

func (s *meteredStore) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	s.gets.Add(1)
	s.bytes.Add(length)
	return s.Store.Get(ctx, path, offset, length)
}

// plainFormat hides all that a format need not have.
type plainFormat struct{ format.Format }

func (f plainFormat) Codec(table *tampv1.TableSpec) (format.Codec, error) {
	codec, err := f.Format.Codec(table)
	return struct{ format.Codec }{codec}, err
}

// interleaved has three files of about 3 MB. The first has most of its bytes among its last keys.
func interleaved(t *testing.T) (tb *table, bytes int64) {
	tb = newTable(newestWins, 0)
	tb.ingest(t, append(numbered(0, 3, 2000, 10), numbered(6000, 3, 1000, 3000)...))
	tb.ingest(t, numbered(1, 3, 3000, 1000))
	tb.ingest(t, numbered(2, 3, 3000, 1000))
	for _, run := range tb.runs {
		bytes += int64(run.Files[0].Bytes)
	}
	return tb, bytes
}

func TestSlicesAtTheDividingKeysAreEvenAndFetchTheirInputsOnce(t *testing.T) {
	for _, f := range []format.Format{sstable.Format, plainFormat{sstable.Format}} {
		tb, total := interleaved(t)
		store, merger, want := &meteredStore{Store: tb.memory}, format.Merger(f), tb.scan(t)
		tb.store = store
		divided, err := merger.Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs, Slice: &tampv1.Slice{DivideInto: 4}}))
		if err != nil || len(divided.DividingKeys) != 3 || len(divided.Files) > 0 {
			t.Fatal(divided, err)
		}
		toDivide := store.gets.Swap(0)
		store.bytes.Store(0)
		merged, err := tb.mergeBySlices(t.Context(), merger, &tampv1.Job{Inputs: tb.runs}, divided.DividingKeys)
		if err != nil {
			t.Fatal(err)
		}
		if gets, bytes := store.gets.Load(), store.bytes.Load(); f == sstable.Format && (toDivide != 3 || gets > 4*3*2 || bytes > total*115/100) {
			t.Errorf("dividing took %d requests, and merging %d, for %d bytes of %d", toDivide, gets, bytes, total)
		}
		for _, file := range merged.Files {
			if share := float64(file.Bytes) / float64(total); share < 0.22 || share > 0.28 {
				t.Errorf("a slice has %.2f of the bytes", share)
			}
		}
		if tb.runs = []*tampv1.Run{merged}; !slices.Equal(tb.scan(t), want) {
			t.Error("the slices' outputs have other rows")
		}
	}
}

func TestDividingKeysLieInsideTheSliceAndNeverRepeat(t *testing.T) {
	tb := newTable(appendOnly, 0)
	rows := numbered(0, 1, 2000, 1000)
	for i := 500; i < 1500; i++ {
		rows[i].Key = rows[500].Key
	}
	tb.ingest(t, rows)
	slice := &tampv1.Slice{FromKey: rows[300].Key, BeforeKey: rows[1700].Key, DivideInto: 1000}
	result, err := format.Merger(sstable.Format).Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs, Slice: slice}))
	if err != nil || len(result.DividingKeys) < 10 {
		t.Fatal(result, err)
	}
	last := string(slice.FromKey)
	for _, key := range result.DividingKeys {
		if string(key) <= last || slice.IsAbove(key) {
			t.Errorf("%s follows %s", key, last)
		}
		last = string(key)
	}
}

func TestASliceNamesASharedInputThatIsDamaged(t *testing.T) {
	// A format that cannot seek is checked by the whole file's checksum, so damage outside the slice counts too.
	for f, offset := range map[format.Format]int{sstable.Format: 1000, plainFormat{sstable.Format}: 2_900_000} {
		tb, _ := interleaved(t)
		file := tb.runs[1].Files[0]
		tb.memory.Object(file.Path)[offset] ^= 1
		_, err := format.Merger(f).Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs, Slice: &tampv1.Slice{BeforeKey: []byte("key000003000")}}))
		if bad, ok := errors.AsType[*worker.BadInputError](err); !ok || bad.Path != file.Path {
			t.Errorf("got %v, want %s named", err, file.Path)
		}
	}
}
