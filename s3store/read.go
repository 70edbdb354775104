package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
)

// A range is read in requests of up to chunkBytes, so that each has a time limit and can be repeated.
const chunkBytes = 8 << 20

const noSuchKey = "NoSuchKey"

// Get implements worker.Store. Errors come from Read, which sends the requests.
func (s *Store) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if offset < 0 || length < 0 {
		return nil, fmt.Errorf("reading %s: there is no range of %d bytes at offset %d", path, length, offset)
	}
	if err := checkPath(path); err != nil {
		return nil, err
	}
	return &rangeReader{store: s, ctx: ctx, path: path, offset: offset, left: length}, nil
}

type rangeReader struct {
	store *Store
	ctx   context.Context
	path  string
	// offset and left are the part of the range that has not been fetched.
	offset, left int64
	// unread is the end of buffer, which only a caller of short reads needs.
	buffer, unread []byte
}

// chunkBuffers saves a merge from clearing, and the system from mapping, a new buffer for each large input.
var chunkBuffers = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

func (r *rangeReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		chunk := int(min(r.left, chunkBytes))
		if len(p) >= chunk {
			return r.fetch(p[:chunk])
		}
		if r.buffer == nil && chunk > chunkBytes/4 {
			r.buffer = chunkBuffers.Get().(*[chunkBytes]byte)[:]
		} else if r.buffer == nil {
			r.buffer = make([]byte, chunk)
		}
		n, err := r.fetch(r.buffer[:chunk])
		if err != nil {
			return 0, err
		}
		r.unread = r.buffer[:n]
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	if len(r.unread) == 0 && r.left == 0 && len(r.buffer) == chunkBytes {
		chunkBuffers.Put((*[chunkBytes]byte)(r.buffer))
		r.buffer = nil
	}
	return n, nil
}

func (r *rangeReader) Close() error { return nil }

// fetch fills p, or as much of it as the object has.
func (r *rangeReader) fetch(p []byte) (n int, err error) {
	if r.left == 0 {
		return 0, io.EOF
	}
	err = r.store.do(r.ctx, call{verb: "reading", path: r.path, bytes: len(p)}, func(ctx context.Context) (err error) {
		n, err = r.store.getOnce(ctx, r.path, r.offset, p)
		return err
	})
	if err != nil {
		return 0, err
	}
	r.offset += int64(n)
	r.left -= int64(n)
	if n < len(p) {
		r.left = 0
	}
	if n == 0 {
		return 0, io.EOF
	}
	return n, nil
}

// getOnce returns fewer bytes than p holds only if the server says that the object ends there.
func (s *Store) getOnce(ctx context.Context, path string, offset int64, p []byte) (n int, err error) {
	header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(p))-1)}}
	err = s.send(ctx, request{method: http.MethodGet, path: path, header: header}, func(answer *http.Response) (err error) {
		// A server may answer a range from the start with the whole object.
		if offset > 0 && !strings.HasPrefix(answer.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)) {
			return errors.New("the server did not answer with the range that was asked for")
		}
		if size := answer.ContentLength; size >= 0 && size < int64(len(p)) {
			p = p[:size]
		}
		n, err = io.ReadFull(answer.Body, p)
		return err
	})
	switch refusal := refusalIn(err); {
	case refusal.Code == noSuchKey:
		return 0, errAbsent
	case refusal.status == http.StatusRequestedRangeNotSatisfiable:
		return 0, nil
	}
	return n, err
}
