package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/internal/builtin"
	"github.com/quarrystone/tamp/internal/cli/rowfile"
	"github.com/quarrystone/tamp/internal/cli/rowsort"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

type cellName struct {
	partition string
	window    int64
}

// A rowBatch holds the rows of one put, from when they are read until they are uploaded.
type rowBatch struct {
	spec   *tampv1.TableSpec
	sorter *rowsort.Sorter
	// The sorter knows a cell by its index in cells.
	cells         []cellName
	cellIndex     map[cellName]uint32
	rows, deletes int
	input         inputFacts
	// Each is the key of the first delete that names no partition, or no window.
	withoutPartition, withoutWindow []byte
}

func newRowBatch(spec *tampv1.TableSpec) *rowBatch {
	return &rowBatch{spec: spec, sorter: rowsort.New(), cellIndex: map[cellName]uint32{}}
}

func (b *rowBatch) appendOnly() bool {
	return b.spec.MergeRule == tampv1.MergeRule_MERGE_RULE_APPEND_ONLY
}

func (b *rowBatch) add(row *rowfile.Row) error {
	if len(row.Key) > format.MaxKeyBytes {
		return fmt.Errorf("the key has %d bytes, and the limit is %d", len(row.Key), format.MaxKeyBytes)
	}
	b.rows++
	b.input.keys.add(row.Key, row.Partition, row.Window)
	b.input.partitions.add(row.HasPartition)
	b.input.windows.add(row.HasWindow)
	if row.Delete {
		if b.appendOnly() {
			return fmt.Errorf("table %q is append only, and the input deletes the key %q", b.spec.Name, row.Key)
		}
		b.deletes++
		if !row.HasPartition && b.withoutPartition == nil {
			b.withoutPartition = bytes.Clone(row.Key)
		}
		if !row.HasWindow && b.withoutWindow == nil {
			b.withoutWindow = bytes.Clone(row.Key)
		}
	}
	cell := cellName{row.Partition, row.Window}
	index, known := b.cellIndex[cell]
	if !known {
		index = uint32(len(b.cells))
		b.cells, b.cellIndex[cell] = append(b.cells, cell), index
	}
	return b.sorter.Add(index, &format.Row{Key: row.Key, Value: row.Value, Deleted: row.Delete})
}

// readRows reads all of the command's files into the batch.
func (c *putCmd) readRows(ctx context.Context, out *console, batch *rowBatch) error {
	options := rowfile.Options{
		KeyField: c.Key, ValueField: c.Value, Partition: c.partition(), Window: c.Window, Delete: c.Delete, HeadingLine: int(c.HeadingLine),
	}
	if len(c.Files) == 0 {
		if isTerminal(out.stdin) {
			fmt.Fprintln(out.stderr, `Type rows such as {"key": "a", "value": "1"}, then Ctrl-D.`)
		}
		c.Files = []string{"-"}
	}
	for _, name := range c.Files {
		err := c.readRowFile(ctx, name, out.stdin, options, batch)
		if err != nil && strings.HasSuffix(name, ".parquet") {
			return fmt.Errorf("%w\nTable %q is not a Parquet table; make one with \"tamp table create --format parquet\"", err, c.Table)
		} else if err != nil {
			return err
		}
	}
	if batch.rows == 0 && !c.takesNoRows() {
		return errors.New("the input has no rows")
	}
	return nil
}

func (c *putCmd) readRowFile(ctx context.Context, name string, input io.Reader, options rowfile.Options, batch *rowBatch) error {
	if name == "-" {
		name = "standard input"
	} else {
		file, err := os.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	if !isRegularFile(input) {
		batch.input.piped, options.WholeLines = true, c.Replace != ""
	}
	// A read from a terminal or a pipe cannot be cancelled, so Ctrl-C leaves it behind in this goroutine.
	from, to := io.Pipe()
	defer from.Close()
	go func() {
		_, err := io.Copy(to, input)
		to.CloseWithError(err)
	}()
	defer context.AfterFunc(ctx, func() { to.CloseWithError(context.Cause(ctx)) })()
	if err := rowfile.Read(from, options, batch.add); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// checkDeletes refuses a delete that leaves out a part of its cell that the table uses. It would go
// to the cell without that part, and so succeed while the row stays.
func (b *rowBatch) checkDeletes(ctx context.Context, conn *connection) error {
	if b.withoutPartition == nil && b.withoutWindow == nil {
		return nil
	}
	check := func(cell cellName) error {
		switch {
		case cell.partition != "" && b.withoutPartition != nil:
			return fmt.Errorf("the delete of %q names no partition, but the table has some, such as %q; give --partition, or --no-partition for rows that have none",
				b.withoutPartition, cell.partition)
		case cell.window != 0 && b.withoutWindow != nil:
			return fmt.Errorf("the delete of %q names no window, but the table has some, such as %d; give --window, or --window 0 for rows that have none",
				b.withoutWindow, cell.window)
		}
		return nil
	}
	for _, cell := range b.cells {
		if err := check(cell); err != nil {
			return err
		}
	}
	ctx, cancel := conn.Bound(ctx)
	defer cancel()
	return conn.ListParts(ctx, &tampv1.ListFilesRequest{Table: b.spec.Name}, func(part *tampv1.Listing) error {
		for _, run := range part.Runs {
			if err := check(cellName{run.Partition, run.Window}); err != nil {
				return err
			}
		}
		return nil
	})
}

// A put into many cells would otherwise spend its time waiting for the store, once for each.
const uploadsAtOnce = 64

// upload writes one run for each cell that has rows.
func (b *rowBatch) upload(ctx context.Context, store worker.Store, ingest *client.Ingest) ([]*tampv1.Run, error) {
	f, err := builtin.Of(ingest.Table)
	if err != nil || b.rows == 0 {
		return nil, err
	}
	writer, err := format.NewRunWriter(ctx, worker.NewTask(ingest.Lease.Lease, store, ingest), f)
	if err != nil {
		return nil, err
	}
	defer writer.Close()
	uploaded := writer.UploadInBackground(uploadsAtOnce)
	var runs []*tampv1.Run
	endRun := func() error {
		files, err := writer.EndRun()
		cell := b.cells[len(runs)]
		runs = append(runs, &tampv1.Run{Partition: cell.partition, Window: cell.window, Files: files})
		return err
	}
	// A row is held until the next is seen, since a newest-wins table takes only the last row of a key.
	var held format.Row
	err = b.sorter.Sorted(func(cell uint32, row *format.Row) error {
		sameCell := int(cell) == len(runs)
		replaces := sameCell && !b.appendOnly() && bytes.Equal(row.Key, held.Key)
		if replaces && held.Deleted {
			writer.HideDelete()
		}
		if held.Key != nil && !replaces {
			if err := writer.Add(&held); err != nil {
				return err
			}
		}
		held = format.Row{Key: append(held.Key[:0], row.Key...), Value: append(held.Value[:0], row.Value...), Deleted: row.Deleted}
		if !sameCell {
			return endRun()
		}
		return nil
	})
	if err == nil {
		err = writer.Add(&held)
	}
	if err == nil {
		err = endRun()
	}
	return runs, cmp.Or(uploaded(), err)
}
