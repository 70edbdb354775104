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
	// A file's end is fetched first, in a window of this size. One of up to four times that is fetched whole.
	minWindow = 256 << 10
	// Each read from a connection costs the kernel an acknowledgement, so windows are larger if there are few runs to share allWindowsBytes.
	maxWindow       = 1 << 20
	allWindowsBytes = 16 << 20
	// A seek reads a little here and there, so its requests start smaller.
	seekBytes, sliceSeekBytes = 16 << 10, 64 << 10
	// Enough for a scan of data, beside the index and footer that it looks back at.
	maxWindows = 3
)

func (s *source) leastSeek() int64 {
	if s.isJob {
		return sliceSeekBytes
	}
	return seekBytes
}

func windowFor(runs int) int64 { return min(max(allWindowsBytes/int64(runs), minWindow), maxWindow) }

// readingBytes is about the memory that a merge needs to read its runs, with their formats' blocks and indexes.
func readingBytes(runs []*tampv1.Run) (total int64) {
	for _, run := range runs {
		var most uint64
		for _, file := range run.Files {
			most = max(most, min(2*file.Bytes, uint64(2*windowFor(len(runs))+4*minWindow)))
		}
		total += int64(most)
	}
	return total
}

// object serves a format's many small reads from a few requests.
//
// Reads that go on from each other share one request, whose body is taken a window at a time. So a merge makes two or
// three requests for a file of any size, and the connection's own buffers are its read-ahead.
type object struct {
	task *worker.Task
	ctx  context.Context
	file *tampv1.File
	size int64
	// partial is set if only some of the file will be read. leastBytes is the smallest request.
	partial                 bool
	leastBytes, windowBytes int64
	hold                    func(bytes int64) error

	mu sync.Mutex
	// windows has the most recently used last.
	windows []*window
	// verifier has been given the bytes before verified. It is nil if there is nothing, or nothing more, to check.
	verifier *worker.Verifier
	verified int64
	// The format has said that it will read the bytes from aheadStart up to aheadEnd.
	aheadStart, aheadEnd int64
	// failure is kept because a format may wrap, replace or swallow it.
	failure error
}

// A window is some bytes of a file, and the rest of the request that they came from.
type window struct {
	offset int64
	data   []byte
	// start is where the reads began that have led here, each going on from the last.
	start int64
	// body has unread more bytes, which follow data. It is nil if that is 0.
	body   io.ReadCloser
	unread int64
}

func (w *window) end() int64 { return w.offset + int64(len(w.data)) }

func (w *window) endRequest() {
	if w.body != nil {
		_ = w.body.Close() // Nothing that was read depends on it.
	}
	w.body, w.unread = nil, 0
}

// openObject fetches a small file, or the end of a large one, where formats keep their footers.
// If only part of the file will be read, it is not checked against its checksum.
func (c *cursor) openObject(file *tampv1.File, partial bool) (*object, error) {
	o := &object{task: c.task, ctx: c.ctx, file: file, size: int64(file.Bytes), partial: partial, leastBytes: minWindow, windowBytes: c.windowBytes, hold: c.hold}
	if o.size <= 0 {
		return nil, o.blame(errors.New("its declared size is not that of any file"))
	}
	var err error
	if partial {
		o.leastBytes = c.leastSeek()
	} else if o.verifier, err = c.task.NewVerifier(c.ctx, file); err != nil {
		return nil, err
	}
	tail := &window{unread: o.size}
	if o.size > 4*o.leastBytes {
		tail.offset, tail.unread = o.size-o.leastBytes, o.leastBytes
	}
	if err := o.advance(tail, tail.unread); err != nil {
		return nil, err
	}
	o.windows = append(o.windows, tail)
	if tail.offset == 0 {
		// Damage is best found before a format acts on it.
		return o, o.verify()
	}
	return o, nil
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
		n += copy(p[n:], w.data[at-w.offset:])
	}
	return n, nil
}

// WillRead implements [Prefetcher].
func (o *object) WillRead(start, end int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.aheadStart, o.aheadEnd = start, end
}

// verify compares the whole file with its checksum. A format that has read it from start to end leaves little to fetch.
func (o *object) verify() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.verifier == nil {
		return nil
	}
	for o.verified < o.size {
		if _, err := o.windowAt(o.verified, 0); err != nil {
			return err
		}
	}
	err := o.verifier.Check()
	o.verifier = nil
	return err
}

// windowAt returns a window that has the byte at an offset, for a read of want bytes. It adds to the checksum on the way.
func (o *object) windowAt(at, want int64) (*window, error) {
	for {
		i := slices.IndexFunc(o.windows, func(w *window) bool { return w.offset <= at && at < w.end() })
		if i >= 0 {
			w := o.windows[i]
			o.windows = append(slices.Delete(o.windows, i, i+1), w)
			o.extendChecksum(w)
			return w, nil
		}
		w := o.takeWindow(at)
		if w.unread == 0 {
			w.unread = o.requestBytes(w, at-w.end()+want)
		}
		if err := o.advance(w, min(w.unread, o.windowBytes)); err != nil {
			return nil, err
		}
		o.windows = append(o.windows, w)
		o.extendChecksum(w)
	}
}

func (o *object) extendChecksum(w *window) {
	if o.verifier != nil && w.offset <= o.verified && o.verified < w.end() {
		_, _ = o.verifier.Write(w.data[o.verified-w.offset:])
		o.verified = w.end()
	}
}

// takeWindow takes out of the list a window that ends at an offset or shortly before, or else returns an empty one there.
func (o *object) takeWindow(at int64) *window {
	// A few bytes that the format passes over, such as a magic number, are still needed for the checksum.
	if gap := at - o.verified; o.verifier != nil && gap > 0 && gap < o.leastBytes {
		at = o.verified
	}
	i := slices.IndexFunc(o.windows, func(w *window) bool { return w.end() <= at && at <= w.end()+min(w.unread, o.windowBytes) })
	if i >= 0 {
		w := o.windows[i]
		o.windows = slices.Delete(o.windows, i, i+1)
		return w
	}
	w := &window{offset: at, start: at}
	if len(o.windows) == maxWindows {
		oldest := o.windows[0]
		oldest.endRequest()
		w.data, o.windows = oldest.data[:0], slices.Delete(o.windows, 0, 1)
	}
	return w
}

// requestBytes returns how much to ask for after a window, for a read of want bytes from its end.
func (o *object) requestBytes(w *window, want int64) int64 {
	at, inSequence := w.end(), w.end()-w.start
	length := max(want, o.leastBytes)
	switch {
	case o.partial && o.aheadStart <= at && at < o.aheadEnd:
		length = max(want, o.aheadEnd-at)
	case o.partial:
		// A seek may end at any time, so it asks for little more than it has shown that it needs.
		length = max(length, inSequence/8)
	case at == 0 || inSequence > 0:
		length = o.size
	}
	end := o.size
	for _, held := range o.windows {
		if held.offset >= at+want && held.offset > at {
			end = min(end, held.offset)
		}
	}
	return min(length, end-at)
}

// advance replaces a window's bytes by the next n, and first requests all its unread ones if it has no request open.
func (o *object) advance(w *window, n int64) (err error) {
	w.offset, w.data = w.end(), slices.Grow(w.data[:0], int(n))[:n]
	if w.body == nil {
		if w.body, err = o.task.OpenRange(o.ctx, o.file, w.offset, w.unread); err != nil {
			return err
		}
	}
	_, err = io.ReadFull(w.body, w.data)
	w.unread -= n
	if err != nil || w.unread == 0 {
		w.endRequest()
	}
	return err
}

func (o *object) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, w := range o.windows {
		w.endRequest()
	}
	o.windows = nil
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
