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
	// A file of up to four of the smallest windows takes one request.
	minWindow = 256 << 10
	// A seek reads a little here and there, so its windows start smaller.
	minSeekWindow = 16 << 10
	// Windows grow while reads go on from their ends, until this many would hold the file, or up to maxWindow.
	windowsPerFile = 12
	maxWindow      = 8 << 20
	// The runs of one merge share this much for their windows, unless that would leave them less than minWindow.
	allWindowsBytes = 128 << 20
	// Enough for a scan of data, beside the index and footer that it looks back at.
	maxWindows = 3
)

// windowLimit returns the largest window for each of that many runs, which hold two: one to read, and one being fetched.
func windowLimit(runs int, memory int64) int64 {
	return min(max(min(allWindowsBytes, memory/2)/int64(2*max(runs, 1)), minWindow), maxWindow)
}

func windowOf(file *tampv1.File, limit int64) int64 {
	return max(int64(min(file.Bytes/windowsPerFile, uint64(limit))), minWindow)
}

// readingBytes is about the memory that a merge needs to read its runs, with their formats' blocks and indexes,
// and to upload its outputs.
func readingBytes(runs []*tampv1.Run, limit int64) (total int64) {
	for _, run := range runs {
		var most int64
		for _, file := range run.Files {
			most = max(most, int64(min(2*file.Bytes, uint64(2*windowOf(file, limit)+2*minWindow))))
		}
		total += most
	}
	return total + min(total, 3*transferBytes)
}

// openObject fetches a small file, or the end of a large one, where formats keep their footers.
// If only part of the file will be read, it is not checked against its checksum.
func (s *source) openObject(file *tampv1.File, partial bool) (*object, error) {
	ctx, task := s.ctx, s.task
	o := &object{task: task, ctx: ctx, file: file, size: int64(file.Bytes), minWindow: minWindow, maxWindow: windowOf(file, s.windowLimit)}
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
	// before counts the bytes that were read in sequence up to the window.
	before int64
}

func (w window) end() int64 { return w.offset + int64(len(w.data)) }

// object serves a format's many small reads from a few large requests.
type object struct {
	task *worker.Task
	ctx  context.Context
	file *tampv1.File
	size int64
	// These bound the size of a request.
	minWindow, maxWindow int64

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
		w, err := o.windowAt(at, int64(len(p)-n))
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

func (o *object) windowAt(at, want int64) (window, error) {
	if i := o.holding(at); i >= 0 {
		w := o.windows[i]
		o.windows = append(slices.Delete(o.windows, i, i+1), w)
		return w, nil
	}
	// A few bytes that the format passes over, such as a magic number, are still needed for the checksum.
	if gap := at - o.verified; o.verifier != nil && gap > 0 && gap < o.minWindow {
		at, want = o.verified, want+gap
	}
	var before int64
	drop := slices.IndexFunc(o.windows, func(w window) bool { return w.end() == at })
	if drop >= 0 {
		before = o.windows[drop].before + int64(len(o.windows[drop].data))
	} else if len(o.windows) == maxWindows {
		drop = 0
	}
	if drop >= 0 {
		o.spare = o.windows[drop].data
		o.windows = slices.Delete(o.windows, drop, drop+1)
	}
	w, err := o.load(at, max(want, o.nextWindow(before)))
	if err != nil {
		return window{}, err
	}
	w.before = before
	o.windows = append(o.windows, w)
	// An unused fetch is not replaced, so a format that jumps about wastes only one.
	if o.nextWindow(before) == o.maxWindow && o.filled == nil && w.end() < o.size && o.holding(w.end()) < 0 {
		o.readAhead(o.newWindow(w.end(), o.maxWindow))
	}
	return w, nil
}

// holding returns the index of a window that has the byte at an offset, or -1.
func (o *object) holding(at int64) int {
	return slices.IndexFunc(o.windows, func(w window) bool { return w.offset <= at && at < w.end() })
}

// nextWindow is the size to fetch once that many bytes have been read in sequence. A seek may end at any time, so it
// wastes no more than a quarter.
func (o *object) nextWindow(before int64) int64 {
	switch {
	case before == 0:
		return 0
	case o.minWindow == minSeekWindow:
		return min(before/8, o.maxWindow)
	default:
		return o.maxWindow
	}
}

func (o *object) load(at, want int64) (window, error) {
	if o.filled != nil && o.ahead.offset == at {
		err := <-o.filled
		o.filled = nil
		return o.ahead, err
	}
	w := o.newWindow(at, want)
	return w, o.fetch(o.ctx, w)
}

func (o *object) newWindow(at, want int64) window {
	size := int(min(max(want, o.minWindow), o.maxWindow, o.size-at))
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
