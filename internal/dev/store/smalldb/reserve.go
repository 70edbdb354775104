package smalldb

import (
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsFull reports whether an error says that the disk, or the user's share of it, is full.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

const (
	pieceBytes = 4 << 20
	// A disk that was full is not tried again sooner.
	roomPoll = 100 * time.Millisecond
)

// A reserve is empty files, called pieces, for which the file system has set room aside. On a full disk a piece is renamed
// to be the next segment. So its room is never free for a moment, in which another program could take it.
// room.go says how many pieces there are, and what may use them.
type reserve struct {
	fs     vfs.FS
	dir    string
	logger *slog.Logger

	// mu is held to change pieces. They are named by their numbers, from 0.
	mu     sync.Mutex
	pieces atomic.Int64
	// full is when the disk was last found full, unless it has had room since.
	full time.Time
}

// openReserve keeps the pieces that are there, since on a full disk they could not be made again.
func openReserve(fs vfs.FS, dir string, logger *slog.Logger) *reserve {
	r := &reserve{fs: fs, dir: dir, logger: logger}
	names, _ := fs.List(dir) // It is absent at the first start.
	for r.confirmPiece(r.piece(r.pieces.Load())) {
		r.pieces.Add(1)
	}
	for _, name := range names {
		if number, err := strconv.ParseInt(name, 10, 64); err != nil || number >= r.pieces.Load() {
			_ = fs.RemoveAll(filepath.Join(dir, name))
		}
	}
	return r
}

func (r *reserve) piece(number int64) string {
	return filepath.Join(r.dir, strconv.FormatInt(number, 10))
}

// isEmpty is false for a piece that holds its room by having bytes, which is all that some file systems allow.
func (r *reserve) isEmpty(name string) bool {
	info, err := r.fs.Stat(name)
	return err == nil && info.Size() == 0
}

// confirmPiece sets a piece's room aside again, since a copy of the folder, or a crash, may have left it none.
func (r *reserve) confirmPiece(name string) bool {
	if runtime.GOOS != "linux" || !r.isEmpty(name) {
		return false
	}
	f, err := r.fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	return err == nil && errors.Join(f.Preallocate(0, pieceBytes), f.Close()) == nil
}

// fill reports whether the reserve has so many pieces, which it makes if there is room.
func (r *reserve) fill(pieces int64) bool {
	if r.pieces.Load() >= pieces {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.full) < roomPoll {
		return false
	}
	return r.grow(pieces)
}

// refill is fill for a caller that has just freed some room.
func (r *reserve) refill(pieces int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.grow(pieces)
}

func (r *reserve) grow(pieces int64) bool {
	for ; r.pieces.Load() < pieces; r.pieces.Add(1) {
		if err := r.makePiece(r.piece(r.pieces.Load())); err != nil {
			_ = r.fs.Remove(r.piece(r.pieces.Load()))
			r.noteFull(err)
			return false
		}
	}
	if !r.full.IsZero() {
		r.logger.Info("the store's disk has room again")
	}
	r.full = time.Time{}
	return true
}

func (r *reserve) noteFull(cause error) {
	if r.full.IsZero() {
		r.logger.Warn("the store's disk is full, so writes are refused until objects or other files are deleted", "error", cause)
	}
	r.full = time.Now()
}

func (r *reserve) makePiece(name string) error {
	if err := r.fs.MkdirAll(r.dir, 0o750); err != nil {
		return err
	}
	f, err := r.fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.ErrUnsupported; runtime.GOOS == "linux" {
		err = f.Preallocate(0, pieceBytes)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		_, err = io.CopyN(f, rand.Reader, pieceBytes) // A file system may compress zeros to nothing.
	}
	return errors.Join(err, f.Close())
}

// spend renames a piece, and returns it open. If that cannot be done, it gives the piece's room to the disk, and makes a new file.
func (r *reserve) spend(path string) (vfs.File, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteFull(errors.New("the database is using its reserve"))
	if r.pieces.Load() == 0 {
		return nil, syscall.ENOSPC
	}
	name := r.piece(r.pieces.Add(-1))
	if r.isEmpty(name) {
		if f, err := r.fs.ReuseForWrite(name, path, vfs.WriteCategoryUnspecified); err == nil {
			// A power cut must not leave the segment under the piece's name too.
			if err := r.syncDir(); err != nil {
				return nil, errors.Join(err, f.Close(), r.fs.Remove(path))
			}
			return f, nil
		}
	}
	_ = r.fs.Remove(name)
	_ = r.syncDir() // Some file systems hand out freed room only after a sync.
	return r.fs.Create(path, vfs.WriteCategoryUnspecified)
}

func (r *reserve) syncDir() error {
	dir, err := r.fs.OpenDir(r.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (r *reserve) trim(pieces int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.pieces.Load() > pieces {
		_ = r.fs.Remove(r.piece(r.pieces.Add(-1)))
	}
}
