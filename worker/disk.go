package worker

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
)

const (
	// A job that needs no more than this takes no part in the budget.
	freeDiskBytes = 1 << 20
	// A disk that something else has filled, and that has less than this left, is the worker's fault. Making jobs
	// smaller for it would slow the whole fleet.
	leastDiskBytes = 16 << 20
)

// disk is a worker's budget for its temporary folder. Other programs may use the same disk, so it is measured for each job.
type disk struct {
	// limit applies beside the disk's own free space.
	limit int64
	// inScratches is what all scratches have on the disk.
	inScratches atomic.Int64
	// Jobs are served in turn, so that a large one is not passed by small ones for ever. The first in the queue has head.
	head     chan struct{}
	released chan struct{}

	mu       sync.Mutex
	reserved int64
}

func newDisk(limit uint64) *disk {
	if limit == 0 {
		limit = math.MaxInt64 / 2
	}
	return &disk{limit: int64(min(limit, math.MaxInt64/2)), head: make(chan struct{}, 1), released: make(chan struct{}, 1)}
}

// A noDiskError has the job made smaller.
type noDiskError struct{ needs, has int64 }

func (e *noDiskError) Error() string {
	return fmt.Sprintf("the job needs over %s of temporary space, and this worker has %s; give it more in TMPDIR",
		humanize.IBytes(uint64(e.needs)), humanize.IBytes(uint64(e.has)))
}

// ReserveScratch comes before a job fills its scratches and outputs, and before it reserves memory. The job is sure to need least
// bytes of them, and may need most. It waits until the worker's other jobs have left room for most, or have all ended.
// It fails at once if even an idle worker has no room for least, and the cluster then makes the job smaller.
func (t *Task) ReserveScratch(ctx context.Context, least, most int64) (release func(), _ error) {
	if t.memory == nil {
		return func() {}, nil
	}
	return t.reserveSpace(ctx, least, most, t.memory.scratchBytes)
}

// ReserveDisk is [Task.ReserveScratch] for a merger that makes files of its own in the temporary folder.
func (t *Task) ReserveDisk(ctx context.Context, least, most int64) (release func(), _ error) {
	return t.reserveSpace(ctx, least, most, 0)
}

func (t *Task) reserveSpace(ctx context.Context, least, most, inMemory int64) (release func(), _ error) {
	if t.disk == nil || most <= freeDiskBytes {
		return func() {}, nil
	}
	d, report := t.disk.disk, time.Tick(memoryWaitReport)
	// toHead is nil once the job is first in the queue, and released until then.
	toHead, released := d.head, (chan struct{})(nil)
	for {
		select {
		case toHead <- struct{}{}:
			defer func() { <-d.head }()
			toHead, released = nil, d.released
		case <-released:
		case <-report:
			t.Progress()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if toHead != nil {
			continue
		}
		if release, err := d.tryReserve(least, most, inMemory); release != nil || err != nil {
			return release, err
		}
	}
}

// tryReserve returns nothing if the job should wait.
func (d *disk) tryReserve(least, most, inMemory int64) (release func(), _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.reserved+most > inMemory {
		free, size := spaceOf(os.TempDir())
		room := min(free+d.inScratches.Load(), d.limit) + inMemory
		switch {
		case d.reserved > 0 && d.reserved+most > room:
			return nil, nil
		case least > room && free < min(leastDiskBytes, size/2):
			return nil, &ScratchError{syscall.ENOSPC}
		case least > room:
			return nil, &noDiskError{least, room}
		}
	}
	d.reserved += most
	return sync.OnceFunc(func() {
		d.mu.Lock()
		d.reserved -= most
		d.mu.Unlock()
		select {
		case d.released <- struct{}{}:
		default:
		}
	}), nil
}

// spaceOf returns the free bytes and all the bytes of a folder's disk. If it cannot tell, a write will.
func spaceOf(dir string) (free, size int64) {
	var fs syscall.Statfs_t
	if err := syscall.Statfs(dir, &fs); err != nil || fs.Blocks == 0 {
		return math.MaxInt64 / 2, math.MaxInt64 / 2
	}
	bytes := func(blocks uint64) int64 { return int64(min(float64(blocks)*float64(fs.Bsize), math.MaxInt64/2)) }
	return bytes(fs.Bavail), bytes(fs.Blocks)
}

// diskUse counts what one job's scratches have on the disk. A nil one does nothing.
type diskUse struct {
	*disk
	own atomic.Int64
}

func (u *diskUse) add(bytes int64) {
	if u != nil {
		u.own.Add(bytes)
		u.inScratches.Add(bytes)
	}
}

func (u *diskUse) hasRoomFor(bytes int64) bool {
	return u == nil || u.inScratches.Load()+bytes <= u.limit
}

// blameFullDisk returns nil unless the job itself took most of the room. Such a job needs more than it reserved, and would fill
// the disk again at every attempt.
func (u *diskUse) blameFullDisk() error {
	if u == nil {
		return nil
	}
	own, all := u.own.Load(), u.inScratches.Load()
	if _, size := spaceOf(os.TempDir()); 2*own < all || own < min(leastDiskBytes, size/2, u.limit/2) {
		return nil
	}
	return &noDiskError{own, all}
}
