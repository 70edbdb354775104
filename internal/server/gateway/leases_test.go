package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
)

func TestPollsThatWaitHoldUpNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var committed atomic.Bool
		mux := runtime.NewServeMux()
		err := mux.HandlePath(http.MethodPost, "/v1/{call}", func(_ http.ResponseWriter, r *http.Request, path map[string]string) {
			committed.Store(path["call"] == "commit")
			<-r.Context().Done()
		})
		if err != nil {
			t.Fatal(err)
		}
		handler := trackInput(mux)
		for _, path := range []string{"/v1/poll", "/v1/commit"} {
			go handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(strings.Repeat(",", 1<<20))))
			synctest.Wait()
		}
		if !committed.Load() {
			t.Error("the commit waits for room")
		}
	})
}
