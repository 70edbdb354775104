// Package logstore keeps a member's data folder: who it is, one log for all its shards, and their snapshots.
//
//	LOCK
//	member                 the cluster, this member and the folder's level
//	log/index              the segments in use, in order
//	log/synced             with one replica, the number of the last record
//	log/N.segment          checksummed records, in files that are reused
//	shard-N/FILE.snapshot
//	shard-N/FILE.annex     with shard-N/site, what a rebuild from the store needs
//	shard-N/ID.piece       package segstore's
//	*.corrupt/             the last log or shard that was set aside
//
// The sync marker lives outside the folder, in memory-backed storage.
//
// Whatever a call has reported as done survives a power cut. A boot either finds all of that, or reports
// ErrCorrupt. The one exception is the loss of the log's very end after a crash: that looks like a write
// which never finished, and so like an older disk, which the sync marker, log/synced or the other replicas show.
package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/wire"
)

const (
	memberName    = "member"
	memberMagic   = "TAMPMEMB"
	shardPrefix   = "shard-"
	corruptSuffix = ".corrupt"
)

// Folder is a locked data folder.
type Folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
	// wait is from WaitForRoom.
	wait func(error) bool
	// level is that of the member file. It is raised only with identityMu held, which orders the writes of that file.
	level      atomic.Uint32
	identityMu sync.Mutex
}

// Open locks a data folder, making it if need be.
func Open(fs vfs.FS, dir string) (*Folder, error) {
	if err := makeDir(fs, dir); err != nil {
		return nil, fmt.Errorf("make the data folder: %w", err)
	}
	lock, err := fs.Lock(fs.PathJoin(dir, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("lock the data folder %s (is another node using it?): %w", dir, err)
	}
	return &Folder{fs: fs, dir: dir, lock: lock}, nil
}

// Close unlocks the folder. Close its log first.
func (f *Folder) Close() error { return f.lock.Close() }

// Identity returns the member to which the folder belongs, or nil if it is empty.
func (f *Folder) Identity() (*wire.Identity, error) {
	path := f.path(memberName)
	file, err := f.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, f.checkEmpty()
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	identity := &wire.Identity{}
	err = readMessage(file, memberMagic, identity.UnmarshalVT)
	if err == nil && identity.Level > wire.Level {
		err = fmt.Errorf("the folder is at level %d, and this release knows only level %d: %w", identity.Level, wire.Level, ErrNewerFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	f.level.Store(identity.Level)
	return identity, nil
}

// Level returns the level of the folder, once Identity has read it. No release that knows less will open the folder.
func (f *Folder) Level() uint32 { return max(f.level.Load(), wire.BaseLevel) }

// RaiseLevel stores a level in the member file, unless that has a higher one.
func (f *Folder) RaiseLevel(level uint32) error {
	f.identityMu.Lock()
	defer f.identityMu.Unlock()
	identity, err := f.Identity()
	if err != nil || level <= f.Level() {
		return err
	}
	if identity == nil {
		return fmt.Errorf("%s has no %s file", f.dir, memberName)
	}
	if err := writeAtomically(f.patient(), f.path(memberName), identityWriter(identity, level)); err != nil {
		return err
	}
	f.level.Store(level)
	return nil
}

// checkEmpty tells a lost member file from one that an interrupted Adopt never put in place.
func (f *Folder) checkEmpty() error {
	dirs, err := f.dataDirs()
	if err != nil || len(dirs) == 0 {
		return err
	}
	if _, err = f.fs.Stat(f.path(memberName + partialSuffix)); errors.Is(err, os.ErrNotExist) {
		return corrupt("%s holds data but no %s file", f.dir, memberName)
	}
	return err
}

// dataDirs returns the folders of the log and of the shards.
func (f *Folder) dataDirs() ([]string, error) {
	names, err := f.fs.List(f.dir)
	var dirs []string
	for _, name := range names {
		if name == logName || strings.HasPrefix(name, shardPrefix) && !strings.HasSuffix(name, corruptSuffix) {
			dirs = append(dirs, f.path(name))
		}
	}
	return dirs, err
}

// Adopt gives a folder without a readable identity to a member. Any data in it is set aside.
// The identity takes effect only after prepare has succeeded.
func (f *Folder) Adopt(identity *wire.Identity, prepare func() error) error {
	if _, err := f.SetAllAside(); err != nil {
		return err
	}
	path, level := f.path(memberName), max(f.Level(), identity.GetGenesis().GetLevel())
	if err := writeSynced(f.fs, path+partialSuffix, identityWriter(identity, level)); err != nil {
		return err
	}
	if err := syncDir(f.fs, f.dir); err != nil {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	if err := rename(f.fs, path+partialSuffix, path); err != nil {
		return err
	}
	f.level.Store(level)
	return nil
}

// UpdateIdentity replaces the identity of a folder that has one, atomically. It keeps the folder's level.
func (f *Folder) UpdateIdentity(identity *wire.Identity) error {
	f.identityMu.Lock()
	defer f.identityMu.Unlock()
	return writeAtomically(f.patient(), f.path(memberName), identityWriter(identity, f.Level()))
}

func identityWriter(identity *wire.Identity, level uint32) func(io.Writer) error {
	return func(w io.Writer) error {
		raised := proto.CloneOf(identity)
		raised.Level = level
		data, err := raised.MarshalVT()
		if err != nil {
			return err
		}
		return WriteFramed(w, memberMagic, bytes.NewReader(data))
	}
}

// SetAside moves a shard's snapshots out of the way, and returns where to. They replace any that were set aside before.
func (f *Folder) SetAside(shard uint32) (string, error) {
	dir := f.shardDir(shard)
	return dir + corruptSuffix, f.setAside(dir)
}

// SetAllAside is SetAside for the log, which must be closed, and for every shard. It returns where the log goes.
func (f *Folder) SetAllAside() (string, error) {
	dirs, err := f.dataDirs()
	for _, dir := range dirs {
		err = errors.Join(err, f.setAside(dir))
	}
	return f.path(logName) + corruptSuffix, err
}

func (f *Folder) setAside(dir string) error {
	if exists, err := f.exists(dir); !exists {
		return err
	}
	if err := f.fs.RemoveAll(dir + corruptSuffix); err != nil {
		return err
	}
	return rename(f.fs, dir, dir+corruptSuffix)
}

func (f *Folder) exists(path string) (bool, error) {
	_, err := f.fs.Stat(path)
	return err == nil, unlessMissing(err)
}

func (f *Folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f *Folder) shardDir(shard uint32) string { return f.path(fmt.Sprint(shardPrefix, shard)) }

// realPath is the same however the folder was named. It is the name itself on a test's file system.
func (f *Folder) realPath() string {
	path, err := filepath.Abs(f.dir)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return f.dir
	}
	return path
}
