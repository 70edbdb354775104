package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Nothing commits while an override waits for this check, and an operator repeats it until the store is mended.
func TestAStoreThatLacksEveryFileIsFoundInARequestForEachTable(t *testing.T) {
	const tables, files = 4, 500
	var requests atomic.Int64
	empty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		if r.Method == http.MethodHead {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")
	}))
	defer empty.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	s := NewSurvivors(1)
	s.ReachesFirstShard = func() bool { return true }
	s.settings = &tampv1.Settings{Root: "tamp", Store: &tampv1.Store{Endpoint: empty.URL, Bucket: "bucket"}}
	for i := range tables * files {
		s.sizes[fmt.Sprintf("tamp/000000a1/%d/%d-x", i%tables, i)] = 100
	}
	s.sizes["tamp/000000a1/9/1-garbage"] = 0
	objection, err := s.Objection(t.Context())
	if err != nil || !strings.Contains(objection, fmt.Sprint("lacks ", tables*files)) || requests.Load() > tables+2 { // One for the backups, and one for a move.
		t.Errorf("%d requests gave %q, %v", requests.Load(), objection, err)
	}
}
