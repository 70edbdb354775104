package server

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/tamp/internal/server/intake"
)

// An unreadAnswer blocks each write until its deadline.
type unreadAnswer struct {
	*httptest.ResponseRecorder
	deadline *time.Timer
}

func (a unreadAnswer) SetWriteDeadline(at time.Time) error {
	a.deadline.Reset(time.Until(at))
	return nil
}

func (a unreadAnswer) Write([]byte) (int, error) {
	<-a.deadline.C
	return 0, os.ErrDeadlineExceeded
}

func TestUnreadAnswersTakeBoundedMemory(t *testing.T) {
	const bytes, most = 1000, 5
	answer := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, bytes)) })
	for minor, handler := range []http.Handler{
		stateLengths(answer, 100*bytes, (100+most)*bytes),
		timeEachWrite(answer, time.Hour, &intake.Stalls{Limit: most * 4 * bytes}),
	} {
		synctest.Test(t, func(t *testing.T) {
			var open atomic.Int64
			for range 4 * most {
				r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
				r.ProtoMinor = minor
				open.Add(1)
				go func() {
					defer open.Add(-1)
					handler.ServeHTTP(unreadAnswer{httptest.NewRecorder(), time.NewTimer(time.Hour)}, r)
				}()
				time.Sleep(time.Second)
			}
			if open.Load() != most {
				t.Errorf("over HTTP/1.%d, %d answers are held, and there is room for %d", minor, open.Load(), most)
			}
			time.Sleep(2 * time.Hour)
		})
	}
}
