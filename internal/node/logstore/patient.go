package logstore

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsFull reports whether an error means only that the disk, or the user's quota on it, has no room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// WaitForRoom has the log and changes of the member file repeat a step that finds the disk full, for as long as wait returns true.
// It must precede them. A sync is never repeated, since the kernel may have dropped what it could not write.
func (f *Folder) WaitForRoom(wait func(cause error) (again bool)) { f.wait = wait }

func (f *Folder) patient() vfs.FS { return patientFS{f.fs, f.wait} }

type patientFS struct {
	vfs.FS
	wait func(error) bool
}

func (p patientFS) repeat(step func() error) error {
	for {
		if err := step(); !IsFull(err) || p.wait == nil || !p.wait(err) {
			return err
		}
	}
}

func (p patientFS) open(step func() (vfs.File, error)) (file vfs.File, err error) {
	if p.repeat(func() error { file, err = step(); return err }) != nil {
		return nil, err
	}
	return patientFile{file, p}, nil
}

func (p patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p patientFS) Rename(from, to string) error {
	return p.repeat(func() error { return p.FS.Rename(from, to) })
}

// A patientFile relies on a failed write leaving the bytes that it was given as they were, as the operating system's files do.
type patientFile struct {
	vfs.File
	of patientFS
}

func (f patientFile) Write(b []byte) (written int, err error) {
	err = f.of.repeat(func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	})
	return written, err
}

func (f patientFile) WriteAt(b []byte, offset int64) (written int, err error) {
	err = f.of.repeat(func() (err error) {
		written, err = f.File.WriteAt(b, offset)
		return err
	})
	return written, err
}
