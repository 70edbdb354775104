package store

import (
	"errors"
	"os"
	"runtime"
)

// A removal is not synced, so a power cut may undo it. If the name has since gone from an object to a folder, or the
// reverse, replay would find a new object's way blocked. Such an object is therefore synced by itself.

// noteFreed remembers a name that has just been removed, until a checkpoint has synced that. The journal may be nil.
func (j *journal) noteFreed(name string) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.segments[len(j.segments)-1].freed[name] = true
}

func (j *journal) wasFreed(name string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, s := range j.segments {
		if s.freed[name] {
			return true
		}
	}
	return false
}

// mayBeDisplaced reports whether a power cut could bring something back in the way of an object that has its name.
func (b *backend) mayBeDisplaced(path string) bool {
	if b.journal == nil {
		return false
	}
	for dir := range above(path) {
		// A delete notes its name before it ends, so in this order none is missed.
		if b.changes.inFlight(dir) || b.journal.wasFreed(dir) {
			return true
		}
	}
	return b.journal.wasFreed(path + "/")
}

func (c *changes) inFlight(path string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.others[path] > 0
}

// syncEarlierRemovals puts on disk those that no journal remembers. A bucket that is yet to be made has none.
func syncEarlierRemovals(bucket string) error {
	dir, err := os.Open(bucket)
	if gone(err) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(syncRemovals(dir), dir.Close())
}

// syncRemovals has nothing to do where a file system cannot be synced, since every write there syncs its own folders.
func syncRemovals(dir *os.File) error {
	if runtime.GOOS != "linux" {
		return nil
	}
	return syncFileSystem(dir.Fd())
}
