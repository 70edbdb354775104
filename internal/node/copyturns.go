package node

import (
	"context"
	"sync"
)

// A replica keeps its old snapshot until a copy of another's is whole. A member that was away copies every shard, and all
// at once would need its disk twice over. So the old snapshots of the copies under way may take only this part of what is free.
const freeDiskPerReplacedByte = 8

// copyTurns always lets one copy run, and any that replaces nothing.
type copyTurns struct {
	mu        sync.Mutex
	replacing uint64
	ended     chan struct{} // Closed when a copy ends. Nil while nobody waits.
}

// take runs work once there is room for a copy beside an old snapshot of this size.
func (t *copyTurns) take(ctx context.Context, oldBytes uint64, freeBytes func() uint64, work func() error) error {
	for {
		ended := t.begin(oldBytes, freeBytes()/freeDiskPerReplacedByte)
		if ended == nil {
			defer t.end(oldBytes)
			return work()
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// begin returns what to wait for, or nil if the copy has its turn.
func (t *copyTurns) begin(oldBytes, limit uint64) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if oldBytes == 0 || t.replacing == 0 || t.replacing+oldBytes <= limit {
		t.replacing += oldBytes
		return nil
	}
	if t.ended == nil {
		t.ended = make(chan struct{})
	}
	return t.ended
}

func (t *copyTurns) end(oldBytes uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.replacing -= oldBytes
	if t.ended != nil {
		close(t.ended)
		t.ended = nil
	}
}
