package parquet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const footersAtOnce = 32

// Upload checks a file with [Describe], declares any columns that it adds to the table, and stores
// it under the ingest's lease. The caller commits the file that it returns. The name must be new
// within the lease.
func Upload(ctx context.Context, c *client.Client, store worker.Store, ingest *client.Ingest, name string, file io.ReaderAt, size int64) (*tampv1.File, error) {
	table, err := WithStoredColumns(ctx, store, ingest.Table, func() (*tampv1.Listing, error) {
		return c.List(ctx, &tampv1.ListFilesRequest{Table: ingest.Table.GetName()})
	})
	if err != nil {
		return nil, err
	}
	described, options, err := Describe(table, file, size)
	if err != nil {
		return nil, err
	}
	// Declarations only grow, so a file that fits the lease's spec fits every later one.
	if options != ingest.Table.GetFormatOptions() {
		if err := DeclareFor(ctx, c, ingest, options); err != nil {
			return nil, err
		}
	}
	stored, err := worker.NewTask(ingest.Lease.Lease, store, ingest).Upload(ctx, name, io.NewSectionReader(file, 0, size), size)
	if err != nil {
		return nil, err
	}
	if stored.GetChecksum() != described.GetChecksum() {
		return nil, errors.New("the file changed while it was being read; wait until its writer has finished")
	}
	described.Path = stored.Path
	return described, nil
}

// WithStoredColumns returns a copy of a table's spec. If that declares no columns, as after an import that did not
// check the store, the copy has those of the files that list gives. A writer must add its own to these, or it hides them.
func WithStoredColumns(ctx context.Context, store worker.Store, table *tampv1.TableSpec, list func() (*tampv1.Listing, error)) (*tampv1.TableSpec, error) {
	table = proto.CloneOf(table)
	c, err := newCodec(table)
	if err != nil || len(c.options.Columns) > 0 {
		return table, err
	}
	listing, err := list()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	task := worker.NewTask(&tampv1.Lease{Table: table}, store, nil)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(footersAtOnce)
	for _, run := range listing.GetRuns() {
		for _, file := range run.GetFiles() {
			group.Go(func() error {
				var declared *columns.Options
				in, err := openInput(task.ReaderAt(ctx, file), int64(file.GetBytes()), nil)
				if err == nil {
					declared, err = in.declaration()
				}
				if err == nil {
					mu.Lock()
					defer mu.Unlock()
					err = c.options.Admit(declared)
				}
				if err != nil {
					return fmt.Errorf("the table declares no columns, and %q cannot tell them: %w", file.GetPath(), err)
				}
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if len(c.options.Columns) > 0 {
		table.FormatOptions = c.options.String()
	}
	return table, nil
}

// Declare adds to a table the columns of format options that [Describe] returned. It fails, and changes nothing, if
// another writer has meanwhile declared columns with which they cannot be merged.
func Declare(ctx context.Context, c *client.Client, table, formatOptions string) error {
	return declare(ctx, c, table, 0, formatOptions)
}

// DeclareFor is [Declare] for an ingest's table. If that was dropped, it leaves a new one of the same name alone, and the commit is late.
func DeclareFor(ctx context.Context, c *client.Client, ingest *client.Ingest, formatOptions string) error {
	return declare(ctx, c, ingest.GetTable().GetName(), ingest.GetTableId(), formatOptions)
}

func declare(ctx context.Context, c *client.Client, table string, id uint64, formatOptions string) error {
	wanted, err := columns.Parse(formatOptions)
	if err != nil {
		return err
	}
	for {
		found, err := c.GetTable(ctx, table)
		if err != nil || id != 0 && found.GetId() != id {
			return err
		}
		current, err := newCodec(found.GetSpec())
		if err != nil {
			return err
		}
		if !current.options.SameKeys(wanted) {
			return fmt.Errorf("the sort order or the version column of table %q has changed", table)
		}
		wider := current.options.Clone()
		if err := wider.Admit(wanted); err != nil {
			return fmt.Errorf("table %q cannot take the file: %w", table, err)
		}
		if wider.Equal(current.options) {
			return nil
		}
		_, err = c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: table, Id: found.GetId(), Revision: found.GetRevision(), FormatOptions: wider.String()})
		// After a conflict, or an outcome that a failover left unknown, the table itself says what remains to be done.
		unknown := errors.Is(err, client.ErrUnknown) && ctx.Err() == nil
		if !unknown && !client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_CONFLICT) {
			return err
		}
	}
}
