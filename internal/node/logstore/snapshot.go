package logstore

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	snapshotMagic  = "TAMPSNAP"
	snapshotSuffix = ".snapshot"
)

// ErrBadSource marks a failed Receive that is not this disk's fault.
var ErrBadSource = errors.New("the snapshot did not arrive intact")

// Decoder turns a snapshot's content into state.
type Decoder func(io.Reader) (any, error)

// Snapshots is one shard's snapshot files. Its methods are safe for concurrent use.
type Snapshots struct {
	fs  vfs.FS
	dir string
}

// Snapshots returns the snapshot files of a shard.
func (f *Folder) Snapshots(shard uint32) Snapshots {
	return Snapshots{fs: f.fs, dir: f.shardDir(shard)}
}

func (s Snapshots) path(file uint64) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf("%016x%s", file, snapshotSuffix))
}

func (s Snapshots) write(file uint64, fill func(io.Writer) error) error {
	if err := s.MakeDir(); err != nil {
		return err
	}
	return writeAtomically(s.fs, s.path(file), fill)
}

// Save durably writes a new file and returns its size.
func (s Snapshots) Save(file uint64, state io.WriterTo) (uint64, error) {
	if err := s.write(file, func(w io.Writer) error { return SendSnapshot(w, state) }); err != nil {
		return 0, err
	}
	info, err := s.fs.Stat(s.path(file))
	if err != nil {
		return 0, err
	}
	return uint64(info.Size()), nil
}

// Load verifies and decodes a file.
func (s Snapshots) Load(file uint64, decode Decoder) (any, error) {
	r, err := s.fs.Open(s.path(file), vfs.SequentialReadsOption)
	if errors.Is(err, os.ErrNotExist) {
		return nil, corrupt("%w", err)
	}
	if err != nil {
		return nil, err
	}
	defer r.Close()
	state, err := DecodeSnapshot(r, decode)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.path(file), err)
	}
	return state, nil
}

// DecodeSnapshot reads what SendSnapshot wrote. It does not count the decoder's refusal of verified bytes as corruption. They are what
// was written, perhaps by a newer build, and a peer's copy would be no better.
func DecodeSnapshot(r io.Reader, decode Decoder) (state any, err error) {
	err = ReadFramed(r, snapshotMagic, func(content io.Reader) (err error) {
		state, err = decode(content)
		return err
	})
	return state, err
}

// SendSnapshot writes to w what Save would write to a file.
func SendSnapshot(w io.Writer, state io.WriterTo) error { return WriteFramed(w, snapshotMagic, state) }

// Receive durably stores what another member's SendSnapshot wrote as a new file, and decodes it meanwhile.
func (s Snapshots) Receive(file uint64, r io.Reader, decode Decoder) (state any, size uint64, err error) {
	disk := &watchedWriter{}
	err = s.write(file, func(w io.Writer) error {
		disk.w = w
		state, err = DecodeSnapshot(io.TeeReader(r, disk), decode)
		if err != nil && disk.err == nil {
			return fmt.Errorf("%w: %w", ErrBadSource, err)
		}
		return disk.err
	})
	if err != nil {
		return nil, 0, err
	}
	return state, disk.written, nil
}

type watchedWriter struct {
	w       io.Writer
	written uint64
	err     error
}

func (w *watchedWriter) Write(p []byte) (n int, err error) {
	if w.err == nil {
		n, w.err = w.w.Write(p)
		w.written += uint64(n)
	}
	return n, w.err
}

// Delete removes a file.
func (s Snapshots) Delete(file uint64) error { return unlessMissing(s.fs.Remove(s.path(file))) }

// KeepOnly removes every other file, finished or not. Nothing may be saved or received meanwhile.
func (s Snapshots) KeepOnly(file uint64) error {
	names, err := s.fs.List(s.dir)
	err = unlessMissing(err)
	for _, name := range names {
		path := s.fs.PathJoin(s.dir, name)
		if strings.Contains(name, snapshotSuffix) && path != s.path(file) {
			err = errors.Join(err, s.fs.Remove(path))
		}
	}
	return err
}

// DeleteAll removes every file of the shard, its segments too.
func (s Snapshots) DeleteAll() error {
	names, err := s.fs.List(s.dir)
	err = unlessMissing(err)
	for _, name := range names {
		err = errors.Join(err, s.fs.RemoveAll(s.fs.PathJoin(s.dir, name)))
	}
	return err
}

// Dir returns the shard's folder, which also holds its segments.
func (s Snapshots) Dir() string { return s.dir }

// MakeDir durably makes that folder.
func (s Snapshots) MakeDir() error { return makeDir(s.fs, s.dir) }
