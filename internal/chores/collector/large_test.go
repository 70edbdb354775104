package collector

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/segstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A largeBucket lists millions of objects of 100 bytes quickly. It only notes what it is told to delete.
type largeBucket struct {
	bucket
	// Each prefix has each name, but for those lost.
	prefixes, names []string
	lost            map[string]bool
	deleted         []string
	onRequest       func()
}

func (b *largeBucket) len() int { return len(b.prefixes) * len(b.names) }

func (b *largeBucket) path(i int) string { return b.prefixes[i/len(b.names)] + b.names[i%len(b.names)] }

func (b *largeBucket) search(path string) int {
	return sort.Search(b.len(), func(i int) bool { return b.path(i) >= path })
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
	if i := b.search(path); i == b.len() || b.path(i) != path || b.lost[path] {
		return 0, fs.ErrNotExist
	}
	return 100, nil
}

func (b *largeBucket) Verify(ctx context.Context, path string, _ int64, _ uint32) error {
	_, err := b.Stat(ctx, path)
	return err
}

func (b *largeBucket) List(_ context.Context, prefix, after string) (page []s3store.Entry, _ error) {
	b.count()
	for i := b.search(max(prefix, after+"\x00")); i < b.len() && len(page) < s3store.PageSize; i++ {
		if path := b.path(i); strings.HasPrefix(path, prefix) && !b.lost[path] {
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
	l := &largeTable{world: &world{start: time.Now(), bucket: &bucket{}, catalog: catalog.New(0, 0xa1, settings)}, store: &largeBucket{lost: map[string]bool{}}}
	l.catalog.Storage().UseDisk(segment.NewWriter(segstore.NewScratch("", rand.NewPCG(1, 1))))
	l.create("t")
	for i := range 1000 + orphans {
		l.store.names = append(l.store.names, fmt.Sprintf("%032d", i))
	}
	for range files / 1000 {
		lease := l.beginIngest("t")
		paths := make([]string, 1000+orphans)
		for i := range paths {
			paths[i] = lease.prefix + l.store.names[i]
		}
		l.commit(lease, 1, paths[orphans:]...)
		l.catalog.Storage().ShedAtOnce(1 << 20)
		l.store.prefixes, l.orphans = append(l.store.prefixes, lease.prefix), append(l.orphans, paths[:orphans]...)
	}
	slices.Sort(l.store.prefixes)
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

func (c counting) Read(ctx context.Context, f func(*catalog.Reader)) error {
	*c.reads++
	return c.replica.Read(ctx, f)
}

func (l *largeTable) lose(i int) string {
	l.store.lost[l.store.path(i)] = true
	return l.store.path(i)
}

func TestASweepReadsALargeTableOnlyAFewTimes(t *testing.T) {
	l := newLargeTable(5*sweepPaths, 1)
	// Once for the sieve, once for the judgment and once for the pause.
	if l.sweep(t); l.reads > 3 {
		t.Errorf("it asked for the catalog %d times", l.reads)
	}
	if pages := l.store.len() / s3store.PageSize; l.store.requests > 3*pages {
		t.Errorf("it took %d requests for %d pages", l.store.requests, pages)
	}
}

func TestOneMissingFileKeepsAllOfALargeTablesOrphans(t *testing.T) {
	l := newLargeTable(3*sweepPaths, 1)
	l.lose(l.store.len() - 7)
	l.orphans = nil
	l.sweep(t)
}

func TestWhatCommitsDuringTheSweepOfALargeTableStays(t *testing.T) {
	l := newLargeTable(3*sweepPaths, 500)
	lease := l.beginIngest("t")
	l.store.prefixes = slices.Sorted(slices.Values(append(l.store.prefixes, lease.prefix)))
	for _, name := range l.store.names[1:] {
		l.store.lost[lease.prefix+name] = true
	}
	l.store.onRequest = func() {
		if l.store.requests == sweepPaths/s3store.PageSize+2 {
			l.commit(lease, 1, lease.prefix+l.store.names[0])
		}
	}
	l.sweep(t)
}

func TestARollCallFindsEachMissingFileOfACrowd(t *testing.T) {
	l := newLargeTable(3*rollCallBatch, 0)
	want := map[string]uint64{l.lose(l.store.len() - 1): 100, l.lose(77_777): 100, l.lose(0): 100, "elsewhere/a": 1, l.store.path(5): 99}
	files := func(yield func(string, uint64) bool) {
		l.catalog.Reader().LiveSizes(yield)
		_ = yield("elsewhere/a", 1) && yield(l.store.path(5), 99)
	}
	found, err := RollCall(t.Context(), chores.Machine{}, l.store, files)
	if got := maps.Collect(found.Unticked(files)); err != nil || !maps.Equal(got, want) || l.store.requests > 170 {
		t.Errorf("after %d requests it lacks %v, not %v: %v", l.store.requests, got, want, err)
	}
}

// atTwoSizes reports what some work costs for each file, and then runs it again to find the most memory that it holds.
func atTwoSizes(b *testing.B, orphans int, work func(*testing.B, *largeTable)) {
	for _, files := range []int{5_000_000, 50_000_000} {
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
		if files, err := RollCall(b.Context(), chores.Machine{}, l.store, l.catalog.Reader().LiveSizes); err != nil || !files.AllTicked() {
			b.Fatal(err)
		}
	})
}
