package client

import (
	"context"
	"fmt"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// DropRestoringTable is DropTable for a table that is part-way through a restore. If that has ended, the call is a conflict.
func (c *Client) DropRestoringTable(ctx context.Context, table *tampv1.Table) error {
	spec := table.GetSpec()
	if spec.GetRestoring() == "" {
		return fmt.Errorf("table %q is not being restored", spec.GetName())
	}
	defer c.blocks.forget(spec.GetName())
	return remove(ctx, c, tampv1.TampClient.DropTable, &tampv1.DropTableRequest{Table: spec.GetName(), Id: table.GetId(), IfRestoring: spec.GetRestoring()})
}
