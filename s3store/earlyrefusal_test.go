package s3store

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

// A client that is still sending may never see such a refusal, so here only one that has asked first does.
func TestASlowDownThatComesBeforeTheBodyIsWaitedOut(t *testing.T) {
	var refusals atomic.Int64
	s := through(t, storetest.Start(t).Store, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		switch {
		case r.Method != http.MethodPut || refusals.Add(1) > maxTries+1:
			server.ServeHTTP(w, r)
		case r.Header.Get("Expect") == "":
			panic(http.ErrAbortHandler)
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, "<Error><Code>SlowDown</Code></Error>")
		}
	})
	roundTrip(t, s, "a", randomBytes(partBytes))
}
