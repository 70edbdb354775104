package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// alteration returns the command for a request, if its caller may make it. An admin may make any change, and a writer
// only declare new columns of a Parquet table, without which it could not append them.
func (s *Service) alteration(ctx context.Context, req *tampv1.AlterTableRequest) (*wire.Command, error) {
	cmd := &wire.Command{Op: &wire.Command_AlterTable{AlterTable: req}}
	if req.Schema != "" {
		return nil, badRequest(errors.New("a table's schema is set by Tamp; change it with DeclareSchema"))
	}
	if req.LostFiles != nil {
		// A writer may rebuild, so it may say what it could not. The check of the command allows no other change beside that.
		_, err := s.route(cmd)
		return cmd, err
	}
	caller := access.CallerOf(ctx)
	denial := caller.RefusalUnlessAdmin()
	declaration := &tampv1.AlterTableRequest{Table: req.Table, Id: req.Id, Revision: req.Revision, FormatOptions: req.FormatOptions}
	if denial != nil && (req.Id == 0 || req.FormatOptions == "" || !proto.Equal(req, declaration)) {
		return nil, statusOfRefusal(denial)
	}
	unnamed := req.Id == 0 && cannotBeUndone(req)
	// The limits come before anything is parsed.
	if _, err := s.route(cmd); err != nil || req.FormatOptions == "" && req.Iceberg == nil && !unnamed {
		return cmd, err
	}
	resp, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	table := resp.GetTable()
	// The table's export may be a later one than the caller saw.
	if unnamed && (resp.GetDroppedId() != 0 || table.GetExported() && turnsOff(req.Exported)) {
		return nil, refuseUnnamed(table)
	}
	isCurrent := req.Id == 0 || table.GetId() == req.Id && table.GetRevision() == req.Revision
	if denial != nil && !isCurrent {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table was altered or replaced after this request was made: look at it again")
	}
	var change columns.Change
	if table.GetSpec().GetFormat() == parquetFormat && req.FormatOptions != "" {
		// The catalog answers a request that is not current, and does not carry it out.
		if change, err = columns.Alter(table.GetSpec(), req.FormatOptions); err != nil && isCurrent {
			return nil, badRequest(fmt.Errorf("table %q cannot take the options: %w", req.Table, err))
		}
		req.FormatOptions, req.Schema, cmd.Misfit = change.FormatOptions, change.Schema, change.Misfit
	}
	if req.Id == 0 && (change.FormatOptions != "" || req.Iceberg != nil || unnamed) {
		req.Id, req.Revision = table.GetId(), table.GetRevision()
	}
	if err := cmp.Or(checkPublishedChange(table.GetSpec(), req), checkFoldedWindows(table, change.FormatOptions)); err != nil && isCurrent {
		return nil, err
	}
	if change.Extends {
		cmd.Extends = &wire.TableRevision{Table: table.GetId(), Revision: table.GetRevision()}
	} else if denial != nil {
		denial.Reason += "; a writer may only add nullable columns to a Parquet table, or widen their types"
		return nil, statusOfRefusal(denial)
	}
	return cmd, nil
}

func turnsOff(flag *bool) bool { return flag != nil && !*flag }

// cannotBeUndone is for the changes that remove no rows. Those that do always need the table's id.
func cannotBeUndone(req *tampv1.AlterTableRequest) bool {
	return turnsOff(req.Exported) || turnsOff(req.DeletingPaused) || req.Restored || len(req.Joining.GetSteps()) > 0
}

func refuseUnnamed(table *tampv1.Table) error {
	return conflict(`this cannot be undone, and may be a late copy of a request for an earlier table %q, or an earlier state of it: give the table's "id", which is %d, or upgrade the client`,
		table.GetSpec().GetName(), table.GetId())
}
