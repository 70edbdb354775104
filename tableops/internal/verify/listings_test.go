package verify_test

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/tamp/format/sstable"
	"github.com/quarrystone/tamp/internal/dev/local"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/tableops/internal/verify"
)

// Erasure-coded MinIO gives both kinds after a write that was cut off.
func TestAFileThatIsListedAndUnreadableOrReadableAndUnlistedIsFound(t *testing.T) {
	ctx := t.Context()
	cluster := must(local.Start(ctx, local.Config{Nodes: 1, StoreArgs: []string{"--no-sync"}}))
	t.Cleanup(func() { must(0, cluster.Close()) })
	var mu sync.Mutex // The server's goroutines read the two paths.
	var unreadable, unlisted string
	server := httputil.NewSingleHostReverseProxy(must(url.Parse(cluster.Settings.Store.Endpoint)))
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		unreadable, unlisted := unreadable, unlisted
		mu.Unlock()
		switch {
		case r.URL.Query().Has("list-type"):
			answer := httptest.NewRecorder()
			server.ServeHTTP(answer, r)
			for _, entry := range regexp.MustCompile(`(?s)<Contents>.*?</Contents>`).FindAllString(answer.Body.String(), -1) {
				if strings.Contains(must(url.QueryUnescape(entry)), unlisted) {
					must(w.Write([]byte(strings.Replace(answer.Body.String(), entry, "", 1))))
					return
				}
			}
			must(answer.Body.WriteTo(w))
		case unreadable != "" && strings.HasSuffix(r.URL.Path, unreadable):
			w.WriteHeader(http.StatusNotFound)
			_, _ = w.Write([]byte("<Error><Code>NoSuchKey</Code></Error>"))
		default:
			server.ServeHTTP(w, r)
		}
	}))
	defer front.Close()
	location := &tampv1.Store{Endpoint: front.URL, Bucket: cluster.Settings.Store.Bucket}
	store := must(s3store.Open(location, s3store.WithKeys(cluster.Credentials.AccessKey, cluster.Credentials.SecretKey)))
	defer store.Close()
	found := map[string]string{}
	c := verify.Config{Client: cluster.Client, Store: store, Root: "tamp", Timeout: time.Minute, Found: func(f verify.Finding) { found[f.Path] = f.Kind }}
	must(c.Client.CreateTable(ctx, &tampv1.TableSpec{Name: "t", Format: sstable.Format.Name()}))
	upload(ctx, c, "t", 0, 3, true)
	runs := must(c.Client.List(ctx, &tampv1.ListFilesRequest{Table: "t"})).Runs
	mu.Lock()
	unreadable, unlisted = runs[0].Files[0].Path, runs[1].Files[0].Path
	mu.Unlock()
	must(verify.Run(ctx, c, []string{"t"}, false))
	if want := map[string]string{unreadable: verify.Missing, unlisted: verify.Unlisted}; !maps.Equal(found, want) {
		t.Errorf("found %v, not %v", found, want)
	}
}
