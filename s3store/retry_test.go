package s3store

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The Python package is held to the same cases.
func TestEachRefusalIsWaitedOutRepeatedOrFinal(t *testing.T) {
	const refusals = maxTries + 2
	triesIf := map[string]int32{"waits": refusals + 1, "repeats": maxTries, "fails": 1}
	text, err := os.ReadFile("testdata/refusals.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Status            int
		Code, Read, Write string
	}
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		for method, outcome := range map[string]string{http.MethodGet: c.Read, http.MethodPut: c.Write} {
			var tries atomic.Int32
			s := through(t, &tampv1.Store{}, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
				switch {
				case tries.Add(1) > refusals:
					refuse(w, r, http.StatusBadRequest, "Enough")
				case c.Code == "":
					w.WriteHeader(c.Status)
				default:
					refuse(w, r, c.Status, c.Code)
				}
			})
			s.firstPause = time.Microsecond
			if method == http.MethodPut {
				_, err = s.PutFresh(t.Context(), "a", strings.NewReader("a"), 1)
			} else if body, failed := s.Get(t.Context(), "a", 0, 1); failed != nil {
				err = failed
			} else {
				_, err = io.ReadAll(body)
				_ = body.Close()
			}
			if err == nil || tries.Load() != triesIf[outcome] {
				t.Errorf("%s, refused with %d %s: %d tries, then %v; want that it %s", method, c.Status, c.Code, tries.Load(), err, outcome)
			}
		}
	}
}
