package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// mayAlter lets an admin make any change, and a writer only declare new columns of a Parquet table,
// without which it could not append them. The request names the revision that was judged here.
func (s *Service) mayAlter(ctx context.Context, req *tampv1.AlterTableRequest) error {
	caller := access.CallerOf(ctx)
	denial := caller.RefusalUnlessAdmin()
	if denial == nil {
		return nil
	}
	declaration := &tampv1.AlterTableRequest{Table: req.Table, Id: req.Id, Revision: req.Revision, FormatOptions: req.FormatOptions}
	if req.Id == 0 || req.FormatOptions == "" || !proto.Equal(req, declaration) {
		return statusOfRefusal(denial)
	}
	resp, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	switch table := resp.GetTable(); {
	case err != nil:
		return err
	case table.GetId() != req.Id || table.GetRevision() != req.Revision:
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table was altered or replaced after this request was made: look at it again")
	case table.GetSpec().GetFormat() != "parquet" || !columns.Extends(table.GetSpec().GetFormatOptions(), req.FormatOptions):
		denial.Reason += "; a writer may only add nullable columns to a Parquet table, or widen their types"
		return statusOfRefusal(denial)
	}
	return nil
}
