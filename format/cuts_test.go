package format_test

import (
	"bytes"
	"fmt"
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
