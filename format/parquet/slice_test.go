package parquet_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// mergeInSlices checks each result, and each file's shares, as the catalog does.
func (tb *table) mergeInSlices(t fataler, keys [][]byte) (outputs [][]byte) {
	t.Helper()
	defer func() { tb.slice = nil }()
	found := map[*tampv1.File]*tampv1.File{}
	for i := range len(keys) + 1 {
		edges := slices.Concat([][]byte{nil}, keys, [][]byte{nil})
		tb.slice = &tampv1.Slice{FromKey: edges[i], BeforeKey: edges[i+1]}
		result, err := tb.tryMerge(tb.runs)
		if err != nil {
			t.Fatalf("%v", err)
		}
		rows, digest, rowDigest := result.Drops.GetOverwritten(), result.Drops.GetColumnDigest(), result.Drops.GetDigest()
		for _, file := range result.Files {
			if tb.slice.Shares(file) {
				t.Fatalf("%v is not within %v", file, tb.slice)
			}
			rows, digest, rowDigest, outputs = rows+file.Rows, digest+file.GetColumnDigest(), rowDigest+file.GetDigest(), append(outputs, tb.store.Object(file.Path))
		}
		allDigests, allRowDigests := true, true
		for _, run := range tb.runs {
			file := run.Files[0]
			share := &tampv1.Share{Rows: file.Rows, Digest: file.Digest, ColumnDigest: file.ColumnDigest}
			if tb.slice.Shares(file) {
				share, result.Shares = result.Shares[0], result.Shares[1:]
				sum := found[file]
				found[file] = &tampv1.File{Rows: sum.GetRows() + share.Rows, Digest: new(sum.GetDigest() + share.GetDigest()), ColumnDigest: new(sum.GetColumnDigest() + share.GetColumnDigest())}
			} else {
				found[file] = nil
			}
			rows, digest, rowDigest = rows-share.Rows, digest-share.GetColumnDigest(), rowDigest-share.GetDigest()
			allDigests, allRowDigests = allDigests && file.ColumnDigest != nil, allRowDigests && file.Digest != nil
		}
		if rows != 0 || allDigests && digest != 0 || allRowDigests && rowDigest != 0 || len(result.Shares) > 0 {
			t.Fatalf("in %v, %d rows and the digests %x and %x are unaccounted for", tb.slice, rows, digest, rowDigest)
		}
		for file, sum := range found {
			if sum == nil {
				found[file] = &tampv1.File{Rows: file.Rows, Digest: file.Digest, ColumnDigest: file.ColumnDigest}
			}
		}
	}
	for file, sum := range found {
		sum.MinKey = file.MinKey
		if err := format.CheckFile(file, sum); err != nil {
			t.Fatalf("by its shares, %v", err)
		}
	}
	return outputs
}

func TestSlicesTogetherHaveEveryRowOnce(t *testing.T) {
	defer parquet.CopyEveryGroup()()
	rapid.Check(t, func(t *rapid.T) {
		tb, want := risingTable(t)
		var keys [][]byte
		for _, k := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.Int64Range(0, 700), 1, 3, rapid.ID).Draw(t, "keys"))) {
			keys = append(keys, keyOfK(k))
		}
		if got := rowsOf[stretchRow](t, tb.mergeInSlices(t, keys)...); !reflect.DeepEqual(got, want) {
			t.Fatalf("got %d rows and want %d, or they differ", len(got), len(want))
		}
	})
}

func TestSharesAreOfRowsAsTheirFilesHashThem(t *testing.T) {
	t.Parallel()
	widened := newTable("k")
	widened.mustIngest(t,
		fileOf(t, withNote[float32]{K: 1, Note: new(float32(1.5))}, withNote[float32]{K: 3, Note: new(float32(2))}),
		fileOf(t, withNote[float64]{K: 1, Note: new(0.1)}, withNote[float64]{K: 4}))
	widened.mergeInSlices(t, [][]byte{keyOfK(2)})

	data, digest, _ := digestedFile(t)
	older := newTable("k")
	older.mustIngest(t, data, data)
	for _, run := range older.runs {
		run.Files[0].Digest, run.Files[0].ColumnDigest = &digest, nil
	}
	older.mergeInSlices(t, [][]byte{keyOfK(0)})
}

type meteredStore struct {
	worker.Store
	bytes, requests atomic.Int64
}

func (s *meteredStore) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	s.bytes.Add(length)
	s.requests.Add(1)
	return s.Store.Get(ctx, path, offset, length)
}

func (tb *table) countedMerge(t *testing.T, slice *tampv1.Slice) (worker.Result, *meteredStore, error) {
	store := &meteredStore{Store: tb.store}
	lease := &tampv1.Lease{Prefix: "counted-", Table: tb.spec, Job: &tampv1.Job{Inputs: tb.runs, Slice: slice}}
	result, err := format.Merger(parquet.Format).Merge(t.Context(), worker.NewTask(lease, store, nil))
	return result, store, err
}

func TestASliceFetchesOnlyTheRowGroupsThatItNeeds(t *testing.T) {
	t.Parallel()
	rows := readings(rand.New(rand.NewPCG(1, 2)), 0, 60_000)
	slice := &tampv1.Slice{FromKey: keyOfK(10_500), BeforeKey: keyOfK(20_500)}
	for kind, share := range map[int]float64{noted: 0.5, sealed: 0.7, imported: 1.5} {
		tb := withGroupsOf(newTable("k"), 80_000)
		tb.add(t, kind, rows, 2000)
		file := tb.runs[0].Files[0]
		result, store, err := tb.countedMerge(t, slice)
		if err != nil || result.Shares[0].Rows != 10_000 || !reflect.DeepEqual(rowsOf[stretchRow](t, tb.store.Object(result.Files[0].Path)), rows[10_500:20_500]) {
			t.Fatalf("kind %d gives %v and %v", kind, result.Shares, err)
		}
		if float64(store.bytes.Load()) > share*float64(file.Bytes) || store.requests.Load() > 4 {
			t.Errorf("kind %d took %d requests, for %d of its %d bytes", kind, store.requests.Load(), store.bytes.Load(), file.Bytes)
		}
		// Damage is found in a group that is decoded, in one that is copied, in a page's header and in the footer.
		sound, groups := tb.store.Object(file.Path), openOutput(t, tb.store.Object(file.Path)).Metadata().RowGroups
		places, first := []int64{int64(len(sound)) - 100}, int64(0)
		for _, group := range groups {
			if end := first + group.NumRows; first <= 10_500 && 10_500 < end || first <= 15_000 && 15_000 < end {
				places = append(places, group.Columns[1].MetaData.DataPageOffset+3, group.Columns[1].MetaData.DataPageOffset+150)
			}
			first += group.NumRows
		}
		for _, at := range places {
			damaged := bytes.Clone(sound)
			damaged[at] ^= 4
			tb.store.SetObject(file.Path, damaged)
			if _, _, err := tb.countedMerge(t, slice); !errors.As(err, new(*worker.BadInputError)) {
				t.Errorf("with damage at %d of kind %d: %v", at, kind, err)
			}
		}
	}
}

func TestDividingKeysGivePartsOfAboutOneSize(t *testing.T) {
	t.Parallel()
	rows := readings(rand.New(rand.NewPCG(1, 2)), 0, 20_000)
	for _, groupRows := range []int64{500, 20_000} {
		for kind := range imported + 1 {
			tb := withGroupsOf(newTable("k"), uint64(groupRows)*40)
			tb.add(t, kind, rows, groupRows)
			result, _, err := tb.countedMerge(t, &tampv1.Slice{DivideInto: 4})
			if err != nil || len(result.DividingKeys) != 3 || len(result.Files) > 0 {
				t.Fatalf("kind %d in groups of %d gives %v and %v", kind, groupRows, result, err)
			}
			for i, key := range result.DividingKeys {
				if even := int64(i+1) * 5000; bytes.Compare(key, keyOfK(even-1500)) < 0 || bytes.Compare(key, keyOfK(even+1500)) > 0 {
					t.Errorf("kind %d in groups of %d has the key %x, far from row %d", kind, groupRows, key, even)
				}
			}
		}
	}
}
