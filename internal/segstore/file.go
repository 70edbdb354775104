package segstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/segment"
)

const (
	partialSuffix = ".partial"
	// A vfs.File may change what it is given to write, so it gets copies of this size.
	writeBytes = 256 << 10
)

// A file is a segment that is on the disk, or on its way there.
type file struct {
	segment.Info
	dir *Dir
	// unwritten is the content until the disk has it.
	unwritten atomic.Pointer[[]byte]
	// read says that the descriptor has been used since the last look for idle ones.
	read atomic.Bool

	// opening guards the two that follow. Reads share it.
	opening    sync.RWMutex
	descriptor vfs.File
	gone       bool

	// The Dir's lock guards the rest.
	users int    // The handles that Go has not yet found unreachable.
	write *write // Nil if a boot found the file.
	// When the last check began, and the last that has ended.
	checkedAt, verifiedAt time.Time
	// suspect says that a read has failed since then. damage is why the last check failed.
	suspect bool
	damage  error
}

// A handle is a file's segment.File.
type handle struct{ *file }

type write struct {
	done chan struct{}
	err  error
}

func (w *write) wait(ctx context.Context) error {
	if w == nil {
		return nil
	}
	select {
	case <-w.done:
		return w.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// file and handle need the Dir's lock.
func (d *Dir) file(info segment.Info) *file {
	if d.files[info.ID] == nil {
		d.files[info.ID] = &file{Info: info, dir: d, checkedAt: time.Now()}
	}
	return d.files[info.ID]
}

func (f *file) handle() *handle {
	h := &handle{f}
	f.users++
	runtime.AddCleanup(h, func(f *file) {
		f.dir.mu.Lock()
		defer f.dir.mu.Unlock()
		f.users--
	}, f)
	return h
}

// store leaves the sync of the folder to Dir.Sync.
func (f *file) store(data []byte) error {
	d := f.dir
	for err := f.tryToStore(data); err != nil; err = f.tryToStore(data) {
		if !d.cfg.WriteFailed(err) {
			return err
		}
	}
	f.closeDescriptor(false)
	f.unwritten.Store(nil)
	return nil
}

func (f *file) tryToStore(data []byte) error {
	d := f.dir
	if err := d.prepare(); err != nil {
		return err
	}
	d.removing.RLock()
	defer d.removing.RUnlock()
	d.pool.writing <- struct{}{}
	defer func() { <-d.pool.writing }()
	return replace(d.cfg.FS, d.path(f.ID), data)
}

func replace(fs vfs.FS, path string, data []byte) error {
	partial := fmt.Sprintf("%s-%08x%s", path, rand.Uint32(), partialSuffix)
	out, err := fs.Create(partial, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	var scratch []byte
	for part := range slices.Chunk(data, writeBytes) {
		if scratch = append(scratch[:0], part...); err == nil {
			_, err = out.Write(scratch)
		}
	}
	if err == nil {
		err = out.Sync()
	}
	if err := errors.Join(err, out.Close()); err != nil {
		_ = fs.Remove(partial) // The next boot removes it otherwise.
		return err
	}
	return fs.Rename(partial, path)
}

// ReadAt implements segment.File.
func (h *handle) ReadAt(into []byte, offset int64) (n int, err error) {
	if data := h.unwritten.Load(); data != nil {
		return copy(into, (*data)[offset:]), nil
	}
	unopened := h.use(func(in vfs.File) { n, err = in.ReadAt(into, offset) })
	return n, cmp.Or(unopened, err)
}

// Announce implements segment.File.
func (h *handle) Announce(offset, bytes int64) {
	if h.unwritten.Load() == nil {
		_ = h.use(func(in vfs.File) { readIntoPageCache(in.Fd(), offset, bytes) }) // The read will meet any fault.
	}
}

func (h *handle) use(read func(vfs.File)) error {
	defer runtime.KeepAlive(h)
	if reading := h.dir.cfg.Reading; reading != nil {
		defer reading()()
	}
	h.read.Store(true)
	h.opening.RLock()
	if h.descriptor != nil {
		defer h.opening.RUnlock()
		read(h.descriptor)
		return nil
	}
	h.opening.RUnlock()
	return h.openAndRead(read)
}

// ReadAtOnce implements segment.File. Opening a file may wait, so that is left to ReadAt.
func (h *handle) ReadAtOnce(into []byte, offset int64) bool {
	defer runtime.KeepAlive(h)
	if data := h.unwritten.Load(); data != nil {
		return copy(into, (*data)[offset:]) == len(into)
	}
	if !h.opening.TryRLock() {
		return false
	}
	defer h.opening.RUnlock()
	h.read.Store(true)
	return h.descriptor != nil && readFromPageCache(h.descriptor.Fd(), into, offset)
}

// openAndRead keeps the descriptor, if the pool has one to spare.
func (f *file) openAndRead(read func(vfs.File)) error {
	f.opening.Lock()
	defer f.opening.Unlock()
	if f.gone {
		return errClosed
	}
	if f.descriptor == nil {
		opened, err := f.dir.cfg.FS.Open(f.dir.path(f.ID), vfs.RandomReadsOption)
		if err != nil {
			return err
		}
		if f.descriptor = opened; f.dir.pool.freeDescriptors.Add(-1) < 0 {
			defer f.release()
		}
	}
	read(f.descriptor)
	return nil
}

func (f *file) closeDescriptor(forGood bool) {
	f.opening.Lock()
	defer f.opening.Unlock()
	f.gone = f.gone || forGood
	f.release()
}

func (f *file) release() {
	if f.descriptor != nil {
		_ = f.descriptor.Close() // It was only read.
		f.descriptor = nil
		f.dir.pool.freeDescriptors.Add(1)
	}
}

// Failed implements segment.File. The next Scrub finds out whether the fault lasts.
func (h *handle) Failed(error) {
	h.dir.mu.Lock()
	defer h.dir.mu.Unlock()
	h.suspect = true
}
