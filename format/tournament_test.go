package format_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Keys here share long prefixes, end on both sides of a word's edge, and differ only by trailing zeros.
func TestRowsComeInTheOrderOfAStableSort(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		tb := newTable(tampv1.MergeRule_MERGE_RULE_APPEND_ONLY, 0)
		stem := []int{0, 5, 12, format.MaxKeyBytes - 15}[seed%4]
		var want []format.Row
		for run := range 1 + random.IntN(12) {
			rows := make([]format.Row, 1+random.IntN(40))
			for i := range rows {
				key := make([]byte, stem+random.IntN(16))
				for range min(random.IntN(3), len(key)) {
					key[max(len(key)-1-random.IntN(15), 0)] = []byte{1, 255}[random.IntN(2)]
				}
				rows[i] = format.Row{Key: key, Value: fmt.Append(nil, run, i)}
			}
			tb.ingest(t, rows)
			want = append(want, rows...)
		}
		slices.SortStableFunc(want, func(a, b format.Row) int { return bytes.Compare(a.Key, b.Key) })
		err := format.Scan(t.Context(), tb.store, sstable.Format, tb.spec, tb.runs, func(_ *tampv1.Run, row *format.Row) error {
			if len(want) == 0 || !bytes.Equal(row.Value, want[0].Value) {
				return fmt.Errorf("row %q is out of place", row.Value)
			}
			want = want[1:]
			return nil
		})
		if err != nil || len(want) > 0 {
			t.Fatalf("seed %d: %v, with %d rows to come", seed, err, len(want))
		}
	}
}
