package store

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// A new leader claims its turn with an empty object, and can free no room until it has. With no free block for the
// file's folder or attributes, versitygw gives any of these errors.
func TestAnEmptyObjectGoesToTheDatabaseOnlyIfItsFileCannotBeMade(t *testing.T) {
	for status, want := range map[int]bool{
		http.StatusConflict: true, http.StatusInternalServerError: true, http.StatusInsufficientStorage: true,
		http.StatusOK: false, http.StatusBadRequest: false,
	} {
		b := newMixedBucket(t, 0)
		f := newFront(b.backend, "access", "secret", func(ctx *fasthttp.RequestCtx) {
			ctx.SetStatusCode(status)
			ctx.Response.Header.Set("ETag", `"file"`)
		})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var ctx fasthttp.RequestCtx
			ctx.Request.Header.SetMethod(r.Method)
			ctx.Request.Header.SetRequestURI(r.RequestURI)
			ctx.Request.Header.SetHost(r.Host)
			for name := range r.Header {
				ctx.Request.Header.Set(name, r.Header.Get(name))
			}
			f.handle(&ctx)
			for name, value := range ctx.Response.Header.All() {
				w.Header().Set(string(name), string(value))
			}
			w.WriteHeader(ctx.Response.StatusCode())
		}))
		client, err := s3store.Open(&tampv1.Store{Endpoint: server.URL, Bucket: b.bucket}, s3store.WithKeys("access", "secret"))
		if err != nil {
			t.Fatal(err)
		}
		err = client.Put(t.Context(), "chain/claim", strings.NewReader(""), 0)
		if _, stored := b.small.Head("chain/claim"); stored != want || (err == nil) != (want || status == http.StatusOK) {
			t.Errorf("after the status %d, the write gave %v, and that the database has the object is %v", status, err, stored)
		}
		client.Close()
		server.Close()
	}
}
