package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// GetSchema returns a Parquet table's schema.
func (c *Client) GetSchema(ctx context.Context, table string) (*tampv1.TableSchema, error) {
	return unary(ctx, c, tampv1.TampClient.GetSchema, &tampv1.GetSchemaRequest{Table: table})
}

// DeclareSchema gives a Parquet table the columns of an Arrow schema, or drops some. It can be repeated.
// If the table cannot take them, the answer has a misfit, and there is no error. A request with no id is for the table as it is now.
func (c *Client) DeclareSchema(ctx context.Context, request *tampv1.DeclareSchemaRequest) (*tampv1.TableSchema, error) {
	defer c.blocks.forget(request.GetTable())
	if request.GetDryRun() {
		return unary(ctx, c, tampv1.TampClient.DeclareSchema, request)
	}
	if request.GetId() == 0 {
		table, err := c.GetTable(ctx, request.GetTable())
		if err != nil {
			return nil, err
		}
		request = proto.CloneOf(request)
		request.Id = table.GetId()
	}
	return change(ctx, c, tampv1.TampClient.DeclareSchema, request)
}
