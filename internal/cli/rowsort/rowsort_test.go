package rowsort

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/tamp/format"
)

type testRow struct {
	cell       uint32
	key, value string
	deleted    bool
}

func TestGivesTheOrderOfAStableSortWhateverTheBatchSize(t *testing.T) {
	for seed, batchBytes := range []int{1, 100, 5000, defaultBatchBytes} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		s := New()
		defer s.Close()
		s.batchBytes = batchBytes
		var want, got []testRow
		for i := range 1000 {
			row := testRow{cell: random.Uint32N(3), key: "shared/" + strings.Repeat("\x00", random.IntN(11)) + "ab"[:random.IntN(3)], deleted: i%7 == 0}
			if !row.deleted {
				row.value = fmt.Sprint(i)
			}
			want = append(want, row)
			if err := s.Add(row.cell, &format.Row{Key: []byte(row.key), Value: []byte(row.value), Deleted: row.deleted}); err != nil {
				t.Fatal(err)
			}
		}
		slices.SortStableFunc(want, func(a, b testRow) int { return cmp.Or(cmp.Compare(a.cell, b.cell), cmp.Compare(a.key, b.key)) })
		err := s.Sorted(func(cell uint32, row *format.Row) error {
			got = append(got, testRow{cell, string(row.Key), string(row.Value), row.Deleted})
			return nil
		})
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("batches of %d bytes give %d rows, not in the order wanted: %v", batchBytes, len(got), err)
		}
	}
}

func TestAMissingTemporaryFolderIsNamed(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	s := New()
	defer s.Close()
	s.batchBytes = 1
	if err := s.Add(0, &format.Row{Key: []byte("k")}); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Fatalf("got %v", err)
	}
}

func TestMergingHoldsOneLargeValueAtATime(t *testing.T) {
	const rows, valueBytes = 40, 1 << 20
	s := New()
	defer s.Close()
	s.batchBytes = valueBytes
	for i := range rows {
		if err := s.Add(0, &format.Row{Key: []byte{byte(i)}, Value: make([]byte, valueBytes)}); err != nil {
			t.Fatal(err)
		}
	}
	buffers := map[*byte]bool{}
	err := s.Sorted(func(_ uint32, row *format.Row) error {
		buffers[&row.Value[0]] = true
		return nil
	})
	if err != nil || len(buffers) > 2 {
		t.Errorf("%d values took %d buffers: %v", rows, len(buffers), err)
	}
}
