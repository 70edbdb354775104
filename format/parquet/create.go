package parquet

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/columns"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CreateTable is [client.Client.CreateTable], but can be repeated after writers have declared more columns.
func CreateTable(ctx context.Context, c *client.Client, spec *tampv1.TableSpec) (*tampv1.Table, error) {
	if _, err := newCodec(spec); err != nil {
		return nil, err
	}
	wanted := spec.GetFormatOptions()
	for spec = proto.CloneOf(spec); ; {
		table, refusal := c.CreateTable(ctx, spec)
		if !client.IsRefused(refusal, tampv1.RefusalCode_REFUSAL_CODE_EXISTS) {
			return table, refusal
		}
		table, err := c.GetTable(ctx, spec.GetName())
		if err != nil {
			return nil, err
		}
		found := table.GetSpec().GetFormatOptions()
		if found == spec.GetFormatOptions() || !columns.Extends(wanted, found) {
			return nil, refusal
		}
		// The cluster compares the rest of the spec.
		spec.FormatOptions = found
	}
}
