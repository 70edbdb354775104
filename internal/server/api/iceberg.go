package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// BeginEdition implements tampv1.TampServer.
func (s *Service) BeginEdition(ctx context.Context, req *tampv1.BeginEditionRequest) (*tampv1.Edition, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_BeginEdition{BeginEdition: req}})
	if err != nil {
		return nil, err
	}
	edition := outcome.GetEdition()
	return edition, s.promise(ctx, rules.ShardOfTableID(wire.TableID(edition.GetTableId())), "the edition")
}

// checkPublished refuses a spec that is published, and that some engine would misread.
func checkPublished(spec *tampv1.TableSpec, isNew bool) error {
	if spec.GetIceberg() == nil {
		return nil
	}
	schema, err := columns.Load(spec)
	switch levels := strings.Split(spec.GetName(), "/"); {
	case spec.GetFormat() != parquetFormat:
		err = fmt.Errorf("its format is %q, and engines read only Parquet; copy its rows to a Parquet table", spec.GetFormat())
	case spec.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_APPEND_ONLY:
		err = errors.New("it is newest-wins, and engines would show its overwritten rows too; copy its rows to an append-only table")
	case slices.ContainsFunc(levels, func(level string) bool { return level == "" || level == "." || level == ".." }):
		err = errors.New(`slashes divide its name into namespaces, and none may be empty, "." or ".."; give it another name`)
	case len(levels) == 2 && levels[0] == "default":
		err = fmt.Errorf("engines would take it for the table %q; give it another name", levels[1])
	case err == nil && isNew:
		err = cmp.Or(schema.CheckIceberg(), schema.CheckIcebergNames())
	case err == nil:
		err = schema.CheckIceberg()
	}
	if err != nil {
		return badRequest(fmt.Errorf("table %q cannot be published to Iceberg engines: %w", spec.GetName(), err))
	}
	return nil
}

// loosen changes a spec that has passed checkPublished, if engines would misread some field as required, and reports whether it did.
func loosen(spec *tampv1.TableSpec) (bool, error) {
	if spec.GetIceberg() == nil || spec.GetRestoring() != "" {
		return false, nil
	}
	own, err := schemaOf(spec)
	if err != nil {
		return false, err
	}
	loose, err := own.ForIceberg()
	if err != nil {
		return false, badRequest(err)
	} else if loose != own {
		spec.FormatOptions, spec.Schema = loose.Texts()
	}
	return loose != own, nil
}

// checkPublishedChange is checkPublished for what a request makes of a table. It may add to the request.
func checkPublishedChange(before *tampv1.TableSpec, req *tampv1.AlterTableRequest) error {
	if req.GetIceberg().GetOff() || before.GetIceberg() == nil && req.GetIceberg() == nil {
		return nil
	}
	if req.GetIceberg() != nil && before.GetRestoring() != "" {
		return badRequest(fmt.Errorf("table %q cannot be published until all its files can be checked: finish its restore first", req.Table))
	}
	after := proto.CloneOf(before)
	after.Iceberg = &tampv1.Iceberg{}
	after.FormatOptions, after.Schema = cmp.Or(req.FormatOptions, before.FormatOptions), cmp.Or(req.Schema, before.Schema)
	if err := checkPublished(after, before.GetIceberg() == nil); err != nil {
		return err
	}
	if req.Iceberg != nil || req.FormatOptions != "" {
		if changed, err := loosen(after); err != nil {
			return err
		} else if changed {
			req.FormatOptions, req.Schema = after.FormatOptions, after.Schema
		}
	}
	if before.GetIceberg() == nil {
		return nil
	}
	had, err := schemaOf(before)
	if err != nil {
		return err
	}
	has, _ := columns.Load(after) // It has just been checked.
	if err := has.CheckIcebergAfter(had); err != nil {
		return badRequest(fmt.Errorf("table %q cannot take the options: %w", req.Table, err))
	}
	return nil
}
