package format

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const (
	// A window starts at minWindow, and doubles up to maxWindow while reads go on from its end.
	// A file of up to four of the smallest windows takes one request.
	minWindow = 256 << 10
	maxWindow = 2 << 20
	// Enough for a scan of data, beside the index and footer that it looks back at.
	maxWindows = 3
	// A seek reads a little here and there, so its windows start smaller.
	minSeekWindow = 16 << 10
)

// openObject fetches a small file, or the end of a large one, where formats keep their footers.
// If only part of the file will be read, it is not checked against its checksum.
func openObject(ctx context.Context, task *worker.Task, file *tampv1.File, partial bool) (*object, error) {
	o := &object{task: task, ctx: ctx, file: file, size: int64(file.Bytes), minWindow: minWindow}
	if o.size <= 0 {
		return nil, o.blame(errors.New("its declared size is not that of any file"))
	}
	var err error
	if partial {
		o.minWindow = minSeekWindow
	} else if o.verifier, err = task.NewVerifier(ctx, file); err != nil {
		return nil, err
	}
	var tail window
	if o.size > 4*o.minWindow {
		tail.offset = o.size - o.minWindow
	}
	tail.data = make([]byte, o.size-tail.offset)
	if err := o.fetch(ctx, tail); err != nil {
		return nil, err
	}
	o.windows = append(o.windows, tail)
	if tail.offset == 0 {
		// Damage is best found before a format acts on it.
		return o, o.verify()
	}
	return o, nil
}

type window struct {
	offset int64
	data   []byte
}

func (w window) end() int64 { return w.offset + int64(len(w.data)) }

// object serves a format's many small reads from a few large requests, and holds a few MiB at most.
type object struct {
	task *worker.Task
	ctx  context.Context
	file *tampv1.File
	size int64
	// minWindow is the size of the smallest request.
	minWindow int64

	mu sync.Mutex
	// windows has the most recently used last.
	windows []window
	// ahead is being filled, until its error arrives on filled. filled is nil if there is no such fetch.
	ahead  window
	filled chan error
	cancel context.CancelFunc
	// spare is the buffer of the last window that was dropped.
	spare []byte
	// verifier has been given the bytes before verified. It is nil if there is nothing, or nothing more, to check.
	verifier *worker.Verifier
	verified int64
	// failure is kept because a format may wrap, replace or swallow it.
	failure error
}

func (o *object) ReadAt(p []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, errors.New("the file points before its own start")
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	n := 0
	for n < len(p) {
		at := offset + int64(n)
		if at >= o.size {
			return n, io.EOF
		}
		w, err := o.windowAt(at, len(p)-n)
		if err != nil {
			o.failure = err
			return n, err
		}
		o.extendChecksum(w)
		n += copy(p[n:], w.data[at-w.offset:])
	}
	return n, nil
}

func (o *object) extendChecksum(w window) {
	if o.verifier != nil && w.offset <= o.verified && o.verified < w.end() {
		_, _ = o.verifier.Write(w.data[o.verified-w.offset:])
		o.verified = w.end()
	}
}

// verify compares the whole file with its checksum. A format that has read it from start to end leaves little to fetch.
func (o *object) verify() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.verifier == nil {
		return nil
	}
	for o.verified < o.size {
		w, err := o.windowAt(o.verified, 0)
		if err != nil {
			return err
		}
		o.extendChecksum(w)
	}
	err := o.verifier.Check()
	o.verifier = nil
	return err
}

func (o *object) windowAt(at int64, want int) (window, error) {
	if i := o.holding(at); i >= 0 {
		w := o.windows[i]
		o.windows = append(slices.Delete(o.windows, i, i+1), w)
		return w, nil
	}
	drop := slices.IndexFunc(o.windows, func(w window) bool { return w.end() == at })
	inSequence := drop >= 0
	if inSequence {
		want = max(want, 2*len(o.windows[drop].data))
	} else if len(o.windows) == maxWindows {
		drop = 0
	}
	if drop >= 0 {
		o.spare = o.windows[drop].data
		o.windows = slices.Delete(o.windows, drop, drop+1)
	}
	w, err := o.load(at, want)
	if err != nil {
		return window{}, err
	}
	o.windows = append(o.windows, w)
	// An unused fetch is not replaced, so a format that jumps about wastes only one.
	if inSequence && o.filled == nil && w.end() < o.size && o.holding(w.end()) < 0 {
		o.readAhead(o.newWindow(w.end(), 2*len(w.data)))
	}
	return w, nil
}

// holding returns the index of a window that has the byte at an offset, or -1.
func (o *object) holding(at int64) int {
	return slices.IndexFunc(o.windows, func(w window) bool { return w.offset <= at && at < w.end() })
}

func (o *object) load(at int64, want int) (window, error) {
	if o.filled != nil && o.ahead.offset == at {
		err := <-o.filled
		o.filled = nil
		return o.ahead, err
	}
	w := o.newWindow(at, want)
	return w, o.fetch(o.ctx, w)
}

func (o *object) newWindow(at int64, want int) window {
	size := int(min(max(int64(want), o.minWindow), maxWindow, o.size-at))
	data := o.spare
	o.spare = nil
	if cap(data) < size {
		data = make([]byte, size)
	}
	return window{offset: at, data: data[:size]}
}

func (o *object) readAhead(w window) {
	ctx, cancel := context.WithCancel(o.ctx)
	filled := make(chan error, 1)
	o.ahead, o.filled, o.cancel = w, filled, cancel
	go func() {
		defer cancel()
		filled <- o.fetch(ctx, w)
	}()
}

func (o *object) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.filled != nil {
		o.cancel()
		<-o.filled //nolint:errcheck // Nobody will read what it fetched.
	}
	o.windows, o.ahead, o.filled, o.spare = nil, window{}, nil, nil
}

func (o *object) fetch(ctx context.Context, w window) error {
	_, err := o.task.ReaderAt(ctx, o.file).ReadAt(w.data, w.offset)
	return err
}

// blame names the file as bad for a format's error, unless a request had failed first.
func (o *object) blame(err error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failure != nil {
		return o.failure
	}
	if _, own := errors.AsType[*worker.ScratchError](err); own {
		return err
	}
	return &worker.BadInputError{Path: o.file.Path, Err: err}
}
