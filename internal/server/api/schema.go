package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const parquetFormat = "parquet"

func schemaOf(spec *tampv1.TableSpec) (*columns.Schema, error) {
	if spec.GetFormat() != parquetFormat {
		return nil, badRequest(fmt.Errorf("table %q has the format %q, and only a Parquet table has a schema", spec.GetName(), spec.GetFormat()))
	}
	schema, err := columns.Load(spec)
	if err != nil {
		return nil, badRequest(fmt.Errorf("table %q has unusable format options: %w", spec.GetName(), err))
	}
	return schema, nil
}

// GetSchema implements tampv1.TampServer.
func (s *Service) GetSchema(ctx context.Context, req *tampv1.GetSchemaRequest) (*tampv1.TableSchema, error) {
	found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	return wholeSchema(found.GetTable().GetSpec())
}

func wholeSchema(spec *tampv1.TableSpec) (*tampv1.TableSchema, error) {
	schema, err := schemaOf(spec)
	if err != nil {
		return nil, err
	}
	answer := &tampv1.TableSchema{FormatOptions: spec.GetFormatOptions(), Schema: spec.GetSchema(), Bounded: schema.Bounded()}
	answer.ArrowSchema, err = columns.EncodeArrow(schema.Arrow(schema.Metadata(), nil))
	return answer, err
}

// DeclareSchema implements tampv1.TampServer. It judges the request against the table as it is, and logs the outcome on
// condition that the table has not changed since.
func (s *Service) DeclareSchema(ctx context.Context, req *tampv1.DeclareSchemaRequest) (*tampv1.TableSchema, error) {
	caller := access.CallerOf(ctx)
	if denial := caller.RefusalUnlessAdmin(); denial != nil && (len(req.Drop) > 0 || req.Bounds != nil) {
		return nil, statusOfRefusal(denial)
	}
	if denial := caller.RefusalUnlessWriter(); denial != nil && !req.DryRun {
		return nil, statusOfRefusal(denial)
	}
	if err := checkDeclaration(req); err != nil {
		return nil, badRequest(err)
	}
	if req.Spec != nil && declarationsIn(req) == 0 {
		return wholeSchema(req.Spec)
	} else if req.Spec != nil {
		answer, err := judgeDeclaration(req.Spec, req)
		if err == nil && answer.Misfit == "" {
			answer.DeclareAtCommit = s.isAtLevel5()
		}
		return answer, err
	}
	for {
		found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
		if err != nil {
			return nil, err
		}
		table := found.GetTable()
		if req.Id != 0 && req.Id != table.GetId() {
			return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table was dropped after this request was made, and another has its name")
		}
		if req.Revision != nil && req.GetRevision() != table.GetRevision() {
			return nil, conflict("the table was altered after this request was made: look at it again")
		}
		if req.Id == 0 && len(req.Drop) > 0 && !req.DryRun && found.GetDroppedId() != 0 {
			return nil, refuseUnnamed(table)
		}
		if len(req.Drop) > 0 || req.Bounds != nil {
			req.Id = table.GetId() // Another round must not go on to a successor.
		}
		answer, err := judgeDeclaration(table.GetSpec(), req)
		if err != nil || !answer.Changed || req.DryRun {
			return answer, err
		}
		cmd := &wire.Command{Op: &wire.Command_AlterTable{AlterTable: &tampv1.AlterTableRequest{
			Table: req.Table, Id: table.GetId(), Revision: table.GetRevision(), FormatOptions: answer.FormatOptions, Schema: answer.Schema,
		}}}
		// A drop ends the ingests that are open, whose rows may have the column.
		if len(req.Drop) == 0 {
			cmd.Extends = &wire.TableRevision{Table: table.GetId(), Revision: table.GetRevision()}
		}
		outcome, err := s.command(ctx, cmd)
		if outcome.GetRefusal().GetCode() != tampv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			return answer, err
		}
	}
}

func declarationsIn(req *tampv1.DeclareSchemaRequest) (given int) {
	for _, has := range []bool{len(req.ArrowSchema) > 0, req.Columns != nil, len(req.Drop) > 0, req.Bounds != nil} {
		if has {
			given++
		}
	}
	return given
}

func checkDeclaration(req *tampv1.DeclareSchemaRequest) error {
	switch {
	case declarationsIn(req) > 1, declarationsIn(req) == 0 && req.Spec == nil:
		return errors.New("give one of arrow_schema, columns, drop and bounds")
	case req.Spec != nil && !req.DryRun:
		return errors.New("a spec can stand in for the table's only in a dry run")
	}
	return errors.Join(rules.CheckSchemaSize(req.Spec), rules.CheckSchemaSize(req.Columns))
}

// judgeDeclaration depends on nothing but its arguments.
func judgeDeclaration(spec *tampv1.TableSpec, req *tampv1.DeclareSchemaRequest) (*tampv1.TableSchema, error) {
	before, err := schemaOf(spec)
	if err != nil {
		return nil, err
	}
	after, rows, err := declared(before, req)
	if err == nil && len(req.Drop) > 0 {
		err = after.CheckKeepsCounts(before, spec.GetDownsampling())
	}
	if err == nil && spec.GetIceberg() != nil {
		after, err = after.ForIceberg()
	}
	if err == nil && after != before && spec.GetIceberg() != nil {
		err = after.CheckIcebergAfter(before)
	}
	if err != nil {
		return &tampv1.TableSchema{Misfit: err.Error()}, nil //nolint:nilerr // A misfit is an answer.
	}
	answer := &tampv1.TableSchema{Changed: after != before, FormatOptions: spec.GetFormatOptions(), Schema: spec.GetSchema(), Bounded: after.Bounded()}
	if after = after.Numbered(); answer.Changed {
		answer.FormatOptions, answer.Schema = after.Texts()
		if err := rules.CheckSchemaSize(answer); err != nil {
			misfit := fmt.Sprintf(`the table's %d columns and %d dropped ones would take too much room: %v; drop some with "tamp table drop-columns", `+
				"or give them shorter names or less metadata", len(after.Columns), len(after.Dropped), err)
			return &tampv1.TableSchema{Misfit: misfit}, nil
		}
	}
	if len(req.ArrowSchema) == 0 {
		return answer, nil
	}
	written := after.For(rows)
	if answer.DecimalsAsIntegers, answer.Int96, err = written.WriterOptions(req.MixesInt96); err != nil && !req.AsStored {
		return &tampv1.TableSchema{Misfit: err.Error()}, nil
	}
	answer.ArrowSchema, err = columns.EncodeArrow(written.Arrow(written.Metadata(), nil))
	return answer, err
}

// declared returns the table's schema after a request, and that of the request's rows.
func declared(table *columns.Schema, req *tampv1.DeclareSchemaRequest) (after, rows *columns.Schema, err error) {
	switch {
	case len(req.Drop) > 0:
		after, err = table.Drop(req.Drop)
		return after, nil, err
	case req.Bounds != nil:
		after, err = table.WithBounds(req.Bounds.GetNames())
		return after, nil, err
	case req.Columns != nil:
		if rows, err = columns.LoadDeclaration(req.Columns); err == nil && !rows.SameKeys(&table.Keys) {
			err = errors.New("its sort order, its version column or the columns of its cells have changed")
		}
	default:
		rows, err = columns.FromArrowMessage(req.ArrowSchema)
	}
	if err != nil {
		return nil, nil, err
	}
	mode := columns.Converted
	if req.AsStored {
		mode = columns.Stored
	}
	after, err = table.Admit(rows, mode)
	return after, rows, err
}
