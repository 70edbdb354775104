package worker

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An output is held in memory up to this size, and beyond it in a temporary file.
const outputMemoryBytes = 1 << 20

// Output is a file being written. It reaches the store only at Finish, so that the store gets a body of known
// size which it can send again. It is not safe for concurrent use.
type Output struct {
	task   *Task
	name   string
	size   int64
	buffer []byte   // What is not yet in spill.
	spill  *os.File // Already unlinked, so that a crash leaves nothing behind.
}

// Create starts an output. Finish it, or Close it to discard it.
func (t *Task) Create(name string) *Output { return &Output{task: t, name: name} }

// Write implements [io.Writer].
func (o *Output) Write(p []byte) (int, error) {
	o.buffer = append(o.buffer, p...)
	o.size += int64(len(p))
	if len(o.buffer) < outputMemoryBytes {
		return len(p), nil
	}
	if err := o.flush(); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Size returns the bytes written so far.
func (o *Output) Size() int64 { return o.size }

// Finish uploads and closes the output. It returns a file with its path, size and checksum, for the caller to complete.
func (o *Output) Finish(ctx context.Context) (*tampv1.File, error) {
	defer o.Close()
	if o.spill == nil {
		return o.task.Upload(ctx, o.name, bytes.NewReader(o.buffer), o.size)
	}
	if err := o.flush(); err != nil {
		return nil, err
	}
	return o.task.Upload(ctx, o.name, io.NewSectionReader(o.spill, 0, o.size), o.size)
}

// Close frees the output's memory and disk. It may follow Finish.
func (o *Output) Close() {
	if o.spill != nil {
		_ = o.spill.Close() // Nothing in it is needed.
	}
	o.buffer, o.spill = nil, nil
}

func (o *Output) flush() (err error) {
	o.task.Progress()
	if o.spill == nil {
		if o.spill, err = os.CreateTemp("", "tamp-output-"); err == nil {
			err = os.Remove(o.spill.Name())
		}
	}
	if err == nil {
		_, err = o.spill.Write(o.buffer)
	}
	if err != nil {
		return fmt.Errorf("cannot hold output %s on local disk; make room, or set TMPDIR: %w", o.name, err)
	}
	o.buffer = o.buffer[:0]
	return nil
}
