package collector

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A largeBucket lists millions of objects of 100 bytes quickly. It only notes what it is told to delete.
type largeBucket struct {
	bucket
	sorted, deleted []string
	onRequest       func()
}

func (b *largeBucket) count() {
	b.with(func() {
		if b.requests++; b.onRequest != nil {
			b.onRequest()
		}
	})
}

func (b *largeBucket) Stat(_ context.Context, path string) (int64, error) {
	b.count()
	if _, found := slices.BinarySearch(b.sorted, path); !found {
		return 0, fs.ErrNotExist
	}
	return 100, nil
}

func (b *largeBucket) List(_ context.Context, prefix, after string) (page []s3store.Entry, _ error) {
	b.count()
	first, _ := slices.BinarySearch(b.sorted, max(prefix, after+"\x00"))
	for _, path := range b.sorted[first:min(first+s3store.PageSize, len(b.sorted))] {
		if strings.HasPrefix(path, prefix) {
			page = append(page, s3store.Entry{Path: path, Bytes: 100})
		}
	}
	return page, nil
}

func (b *largeBucket) Delete(_ context.Context, paths []string) map[string]error {
	b.with(func() { b.deleted = append(b.deleted, paths...) })
	return nil
}

// A largeTable is one table and its store, with a collector that runs only when it is told to.
type largeTable struct {
	*world
	store   *largeBucket
	orphans []string
	// How often the collector has asked for the catalog.
	reads int
}

// newLargeTable has so many orphans beside each thousand files.
func newLargeTable(files, orphans int) *largeTable {
	settings := &tampv1.Settings{Store: &tampv1.Store{Endpoint: "http://store.invalid"}}
	l := &largeTable{world: &world{start: time.Now(), bucket: &bucket{}, catalog: catalog.New(0, 0xa1, settings)}, store: &largeBucket{}}
	l.create("t")
	for range files / 1000 {
		lease := l.beginIngest("t")
		paths := make([]string, 1000+orphans)
		for i := range paths {
			paths[i] = fmt.Sprintf("%s%032d", lease.prefix, i)
		}
		l.commit(lease, 1, paths[orphans:]...)
		l.store.sorted, l.orphans = append(l.store.sorted, paths...), append(l.orphans, paths[:orphans]...)
	}
	slices.Sort(l.store.sorted)
	slices.Sort(l.orphans)
	return l
}

// sweep makes one pass over the whole folder, with no rests.
func (l *largeTable) sweep(t testing.TB) {
	s := &fullSweep{collector: &collector{
		env: chores.Machine{}, shard: counting{replica{l.world, 0}, &l.reads}, guard: guard{l.world}, log: slog.New(slog.DiscardHandler),
		open: func(*tampv1.Store) (Store, error) { return l.store, nil },
	}}
	for l.store.deleted = nil; s.ended.IsZero(); {
		if _, err := s.step(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if slices.Sort(l.store.deleted); !slices.Equal(l.store.deleted, l.orphans) {
		t.Fatalf("%d objects were deleted, which are not the %d orphans", len(l.store.deleted), len(l.orphans))
	}
}

type counting struct {
	replica
	reads *int
}

func (c counting) Read(ctx context.Context, f func(*catalog.Catalog)) error {
	*c.reads++
	return c.replica.Read(ctx, f)
}

func (l *largeTable) lose(i int) string {
	lost := l.store.sorted[i]
	l.store.sorted = slices.Delete(l.store.sorted, i, i+1)
	return lost
}

func TestASweepReadsALargeTableOnlyAFewTimes(t *testing.T) {
	l := newLargeTable(5*sweepPaths, 1)
	// Once for the sieve, once for the judgment and once for the pause.
	if l.sweep(t); l.reads > 3 {
		t.Errorf("it asked for the catalog %d times", l.reads)
	}
	if pages := len(l.store.sorted) / s3store.PageSize; l.store.requests > 3*pages {
		t.Errorf("it took %d requests for %d pages", l.store.requests, pages)
	}
}

func TestOneMissingFileKeepsAllOfALargeTablesOrphans(t *testing.T) {
	l := newLargeTable(3*sweepPaths, 1)
	l.lose(len(l.store.sorted) - 7)
	l.orphans = nil
	l.sweep(t)
}

func TestWhatCommitsDuringTheSweepOfALargeTableStays(t *testing.T) {
	l := newLargeTable(3*sweepPaths, 500)
	lease := l.beginIngest("t")
	l.store.sorted = slices.Sorted(slices.Values(append(l.store.sorted, lease.prefix+"slow")))
	l.store.onRequest = func() {
		if l.store.requests == sweepPaths/s3store.PageSize+2 {
			l.commit(lease, 1, lease.prefix+"slow")
		}
	}
	l.sweep(t)
}

func TestARollCallFindsEachMissingFileOfACrowd(t *testing.T) {
	l := newLargeTable(3*rollCallBatch, 0)
	want := map[string]uint64{l.lose(len(l.store.sorted) - 1): 100, l.lose(77_777): 100, l.lose(0): 100, "elsewhere/a": 1, l.store.sorted[5]: 99}
	files := func(yield func(string, uint64) bool) {
		l.catalog.LiveSizes(yield)
		_ = yield("elsewhere/a", 1) && yield(l.store.sorted[5], 99)
	}
	found, err := RollCall(t.Context(), chores.Machine{}, l.store, files)
	if got := maps.Collect(found.Unticked(files)); err != nil || !maps.Equal(got, want) || l.store.requests > 170 {
		t.Errorf("after %d requests it lacks %v, not %v: %v", l.store.requests, got, want, err)
	}
}

// atTwoSizes reports what some work costs for each file, and then runs it again to find the most memory that it holds.
func atTwoSizes(b *testing.B, orphans int, work func(*testing.B, *largeTable)) {
	for _, files := range []int{500_000, 5_000_000} {
		b.Run(fmt.Sprint(files), func(b *testing.B) {
			l := newLargeTable(files, orphans)
			for b.Loop() {
				work(b, l)
			}
			requests := l.store.requests / b.N
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*files), "ns/file")
			b.ReportMetric(float64(requests), "requests")
			before, most := liveHeap(), 0
			l.store.onRequest = func() {
				if l.store.requests%(requests/16) == 0 {
					most = max(most, liveHeap()-before)
				}
			}
			work(b, l)
			b.ReportMetric(float64(most)/1e6, "MB-held")
		})
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func BenchmarkSweepOfALargeTable(b *testing.B) {
	for orphans, name := range []string{"clean", "littered"} {
		b.Run(name, func(b *testing.B) { atTwoSizes(b, orphans, func(b *testing.B, l *largeTable) { l.sweep(b) }) })
	}
}

func BenchmarkLookingForEveryFile(b *testing.B) {
	atTwoSizes(b, 0, func(b *testing.B, l *largeTable) {
		if files, err := RollCall(b.Context(), chores.Machine{}, l.store, l.catalog.LiveSizes); err != nil || !files.AllTicked() {
			b.Fatal(err)
		}
	})
}
