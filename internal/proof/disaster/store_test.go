package disaster

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A store is a real one, which clusters reach through a proxy. The test's own client goes around that.
type store struct {
	*s3store.Store
	t *testing.T
	// The proxy's address, and the store's own.
	endpoint, direct string
	down             atomic.Bool
	// It sees each request first, and reports whether to refuse it.
	refuses atomic.Pointer[func(*http.Request) bool]
}

func newStore(t *testing.T) *store {
	location := storetest.Start(t).Store
	client, err := s3store.Open(location)
	must(t, err)
	t.Cleanup(client.Close)
	return (&store{Store: client, t: t, direct: location.Endpoint}).alias()
}

// alias returns another address of the same store.
func (s *store) alias() *store {
	other := &store{Store: s.Store, t: s.t, direct: s.direct}
	target, err := url.Parse(s.direct)
	must(s.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if refuses := other.refuses.Load(); other.down.Load() || refuses != nil && (*refuses)(req) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, req)
	}))
	s.t.Cleanup(front.Close)
	other.endpoint = front.URL
	return other
}

func (s *store) location() *tampv1.Store {
	return &tampv1.Store{Endpoint: s.endpoint, Bucket: storetest.Bucket}
}

func (s *store) watch(refuses func(*http.Request) bool) { s.refuses.Store(&refuses) }

// blockChain lets files through, and keeps every link out. It lets init check the store too, which init would otherwise refuse.
func (s *store) blockChain() {
	s.watch(func(req *http.Request) bool {
		return strings.Contains(req.URL.Path, "/chain/") && !strings.Contains(req.URL.Path, "/chain/check-") && req.Method == http.MethodPut
	})
}

func (s *store) unblock() { s.refuses.Store(nil) }

// move returns the command that moves a cluster here.
func (s *store) move(flags ...string) []string {
	return append([]string{"config", "set", "--store-endpoint", s.endpoint}, flags...)
}

func (s *store) paths(prefix string) (paths []string) {
	must(s.t, s.Walk(s.t.Context(), prefix, func(e s3store.Entry) { paths = append(paths, e.Path) }))
	return paths
}

// files returns the paths of the data files.
func (s *store) files() []string {
	return slices.DeleteFunc(s.paths("tamp/"), func(path string) bool {
		_, isData := rules.ParsePath("tamp", path)
		return !isData
	})
}

// A contents is the objects of a store, by path.
type contents map[string][]byte

func (s *store) contents(prefix string) contents {
	all := contents{}
	must(s.t, s.Walk(s.t.Context(), prefix, func(e s3store.Entry) {
		if all[e.Path] = nil; e.Bytes == 0 {
			return
		}
		body, err := s.Get(s.t.Context(), e.Path, 0, e.Bytes)
		if err == nil {
			defer body.Close()
			all[e.Path], err = io.ReadAll(body)
		}
		// A running cluster may delete it before the read, or during it.
		if errors.Is(err, fs.ErrNotExist) {
			delete(all, e.Path)
			return
		}
		must(s.t, err)
	}))
	return all
}

func (s *store) put(objects contents) {
	for _, path := range slices.Sorted(maps.Keys(objects)) {
		must(s.t, s.Put(s.t.Context(), path, bytes.NewReader(objects[path]), int64(len(objects[path]))))
	}
}

func (s *store) remove(paths ...string) {
	for _, err := range s.Delete(s.t.Context(), paths) {
		must(s.t, err)
	}
}

// copy returns a new store with the same objects.
func (s *store) copy() *store {
	other := newStore(s.t)
	other.put(s.contents("tamp/"))
	return other
}

// rollBack makes the store what it was, in one step as a cluster sees it.
func (s *store) rollBack(to contents) {
	defer s.down.Store(s.down.Swap(true))
	s.remove(s.paths("tamp/")...)
	s.put(to)
}

func (s *store) wantFiles(paths []string) {
	s.t.Helper()
	if len(paths) == 0 {
		s.t.Fatal("the test names no file")
	}
	now := s.files()
	if gone := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return slices.Contains(now, path) }); len(gone) > 0 {
		s.t.Errorf("the store has lost %v", gone)
	}
}

func (s *store) hasNone(paths []string) bool {
	return !slices.ContainsFunc(s.files(), func(path string) bool { return slices.Contains(paths, path) })
}

// unchanged returns a check that the store has gained and lost no object since this call.
func (s *store) unchanged() func() {
	before := s.paths("tamp/")
	return func() {
		s.t.Helper()
		if now := s.paths("tamp/"); !slices.Equal(before, now) {
			s.t.Errorf("the store had %v, and now has %v", before, now)
		}
	}
}
