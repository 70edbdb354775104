package logstore

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// findMarkerHome returns a folder under parent that is memory-backed and private to this user,
// and the kernel's boot id.
func findMarkerHome(parent string) (dir string, bootID []byte, err error) {
	if bootID, err = os.ReadFile("/proc/sys/kernel/random/boot_id"); err != nil {
		return "", nil, err
	}
	var fs unix.Statfs_t
	if err := unix.Statfs(parent, &fs); err != nil {
		return "", nil, fmt.Errorf("inspect %s: %w", parent, err)
	}
	if kind := uint32(fs.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return "", nil, fmt.Errorf("%s is not on tmpfs or ramfs", parent)
	}
	dir = filepath.Join(parent, fmt.Sprintf("tamp-%d", os.Geteuid()))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", nil, err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return "", nil, err
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok || !info.IsDir() || info.Mode().Perm()&0o077 != 0 || int(stat.Uid) != os.Geteuid() {
		return "", nil, fmt.Errorf("%s is not a folder private to this user", dir)
	}
	return dir, bootID, nil
}
