package format_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

func TestOutputsBeginAtCutKeysAndCountTheirTombstones(t *testing.T) {
	tb := newTable(newestWins, 0)
	var rows []format.Row
	for _, key := range "bcdfgh" {
		rows = append(rows, format.Row{Key: []byte{byte(key)}, Deleted: key == 'c' || key >= 'g'})
	}
	tb.ingest(t, rows)
	job := &tampv1.Job{Inputs: tb.runs, CutKeys: bytes.Fields([]byte("a b d e ee z"))}
	result, err := format.Merger(sstable.Format).(worker.Cutter).Merge(t.Context(), tb.task(job))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, file := range result.Files {
		got = append(got, fmt.Sprintf("%s-%s %d", file.MinKey, file.MaxKey, *file.Tombstones))
	}
	if want := []string{"b-c 1", "d-d 0", "f-h 2"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestAScanOfARangeGivesOnlyItsKeys(t *testing.T) {
	tb := newTable(newestWins, 500)
	for i := range 3 {
		tb.ingest(t, numbered(i, 3, 100, 20))
	}
	var got []string
	keys := format.KeyRange{Min: []byte("key000000149"), Max: []byte("key000000151")}
	err := format.ScanRange(t.Context(), tb.store, sstable.Format, tb.spec, tb.runs, keys, func(_ *tampv1.Run, row *format.Row) error {
		got = append(got, string(row.Key[9:]))
		return nil
	})
	if err != nil || !slices.Equal(got, []string{"149", "150", "151"}) {
		t.Fatal(got, err)
	}
}

func TestACellOfManyRunsIsScannedInPasses(t *testing.T) {
	for _, rule := range []tampv1.MergeRule{newestWins, appendOnly} {
		tb, model := newTable(rule, 0), map[string][]string{}
		for run := range 700 {
			key := fmt.Sprint(run * run % 401)
			row := format.Row{Key: []byte(key), Value: fmt.Append(nil, run)[:run%2], Deleted: rule == newestWins && run%5 == 0}
			if rule == newestWins {
				delete(model, key)
			}
			if !row.Deleted {
				model[key] = append(model[key], fmt.Sprintf("%q=%q", key, row.Value))
			}
			tb.ingest(t, []format.Row{row})
		}
		var want []string
		for _, key := range slices.Sorted(maps.Keys(model)) {
			want = append(want, model[key]...)
		}
		if got := tb.scan(t); !slices.Equal(got, want) {
			t.Errorf("%v: got %q, want %q", rule, got, want)
		}
	}
}
