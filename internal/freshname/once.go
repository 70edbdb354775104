package freshname

import (
	"hash/maphash"
	"sync"
)

// A commit may say that no write to its files can still be under way, which spares the coordinator a copy of each. A program's
// store and its client do not know each other, so the record of that is the process's.

// The record has at least so many of the latest paths. Forgetting one costs only a copy.
const rememberedWrites = 1 << 15

var written struct {
	sync.RWMutex
	// Each says, by the hash of a path, whether all its writes were answered. The newer takes the older one's place when it is full.
	newer, older map[uint64]bool
}

var pathSeed = maphash.MakeSeed()

// NoteWrite records that the store has answered a write with success, or that it may still be carrying one out.
func NoteWrite(path string, answered bool) {
	key := maphash.String(pathSeed, path)
	written.Lock()
	defer written.Unlock()
	if allAnswered, known := lookUpWrite(key); known && !allAnswered {
		answered = false
	}
	if written.newer == nil || len(written.newer) == rememberedWrites {
		written.newer, written.older = map[uint64]bool{}, written.newer
	}
	written.newer[key] = answered
}

// IsWrittenOnce reports whether this process has lately written a path, and has left no write to it in doubt.
func IsWrittenOnce(path string) bool {
	written.RLock()
	defer written.RUnlock()
	allAnswered, _ := lookUpWrite(maphash.String(pathSeed, path))
	return allAnswered
}

func lookUpWrite(key uint64) (allAnswered, known bool) {
	if allAnswered, known = written.newer[key]; !known {
		allAnswered, known = written.older[key]
	}
	return allAnswered, known
}
