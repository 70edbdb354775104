package server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/quarrystone/tamp/internal/server/intake"
)

const (
	// The most that is held of one answer over HTTP/1.0, and of all.
	maxHeldAnswerBytes = 64 << 20
	maxHeldBytes       = 2 * maxHeldAnswerBytes
)

// stateLengths gives every answer over HTTP/1.0 a Content-Length. That version has no chunks, so otherwise only the end
// of the connection would end an answer, and one that a crash cut short would pass for whole. Proxies still speak it.
func stateLengths(next http.Handler, answerLimit, totalLimit int64) http.Handler {
	var total atomic.Int64
	unread := &intake.Stalls{Limit: uint64(totalLimit - answerLimit)} // They leave room for any other.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoAtLeast(1, 1) {
			next.ServeHTTP(w, r)
			return
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		held := &heldAnswer{ResponseWriter: w, code: http.StatusOK}
		held.fits = func(n int64) bool {
			held.size += n
			if total.Add(n) > totalLimit || held.size > answerLimit {
				cancel()
				return false
			}
			return true
		}
		defer func() { total.Add(-held.size) }()
		next.ServeHTTP(held, r.WithContext(ctx))

		w.Header().Del("Transfer-Encoding")
		const remedy = "Use HTTP/1.1, which streams it (in nginx: proxy_http_version 1.1)."
		switch {
		case held.size > answerLimit:
			http.Error(w, fmt.Sprintf("The answer is over %d MiB, the limit for HTTP/1.0. %s", answerLimit>>20, remedy), http.StatusHTTPVersionNotSupported)
		case held.dropped:
			http.Error(w, "This node has no room to hold the answer, as it must for HTTP/1.0. "+remedy, http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Length", strconv.FormatInt(held.size, 10))
			w.WriteHeader(held.code)
			// The length shows the client what is missing.
			unread.Watch(hostOf(r), int(held.size), func() { interruptWrite(w) }, func() { _, _ = held.body.WriteTo(w) })
		}
	})
}

// A heldAnswer keeps what a handler writes, until that no longer fits.
type heldAnswer struct {
	http.ResponseWriter
	fits    func(bytes int64) bool
	code    int
	body    net.Buffers
	size    int64
	dropped bool
}

func (a *heldAnswer) WriteHeader(code int) { a.code = code }

func (a *heldAnswer) Flush() {}

// Unwrap lets a handler set the connection's deadlines.
func (a *heldAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *heldAnswer) Write(p []byte) (int, error) {
	if !a.dropped && a.fits(int64(len(p))) {
		a.body = append(a.body, slices.Clone(p))
	} else {
		a.body, a.dropped = nil, true
	}
	return len(p), nil
}
