package api

import (
	"context"
	"errors"
	"fmt"
	"time"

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
	if err == nil && after != before && table.GetSpec().GetIceberg() != nil {
		err = after.CheckIcebergAfter(before)
	}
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

// alterAndEndFolds logs an alteration. Below level 4 a longer age ends no fold, and so one could go on in a cell that is now
// too young. Turning the rule off ends them all, so that comes first. If this node dies between the two, a retry is a conflict.
func (s *Service) alterAndEndFolds(ctx context.Context, cmd *wire.Command) (*wire.Outcome, error) {
	req := cmd.GetAlterTable()
	if req.GetDownsampling().GetAgeSeconds() == 0 || req.GetRemove().GetDryRun() || s.storesLevel4() {
		return s.command(ctx, cmd)
	}
	found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	table := found.GetTable()
	had, isCurrent := table.GetSpec().GetDownsampling(), table.GetId() == req.Id && table.GetRevision() == req.Revision
	if !isCurrent || had.GetAgeSeconds() == 0 || had.GetPaused() || req.Downsampling.AgeSeconds <= had.GetAgeSeconds() {
		return s.command(ctx, cmd)
	}
	// A caller that gives up must not leave the rule off.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	setRule := func(rule *tampv1.Downsampling) (*wire.Outcome, error) {
		change := &tampv1.AlterTableRequest{Table: req.Table, Id: req.Id, Revision: req.Revision, Downsampling: rule}
		return s.command(ctx, &wire.Command{Op: &wire.Command_AlterTable{AlterTable: change}})
	}
	if outcome, err := setRule(&tampv1.Downsampling{}); err != nil {
		return outcome, err
	}
	if req.Revision++; cmd.Extends != nil {
		cmd.Extends.Revision++
	}
	outcome, err := s.command(ctx, cmd)
	if outcome.GetRefusal() != nil {
		if _, failure := setRule(had); failure != nil {
			return nil, changedAllTheSame("%s. The table's downsampling may now be off: look at it again", outcome.GetRefusal().GetReason())
		}
	}
	return outcome, err
}

// checkFoldedWindows refuses options with longer windows for a table that may have folded rows. A window counts as folded
// only once its end is old, so such a cell would pass for young, and its sums be overwritten.
func checkFoldedWindows(table *tampv1.Table, options string) error {
	if table.GetSpec().GetDownsampling() == nil || table.GetFiles() == 0 {
		return nil
	}
	before, beforeErr := columns.Parse(table.GetSpec().GetFormatOptions())
	after, afterErr := columns.Parse(options)
	if beforeErr == nil && afterErr == nil && after.WindowSeconds > before.WindowSeconds {
		return badRequest(fmt.Errorf(`table %q is downsampled, and in longer windows its folded rows would pass for new ones: use "tamp table alter --join-windows"`, table.GetSpec().GetName()))
	}
	return nil
}
