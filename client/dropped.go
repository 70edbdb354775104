package client

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// So many dropped tables are resumed at once, which lets them share log entries.
const parallelResumes = 256

// ResumeDropped resumes deleting in the dropped tables whose names start with prefix, and counts them. A recovery pauses
// deleting there too, since their files may be the last copy of rows that were lost. It is safe to repeat.
func (c *Client) ResumeDropped(ctx context.Context, prefix string) (int, error) {
	tables, err := c.listTables(ctx, &tampv1.ListTablesRequest{Prefix: prefix, DroppedAndPaused: true})
	if err != nil {
		return 0, err
	}
	// A member of an earlier release lists the live tables instead.
	tables = slices.DeleteFunc(tables, func(t *tampv1.Table) bool { return !t.GetDropped() })
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelResumes)
	for _, t := range tables {
		calls.Go(func() error {
			_, err := c.AlterTable(ctx, &tampv1.AlterTableRequest{Table: t.GetSpec().GetName(), Id: t.GetId(), Revision: t.GetRevision(), DeletingPaused: new(false)})
			return err
		})
	}
	return len(tables), calls.Wait()
}
