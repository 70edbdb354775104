package client

import (
	"context"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Import adds one batch of existing objects to a table, and pauses its merging. Repeating it is safe.
// The batches of one import share a name. "tamp import" does this for a whole manifest.
func (c *Client) Import(ctx context.Context, request *tampv1.ImportRequest) (*tampv1.ImportResponse, error) {
	defer c.blocks.forget(request.GetTable())
	return change(ctx, c, tampv1.TampClient.Import, request)
}

// ListUnneeded returns the imported objects that a table no longer needs, in parts.
// An empty name means all tables. Dropped tables are included.
func (c *Client) ListUnneeded(ctx context.Context, table string) ([]*tampv1.Unneeded, error) {
	var parts []*tampv1.Unneeded
	err := c.retry(ctx, func(ctx context.Context, n *node, heard func()) error {
		parts = nil
		return receiveAll(ctx, n.ListUnneeded, &tampv1.ListUnneededRequest{Table: table}, heard, func(part *tampv1.Unneeded) error {
			parts = append(parts, part)
			return nil
		})
	})
	if err != nil {
		return nil, err
	}
	return parts, nil
}

// ReleaseUnneeded lets Tamp delete the objects of a part, and those of the same table's earlier parts.
func (c *Client) ReleaseUnneeded(ctx context.Context, part *tampv1.Unneeded) error {
	_, err := change(ctx, c, tampv1.TampClient.ReleaseUnneeded, &tampv1.ReleaseUnneededRequest{Id: part.GetId(), Through: part.GetThrough()})
	return err
}

// SubmitJob asks for a merge of runs from a listing, oldest first, and returns the job's id. The table's
// policy must have own_planner. A conflict means that the plan is out of date, perhaps because this very
// job is done: list again. It waits while the table has too many jobs.
func (c *Client) SubmitJob(ctx context.Context, table string, inputs ...*tampv1.Run) (job uint64, err error) {
	request := &tampv1.SubmitJobRequest{Table: table}
	for _, run := range inputs {
		named := &tampv1.Run{Partition: run.GetPartition(), Window: run.GetWindow(), Position: run.GetPosition()}
		if files := run.GetFiles(); len(files) > 0 {
			named.Files = []*tampv1.File{{Path: files[0].GetPath()}}
		}
		request.Inputs = append(request.Inputs, named)
	}
	response, err := change(ctx, c, tampv1.TampClient.SubmitJob, request)
	return response.GetJob(), err
}
