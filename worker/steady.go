package worker

import (
	"bufio"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

const steadyBlockBytes = 4 << 10

var errChanged = errors.New("it changed while it was being read; wait until its writer has finished")

// A steadyBody gives only the bytes that it had when it was summed, however often and in whatever order a store reads it.
// So the checksum that is committed is that of the stored bytes, even if another program rewrites the file.
type steadyBody struct {
	source      io.ReaderAt
	start, size int64
	blockSums   []uint64
	changed     atomic.Bool
}

// newSteadyBody reads size bytes from where body stands, and adds them to some sums.
func newSteadyBody(body io.ReadSeeker, size int64, to *sums) (*steadyBody, error) {
	start, err := body.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	source, ok := body.(io.ReaderAt)
	if !ok {
		source = &seekingReader{body: body}
	}
	steady := &steadyBody{source: source, start: start, size: size}
	reader := bufio.NewReaderSize(io.NewSectionReader(source, start, size), int(min(size, 64<<10)))
	for left := size; left > 0; left -= steadyBlockBytes {
		block, err := reader.Peek(int(min(left, steadyBlockBytes)))
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, err
		}
		steady.blockSums = append(steady.blockSums, xxhash.Sum64(block))
		to.add(block)
		_, _ = reader.Discard(len(block))
	}
	return steady, nil
}

// ReadAt takes only ranges within the body.
func (s *steadyBody) ReadAt(p []byte, offset int64) (int, error) {
	first := offset / steadyBlockBytes
	from, to := first*steadyBlockBytes, min(s.size, (offset+int64(len(p))+steadyBlockBytes-1)/steadyBlockBytes*steadyBlockBytes)
	blocks, aligned := p, to-from == int64(len(p))
	if !aligned {
		blocks = make([]byte, to-from)
	}
	n, err := s.source.ReadAt(blocks, s.start+from)
	if n < len(blocks) && !errors.Is(err, io.EOF) {
		return 0, err
	}
	for at := 0; at < len(blocks); at += steadyBlockBytes {
		if n < len(blocks) || xxhash.Sum64(blocks[at:min(n, at+steadyBlockBytes)]) != s.blockSums[first+int64(at/steadyBlockBytes)] {
			s.changed.Store(true)
			return 0, errChanged
		}
	}
	if !aligned {
		copy(p, blocks[offset-from:])
	}
	return len(p), nil
}

type seekingReader struct {
	mu   sync.Mutex
	body io.ReadSeeker
}

func (r *seekingReader) ReadAt(p []byte, offset int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, err := r.body.Seek(offset, io.SeekStart); err != nil {
		return 0, err
	}
	n, err := io.ReadFull(r.body, p)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	return n, err
}
