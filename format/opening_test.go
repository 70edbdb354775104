package format_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type slowGets struct {
	worker.Store
	delay time.Duration
}

func (s slowGets) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	time.Sleep(s.delay)
	return s.Store.Get(ctx, path, offset, length)
}

func TestRunsAreOpenedTogetherOnlyFromADistantStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tb := newTable(newestWins, 1<<20)
		for i := range byte(10) {
			tb.ingest(t, []format.Row{{Key: []byte{i}}})
		}
		merger := format.Merger(sstable.Format)
		for _, job := range []struct {
			store string
			delay time.Duration
			waits int
		}{
			{"unknown", 30 * time.Millisecond, 1},
			{"distant", 30 * time.Millisecond, 1},
			{"coming closer", time.Millisecond, 1},
			{"close", time.Millisecond, 10},
			{"close but busy", 30 * time.Millisecond, 10},
			{"still busy", 30 * time.Millisecond, 10},
		} {
			tb.store = slowGets{tb.memory, job.delay}
			began := time.Now()
			if _, err := merger.Merge(t.Context(), tb.task(&tampv1.Job{Inputs: tb.runs})); err != nil {
				t.Fatal(err)
			}
			if waits := int(time.Since(began) / job.delay); waits != job.waits {
				t.Errorf("a job waited %d times for a store that was %s, want %d", waits, job.store, job.waits)
			}
		}
	})
}
