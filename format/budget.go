package format

import (
	"context"
	"sync"

	"github.com/quarrystone/tamp/worker"
)

// A Budgeted file is one that a merge reads within its worker's memory. The file that a [Codec] is given may be one.
type Budgeted interface {
	// Hold comes before a reader takes buffers of over a mebibyte, with their size in all. It may wait for other jobs.
	// It fails if the worker has too little, and the reader then returns its error.
	Hold(bytes int64) error
}

// A budget is the memory that one merge has reserved. It only grows, since a run with one large row may have more.
type budget struct {
	ctx  context.Context
	task *worker.Task

	mu sync.Mutex
	// reading is for all the runs. The writer needs twice the largest of them, for a block and its compressed form.
	reading, largest int64
	release          func()
}

func (b *budget) grow(more, ofOneRun int64) (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.reading, b.largest = b.reading+more, max(b.largest, ofOneRun)
	b.close()
	b.release, err = b.task.ReserveMemory(b.ctx, b.reading+2*b.largest)
	return err
}

func (b *budget) close() {
	if b.release != nil {
		b.release()
		b.release = nil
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
