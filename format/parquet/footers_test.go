package parquet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/proof/known"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Those of 100 files of 1,000 columns take about 70 MB, in each of a worker's slots.
func TestKnownBugFootersAreKeptBeforeAnyMemoryIsReserved(t *testing.T) {
	data, err := os.ReadFile("testdata/unused-category.parquet")
	if err != nil {
		t.Fatal(err)
	}
	noWaiting, cancel := context.WithCancel(t.Context())
	cancel()
	j := &job{codec: &codec{table: &columns.Schema{}}, ctx: noWaiting, allowance: semaphore.NewWeighted(0)}
	var wrong error
	err = j.open([][]format.Input{{{File: &tampv1.File{}, Data: io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))}}})
	if len(j.inputs) > 0 {
		wrong = errors.New("a job that can reserve nothing keeps a footer")
	} else if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	known.Bug(t, wrong)
}
