package parquet

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ErrLacksField is the cause of an error of [Writer.CheckForEngines] if the file has no other fault.
var ErrLacksField = unfit("the file lacks it, so pyiceberg and polars would filter by it wrongly")

// CheckForEngines reads the footer of a published table's file. It returns a [worker.ErrUnfit] if some Iceberg engine needs
// [Writer.CopyForEngines] to read it rightly.
func (w *Writer) CheckForEngines(file io.ReaderAt, size int64) error {
	in, err := openInput(file, size, nil)
	if err != nil {
		return err
	}
	own, err := in.describe()
	if err != nil {
		return err
	}
	if err := errors.Join(in.checkPortable(), in.checkStatistics()); err != nil {
		return unfitError{err}
	}
	has := map[string]bool{}
	for _, c := range own.Columns {
		c.Walk(func(path string, _ *columns.Field) { has[path] = true })
	}
	for _, c := range w.table.Columns {
		c.Walk(func(path string, _ *columns.Field) {
			if !has[path] && err == nil {
				err = fmt.Errorf("column %q: %w", path, ErrLacksField)
			}
		})
	}
	return err
}

// CopyForEngines stores the rows of a published table's file as one that has all the table's columns.
func (w *Writer) CopyForEngines(ctx context.Context, name string, file io.ReaderAt, size int64) (stored *tampv1.File, _ error) {
	in, _, err := openNew(ctx, file, size)
	if err != nil {
		return nil, err
	}
	j := &job{codec: w.codec, ctx: ctx, task: w.task, allowance: w.allowance, runs: [][]*input{{in}}, inputs: []*input{in}, scratch: w.task.NewScratch()}
	defer j.scratch.Close()
	target, err := targetOf(w.table, j.inputs, habits{})
	if err != nil {
		return nil, err
	}
	p, err := w.newPass(ctx, target, j.runs)
	if err != nil {
		return nil, err
	}
	p.progress, p.mends = w.task.Progress, true
	err = (&conversion{job: j, in: in, pass: p}).write(j, p, Cell{}, func(_ Cell, described *tampv1.File, data *io.SectionReader) (err error) {
		if int64(described.Rows) != in.rows {
			return errors.New("its nested columns are too large for one file")
		}
		stored, err = w.task.Upload(ctx, name, data, data.Size())
		return err
	})
	return stored, err
}
