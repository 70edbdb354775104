package s3store_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
	"github.com/quarrystone/tamp/worker"
)

func TestATaskUsesTheStoreThatItsLeaseNames(t *testing.T) {
	var requests [2]atomic.Int64
	var locations [2]*tampv1.Store
	for i := range locations {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			requests[i].Add(1)
			w.WriteHeader(http.StatusForbidden)
		}))
		defer server.Close()
		locations[i] = &tampv1.Store{Endpoint: server.URL, Bucket: "bucket"}
	}
	store, err := s3store.Open(locations[0], s3store.WithKeys("key", "secret"))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	_, _ = worker.NewTask(&tampv1.Lease{Store: locations[1]}, store, nil).Upload(t.Context(), "b", strings.NewReader("b"), 1)
	if old, moved := requests[0].Load(), requests[1].Load(); old > 0 || moved == 0 {
		t.Errorf("the old store got %d requests, and the new one %d", old, moved)
	}
}
