package node

import (
	"context"
	"errors"
	"sync"
)

// A replica keeps its old snapshot until a copy of another's is whole. A member that was away copies every shard, and all
// at once would need its disk twice over. So the old snapshots of the copies under way may take only this part of what is free.
const freeDiskPerReplacedByte = 8

// copyTurns always lets one copy run, and any that replaces nothing.
type copyTurns struct {
	mu        sync.Mutex
	replacing uint64
	ended     chan struct{}  // Closed when a copy ends. Nil while nobody waits.
	failures  map[uint64]int // By donor.
}

var errDonorFailed = errors.New("another copy from that member failed while this one waited")

// take runs work once there is room for a copy beside an old snapshot of this size.
// It gives up if another copy from the donor fails meanwhile, or each would hold a turn in vain for a donor that is frozen.
func (t *copyTurns) take(ctx context.Context, donor, oldBytes uint64, freeBytes func() uint64, work func() error) error {
	for before := t.failuresOf(donor); t.failuresOf(donor) == before; {
		ended := t.begin(oldBytes, freeBytes()/freeDiskPerReplacedByte)
		if ended == nil {
			err := work()
			t.end(donor, oldBytes, err != nil && ctx.Err() == nil)
			return err
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errDonorFailed
}

func (t *copyTurns) failuresOf(donor uint64) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failures[donor]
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

func (t *copyTurns) end(donor, oldBytes uint64, failed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.replacing -= oldBytes
	if failed {
		if t.failures == nil {
			t.failures = map[uint64]int{}
		}
		t.failures[donor]++
	}
	if t.ended != nil {
		close(t.ended)
		t.ended = nil
	}
}
