// Package logstore keeps a member's data folder: who it is, and each shard's log and snapshots.
//
//	LOCK
//	member
//	shard-N/log/           a Pebble store
//	shard-N/FILE.snapshot
//	shard-N.corrupt/       the last copy that was set aside
//
// The sync marker lives outside the folder, in memory-backed storage.
package logstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// Close unlocks the folder. Close its logs first.
func (f *Folder) Close() error { return f.lock.Close() }

// Identity returns the member to which the folder belongs, or nil if it is empty.
func (f *Folder) Identity() (*wire.Identity, error) {
	path := f.fs.PathJoin(f.dir, memberName)
	file, err := f.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, f.checkEmpty()
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	identity := &wire.Identity{}
	err = ReadFramed(file, memberMagic, func(r io.Reader) error {
		data, err := io.ReadAll(r)
		return errors.Join(err, identity.UnmarshalVT(data))
	})
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return identity, nil
}

// checkEmpty tells a lost member file from one that an interrupted Adopt never put in place.
func (f *Folder) checkEmpty() error {
	shards, err := f.shardDirs()
	if err != nil || len(shards) == 0 {
		return err
	}
	if _, err = f.fs.Stat(f.fs.PathJoin(f.dir, memberName+partialSuffix)); errors.Is(err, os.ErrNotExist) {
		return corrupt("%s holds shards but no %s file", f.dir, memberName)
	}
	return err
}

func (f *Folder) shardDirs() ([]string, error) {
	names, err := f.fs.List(f.dir)
	var dirs []string
	for _, name := range names {
		if strings.HasPrefix(name, shardPrefix) && !strings.HasSuffix(name, corruptSuffix) {
			dirs = append(dirs, f.fs.PathJoin(f.dir, name))
		}
	}
	return dirs, err
}

// Adopt gives a folder without a readable identity to a member. Any shards in it are set aside.
// The identity takes effect only after prepare has succeeded.
func (f *Folder) Adopt(identity *wire.Identity, prepare func() error) error {
	shards, err := f.shardDirs()
	if err != nil {
		return err
	}
	for _, dir := range shards {
		if err := f.setAside(dir); err != nil {
			return err
		}
	}
	data, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	path := f.fs.PathJoin(f.dir, memberName)
	err = writeSynced(f.fs, path+partialSuffix, func(w io.Writer) error { return WriteFramed(w, memberMagic, bytes.NewReader(data)) })
	if err != nil {
		return err
	}
	if err := syncDir(f.fs, f.dir); err != nil {
		return err
	}
	if err := prepare(); err != nil {
		return err
	}
	return rename(f.fs, path+partialSuffix, path)
}

// UpdateIdentity replaces the identity of a folder that has one, atomically.
func (f *Folder) UpdateIdentity(identity *wire.Identity) error {
	data, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	return writeAtomically(f.fs, f.fs.PathJoin(f.dir, memberName), func(w io.Writer) error {
		return WriteFramed(w, memberMagic, bytes.NewReader(data))
	})
}

// SetAside moves a closed shard's files out of the way, and returns where to.
// They replace any that were set aside before.
func (f *Folder) SetAside(shard uint32) (string, error) {
	dir := f.shardDir(shard)
	return dir + corruptSuffix, f.setAside(dir)
}

func (f *Folder) setAside(dir string) error {
	if err := f.fs.RemoveAll(dir + corruptSuffix); err != nil {
		return err
	}
	return rename(f.fs, dir, dir+corruptSuffix)
}

func (f *Folder) shardDir(shard uint32) string {
	return f.fs.PathJoin(f.dir, fmt.Sprint(shardPrefix, shard))
}
