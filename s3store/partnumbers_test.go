package s3store

import (
	"bytes"
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Nine answers are lost: those of four tries at each of two parts, and that of the completion.
func testAFaultCostsOnePart(t *testing.T, config *tampv1.Store) {
	data := randomBytes(partBytes + 100)
	var begun, parts, completions atomic.Int32
	var writes sync.Map
	s := through(t, config, func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if _, again := writes.LoadOrStore(writeOf(r), true); again && writeOf(r) != "" {
			t.Errorf("%s was written twice", writeOf(r))
		}
		loses := false
		switch query := r.URL.Query(); {
		case query.Has("uploads"):
			begun.Add(1)
		case query.Has("partNumber"):
			number, _ := strconv.Atoi(query.Get("partNumber"))
			loses = (number-1)%numbersForEachPart < 4
			parts.Add(1)
		case r.Method == http.MethodPost:
			loses = completions.Add(1) == 1
		}
		if loses {
			server.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		server.ServeHTTP(w, r)
	})
	path, err := s.PutFresh(t.Context(), "resumed/a7-0.sst", bytes.NewReader(data), int64(len(data)))
	if err != nil || begun.Load() != 1 || parts.Load() != 10 {
		t.Fatalf("%d uploads sent %d parts: %v", begun.Load(), parts.Load(), err)
	}
	wantObject(t, s, path, data)
}

// A strictServer takes only consecutive parts, and keeps no bytes.
type strictServer struct {
	name, refusal string
	status        int
	losesPart     bool

	mu      sync.Mutex
	uploads int
	numbers []int
}

func (f *strictServer) begun() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.uploads
}

func (f *strictServer) parts() []int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(slices.Values(f.numbers))
}

func (f *strictServer) serve(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	var completion struct{ Part []sentPart }
	if r.Method == http.MethodPost {
		_ = xml.NewDecoder(r.Body).Decode(&completion)
	}
	_, _ = io.Copy(io.Discard, r.Body)
	f.mu.Lock()
	defer f.mu.Unlock()
	w.Header().Set("Server", f.name)
	w.Header().Set("Etag", `"x"`)
	switch number, _ := strconv.Atoi(r.URL.Query().Get("partNumber")); {
	case r.URL.Query().Has("uploads"):
		f.uploads++
		fmt.Fprintf(w, "<R><UploadId>%d</UploadId></R>", f.uploads)
	case number > 0:
		if f.numbers = append(f.numbers, number); number == 2 && f.losesPart {
			f.losesPart = false
			panic(http.ErrAbortHandler)
		}
	case r.Method == http.MethodHead:
		w.Header().Set("Content-Length", strconv.Itoa(partBytes+1))
	case len(completion.Part) == 2 && completion.Part[1].PartNumber != 2:
		refuse(w, r, f.status, f.refusal)
	default:
		fmt.Fprint(w, "<R></R>")
	}
}

func TestAmazonGetsConsecutivePartsAndALostOneAgain(t *testing.T) {
	server := &strictServer{name: "AmazonS3", losesPart: true}
	err := put(t.Context(), through(t, nil, server.serve), "a", make([]byte, partBytes+1))
	if parts := server.parts(); err != nil || server.begun() != 1 || !slices.Equal(parts, []int{1, 2, 2}) {
		t.Errorf("%d uploads sent the parts %v: %v", server.begun(), parts, err)
	}
}

func TestAStoreThatRefusesGapsGetsNoMore(t *testing.T) {
	data := make([]byte, partBytes+1)
	for refusal, status := range map[string]int{"InvalidPartOrder": http.StatusBadRequest, "InternalError": http.StatusInternalServerError} {
		server := &strictServer{refusal: refusal, status: status}
		s := through(t, nil, server.serve)
		// An internal error of a server with no name leaves doubt, so that upload must take another name.
		// The process remembers names that were in doubt, so each case has a new one.
		first := rand.Text()
		if path, err := s.PutFresh(t.Context(), first, bytes.NewReader(data), int64(len(data))); err != nil || (path == first) != (status == http.StatusBadRequest) || server.begun() != 2 {
			t.Fatalf("%s: %d uploads: %v", refusal, server.begun(), err)
		}
		// A part has no other number there, so the upload must take another name.
		server.mu.Lock()
		server.losesPart = true
		server.mu.Unlock()
		if path, err := s.PutFresh(t.Context(), refusal, bytes.NewReader(data), int64(len(data))); err != nil || path == refusal || server.begun() != 4 {
			t.Errorf("%s: %d uploads wrote %q: %v", refusal, server.begun(), path, err)
		}
	}
}

func TestABodyOf32MiBTakesOneRequest(t *testing.T) {
	var requests atomic.Int32
	s := through(t, nil, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, r.Body)
		requests.Add(1)
		w.Header().Set("Etag", `"x"`)
	})
	data := make([]byte, 32<<20)
	if err := put(t.Context(), s, "a", data); err != nil || requests.Load() != 1 {
		t.Errorf("%d requests: %v", requests.Load(), err)
	}
	if err := s.PutStream(t.Context(), "b", bytes.NewBuffer(data), int64(len(data))); err != nil || requests.Load() != 2 {
		t.Errorf("%d requests: %v", requests.Load(), err)
	}
}
