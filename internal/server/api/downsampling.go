package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// completeDownsampling checks a request's rule against the table's columns. It adds the time before which the rule holds, and
// any column that counts rows. The catalog carries the request out only if the table is still as it was read here.
func (s *Service) completeDownsampling(ctx context.Context, req *tampv1.AlterTableRequest, cmd *wire.Command) error {
	rule := req.GetDownsampling()
	if rule != nil && req.FormatOptions != "" {
		return badRequest(errors.New("change the format options and the downsampling in two requests"))
	}
	if rule.GetAgeSeconds() == 0 {
		return nil
	}
	found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return err
	}
	table := found.GetTable()
	if rule.Before, rule.DueBefore = 0, nil; table.GetId() != req.Id || table.GetRevision() > req.Revision {
		return nil // The catalog knows whether this is a retry.
	}
	now, err := s.Clock.Now(ctx)
	if err == nil && table.GetRevision() < req.Revision {
		err = errors.New("the table has not reached the request's revision")
	}
	if err != nil {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
	}
	rule.Before = now.Unix() - rule.AgeSeconds
	if err := fitDownsampling(table, req, cmd); err != nil {
		return badRequest(fmt.Errorf("table %q cannot be downsampled so: %w", req.Table, err))
	}
	return nil
}

func fitDownsampling(table *tampv1.Table, req *tampv1.AlterTableRequest, cmd *wire.Command) error {
	if table.GetSpec().GetFormat() != parquetFormat {
		if table.GetUntimedRuns() > 0 {
			return fmt.Errorf("%d of its runs have windows that cannot be Unix seconds", table.GetUntimedRuns())
		}
		return nil
	}
	before, err := columns.Load(table.GetSpec())
	if err != nil {
		return err
	}
	after, err := before.WithCounts(req.Downsampling)
	if err != nil {
		return err
	}
	if after != before {
		req.FormatOptions, req.Schema = after.Texts()
		cmd.Extends = &wire.TableRevision{Table: table.GetId(), Revision: table.GetRevision()}
	}
	earlier := table.GetSpec().GetDownsampling()
	if earlier != nil && table.GetFiles() == 0 {
		earlier, req.CheckedVersion = nil, new(table.GetVersion())
	}
	return after.CheckDownsampling(req.Downsampling, earlier)
}
