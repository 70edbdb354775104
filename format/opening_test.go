package format_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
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

func TestAScanOpensCellsAheadButKeepsTheirOrderAndTheirFaults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cells, lost, delay = 300, 290, 30 * time.Millisecond
		tb := newTable(newestWins, 1<<20)
		for window := range int64(cells) {
			tb.ingest(t, []format.Row{{Key: []byte("k")}})
			tb.runs[window].Window = window
		}
		tb.runs[lost].Files[0].Path += "-lost"
		for _, wanted := range []int64{1, lost, cells} {
			began, rows := time.Now(), int64(0)
			err := format.Scan(t.Context(), slowGets{tb.memory, delay}, sstable.Format, tb.spec, tb.runs, func(cell *tampv1.Run, _ *format.Row) error {
				if cell.Window != rows {
					t.Fatalf("row %d is from window %d", rows, cell.Window)
				}
				if rows++; rows == wanted {
					return format.ErrEnough
				}
				return nil
			})
			if rows != min(wanted, lost) || errors.Is(err, format.ErrEnough) != (wanted <= lost) || errors.Is(err, fs.ErrNotExist) != (wanted > lost) {
				t.Errorf("a scan for %d rows gave %d, and %v", wanted, rows, err)
			}
			if waits := time.Since(began) / delay; waits > 10 {
				t.Errorf("a scan of %d cells waited %d times", rows, waits)
			}
		}
	})
}
