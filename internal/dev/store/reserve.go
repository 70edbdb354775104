package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// The journal may vouch for objects that a full disk had no room to keep. A reserve holds room for their replay.
const (
	reserveName  = "reserve"
	reserveBytes = frameBytes
)

// keepReserve reports whether a journal's folder has its reserve, which it makes if there is room.
func keepReserve(folder string) bool {
	path := filepath.Join(folder, reserveName)
	if info, err := os.Stat(path); err == nil && info.Size() == reserveBytes {
		return true
	}
	filling := make([]byte, reserveBytes)
	rand.Read(filling) // A file system may compress zeros to nothing.
	if os.WriteFile(path, filling, 0o600) == nil && syncPath(path) == nil {
		return true
	}
	_ = unlink(path) // A part that stays is written again, or given up by a replay.
	return false
}

// withRoom repeats a step of a replay that finds the disk full. Room that was freed may be of no use before a sync.
func withRoom(folder *os.File, step func() error) error {
	if err := step(); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	if err := errors.Join(unlink(filepath.Join(folder.Name(), reserveName)), syncFileSystem(folder.Fd())); err != nil {
		return err
	}
	return step()
}
