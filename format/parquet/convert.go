package parquet

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

var errChanged = errors.New("it changed while it was being read; wait until its writer has finished")

// A conversion is a merge of one file that is not yet in its table.
type conversion struct {
	*job
	in   *input
	pass *pass
}

// newConversion takes a file that the codec's table has admitted.
func (c *codec) newConversion(ctx context.Context, task *worker.Task, file io.ReaderAt, size int64) (*conversion, error) {
	in, own, err := openNew(ctx, file, size)
	if err != nil {
		return nil, err
	}
	admitted, err := c.table.Admit(own, columns.Converted)
	if err != nil {
		return nil, err
	}
	if admitted != c.table {
		return nil, errChanged
	}
	j := &job{codec: c, ctx: ctx, task: task, runs: [][]*input{{in}}, inputs: []*input{in}}
	target, err := targetOf(c.table.For(own), j.inputs, habits{})
	if err != nil {
		return nil, err
	}
	p, err := c.newPass(ctx, target, j.runs)
	if err != nil {
		return nil, err
	}
	p.progress, p.mends = task.Progress, true
	return &conversion{j, in, p}, nil
}

// write gives store each output, which lasts until that returns. There is only one, unless pyarrow could not read it.
func (c *conversion) write(store func(*tampv1.File, *io.SectionReader) error) error {
	c.scratch = c.task.NewScratch()
	defer c.scratch.Close()
	release, err := c.fitInMemory(c.pass)
	if err != nil {
		return err
	}
	defer release()
	// A replay after the table has widened must not be taken for other rows.
	keepsDigest := c.in.keepsDigest(c.pass.schema)
	return c.auditing(c.pass.schema, func() error {
		out := c.pass.writeTo(c.task, merging.NewLedger(nil, nil, merging.ByColumn), func(written writtenFile) error {
			defer written.free()
			if err := c.readBack(written.data, written.file); err != nil {
				return err
			}
			if !keepsDigest {
				written.file.ColumnDigest = nil
			}
			return store(written.file, written.data)
		})
		defer out.close()
		if err := c.pass.runWeighed(); err != nil {
			return err
		}
		return out.endFile(true)
	})
}

// convert stores a file's rows in the table's schema. name returns that of each output, which it is given the number of.
func (c *codec) convert(ctx context.Context, task *worker.Task, file io.ReaderAt, size int64, name func(int) (string, error)) (files []*tampv1.File, _ error) {
	before, err := worker.Checksum(io.NewSectionReader(file, 0, size))
	if err != nil {
		return nil, err
	}
	conversion, err := c.newConversion(ctx, task, file, size)
	if err == nil {
		err = conversion.write(func(described *tampv1.File, data *io.SectionReader) error {
			next, err := name(len(files))
			if err != nil {
				return err
			}
			stored, err := task.Upload(ctx, next, data, data.Size())
			if err != nil {
				return fmt.Errorf("storing it: %w", err)
			}
			described.Path, described.Bytes, described.Checksum, files = stored.Path, stored.Bytes, stored.Checksum, append(files, described)
			return nil
		})
	}
	if after, readErr := worker.Checksum(io.NewSectionReader(file, 0, size)); readErr != nil || after != before {
		return nil, errors.Join(errChanged, readErr)
	}
	return files, err
}
