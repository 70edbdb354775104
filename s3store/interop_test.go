//go:build interop

package s3store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarrystone/tamp/internal/dev/store/storetest"
	"github.com/quarrystone/tamp/internal/proof/known"
)

func TestAgainstMinIO(t *testing.T) { testServer(t, storetest.StartMinIO(t).Store) }

func TestAgainstErasureCodedMinIO(t *testing.T) {
	testServer(t, storetest.StartErasureCodedMinIO(t, 4).Store)
}

// A request that its client gave up reaches MinIO late, and is cut off while the drives commit it. A few in a hundred
// then damage whatever has that name.
func TestAnAbandonedWriteHarmsNoUploadOnErasureCodedMinIO(t *testing.T) {
	config := storetest.StartErasureCodedMinIO(t, 4).Store
	abandoned, direct := make(chan []byte, 1), open(t, config)
	var losesAnswer atomic.Bool
	s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if !losesAnswer.Swap(false) {
			server.ServeHTTP(w, r)
			return
		}
		raw, _ := httputil.DumpRequest(r, true)
		abandoned <- raw
		panic(http.ErrAbortHandler)
	})
	data, random := randomBytes(500), rand.New(rand.NewPCG(1, 2))
	var written []string
	for i := range 300 {
		began := time.Now()
		if err := put(t.Context(), direct, fmt.Sprint("timing/", i), data); err != nil {
			t.Fatal(err)
		}
		took := time.Since(began)
		losesAnswer.Store(true)
		path, err := s.PutFresh(t.Context(), fmt.Sprintf("t/%d-0.sst", i), bytes.NewReader(data), int64(len(data)))
		if err != nil {
			t.Fatal(err)
		}
		written = append(written, path)
		late, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", strings.TrimPrefix(config.Endpoint, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		_, _ = late.Write(<-abandoned)
		time.Sleep(time.Duration((0.3 + 0.8*random.Float64()) * float64(took)))
		_ = late.Close()
	}
	listed := listAll(t, direct, "t/")
	for _, path := range written {
		if wantObject(t, direct, path, data); !slices.Contains(listed, path) {
			t.Errorf("%s is in no listing", path)
		}
	}
}

func TestKnownBugMinIOsRestartHidesAnAbandonedUpload(t *testing.T) {
	first := storetest.StartMinIO(t)
	s := open(t, first.Store)
	if err := s.begin(t.Context(), &upload{Multipart: Multipart{Path: "dead/0.sst"}}); err != nil {
		t.Fatal(err)
	}
	wantUploads(t, s, "dead/", 1)
	first.Kill()
	uploads, err := open(t, storetest.StartMinIOIn(t, first.Dir).Store).ListMultiparts(t.Context(), "dead/")
	if err != nil {
		t.Fatal(err)
	} else if len(uploads) == 0 {
		err = errors.New("the upload is no longer listed")
	}
	known.Bug(t, err)
}
