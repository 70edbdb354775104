package s3store

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
)

func TestOnlyAnObjectThatALateWriteMayReachIsSettledByACopy(t *testing.T) {
	config, data := storetest.Start(t).Store, []byte("rows")
	var fails, isAmazon atomic.Bool
	s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if isAmazon.Load() {
			w.Header().Set("Server", "AmazonS3")
		}
		if fails.Swap(false) {
			refuse(w, r, http.StatusInternalServerError, "InternalError")
			return
		}
		server.ServeHTTP(w, r)
	})
	wantCopy := func(path string, want bool) {
		t.Helper()
		settled, err := s.Settle(t.Context(), path, int64(len(data)))
		if err != nil || (settled != path) != want {
			t.Fatalf("%s became %s: %v", path, settled, err)
		}
		wantObject(t, s, settled, data)
	}
	roundTrip(t, s, "t/7-own", data)
	wantCopy("t/7-own", false)
	fails.Store(true)
	roundTrip(t, s, "t/7-repeated", data)
	wantCopy("t/7-repeated", true)
	roundTrip(t, open(t, config), "t/7-foreign", data)
	wantCopy("t/7-foreign", true)
	isAmazon.Store(true)
	wantObject(t, s, "t/7-foreign", data)
	wantCopy("t/7-foreign", false)
}
