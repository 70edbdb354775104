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
