package s3store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"github.com/quarrystone/tamp/internal/freshname"
)

// ErrInDoubt matches the failure of a write that the store may still be carrying out, as after a timeout or a lost answer.
// Never write that path again: on erasure-coded MinIO the first write could destroy the second. [Store.PutFresh] takes another path.
var ErrInDoubt = freshname.ErrInDoubt

// An unsentError is the failure of a request that cannot have reached the server whole, and so has written nothing.
type unsentError struct{ error }

func (e unsentError) Unwrap() error { return e.error }

// leavesDoubt reports whether the server may still be carrying out a write that has failed so.
func (s *Store) leavesDoubt(ctx context.Context, err error) bool {
	refusal, answered := errors.AsType[*s3Error](err)
	if !answered {
		_, unsent := errors.AsType[unsentError](err)
		return !unsent
	}
	switch status := refusal.status; {
	case status == http.StatusBadGateway, status == http.StatusGatewayTimeout:
		return true
	case status == http.StatusNotImplemented, status == http.StatusInsufficientStorage:
		return false
	case status >= http.StatusMultipleChoices && status < http.StatusInternalServerError:
		return false
	case refusal.Code == "":
		return true // A proxy may have answered in the server's place.
	case throttled(err) && refusal.Code != "SlowDownWrite": // With that code MinIO says that only some drives took the write.
		return false
	}
	// MinIO may answer while some of its drives still write, and does not replace an object atomically. A proxy may hide its name.
	return !s.traits.isAtomic.Load() || freshname.IsRenaming(ctx)
}

// A departure follows one write on its way out.
type departure struct {
	connected atomic.Bool
	body      atomic.Int32
}

// The states of a request's body.
const (
	bodyLeaving = iota
	bodyGone
	bodyHeldBack
)

// follow changes a request so that holdBack can tell how far it got.
func (d *departure) follow(signed *http.Request, body *io.SectionReader) *http.Request {
	signed = signed.WithContext(httptrace.WithClientTrace(signed.Context(), &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { d.connected.Store(true) },
	}))
	if signed.Body == nil {
		d.body.Store(bodyGone)
		return signed
	}
	signed.GetBody = func() (io.ReadCloser, error) {
		return io.NopCloser(&leavingBody{d, fromStart(body), body.Size()}), nil
	}
	signed.Body, _ = signed.GetBody()
	return signed
}

// holdBack follows a failure. It reports whether the server has not had all of the request, and now never will.
func (d *departure) holdBack() bool {
	return d.body.CompareAndSwap(bodyLeaving, bodyHeldBack) || !d.connected.Load()
}

type leavingBody struct {
	*departure
	source io.Reader
	left   int64
}

func (b *leavingBody) Read(p []byte) (int, error) {
	n, err := b.source.Read(p)
	if b.left -= int64(n); b.left == 0 && !b.body.CompareAndSwap(bodyLeaving, bodyGone) && b.body.Load() == bodyHeldBack {
		return 0, errors.New("the write has ended")
	}
	return n, err
}

// PutFresh is [Store.Put] that outlasts timeouts and lost answers, by trying again under other paths with the same lease's prefix.
// It returns the path that has the object, which is the one to commit. The collector deletes the others.
func (s *Store) PutFresh(ctx context.Context, path string, body io.ReadSeeker, size int64) (string, error) {
	return freshname.Put(ctx, s, path, body, size)
}

// CopyFresh is to [Store.Copy] what PutFresh is to Put.
func (s *Store) CopyFresh(ctx context.Context, from, to string, size int64) (string, error) {
	return freshname.Write(ctx, to, func(ctx context.Context, to string) error { return s.Copy(ctx, from, to, size) })
}
