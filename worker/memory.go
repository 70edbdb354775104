package worker

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/internal/heap"
)

const (
	// Scratches beyond this are no faster in memory than in the system's cache of their files.
	maxScratchBytesPerSlot = 320 << 20
	// A job that waits for memory reports progress this often, since the wait is not its own fault.
	memoryWaitReport = time.Second
)

// memory is a worker's budget. Scratches can fall back on the disk, so they have a part of their own and never wait.
// Mergers wait for the rest.
type memory struct {
	scratch, working           *semaphore.Weighted
	scratchBytes, workingBytes int64
	// free bounds what the scratches of many jobs keep outside those parts. It is as large as the first.
	free *semaphore.Weighted
}

// budgetOr returns the budget that was configured, or else the default.
func budgetOr(configured uint64) uint64 {
	// The other half is for garbage that is not yet collected, and for the program itself.
	return cmp.Or(configured, heap.Limit()/2)
}

func newMemory(bytes uint64, slots int64) *memory {
	total := int64(min(budgetOr(bytes), math.MaxInt64))
	scratch := min(total/4, slots*maxScratchBytesPerSlot)
	return &memory{semaphore.NewWeighted(scratch), semaphore.NewWeighted(total - scratch), scratch, total - scratch, semaphore.NewWeighted(scratch)}
}

// A noRoomError has the job go to a worker with more memory.
type noRoomError struct{ needs, has int64 }

func (e *noRoomError) Error() string {
	return fmt.Sprintf("the job needs %s of memory, and this worker's budget has %s for merging; give it more",
		humanize.IBytes(uint64(e.needs)), humanize.IBytes(uint64(e.has)))
}

// MemoryLimit returns the most that [Task.ReserveMemory] can give. Outside [Run] there is no limit.
func (t *Task) MemoryLimit() int64 {
	if t.memory == nil {
		return math.MaxInt64
	}
	return t.memory.workingBytes
}

// TryReserveMemory is [Task.ReserveMemory] for memory that a merger can do without, and so may ask for while it holds other.
// It returns nil instead of waiting.
func (t *Task) TryReserveMemory(bytes int64) (release func()) {
	switch {
	case t.memory == nil:
		return func() {}
	case t.memory.working.TryAcquire(bytes):
		return func() { t.memory.working.Release(bytes) }
	}
	return nil
}

// ReserveMemory waits until other jobs have left that many bytes of the worker's budget, and fails at once if the
// budget is too small. A merger calls release before it reserves again, or two could wait for each other.
func (t *Task) ReserveMemory(ctx context.Context, bytes int64) (release func(), _ error) {
	if t.memory == nil {
		return func() {}, nil
	}
	if bytes > t.memory.workingBytes {
		return nil, &noRoomError{bytes, t.memory.workingBytes}
	}
	return t.await(ctx, t.memory.working, bytes)
}

// AwaitScratches comes before a job fills several scratches with some bytes in all, and before it reserves any memory. Each may keep
// a mebibyte outside the budget, so it waits while too many other jobs have those.
func (t *Task) AwaitScratches(ctx context.Context, count int, bytes int64) (release func(), _ error) {
	if t.memory == nil {
		return func() {}, nil
	}
	return t.await(ctx, t.memory.free, max(min(bytes, int64(count)*(freeScratchBlocks+1)*scratchBlockBytes, t.memory.scratchBytes), 0))
}

func (t *Task) await(ctx context.Context, part *semaphore.Weighted, bytes int64) (release func(), _ error) {
	release = func() { part.Release(bytes) }
	if part.TryAcquire(bytes) {
		return release, nil
	}
	// One call keeps the job's place in the queue, so that a large job is not passed by small ones for ever.
	acquired := make(chan error, 1)
	go func() { acquired <- part.Acquire(ctx, bytes) }()
	for report := time.Tick(memoryWaitReport); ; t.Progress() {
		select {
		case err := <-acquired:
			if err != nil {
				return nil, err
			}
			return release, nil
		case <-report:
		}
	}
}
