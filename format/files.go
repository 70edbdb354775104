package format

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// A FileMerger is a Codec that merges whole files by its own means, where passing each row through a Reader and a
// Writer would be slow. It must honour the job's cut keys, check each input with [CheckFile], and upload no name twice.
type FileMerger interface {
	Codec
	// MergeFiles is given the job's runs, oldest first.
	MergeFiles(ctx context.Context, task *worker.Task, runs [][]Input) (worker.Result, error)
}

// Input is a local copy of a file, which has been compared with its checksum unless it is Partial.
type Input struct {
	File *tampv1.File
	Data *io.SectionReader
	// Partial is set if Data has only the bytes that a [SliceMerger] asked for.
	Partial bool
}

// CheckFile compares what the catalog says of a file with what was found on reading all of it. A digest is compared
// only if both have that kind.
func CheckFile(declared, found *tampv1.File) error {
	differ := func(a, b *uint64) bool { return a != nil && b != nil && *a != *b }
	switch {
	case found.Rows != declared.Rows:
		return fmt.Errorf("it has %d rows, not its declared %d", found.Rows, declared.Rows)
	case found.Rows > 0 && bytes.Compare(found.MinKey, declared.MinKey) < 0:
		return errors.New("its first key is below its declared range")
	case found.Rows > 0 && bytes.Compare(found.MaxKey, declared.MaxKey) > 0:
		return errors.New("its last key is above its declared range")
	case differ(found.Digest, declared.Digest):
		return fmt.Errorf("its rows have digest %016x, not its declared %016x", *found.Digest, *declared.Digest)
	case differ(found.ColumnDigest, declared.ColumnDigest):
		return fmt.Errorf("its rows have column digest %016x, not its declared %016x", *found.ColumnDigest, *declared.ColumnDigest)
	}
	return nil
}

// mergeFiles copies each input from start to end, which a format that reads column by column could not do for itself.
func (r *merger) mergeFiles(ctx context.Context, task *worker.Task, codec FileMerger) (worker.Result, error) {
	var all []*Input
	var total uint64
	runs := make([][]Input, len(task.Job.GetInputs()))
	for i, run := range task.Job.GetInputs() {
		runs[i] = make([]Input, len(run.Files))
		for j, file := range run.Files {
			runs[i][j].File = file
			all, total = append(all, &runs[i][j]), total+file.Bytes
		}
	}
	width := min(r.store.widthFor(task.Job), len(all))
	// Each scratch may keep a MiB outside the budget. A job's together stay within a sixteenth of it.
	if spare := max(4, uint64(task.MemoryLimit())/16>>20); total>>20 > spare {
		width = int(min(uint64(width), spare))
	}
	release, err := task.AwaitScratches(ctx, width, int64(total))
	if err != nil {
		return worker.Result{}, err
	}
	defer release()
	scratches := make([]*worker.Scratch, width)
	for i := range scratches {
		scratches[i] = task.NewScratch()
		defer scratches[i].Close()
	}
	if err := r.copyInputs(ctx, task, codec, all, scratches); err != nil {
		return worker.Result{}, err
	}
	return codec.MergeFiles(ctx, task, runs)
}

// copyInputs fills each scratch from a connection of its own.
func (r *merger) copyInputs(ctx context.Context, task *worker.Task, codec FileMerger, inputs []*Input, scratches []*worker.Scratch) error {
	group, copying := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for _, scratch := range scratches {
		group.Go(func() (err error) {
			for i := taken.Add(1) - 1; int(i) < len(inputs) && err == nil; i = taken.Add(1) - 1 {
				err = r.copyInput(copying, task, codec, inputs[i], scratch)
			}
			return err
		})
	}
	return group.Wait()
}

func (r *merger) copyInput(ctx context.Context, task *worker.Task, codec FileMerger, in *Input, to *worker.Scratch) (err error) {
	if parts, ok := codec.(SliceMerger); ok && task.Job.GetSlice().Shares(in.File) && in.File.Bytes > smallInputBytes {
		in.Data, err = copyPart(ctx, task, parts, in.File, to)
		if in.Partial = in.Data != nil; in.Partial || err != nil {
			return err
		}
	}
	began := time.Now()
	body, err := task.Open(ctx, in.File)
	if err != nil {
		return err
	}
	defer body.Close()
	// A store may send its request only at the first read, so the whole copy is timed.
	if in.Data, err = to.Append(body, int64(in.File.Bytes)); err == nil {
		r.store.saw(in.File, time.Since(began))
	}
	return err
}
