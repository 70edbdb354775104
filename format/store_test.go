package format_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

// heapWatcher measures the live heap at each read from the store, and at each read of an upload's body.
type heapWatcher struct {
	worker.Store
	mu   sync.Mutex
	peak uint64
}

func (w *heapWatcher) measure() {
	w.mu.Lock()
	defer w.mu.Unlock()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	w.peak = max(w.peak, stats.HeapAlloc)
}

func (w *heapWatcher) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	w.measure()
	return w.Store.Get(ctx, path, offset, length)
}

func (w *heapWatcher) Put(ctx context.Context, path string, body io.ReadSeeker, size int64) error {
	return w.Store.Put(ctx, path, watchedBody{body, w}, size)
}

type watchedBody struct {
	io.ReadSeeker
	watcher *heapWatcher
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.watcher.measure()
	return b.ReadSeeker.Read(p)
}

func tableInRealStore(t testing.TB) *table {
	store, err := s3store.Open(storetest.Start(t).Store, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		t.Fatal(err)
	}
	tb := newTable(newestWins, 0)
	tb.store = store
	return tb
}

// largeJob has two interleaved runs, of one file each.
func largeJob(t testing.TB, bytesEach int) *table {
	tb := tableInRealStore(t)
	random := rand.NewChaCha8([32]byte{})
	row := format.Row{Key: make([]byte, 8), Value: make([]byte, 248)}
	for run := range 2 {
		w := tb.writer(t)
		for i := range bytesEach / 256 {
			binary.BigEndian.PutUint64(row.Key, uint64(2*i+run))
			_, _ = random.Read(row.Value)
			if err := w.Add(&row); err != nil {
				t.Fatal(err)
			}
		}
		files, err := w.EndRun()
		if err != nil {
			t.Fatal(err)
		}
		tb.runs = append(tb.runs, &tampv1.Run{Files: files})
	}
	return tb
}

func TestMemoryDoesNotFollowFileSize(t *testing.T) {
	const inputBytes, limit = 80 << 20, 40 << 20
	tb := largeJob(t, inputBytes)
	watcher := &heapWatcher{Store: tb.store}
	tb.store = watcher
	watcher.measure()
	before := watcher.peak
	result, err := tb.merge(t.Context(), 0, 2)
	if err != nil {
		t.Fatal(err)
	}
	rows, digest := totals(tb.runs...)
	if len(result.Files) != 1 || result.Files[0].Rows != rows || result.Files[0].GetDigest() != digest || result.Files[0].Bytes < 2*inputBytes {
		t.Fatalf("got %v", result.Files)
	}
	t.Logf("the live heap grew by %d MiB for an output of %d MiB", (watcher.peak-before)>>20, result.Files[0].Bytes>>20)
	if watcher.peak-before > limit {
		t.Errorf("that is over %d MiB", limit>>20)
	}
}

func BenchmarkLargeJob(b *testing.B) {
	const inputBytes = 256 << 20
	tb := largeJob(b, inputBytes)
	tb.spec.Policy.TargetFileBytes = 128 << 20
	b.SetBytes(2 * inputBytes)
	for b.Loop() {
		if _, err := tb.merge(b.Context(), 0, 2); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkSmallJobsInStore runs 600 slots, whose outputs go to 256 folders.
func BenchmarkSmallJobsInStore(b *testing.B) {
	tb := tableInRealStore(b)
	for i := range 10 {
		tb.ingest(b, numbered(i, 10, 100, 14))
	}
	var next atomic.Int64
	var slots sync.WaitGroup
	b.ResetTimer()
	for range 600 {
		slots.Go(func() {
			for i := next.Add(1); i <= int64(b.N); i = next.Add(1) {
				lease := &tampv1.Lease{Prefix: fmt.Sprintf("tamp/0/%d/%d-", rand.N(256), i), Table: tb.spec, Job: &tampv1.Job{Inputs: tb.runs}}
				if _, err := format.Merger(sstable.Format).Merge(b.Context(), worker.NewTask(lease, tb.store, nil)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	slots.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
}
