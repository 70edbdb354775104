package worker

import (
	"context"
	"io"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Output is a file being written. It waits in a [Scratch] and reaches the store only at Finish, so that the store gets
// a body of known size which it can send again. It is not safe for concurrent use.
type Output struct {
	task    *Task
	name    string
	scratch *Scratch
	// These are taken as the bytes arrive, while they are in the processor's cache.
	sums sums
}

// Create starts an output. Finish it, or Close it to discard it.
func (t *Task) Create(name string) *Output {
	return &Output{task: t, name: name, scratch: t.NewScratch(), sums: t.newSums()}
}

// Write implements [io.Writer].
func (o *Output) Write(p []byte) (int, error) {
	o.task.Progress()
	n, err := o.scratch.Write(p)
	o.sums.add(p[:n])
	return n, err
}

// Size returns the bytes written so far.
func (o *Output) Size() int64 { return o.scratch.Size() }

// ReadAt reads what has been written. It implements [io.ReaderAt].
func (o *Output) ReadAt(p []byte, offset int64) (int, error) { return o.scratch.ReadAt(p, offset) }

// Finish uploads and closes the output. It returns a file with its path, size and checksum, for the caller to complete.
func (o *Output) Finish(ctx context.Context) (*tampv1.File, error) {
	defer o.Close()
	return o.task.put(ctx, o.name, io.NewSectionReader(o, 0, o.Size()), o.Size(), o.sums)
}

// Close frees the output's memory and disk. It may follow Finish.
func (o *Output) Close() { o.scratch.Close() }
