package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// This file makes its system calls itself, since package os would double their number.

// The names that attributes have in the file system.
const (
	etagXattr = "user." + etagAttribute
	crcXattr  = "user." + crcAttribute
)

// A plainFile is an open object with no attributes but its ETag and its checksum.
type plainFile struct {
	fd       int
	size     int64
	modified time.Time
	etag     string
}

func openPlain(path string) (*plainFile, error) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	f := &plainFile{fd: fd}
	if err := f.inspect(); err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

func (f *plainFile) inspect() error {
	var info unix.Stat_t
	if err := unix.Fstat(f.fd, &info); err != nil || info.Mode&unix.S_IFMT != unix.S_IFREG {
		return errors.Join(errUnusual, err)
	}
	f.size, f.modified = info.Size, time.Unix(info.Mtim.Unix())
	var buffer [128]byte
	n, err := unix.Flistxattr(f.fd, buffer[:])
	if err != nil {
		return err
	}
	for name := range bytes.SplitSeq(buffer[:n], []byte{0}) {
		if bytes.HasPrefix(name, []byte("user.")) && string(name) != etagXattr && string(name) != crcXattr {
			return errUnusual
		}
	}
	if n, err = unix.Fgetxattr(f.fd, etagXattr, buffer[:]); err != nil {
		return err
	}
	f.etag = string(buffer[:n])
	return nil
}

func (f *plainFile) readAt(p []byte, offset int64) error {
	n, err := unix.Pread(f.fd, p, offset)
	if err == nil && n < len(p) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// stage writes an object to a file with no name, which vanishes if it gets none.
func stage(folder string, object smallObject) (*plainFile, error) {
	fd, err := unix.Open(folder, unix.O_WRONLY|unix.O_TMPFILE|unix.O_CLOEXEC, fileMode)
	if err != nil {
		return nil, err
	}
	f := &plainFile{fd: fd}
	for rest := object.data; len(rest) > 0 && err == nil; {
		var n int
		if n, err = unix.Write(fd, rest); err == nil {
			rest = rest[n:]
		}
	}
	if err == nil {
		err = errors.Join(unix.Fsetxattr(fd, crcXattr, []byte(object.crc), 0), unix.Fsetxattr(fd, etagXattr, []byte(object.etag), 0))
	}
	if err != nil {
		f.close()
		return nil, err
	}
	return f, nil
}

// link gives a staged file a name, which must be free.
func (f *plainFile) link(path string) error {
	// The second way works on every kernel, and costs a walk through /proc.
	if unix.Linkat(f.fd, "", unix.AT_FDCWD, path, unix.AT_EMPTY_PATH) == nil {
		return nil
	}
	return unix.Linkat(unix.AT_FDCWD, "/proc/self/fd/"+strconv.Itoa(f.fd), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
}

func (f *plainFile) close() { _ = unix.Close(f.fd) }

// syncFileSystem puts on disk everything in the file system that holds an open file.
func syncFileSystem(fd uintptr) error { return unix.Syncfs(int(fd)) }

// growFile durably gives a file room for so many bytes.
func growFile(path string, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if err = unix.Fallocate(int(f.Fd()), 0, 0, size); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// dropFromCache is only advice.
func dropFromCache(f *os.File) { _ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// spreadChildren advises that the folders in this one are unrelated, as "chattr +T" does.
func spreadChildren(folder string) {
	const topOfHierarchy = 0x20000
	dir, err := os.Open(folder)
	if err != nil {
		return
	}
	defer dir.Close()
	if flags, err := unix.IoctlGetUint32(int(dir.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(dir.Fd()), unix.FS_IOC_SETFLAGS, int(flags|topOfHierarchy))
	}
}
