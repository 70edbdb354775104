package parquet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/format/internal/merging"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

// Upload checks a sorted file, and stores its rows in the table's schema under the ingest's lease. The caller commits the file
// that it returns, and the table then also gets any columns and wider types that the file needs: see [client.Ingest.Declare].
// The name must be new within the lease.
// A table whose cells are tied to its columns takes [UploadRuns] instead.
func Upload(ctx context.Context, c *client.Client, store worker.Store, ingest *client.Ingest, name string, file io.ReaderAt, size int64) (*tampv1.File, error) {
	if codec, err := newCodec(ingest.Table); err == nil && codec.table.IsTied() {
		return nil, fmt.Errorf("the cells of table %q are tied to its columns, so write to it with UploadRuns", ingest.Table.GetName())
	}
	w, err := writerOf(ctx, c, store, ingest, Place{}, file, size)
	if err != nil {
		return nil, err
	}
	runs, err := w.convert(ctx, file, size, func(output int) (string, error) {
		if output > 0 {
			return "", errors.New("pyarrow could not read so much of a nested column from one file; write it as several")
		}
		return name, nil
	})
	if err != nil {
		return nil, err
	}
	return runs[0].Files[0], nil
}

// A Place names the cell of some rows. A half that is nil is as the table's ties have it, or else "" or 0.
type Place struct {
	Partition *string
	Window    *int64
}

func (p Place) over(cell Cell) Cell {
	return Cell{*cmp.Or(p.Partition, &cell.Partition), *cmp.Or(p.Window, &cell.Window)}
}

// UploadRuns is [Upload] for any table, and returns the runs to commit. If the table's cells are tied to its columns, it sorts
// the rows and makes a run for each cell, and refuses rows that are not in place. The files' names start with name.
func UploadRuns(ctx context.Context, c *client.Client, store worker.Store, ingest *client.Ingest, place Place, name string, file io.ReaderAt, size int64) ([]*tampv1.Run, error) {
	w, err := writerOf(ctx, c, store, ingest, place, file, size)
	if err != nil {
		return nil, err
	}
	return w.Upload(ctx, name, file, size)
}

// writerOf returns one that is ready to upload a file.
func writerOf(ctx context.Context, c *client.Client, store worker.Store, ingest *client.Ingest, place Place, file io.ReaderAt, size int64) (*Writer, error) {
	table, err := WithStoredColumns(ctx, store, ingest.Table, func() (*tampv1.Listing, error) {
		// Every upload of a flush may come here, so a large table is listed only if it really declares no columns.
		if current, err := c.GetTable(ctx, ingest.Table.GetName()); err == nil && declaresColumns(current.GetSpec()) {
			return &tampv1.Listing{Table: current}, nil
		}
		return c.List(ctx, &tampv1.ListFilesRequest{Table: ingest.Table.GetName(), ReadsPacks: true})
	})
	if err != nil {
		return nil, err
	}
	w, err := NewWriter(table, worker.NewTask(ingest.Lease.Lease, store, ingest))
	if err != nil {
		return nil, err
	}
	w.Place = place
	if err := w.Admit(ctx, file, size); err != nil || !w.MustDeclare() {
		return w, err
	}
	return w, w.DeclareAtCommit(ctx, ingest)
}

// A Writer is [UploadRuns] in steps, for several files that are all to be written in one schema. Admit each file. Then, if
// MustDeclare, call DeclareAtCommit. Then Upload each. Several files may be checked at once, or uploaded at once.
type Writer struct {
	Place Place
	// Sorts is for files that are seldom sorted, and may repeat a key. Any other file is sorted once it has turned out not to be.
	Sorts bool
	*codec
	task *worker.Task
	// needed has the columns of the admitted files, and any that only stored files have told.
	needed map[string]bool
	must   bool
	// background is nil unless uploads may outlast Upload.
	background *merging.Uploader
	allowance  *semaphore.Weighted
}

// NewWriter takes an ingest's task, and its table as [WithStoredColumns] returns it.
func NewWriter(table *tampv1.TableSpec, task *worker.Task) (*Writer, error) {
	c, err := newCodec(table)
	if err != nil {
		return nil, err
	}
	w := &Writer{codec: c, task: task, needed: map[string]bool{}, must: table.GetFormatOptions() != task.Table.GetFormatOptions()}
	w.allowance = semaphore.NewWeighted(conversionAllowance)
	for i := 0; w.must && i < len(c.table.Columns); i++ {
		w.needed[c.table.Columns[i].Name] = true
	}
	return w, nil
}

func (w *Writer) refusal(err error) error { return refusal(w.task.Table, err) }

// Admit refuses a file whose columns do not fit the table's, or those of the files before it.
func (w *Writer) Admit(ctx context.Context, file io.ReaderAt, size int64) error {
	_, own, err := openNew(ctx, file, size)
	if err != nil {
		return w.refusal(err)
	}
	admitted, err := w.table.Admit(own, columns.Converted)
	if err != nil {
		return w.refusal(err)
	}
	for _, c := range own.Columns {
		w.needed[c.Name] = true
	}
	w.must, w.table = w.must || admitted != w.table, admitted.Numbered()
	return nil
}

// MustDeclare reports whether the files need a change of the table's schema. That only grows, so files that fit the
// lease's fit every later one.
func (w *Writer) MustDeclare() bool { return w.must }

// Check reads all of a file, and refuses it if Upload would.
func (w *Writer) Check(ctx context.Context, file io.ReaderAt, size int64) error {
	err := w.runConversion(ctx, file, size, w.Sorts, nil)
	if errors.Is(err, ErrNotSorted) {
		err = w.runConversion(ctx, file, size, true, nil)
	}
	return w.refusal(err)
}

// DeclareAtCommit has the ingest's commit give the table the columns of the admitted files, as [client.Ingest.Declare] says.
func (w *Writer) DeclareAtCommit(ctx context.Context, ingest *client.Ingest) error {
	return w.adopt(ingest.Declare(ctx, &tampv1.DeclareSchemaRequest{Columns: w.wanted()}))
}

// Declare is DeclareAtCommit, but changes the schema of the table that has this id at once. The columns then stay even if
// the commit is refused. If that table was dropped, it leaves a new one of the same name alone, and the commit is late.
func (w *Writer) Declare(ctx context.Context, c *client.Client, id uint64) error {
	return w.adopt(c.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: w.task.Table.GetName(), Id: id, Columns: w.wanted()}))
}

func (w *Writer) wanted() *tampv1.TableSpec {
	return specWith(&tampv1.TableSpec{}, w.table.Only(func(f *columns.Field) bool { return w.needed[f.Name] }))
}

// adopt takes the answer to a declaration. Another writer may have come first, with other types or ids.
func (w *Writer) adopt(answer *tampv1.TableSchema, err error) error {
	switch {
	case client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT):
		return nil // The table was dropped, so the commit is late.
	case err != nil:
		return err
	case answer.GetMisfit() != "":
		return w.refusal(errors.New(answer.GetMisfit()))
	}
	w.table, err = columns.Load(answer)
	return err
}

// UploadInBackground lets small files upload while the next are converted. Upload's files are then complete, and in the store,
// only once wait has returned nil. End ctx to abandon them.
func (w *Writer) UploadInBackground(ctx context.Context) (wait func() error) {
	w.background = newSmallUploader(ctx)
	return w.background.Wait
}

// Upload stores a file's rows as a run for each cell, in files whose names start with name.
func (w *Writer) Upload(ctx context.Context, name string, file io.ReaderAt, size int64) ([]*tampv1.Run, error) {
	return w.convert(ctx, file, size, func(output int) (string, error) {
		if output > 0 {
			return fmt.Sprintf("%s-%d.parquet", name, output), nil
		}
		return name + ".parquet", nil
	})
}
