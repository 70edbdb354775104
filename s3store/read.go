package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/packname"
)

const (
	noSuchKey = "NoSuchKey"
	// No object is this large, so a longer range is asked for with no end.
	maxRangeBytes = 1 << 50
)

// Get implements worker.Store. Errors come from Read, which sends the request. A range takes one request, however
// long it is. If that breaks off or stalls, another goes on from the same byte.
//
// The path may be a packed file's. The offset then counts from that file's start, and the read ends with the file.
func (s *Store) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length < 0 {
		return nil, fmt.Errorf("reading %s: there is no range of %d bytes at offset %d", path, length, offset)
	}
	if err := checkPath(path); err != nil {
		return nil, err
	}
	if r, packed := packname.Locate(path); packed {
		return r.Get(ctx, s, offset, length)
	}
	return &rangeReader{store: s, ctx: ctx, path: path, offset: offset, left: length}, nil
}

type rangeReader struct {
	store *Store
	ctx   context.Context
	path  string
	// offset and left are the part of the range that has not been read.
	offset, left int64
	closed       bool

	// body is that of the request under way, or nil. cancel ends the request, and stall calls it if a read takes too long.
	body   io.ReadCloser
	cancel context.CancelFunc
	stall  *time.Timer
}

func (r *rangeReader) Read(p []byte) (n int, err error) {
	switch {
	case r.closed:
		return 0, fs.ErrClosed
	case r.left == 0:
		return 0, io.EOF
	case len(p) == 0:
		return 0, nil
	}
	if r.body != nil {
		// Whatever went wrong with this request, the next will mend or report it.
		n, _ = r.readBody(p)
		if n > 0 {
			return n, nil
		}
	}
	err = r.store.do(r.ctx, call{verb: "reading", path: r.path}, func(try context.Context) (err error) {
		n, err = r.request(try, p)
		return err
	})
	if err == nil && n == 0 {
		err = io.EOF
	}
	return n, err
}

// request asks for what is left, and reads the first of it. The request outlasts the try, unless that ends first.
// It returns no bytes and no error only if the server says that the object ends here.
func (r *rangeReader) request(try context.Context, p []byte) (int, error) {
	wanted := fmt.Sprintf("bytes=%d-", r.offset)
	if r.left < maxRangeBytes {
		wanted += fmt.Sprint(r.offset + r.left - 1)
	}
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(r.ctx)
	defer context.AfterFunc(try, r.cancel)()
	answer, err := r.store.open(ctx, request{method: http.MethodGet, path: r.path, header: http.Header{"Range": {wanted}}}) //nolint:bodyclose // endRequest closes it.
	if err != nil {
		r.cancel()
		switch refusal := refusalIn(err); {
		case refusal.Code == noSuchKey:
			return 0, errAbsent
		case refusal.status == http.StatusRequestedRangeNotSatisfiable:
			r.left = 0
			return 0, nil
		}
		return 0, err
	}
	r.body = answer.Body
	// A server may answer a range from the start with the whole object.
	if r.offset > 0 && !strings.HasPrefix(answer.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-", r.offset)) {
		r.endRequest()
		return 0, errors.New("the server did not answer with the range that was asked for")
	}
	// It may also answer with less than the range, which is the object's end only if that is the size it gives.
	_, total, _ := strings.Cut(answer.Header.Get("Content-Range"), "/")
	if size, err := strconv.ParseInt(total, 10, 64); err == nil {
		r.left = min(r.left, max(0, size-r.offset))
	} else if answer.StatusCode != http.StatusPartialContent && answer.ContentLength >= 0 {
		r.left = min(r.left, answer.ContentLength)
	}
	// The try's own time limit covers this read.
	return r.take(io.ReadAtLeast(r.body, p[:min(int64(len(p)), r.left)], int(min(1, r.left))))
}

// readBody goes on with the request under way. The time between reads is the caller's, and has no limit.
func (r *rangeReader) readBody(p []byte) (int, error) {
	if r.stall == nil {
		r.stall = time.AfterFunc(r.store.timeout, r.cancel)
	} else {
		r.stall.Reset(r.store.timeout)
	}
	n, err := io.ReadAtLeast(r.body, p[:min(int64(len(p)), r.left)], 1)
	r.stall.Stop()
	return r.take(n, err)
}

// take accounts for a read of the body, and ends the request if it has failed or has no more to give.
func (r *rangeReader) take(n int, err error) (int, error) {
	used[getRequest].bytes.Add(uint64(n))
	r.offset, r.left = r.offset+int64(n), r.left-int64(n)
	if r.left == 0 || err != nil {
		r.endRequest()
	}
	return n, err
}

func (r *rangeReader) endRequest() {
	if r.body != nil {
		_ = r.body.Close()
		r.cancel()
		r.body, r.stall = nil, nil
	}
}

func (r *rangeReader) Close() error {
	r.closed = true
	r.endRequest()
	return nil
}
