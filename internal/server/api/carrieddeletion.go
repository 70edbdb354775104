package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// carryDeletion gives a table that is being restored a deletion that was open in its source. The node reads that deletion from
// the store itself, since leaders and workers trust a condition, and so only Tamp may make one.
func (s *Service) carryDeletion(ctx context.Context, req *tampv1.DeleteRowsRequest) (*tampv1.Deletion, error) {
	from, caller := req.CarriedFrom, access.CallerOf(ctx)
	if req.Cells != nil || len(req.Keys) > 0 || req.Where != nil || req.DryRun || (from.Backup == "") == (from.At == "") {
		return nil, badRequest(errors.New("a carried deletion names a backup or a time, and has no cells, keys, predicate or dry run"))
	}
	if !caller.Sees(from.Table) {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_DENIED, fmt.Sprintf("the credential does not cover table %.100q", from.Table))
	}
	found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	past, err := s.loadPast(ctx, from)
	if err != nil {
		return nil, refusalOfBackup(ctx, err)
	}
	spec, open := found.GetTable().GetSpec(), past.Deletions().GetOpen()
	i := table.IndexOfRequest(open, req.Request)
	if i < 0 || req.Id != found.GetTable().GetId() || rules.RestoredFrom(spec.GetRestoring()) != past.ID() {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, fmt.Sprintf("table %q is not being restored from a state in which that deletion was open", req.Table))
	}
	d := open[i]
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: &wire.DeleteRows{
		Table: req.Id, Restoring: spec.GetRestoring(), Columns: catalog.HashOfColumns(spec), Filter: &tampv1.RowFilter{Keys: d.Filter.Keys, Condition: d.Filter.Condition},
		Deletion: &tampv1.Deletion{Request: req.Request, Cells: d.Shown.Cells, Description: d.Shown.Description, RequestedUnixMs: time.Now().UnixMilli()},
	}}})
	if err == nil && outcome.GetUnfinished() {
		err = refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table's columns have just changed")
	}
	return outcome.GetDeletion(), err
}

func (s *Service) loadPast(ctx context.Context, from *tampv1.PastTable) (backup.Past, error) {
	genesis, err := s.genesis()
	if err != nil {
		return backup.Past{}, err
	}
	vault, chain, err := s.vault(ctx)
	if err != nil {
		return backup.Past{}, err
	}
	if from.Backup != "" {
		in, err := vault.Find(ctx, from.Backup)
		if err != nil {
			return backup.Past{}, err
		}
		return s.pasts.load(ctx, pastKey{in.ID.String(), from.Table}, func(ctx context.Context) (backup.Past, error) { return vault.LoadTable(ctx, in, from.Table) })
	}
	at, err := backup.ParseTime(from.At)
	if err != nil {
		return backup.Past{}, badRequest(err)
	}
	return vault.LoadTableAt(ctx, chain, genesis.GetShards(), from.Table, at, "") // The restore has shown that the chain reaches that time.
}
