package format

import (
	"bytes"
	"context"
	"hash"
	"io"
	"sync"

	"github.com/quarrystone/tamp/internal/packname"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	// A scan reads a run's files one after another, so with small files it would mostly wait for the store.
	// It fetches this many ahead of the one that it reads, and keeps as many behind it.
	filesAhead = 16
	// For a larger file the transfer takes longer than the wait, and a scan may need only a part of it.
	smallFileBytes = 256 << 10
)

// readAhead is a store that fetches a cell's small files shortly before a scan asks for them.
type readAhead struct {
	worker.Store
	small []*tampv1.File
	index map[string]int
	// width is how many requests a run may have at once for a large file.
	width int

	mu sync.Mutex
	// fetches belong to small[first:], in order. Each waits for its file, and returns nil if that did not arrive whole.
	fetches []func() []byte
	first   int
}

func newReadAhead(store worker.Store, runs []*tampv1.Run) *readAhead {
	r := &readAhead{Store: store, index: map[string]int{}, width: scanConnections / max(len(runs), 1)}
	for _, run := range runs {
		for _, file := range run.Files {
			if file.Bytes > 0 && file.Bytes <= smallFileBytes {
				r.index[file.Path] = len(r.small)
				r.small = append(r.small, file)
			}
		}
	}
	return r
}

// Get leaves to the store whatever is not at hand, so that every error is the store's own.
func (r *readAhead) Get(ctx context.Context, path string, offset, length int64) (io.ReadCloser, error) {
	if wait := r.advance(ctx, path); wait != nil {
		if content := wait(); offset+length <= int64(len(content)) {
			return io.NopCloser(bytes.NewReader(content[offset : offset+length])), nil
		}
	}
	return getInPieces(ctx, r.Store, path, offset, length, r.width)
}

// GetsPackedFiles keeps their paths as they are, since the fetches go by those.
func (*readAhead) GetsPackedFiles() {}

// Checksum implements [worker.Checksummer], which the embedded interface would hide.
func (r *readAhead) Checksum(ctx context.Context, path string) (hash.Hash, []byte, error) {
	if store, ok := r.Store.(worker.Checksummer); ok {
		return store.Checksum(ctx, path)
	}
	return nil, nil, nil
}

// advance moves the fetches up to a file, and returns that file's if it has one.
func (r *readAhead) advance(ctx context.Context, path string) func() []byte {
	at, small := r.index[path]
	r.mu.Lock()
	defer r.mu.Unlock()
	if !small || at < r.first {
		return nil
	}
	if at >= r.first+len(r.fetches) {
		r.first, r.fetches = at, nil
	}
	for next := r.first + len(r.fetches); next < min(at+filesAhead, len(r.small)); next++ {
		r.fetches = append(r.fetches, r.fetch(ctx, r.small[next]))
	}
	if stale := at - r.first - filesAhead; stale > 0 {
		clear(r.fetches[:stale])
		r.first, r.fetches = r.first+stale, r.fetches[stale:]
	}
	return r.fetches[at-r.first]
}

func (r *readAhead) fetch(ctx context.Context, file *tampv1.File) func() []byte {
	return begin(func() []byte {
		body, err := packname.Get(ctx, r.Store, file.Path, 0, int64(file.Bytes))
		if err != nil {
			return nil
		}
		defer body.Close()
		content := make([]byte, file.Bytes)
		if _, err := io.ReadFull(body, content); err != nil {
			return nil
		}
		return content
	})
}

// begin starts work in the background. wait may be called any number of times.
func begin[T any](work func() T) (wait func() T) {
	var result T
	var running sync.WaitGroup
	running.Go(func() { result = work() })
	return func() T {
		running.Wait()
		return result
	}
}
