package logstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache makes a file's writes go straight to the disk, if its file system says that whole pages can.
// It reports whether they now do. They must still be synced.
func bypassCache(file vfs.File) bool {
	fd := file.Fd()
	if fd == vfs.InvalidFd {
		return false
	}
	var stat unix.Statx_t
	if unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat) != nil {
		return false
	}
	if stat.Dio_offset_align == 0 || max(stat.Dio_offset_align, stat.Dio_mem_align) > pageBytes {
		return false
	}
	_, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}
