package segstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrystone/tamp/internal/core/segment"
)

// Suffix is in the name of every file of a Dir.
const Suffix = ".piece"

var errClosed = errors.New("this node no longer holds the shard")

// Config describes a Dir.
type Config struct {
	FS   vfs.FS
	Path string
	// MakeDir durably makes the folder. It is called before the first write.
	MakeDir func() error
	// WriteFailed is told of a segment that cannot be stored, and says whether to try again. That stays readable, from memory.
	WriteFailed func(error) (again bool)
	// Reading, if set, is told of each read that may wait for the disk.
	Reading func() (ended func())
	// Mendable lets Open take a missing file for a damaged one, in place of failing.
	Mendable bool
	// SegmentBytes is for tests. Zero leaves it to the Pool.
	SegmentBytes int
}

// A Dir is one replica's segment.Store. It is safe for concurrent use.
//
// A boot opens the checkpoint's segments before it calls anything else. Any other file is then a stray, and is deleted.
type Dir struct {
	*Cache
	pool *Pool
	cfg  Config
	// removeStraysOnce precedes the first write, and the first sweep, unless straysOf names a snapshot that may need them.
	removeStraysOnce func() error
	straysOf         atomic.Uint64
	prepared         atomic.Bool
	writes           sync.WaitGroup
	// removing is held to delete files, and shared to write them. So no file goes just after it has been received again.
	removing sync.RWMutex

	mu     sync.Mutex
	files  map[segment.ID]*file
	held   map[uint64]any
	closed bool
	// damagedAt is when a file was last found to have become damaged.
	damagedAt time.Time
}

// Dir returns the segments in a folder. It reads nothing.
func (p *Pool) Dir(cfg Config) *Dir {
	d := &Dir{Cache: p.Cache, pool: p, cfg: cfg, files: map[segment.ID]*file{}, held: map[uint64]any{}}
	d.removeStraysOnce = sync.OnceValue(d.removeUnknownFiles)
	return d
}

func (d *Dir) prepare() (err error) {
	if !d.prepared.Load() {
		err = cmp.Or(d.cfg.MakeDir(), d.removeStrays())
		d.prepared.Store(err == nil)
	}
	return err
}

func (d *Dir) path(id segment.ID) string { return d.cfg.FS.PathJoin(d.cfg.Path, id.String()+Suffix) }

// Next implements segment.Store.
func (d *Dir) Next() (segment.ID, int) {
	return segment.ID(rand.Uint64() | 1), cmp.Or(d.cfg.SegmentBytes, int(d.pool.segmentBytes.Load()))
}

// Congested implements segment.Store.
func (d *Dir) Congested() bool { return d.pool.unwritten.Load() > d.pool.congestedBytes.Load() }

// Create implements segment.Store. It waits only for a caller that has long ignored Congested, as a migration does.
func (d *Dir) Create(info segment.Info, data []byte) segment.File {
	unwritten := d.pool.unwritten.Add(int64(len(data)))
	h, w := d.add(info, data, func() { d.pool.unwritten.Add(-int64(len(data))) })
	if unwritten > 2*d.pool.congestedBytes.Load() {
		<-w.done
	}
	return h
}

// Receive writes a segment of another replica's, and waits for that. It takes the place of a damaged one.
func (d *Dir) Receive(info segment.Info, data []byte) (segment.File, error) {
	h, w := d.add(info, data, func() {})
	<-w.done
	return h, w.err
}

func (d *Dir) add(info segment.Info, data []byte, ended func()) (*handle, *write) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f, w := d.file(info), &write{done: make(chan struct{})}
	f.write, f.damage, f.suspect, f.verifiedAt = w, nil, false, time.Now()
	f.unwritten.Store(&data)
	end := func(err error) {
		w.err = err
		ended()
		close(w.done)
	}
	if d.closed {
		end(errClosed)
	} else {
		d.writes.Go(func() { end(f.store(data)) })
	}
	return f.handle(), w
}

// Open implements segment.Store.
func (d *Dir) Open(info segment.Info) (segment.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[info.ID] == nil {
		switch found, err := d.cfg.FS.Stat(d.path(info.ID)); {
		case errors.Is(err, os.ErrNotExist), err == nil && found.Size() != int64(info.Bytes):
			damage := fmt.Errorf("%w: %s is missing, or has another size", segment.ErrDamaged, d.path(info.ID))
			if !d.cfg.Mendable {
				return nil, damage
			}
			d.file(info).damage, d.damagedAt = damage, time.Now()
		case err != nil:
			return nil, err
		}
		d.file(info).checkedAt = neverChecked
	}
	if d.files[info.ID].Info != info {
		return nil, fmt.Errorf("two different segments have the ID %v", info.ID)
	}
	return d.files[info.ID].handle(), nil
}

// Sync returns once a Set's segments would survive a power cut.
func (d *Dir) Sync(ctx context.Context, set *segment.Set) error {
	infos := set.Segments()
	if len(infos) == 0 {
		return nil
	}
	for _, info := range infos {
		d.mu.Lock()
		w := d.files[info.ID].write
		d.mu.Unlock()
		if err := w.wait(ctx); err != nil {
			return err
		}
	}
	runtime.KeepAlive(set)
	folder, err := d.cfg.FS.OpenDir(d.cfg.Path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Hold keeps the segments that a snapshot file names, until Release.
func (d *Dir) Hold(snapshot uint64, set *segment.Set) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held[snapshot] = set
}

// HoldAll is Hold for a snapshot file that gave no state, after any of its segments were opened. It keeps the strays too.
func (d *Dir) HoldAll(snapshot uint64) {
	d.straysOf.Store(snapshot)
	d.mu.Lock()
	defer d.mu.Unlock()
	handles := make([]*handle, 0, len(d.files))
	for _, f := range d.files {
		handles = append(handles, f.handle())
	}
	d.held[snapshot] = handles
}

// Release follows the deletion of a snapshot file.
func (d *Dir) Release(snapshot uint64) {
	d.straysOf.CompareAndSwap(snapshot, 0)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.held, snapshot)
}

// Sound returns the segments that a copy need not bring. They stay for as long as the result is reachable.
// Damage seldom comes alone, so it first reads each that has not been verified since the last was found.
func (d *Dir) Sound() map[segment.ID]segment.File {
	d.Scrub(0)
	for _, f := range d.list(func(f *file) bool { return f.users > 0 && f.damage == nil && f.verifiedAt.Before(d.damagedAt) }) {
		d.check(f)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	sound := make(map[segment.ID]segment.File, len(d.files))
	for id, f := range d.files {
		if f.users > 0 && f.damage == nil && !f.suspect {
			sound[id] = f.handle()
		}
	}
	return sound
}

// Bytes returns what the files take.
func (d *Dir) Bytes() (bytes uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		bytes += uint64(f.Bytes)
	}
	return bytes
}

// Close waits for the writes under way. Later reads fail.
func (d *Dir) Close() {
	d.removing.Lock()
	d.mu.Lock()
	d.closed = true
	clear(d.held)
	d.mu.Unlock()
	d.removing.Unlock()
	d.writes.Wait()
	for _, f := range d.list(func(*file) bool { return true }) {
		f.closeDescriptor(true)
	}
}

// list calls want with the Dir locked.
func (d *Dir) list(want func(*file) bool) (files []*file) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.files {
		if want(f) {
			files = append(files, f)
		}
	}
	return files
}
