package parquet

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/client"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// CreateTable is [client.Client.CreateTable], but can be repeated after writers have declared more columns.
func CreateTable(ctx context.Context, c *client.Client, spec *tampv1.TableSpec) (*tampv1.Table, error) {
	wanted, err := newCodec(spec)
	if err != nil {
		return nil, err
	}
	for spec = proto.CloneOf(spec); ; {
		table, refusal := c.CreateTable(ctx, spec)
		if !client.IsRefused(refusal, tampv1.RefusalCode_REFUSAL_CODE_EXISTS) {
			return table, refusal
		}
		if table, err = c.GetTable(ctx, spec.GetName()); err != nil {
			return nil, err
		}
		found, err := newCodec(table.GetSpec())
		if err != nil || !found.extends(wanted.options) || table.GetSpec().GetFormatOptions() == spec.GetFormatOptions() {
			return nil, refusal
		}
		// The cluster compares the rest of the spec.
		spec.FormatOptions = table.GetSpec().GetFormatOptions()
	}
}

func (o *options) extends(earlier options) bool {
	for name, typeText := range earlier.Columns {
		if o.Columns[name] != typeText {
			return false
		}
	}
	return slices.Equal(o.SortBy, earlier.SortBy)
}
