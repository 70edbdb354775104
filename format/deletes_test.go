package format_test

import (
	"slices"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestARewriteDeletesKeysOnlyFromTheRunsBeforeEachDelete(t *testing.T) {
	merger := format.Merger(sstable.Format).(worker.Capable)
	if !slices.Equal(merger.Capabilities(), []string{"sstable+delete", "sstable+slices"}) {
		t.Error(merger.Capabilities())
	}
	for rule, want := range map[tampv1.MergeRule]string{newestWins: "a2 c2 cc0 d1 f2 ", appendOnly: "a0 a2 c1 c2 cc0 d0 d1 f2 "} {
		tb := newTable(rule, 0)
		for i, keys := range [][]string{{"a", "b", "c", "cc", "d", "e"}, {"c", "d", "e", "f"}, {"a", "c", "f"}} {
			var rows []format.Row
			for _, key := range keys {
				rows = append(rows, format.Row{Key: []byte(key), Value: []byte{byte('0' + i)}})
			}
			tb.ingest(t, rows)
			tb.runs[i].Position = uint64(i + 1)
		}
		result, err := merger.Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs, Rewrite: &tampv1.Rewrite{Deletes: []*tampv1.RowFilter{
			{Through: 1, Keys: []*tampv1.KeyRange{{MinKey: []byte("b"), MaxKey: []byte("c")}}},
			{Through: 2, Keys: []*tampv1.KeyRange{{MinKey: []byte("e")}}},
		}}}))
		if err != nil {
			t.Fatal(err)
		}
		rowsIn, digestIn := totals(tb.runs...)
		tb.runs = []*tampv1.Run{{Files: result.Files}}
		if rows, digest := totals(tb.runs...); rows+result.Drops.Overwritten+result.Drops.Deleted != rowsIn || digest+result.Drops.Digest != digestIn {
			t.Errorf("%v: the drops are %v, and do not add up", rule, result.Drops)
		}
		var got string
		err = format.Scan(t.Context(), tb.store, sstable.Format, tb.spec, tb.runs, func(_ *tampv1.Run, row *format.Row) error {
			got += string(row.Key) + string(row.Value) + " "
			return nil
		})
		if got != want || err != nil {
			t.Errorf("%v: got %q and %v, want %q", rule, got, err, want)
		}
	}
}
