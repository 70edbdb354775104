package worker

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"
)

const (
	scratchBlockBytes = 256 << 10
	// Each scratch may keep this many blocks in memory whatever the budget, so that small files never touch a disk.
	freeScratchBlocks = 3
)

var scratchBlocks = sync.Pool{New: func() any { return new([scratchBlockBytes]byte) }}

// Scratch holds bytes that are appended and then read back. They stay in memory while the worker's budget has room,
// and otherwise go to a temporary file. The zero value keeps 1 MiB in memory. Only reads may be concurrent.
type Scratch struct {
	budget *semaphore.Weighted
	disk   *diskUse
	// The bytes are in blocks, then in file, and then in tail, which is at most one block.
	blocks    [][]byte
	file      *os.File // Already unlinked, so that a crash leaves nothing behind.
	fileBytes int64
	tail      []byte
}

// ScratchError says that the worker's own temporary folder failed. No job or input is at fault.
type ScratchError struct{ Err error }

func (e *ScratchError) Error() string {
	return "cannot use the temporary folder; make room, or set TMPDIR: " + e.Err.Error()
}
func (e *ScratchError) Unwrap() error { return e.Err }

// NewScratch returns an empty scratch. Close it when done.
func (t *Task) NewScratch() *Scratch {
	if t.memory == nil {
		return &Scratch{}
	}
	return &Scratch{budget: t.memory.scratch, disk: t.disk}
}

// Size returns the bytes written so far.
func (s *Scratch) Size() int64 {
	return int64(len(s.blocks))*scratchBlockBytes + s.fileBytes + int64(len(s.tail))
}

// Write implements [io.Writer].
func (s *Scratch) Write(p []byte) (n int, _ error) {
	for n < len(p) {
		room, err := s.extend(int64(len(p) - n))
		if err != nil {
			return n, err
		}
		n += copy(room, p[n:])
	}
	return n, nil
}

// Append reads exactly size bytes from source, and returns a reader of the copy.
func (s *Scratch) Append(source io.Reader, size int64) (*io.SectionReader, error) {
	copied := io.NewSectionReader(s, s.Size(), size)
	for size > 0 {
		room, err := s.extend(size)
		if err != nil {
			return nil, err
		}
		if _, err := io.ReadFull(source, room); err != nil {
			return nil, err
		}
		size -= int64(len(room))
	}
	return copied, nil
}

// extend lengthens the tail by up to want bytes, and returns them for the caller to fill.
func (s *Scratch) extend(want int64) ([]byte, error) {
	if len(s.tail) == scratchBlockBytes {
		if err := s.retireTail(); err != nil {
			return nil, err
		}
	}
	start := len(s.tail)
	end := start + int(min(want, int64(scratchBlockBytes-start)))
	if end > cap(s.tail) && 2*end < scratchBlockBytes {
		s.tail = append(make([]byte, 0, 2*end), s.tail...)
	} else if end > cap(s.tail) {
		s.tail = append(scratchBlocks.Get().(*[scratchBlockBytes]byte)[:0], s.tail...)
	}
	s.tail = s.tail[:end]
	return s.tail[start:], nil
}

// retireTail keeps a full tail as a block if it may, and otherwise writes it to the file.
func (s *Scratch) retireTail() (err error) {
	if s.file == nil {
		if len(s.blocks) < freeScratchBlocks || s.budget != nil && s.budget.TryAcquire(scratchBlockBytes) {
			s.blocks, s.tail = append(s.blocks, s.tail), scratchBlocks.Get().(*[scratchBlockBytes]byte)[:0]
			return nil
		}
		if s.file, err = os.CreateTemp("", "tamp-scratch-"); err == nil {
			err = os.Remove(s.file.Name())
		}
	}
	if err == nil && !s.disk.hasRoomFor(scratchBlockBytes) {
		err = syscall.EDQUOT
	}
	if err == nil {
		_, err = s.file.WriteAt(s.tail, s.fileBytes)
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = cmp.Or(s.disk.blameFullDisk(), err)
	}
	if err != nil {
		return &ScratchError{err}
	}
	s.disk.add(scratchBlockBytes)
	s.fileBytes, s.tail = s.fileBytes+scratchBlockBytes, s.tail[:0]
	return nil
}

// ReadAt implements [io.ReaderAt].
func (s *Scratch) ReadAt(p []byte, offset int64) (n int, _ error) {
	if offset < 0 {
		return 0, errors.New("reading before the start")
	}
	fileStart := int64(len(s.blocks)) * scratchBlockBytes
	tailStart := fileStart + s.fileBytes
	for n < len(p) {
		switch at := offset + int64(n); {
		case at < fileStart:
			n += copy(p[n:], s.blocks[at/scratchBlockBytes][at%scratchBlockBytes:])
		case at < tailStart:
			read, err := s.file.ReadAt(p[n:][:min(int64(len(p)-n), tailStart-at)], at-fileStart)
			if err != nil {
				return n, &ScratchError{err}
			}
			n += read
		case at < s.Size():
			n += copy(p[n:], s.tail[at-tailStart:])
		default:
			return n, io.EOF
		}
	}
	return n, nil
}

// Close frees the memory and the disk, and leaves the scratch empty.
func (s *Scratch) Close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed.
		s.disk.add(-s.fileBytes)
	}
	if budgeted := len(s.blocks) - freeScratchBlocks; budgeted > 0 {
		s.budget.Release(int64(budgeted) * scratchBlockBytes)
	}
	for _, block := range append(s.blocks, s.tail) {
		if cap(block) == scratchBlockBytes {
			scratchBlocks.Put((*[scratchBlockBytes]byte)(block[:scratchBlockBytes]))
		}
	}
	*s = Scratch{budget: s.budget, disk: s.disk}
}
