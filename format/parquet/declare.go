package parquet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/worker"
)

const footersAtOnce = 32

func specWith(table *tampv1.TableSpec, s *columns.Schema) *tampv1.TableSpec {
	table = proto.CloneOf(table)
	table.FormatOptions, table.Schema = s.Texts()
	return table
}

func declaresColumns(table *tampv1.TableSpec) bool {
	c, err := newCodec(table)
	return err == nil && len(c.table.Columns) > 0
}

// WithStoredColumns returns a table's spec. If that declares no columns, as after an import that did not check the store, it
// returns a copy that has those of the files that list gives. A writer must add its own to these, or it hides them.
func WithStoredColumns(ctx context.Context, store worker.Store, table *tampv1.TableSpec, list func() (*tampv1.Listing, error)) (*tampv1.TableSpec, error) {
	c, err := newCodec(table)
	if err != nil || len(c.table.Columns) > 0 {
		return table, err
	}
	listing, err := list()
	if err != nil {
		return nil, err
	}
	// A writer's copy of the spec may be older than the table's first commit. That commit has declared the stored columns,
	// and the cluster will merge this writer's with them.
	if declaresColumns(listing.GetTable().GetSpec()) {
		return table, nil
	}
	var mu sync.Mutex
	task := worker.NewTask(&tampv1.Lease{Table: table}, store, nil)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(footersAtOnce)
	for _, run := range listing.GetRuns() {
		for _, file := range run.GetFiles() {
			group.Go(func() error {
				var own *columns.Schema
				in, err := openInput(task.ReaderAt(ctx, file), int64(file.GetBytes()), nil)
				if err == nil {
					own, err = (&pass{ctx: ctx}).describeNew(in)
				}
				if err == nil {
					mu.Lock()
					defer mu.Unlock()
					own, err = c.table.Admit(in.inUnitsOf(c.table, own), columns.Stored)
				}
				if err != nil {
					return fmt.Errorf("the table declares no columns, and %q cannot tell them: %w", file.GetPath(), err)
				}
				c.table = own
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil || len(c.table.Columns) == 0 {
		return table, err
	}
	return specWith(table, c.table), nil
}

// Declare gives a table the columns of a spec that [Describe] returned. It fails, and changes nothing, if another writer
// has meanwhile declared columns with which they cannot be merged.
func Declare(ctx context.Context, c *client.Client, table *tampv1.TableSpec) error {
	answer, err := c.DeclareSchema(ctx, &tampv1.DeclareSchemaRequest{Table: table.GetName(), Columns: table, AsStored: true})
	if err == nil && answer.GetMisfit() != "" {
		err = refusal(table, errors.New(answer.GetMisfit()))
	}
	return err
}
