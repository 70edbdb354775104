package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/server/intake"
)

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(at time.Time) error {
	r.deadline = at
	return nil
}

func TestALongAnswerHasItsTimeForEachWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		timeEachWrite(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for range 3 {
				time.Sleep(time.Minute)
				if _, err := w.Write([]byte("part")); err != nil || http.NewResponseController(w).Flush() != nil || time.Until(recorder.deadline) != time.Hour {
					t.Errorf("a write gave %v, cannot be flushed, or has %v left", err, time.Until(recorder.deadline))
				}
			}
		}), time.Hour, &intake.Stalls{}).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
	})
}
