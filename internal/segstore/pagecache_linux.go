package segstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropFromPageCache makes the next read come from the disk itself.
func dropFromPageCache(descriptor uintptr) {
	if descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It is only advice.
	}
}

// readFromPageCache fails if any of the bytes are only on the disk, or the file system cannot tell.
func readFromPageCache(descriptor uintptr, into []byte, offset int64) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	n, err := unix.Preadv2(int(descriptor), [][]byte{into}, offset, unix.RWF_NOWAIT)
	return err == nil && n == len(into)
}

// readIntoPageCache starts reads, and does not wait for them.
func readIntoPageCache(descriptor uintptr, offset, bytes int64) {
	// Linux cuts each request down to the disk's read-ahead or its largest read, which may be this small.
	const mostBytes = 128 << 10
	for end := offset + bytes; offset < end && descriptor != vfs.InvalidFd; offset += mostBytes {
		_ = unix.Fadvise(int(descriptor), offset, min(mostBytes, end-offset), unix.FADV_WILLNEED) // It is only advice.
	}
}
