package collector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

func realStore(t testing.TB, objects int) (*s3store.Store, []string) {
	store, err := s3store.Open(storetest.Start(t).Store, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	var puts errgroup.Group
	puts.SetLimit(64)
	paths := make([]string, objects)
	for i := range paths {
		paths[i] = fmt.Sprintf("tamp/000000a1/%d/%d-x", 64*(1+i/100), i+1)
		puts.Go(func() error { return store.Put(t.Context(), paths[i], strings.NewReader("abc"), 3) })
	}
	if err := puts.Wait(); err != nil {
		t.Fatal(err)
	}
	return store, paths
}

func checkWith(t *testing.T, store Store, outputs ...*tampv1.File) (map[string]error, error) {
	round := &Round{removals: []removal{{Removal: collect.Removal{Outputs: outputs}}}}
	o := &openRound{Round: round, store: &site{Store: store}, unsound: map[string]error{}}
	return o.unsound, (&replaced{collector: &collector{env: chores.Machine{}}}).checkOutputs(t.Context(), o)
}

func deleteWith(ctx context.Context, b *bucket, store Store, paths []string) (map[string]error, error) {
	w := &world{bucket: b, catalog: catalog.New(0, 0xa1, &tampv1.Settings{})}
	c := &collector{env: chores.Machine{}, shard: replica{world: w}, guard: guard{w}}
	return c.deleteAll(ctx, &site{Store: store, chain: w.catalog.Reader().Chain(), deleteDelayMs: w.catalog.Reader().Settings().GetDeleteDelayMs()}, paths)
}

func TestADeletionIsNotRetriedInAStoreThatCameBackAsAnother(t *testing.T) {
	guard := &bucket{}
	var requests atomic.Int64
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.URL.Query().Has("delete") {
			requests.Add(1)
			guard.with(func() { guard.foreign = true })
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer front.Close()
	store, err := s3store.Open(&tampv1.Store{Endpoint: front.URL, Bucket: storetest.Bucket}, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if _, err := deleteWith(t.Context(), guard, store, []string{"a"}); err == nil || requests.Load() != 1 {
		t.Errorf("got %v after %d requests", err, requests.Load())
	}
}

// faultyStore changes the first byte that is read of an object named "damaged", and keeps no checksum of one named "unsummed".
func faultyStore(t *testing.T) *s3store.Store {
	config := storetest.Start(t).Store
	target, err := url.Parse(config.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		switch name := path.Base(r.Request.URL.Path); {
		case name == "damaged" && r.Request.Method == http.MethodGet:
			data, err := io.ReadAll(r.Body)
			if err := errors.Join(err, r.Body.Close()); err != nil {
				return err
			}
			data[0]++
			r.Body = io.NopCloser(bytes.NewReader(data))
		case name == "unsummed":
			maps.DeleteFunc(r.Header, func(header string, _ []string) bool { return strings.HasPrefix(header, "X-Amz-Checksum") })
		}
		return nil
	}
	front := httptest.NewServer(proxy)
	t.Cleanup(front.Close)
	store, err := s3store.Open(&tampv1.Store{Endpoint: front.URL, Bucket: config.Bucket}, s3store.WithKeys(storetest.AccessKey, storetest.SecretKey))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

func TestALargeOutputThatRotsBehindTheStoresChecksumIsFound(t *testing.T) {
	store, data := faultyStore(t), make([]byte, 1<<20)
	if err := store.Put(t.Context(), "damaged", bytes.NewReader(data), int64(len(data))); err != nil {
		t.Fatal(err)
	}
	unsound, err := checkWith(t, store, &tampv1.File{Path: "damaged", Bytes: uint64(len(data)), Checksum: new(crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))})
	if err != nil || !errors.Is(unsound["damaged"], s3store.ErrDiffers) {
		t.Errorf("the output gave %v, %v", unsound, err)
	}
}

func TestAnOutputWithoutAChecksumIsComparedWithTheStores(t *testing.T) {
	store := faultyStore(t)
	for name, want := range map[string]error{"sound": nil, "damaged": s3store.ErrDiffers, "unsummed": s3store.ErrNoChecksum} {
		if err := store.Put(t.Context(), name, strings.NewReader("abc"), 3); err != nil {
			t.Fatal(err)
		}
		if unsound, err := checkWith(t, store, &tampv1.File{Path: name, Bytes: 3}); err != nil || !errors.Is(unsound[name], want) {
			t.Errorf("the %s output gave %v, %v", name, unsound, err)
		}
	}
}

func TestARealStoreIsListedCheckedAndDeletedFrom(t *testing.T) {
	store, paths := realStore(t, s3store.PageSize+1)
	listed := func() []string {
		seen := NewSeen("tamp")
		if _, err := seen.list(t.Context(), store, 0, "tamp/000000a1/", ""); err != nil {
			t.Fatal(err)
		}
		return seen.Paths()
	}
	if got := listed(); !slices.Equal(got, slices.Sorted(slices.Values(paths))) {
		t.Fatalf("listed %d of %d objects", len(got), len(paths))
	}

	outputs := []*tampv1.File{{Path: paths[0], Bytes: 3}, {Path: paths[1], Bytes: 4}, {Path: "tamp/absent", Bytes: 3}}
	unsound, err := checkWith(t, store, outputs...)
	if err != nil || len(unsound) != 2 || unsound[paths[0]] != nil {
		t.Fatal(unsound, err)
	}

	// A second collector may have got to some of them first.
	undeleted, err := deleteWith(t.Context(), &bucket{}, store, append([]string{"tamp/absent"}, paths[1:]...))
	if got := listed(); err != nil || len(undeleted) > 0 || !slices.Equal(got, paths[:1]) {
		t.Fatal(got, undeleted, err)
	}
}

func TestAListingSkipsTheTablesOfOtherShards(t *testing.T) {
	b := &bucket{objects: map[string]int64{}}
	for i := range 5 * s3store.PageSize {
		b.objects[fmt.Sprintf("tamp/000000a1/65/%d-x", i+1)] = 1
	}
	own := []string{"tamp/000000a1/64/1-x", "tamp/000000a1/6528/1-x", "tamp/000000a1/704/1-x"}
	for _, path := range own {
		b.objects[path] = 1
	}
	seen := NewSeen("tamp")
	if _, err := seen.list(t.Context(), b, 0, "tamp/000000a1/", ""); err != nil || !slices.Equal(seen.Paths(), own) || b.requests != 2 {
		t.Fatalf("listed %v in %d requests (%v)", seen.Paths(), b.requests, err)
	}
}

func BenchmarkDeleteFromARealStore(b *testing.B) {
	store, paths := realStore(b, b.N)
	b.ResetTimer()
	for round := range slices.Chunk(paths, roundFiles) {
		if undeleted, err := deleteWith(b.Context(), &bucket{}, store, round); err != nil || len(undeleted) > 0 {
			b.Fatal(undeleted, err)
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "files/s")
}

func TestSizesTakeARequestForEachPageOfALargeFolder(t *testing.T) {
	const files = filesPerListing + 10
	b := &bucket{objects: map[string]int64{"old/other": 1}}
	var paths []string
	for i := range files {
		paths = append(paths, fmt.Sprintf("old/%05d.sst", i))
		if i != 77 {
			b.objects[paths[i]] = int64(i)
		}
	}
	sizes, err := Sizes(t.Context(), chores.Machine{}, b, paths)
	if _, found := sizes[paths[77]]; err != nil || found || len(sizes) != files-1 || sizes[paths[files-1]] != files-1 || b.requests > 10 {
		t.Fatalf("found %d of %d files in %d requests: %v", len(sizes), files, b.requests, err)
	}
}
