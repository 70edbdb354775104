package format

import (
	"context"
	"sync"
	"time"

	"github.com/quarrystone/tamp/format/internal/merging"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A Budgeted file is one that a merge reads within its worker's memory. The file that a [Codec] is given may be one.
type Budgeted interface {
	// Hold comes before a reader takes buffers of over a mebibyte, with their size in all. It may wait for other jobs.
	// It fails if the worker has too little, and the reader then returns its error.
	Hold(bytes int64) error
}

// A Hungry is a Codec whose writers may take more than a mebibyte.
type Hungry interface {
	Codec
	// WriterBytes returns the memory that a writer cannot do without, and about what it may take for a file of some size,
	// with keys of some length. A job whose estimate is more than its worker has runs alone.
	WriterBytes(fileBytes int64, keyBytes int) (least, most int64)
}

// An output keeps up to a mebibyte in its scratch whatever the budget, and its writer's buffers about as much again.
const plainWriterBytes = 2 << 20

// writingBytes is WriterBytes for a job's outputs, in any format.
func (s *source) writingBytes(runs []*tampv1.Run) (least, most int64) {
	fileBytes, keyBytes := int64(min(uint64(merging.BytesOf(runs)), s.ledger.TargetBytes, 1<<40)), 0
	for _, run := range runs {
		for _, file := range run.Files {
			keyBytes = max(keyBytes, len(file.MinKey), len(file.MaxKey))
		}
	}
	if hungry, ok := s.codec.(Hungry); ok {
		least, most = hungry.WriterBytes(fileBytes, keyBytes)
	}
	return least, most + min(2*fileBytes, plainWriterBytes)
}

const modestBytes = 4 << 20

// A budget is the memory that one merge has reserved. It only grows, since a run with one large row may have more.
type budget struct {
	ctx  context.Context
	task *worker.Task
	// turn is shared by a worker's merges, and nil in a scan. A merge gives its reservation up while it waits for a larger one,
	// though it keeps its buffers. So only the one that has the turn may hold more than modestBytes of those.
	turn chan struct{}

	mu sync.Mutex
	// base and large are for all the runs. The writer needs twice the largest of them, for a block and its compressed form.
	base, large, largest int64
	// estimated is reserved beside those, as far as the worker has that much.
	estimated int64
	hasTurn   bool
	release   func()
}

func (b *budget) grow(more, ofOneRun int64) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.large, b.largest = b.large+more, max(b.largest, ofOneRun)
	b.giveUp()
	for b.large > modestBytes && b.turn != nil && !b.hasTurn {
		select {
		case b.turn <- struct{}{}:
			b.hasTurn = true
		case <-time.After(time.Second):
			b.task.Progress()
		case <-b.ctx.Done():
			return b.ctx.Err()
		}
	}
	needed := b.base + b.large + 2*b.largest
	b.release, err = b.task.ReserveMemory(b.ctx, max(needed, min(needed+b.estimated, b.task.MemoryLimit())))
	return err
}

func (b *budget) giveUp() {
	if b.release != nil {
		b.release()
		b.release = nil
	}
}

func (b *budget) close() {
	b.giveUp()
	if b.hasTurn {
		<-b.turn
	}
}

// hold raises the part of the budget that is for this run's large buffers.
func (c *cursor) hold(bytes int64) error {
	more := bytes - c.held
	if more <= 0 {
		return nil
	}
	c.held = bytes
	return c.budget.grow(more, bytes)
}

// Hold implements [Budgeted].
func (o *object) Hold(bytes int64) error {
	err := o.hold(bytes)
	if err != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.failure = err // The file is not to blame.
	}
	return err
}
