package server

import (
	"net"
	"net/http"
	"time"

	"github.com/quarrystone/tamp/internal/server/intake"
)

// timeEachWrite limits each write of an answer, in place of all together, so that a huge listing can end.
func timeEachWrite(next http.Handler, limit time.Duration, stalls *intake.Stalls) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(timedWriter{w, http.NewResponseController(w), limit, stalls, hostOf(r)}, r)
	})
}

type timedWriter struct {
	http.ResponseWriter
	control *http.ResponseController
	limit   time.Duration
	stalls  *intake.Stalls
	host    string
}

func hostOf(r *http.Request) string {
	host, _, _ := net.SplitHostPort(r.RemoteAddr) // Those that have none count as one.
	return host
}

func (w timedWriter) Write(p []byte) (n int, err error) {
	_ = w.control.SetWriteDeadline(time.Now().Add(w.limit)) // The earlier one stands otherwise.
	// Its buffer has room to spare, and the message that it was made from is kept too.
	w.stalls.Watch(w.host, 4*len(p), func() { interruptWrite(w) }, func() { n, err = w.ResponseWriter.Write(p) })
	return n, err
}

func (w timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func interruptWrite(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now()) // The earlier one stands otherwise.
}
