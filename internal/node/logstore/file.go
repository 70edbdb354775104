package logstore

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	partialSuffix = ".partial"
	// A large file is synced piece by piece, so that a log sync never queues behind more than one piece.
	syncEveryBytes = 4 << 20
)

// writeAtomically makes path hold all that fill writes, durably, or leaves it as it was.
func writeAtomically(fs vfs.FS, path string, fill func(io.Writer) error) error {
	partial := path + partialSuffix
	if err := writeSynced(fs, partial, fill); err != nil {
		_ = fs.Remove(partial) // The next boot removes it otherwise.
		return err
	}
	return rename(fs, partial, path)
}

func writeSynced(fs vfs.FS, path string, fill func(io.Writer) error) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = fill(&pacedWriter{file: file}); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

type pacedWriter struct {
	file     vfs.File
	unsynced int
	scratch  []byte // A vfs.File may change what it is given to write.
}

func (p *pacedWriter) Write(b []byte) (int, error) {
	p.scratch = append(p.scratch[:0], b...)
	n, err := p.file.Write(p.scratch)
	p.unsynced += n
	if err == nil && p.unsynced >= syncEveryBytes {
		p.unsynced, err = 0, p.file.SyncData()
	}
	return n, err
}

// rename durably renames within one folder.
func rename(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	return syncDir(fs, fs.PathDir(to))
}

// makeDir durably makes a folder and its parents.
func makeDir(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); err == nil || parent == path {
		return nil
	}
	if err := makeDir(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(fs, parent)
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
