package home

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// describe returns what no copy of a file has, and when the file was made, if the file system says.
func describe(path string) (text string, made time.Time) {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0 {
		return inodeOf(path), time.Time{}
	}
	made = time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
	return fmt.Sprint("made ", made.UnixNano()), made
}
