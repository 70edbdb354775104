package sstable

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/internal/prefix"
)

// rowsNearTheLimits have keys, shared prefixes and values on both sides of each size at which a row stops being small.
func rowsNearTheLimits(random *rand.Rand) (rows []*format.Entry) {
	length := func() int {
		return max([]int{0, 8, 16, 56, 64, 128, 9000}[random.IntN(2+random.IntN(6))]+random.IntN(5)-2, 0)
	}
	noise := func(n int) []byte {
		data := make([]byte, n+32)
		for i := range data {
			data[i] = byte(random.IntN(256))
		}
		return data[: n : n+random.IntN(32)]
	}
	stem := noise(length())
	for range 1 + random.IntN(600) {
		own := noise(min(length(), 200))
		key := noise(len(stem) + len(own))
		copy(key, slices.Concat(stem, own))
		rows = append(rows, &format.Entry{Row: format.Row{Key: key, Value: noise(length()), Deleted: random.IntN(30) == 0}})
	}
	slices.SortStableFunc(rows, func(a, b *format.Entry) int { return bytes.Compare(a.Key, b.Key) })
	for i, row := range rows {
		if row.Digest = row.Hash(); i > 0 {
			row.Shared = prefix.Shared(rows[i-1].Key, row.Key)
		}
	}
	return rows
}

func TestRowsInBatchesAreWrittenAndReadAsSingleOnesAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		rows, c := rowsNearTheLimits(random), &codec{appendOnly: true, blockBytes: 1 << (10 + random.IntN(6))}
		var singly, batched bytes.Buffer
		one, all := newWriter(&singly, c), newWriter(&batched, c)
		err := all.AddRows(rows)
		for _, row := range rows {
			err = errors.Join(err, one.Add(&row.Row))
		}
		if err := errors.Join(err, one.Close(), all.Close()); err != nil || !bytes.Equal(singly.Bytes(), batched.Bytes()) {
			t.Fatalf("the files differ: %v", err)
		}
		reader, err := c.NewReader(bytes.NewReader(batched.Bytes()), int64(batched.Len()))
		batch := &format.Batch{Rows: make([]format.Entry, 0, 1+random.IntN(128)), Bytes: make([]byte, 1<<random.IntN(14))}
		for err == nil {
			if err = reader.(format.BatchReader).NextRows(batch); err != nil {
				break
			}
			for _, got := range batch.Rows {
				if got.Hash() != rows[0].Digest || got.Deleted != rows[0].Deleted || got.Shared > rows[0].Shared || cap(got.Key) < len(got.Key)+trailerBytes {
					t.Fatalf("got %+v, want %+v", got, rows[0])
				}
				rows = rows[1:]
			}
		}
		if !errors.Is(err, io.EOF) || len(rows) > 0 {
			t.Fatalf("%d rows are missing: %v", len(rows), err)
		}
	}
}
