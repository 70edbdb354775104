package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// The journal may vouch for objects that a full disk had no room to keep. A reserve holds room for their replay.
// It is never smaller than this, and grows with them.
const (
	reserveName  = "reserve"
	reserveBytes = frameBytes
	// A file takes so much more than its data: the rest of its last block, its attributes and its name.
	fileOverhead = 8 << 10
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

// reserveFor reports whether the reserve now has room for one more object too. The caller holds the lock.
func (j *journal) reserveFor(data []byte) bool {
	bytes := int64(len(data) + fileOverhead)
	if needed := j.replayBytes() + bytes; needed > j.reserved {
		larger := needed + max(reserveBytes, needed/4)
		if j.reserved == 0 {
			return false
		}
		if growFile(filepath.Join(j.folder.Name(), reserveName), larger) != nil {
			wake(j.toCheckpoint)
			return false
		}
		j.reserved = larger
	}
	j.segments[len(j.segments)-1].replayBytes += bytes
	return true
}

func (j *journal) replayBytes() (bytes int64) {
	for _, s := range j.segments {
		bytes += s.replayBytes
	}
	return bytes
}

// fitReserve makes the reserve, or gives back what the journal no longer needs of it.
func (j *journal) fitReserve() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.reserved > 0 {
		j.reserved = max(reserveBytes, j.replayBytes())
		_ = os.Truncate(filepath.Join(j.folder.Name(), reserveName), j.reserved) // It only stays larger otherwise.
	} else if keepReserve(j.folder.Name()) {
		j.reserved = reserveBytes
	}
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
