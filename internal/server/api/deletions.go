package api

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/rewrite"
	"github.com/quarrystone/tamp/internal/wire"
	"github.com/quarrystone/tamp/internal/words"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// DeleteRows implements tampv1.TampServer.
func (s *Service) DeleteRows(ctx context.Context, req *tampv1.DeleteRowsRequest) (*tampv1.Deletion, error) {
	// A field that is not understood may be one that narrows the deletion.
	if err := cmp.Or(rules.CheckSize(req.SizeVT()), rules.CheckKnownFields(req), checkAll(req.Cells, false)); err != nil {
		return nil, badRequest(err)
	}
	if req.CarriedFrom != nil {
		return s.carryDeletion(ctx, req)
	}
	err := s.checkRangeStart(ctx, req.Table, req.Cells, func() (bool, error) {
		earlier, err := s.earlierTry(ctx, req)
		return earlier != nil, err
	})
	if err != nil {
		return nil, err
	}
	return s.deleteRows(ctx, req)
}

func (s *Service) deleteRows(ctx context.Context, req *tampv1.DeleteRowsRequest) (*tampv1.Deletion, error) {
	if req.DryRun {
		return s.forecastDeletion(ctx, req)
	}
	for shard := rules.ShardOfTableID(catalog.TableID(req.Id)); ; {
		found, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
		if err != nil {
			return nil, err
		}
		if req.Id != 0 && req.Id != found.GetTable().GetId() {
			return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the table was dropped after this request was made, and another has its name")
		}
		checked, err := deletionOf(req, found.GetTable().GetSpec())
		if err != nil { // A column may have been dropped since.
			if earlier, failure := s.earlierTry(ctx, req); earlier != nil {
				return earlier, s.promise(ctx, shard, "the deletion")
			} else if failure != nil {
				return nil, failure
			}
			return nil, err
		}
		outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_DeleteRows{DeleteRows: checked}})
		if err != nil {
			return nil, err
		}
		if !outcome.GetUnfinished() {
			return outcome.GetDeletion(), s.promise(ctx, shard, "the deletion")
		}
	}
}

// earlierTry returns the deletion that a request has already made, or nil.
func (s *Service) earlierTry(ctx context.Context, req *tampv1.DeleteRowsRequest) (*tampv1.Deletion, error) {
	list, err := s.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: req.Table})
	if i := slices.IndexFunc(list.GetDeletions(), func(d *tampv1.Deletion) bool { return d.Request == req.Request }); i >= 0 {
		return list.Deletions[i], nil
	}
	return nil, err
}

func (s *Service) forecastDeletion(ctx context.Context, req *tampv1.DeleteRowsRequest) (forecast *tampv1.Deletion, err error) {
	err = read[tampv1.Deletion]{
		method: tampv1.Tamp_DeleteRows_FullMethodName, request: req,
		local: func(shard uint32) (err error) {
			defer pager.Catch(&err)
			var image *table.Image
			if err := s.withTable(ctx, shard, req.Table, func(_ *catalog.Reader, t *catalog.Table) { image = t.Image() }); err != nil {
				return err
			}
			checked, err := deletionOf(req, image.Spec())
			if err != nil {
				return err
			}
			if err := rules.CheckRowsToDelete(checked); err != nil {
				return badRequest(err)
			}
			if refusal := image.RefuseDeletion(checked); refusal != nil {
				return statusOfRefusal(refusal.GetRefusal())
			}
			forecast = rewrite.Forecast(image, checked, func() bool { return ctx.Err() == nil })
			return ctx.Err()
		},
		send: func(d *tampv1.Deletion) error { forecast = d; return nil },
	}.ofTable(ctx, s, req.Table)
	return forecast, err
}

// deletionOf checks a request against its table's columns.
func deletionOf(req *tampv1.DeleteRowsRequest, spec *tampv1.TableSpec) (*wire.DeleteRows, error) {
	keys, err := rules.SortKeyRanges(req.Keys)
	if err != nil {
		return nil, badRequest(err)
	}
	for _, r := range req.Keys {
		if err := checkKeys(spec, r.GetMinKey(), r.GetMaxKey()); err != nil {
			return nil, err
		}
	}
	filter := &tampv1.RowFilter{Keys: keys}
	if req.Where != nil {
		schema, err := schemaOf(spec)
		if err != nil {
			return nil, err
		}
		if filter.Condition, err = schema.Bind(req.Where); err != nil {
			return nil, badRequest(fmt.Errorf("table %q cannot take the predicate: %w", spec.GetName(), err))
		}
	}
	return &wire.DeleteRows{
		Table: req.Id, LastDeletion: req.LastDeletion, Filter: filter, Columns: catalog.HashOfColumns(spec), LaterRowsToo: req.LaterRowsToo,
		Deletion: &tampv1.Deletion{
			Request: req.Request, Cells: cmp.Or(req.Cells, &tampv1.Cells{}), Description: words.DescribeDeletion(req.Where, keys), RequestedUnixMs: time.Now().UnixMilli(),
		},
	}, nil
}

// isPlainValue reports whether what is given as a Parquet table's key is a text or a number itself. A key starts with 00 or 01,
// though the byte 02, or only bytes ff, may stand for the end on purpose. And a key has a number in more than eight bytes.
func isPlainValue(spec *tampv1.TableSpec, key []byte) bool {
	if len(key) == 4 || len(key) == 8 {
		if schema, err := schemaOf(spec); err == nil && schema.IsSortedByNumber() && (key[0] == 0 || key[0] == 1 && len(schema.SortBy) == 1) {
			return true
		}
	}
	return bytes.Count(key, []byte{0xff}) < len(key) && key[0] > 1 && string(key) != "\x02"
}

func checkKeys(spec *tampv1.TableSpec, keys ...[]byte) error {
	for _, key := range keys {
		if key != nil && table.IsUnsorted(spec) {
			return badRequest(fmt.Errorf("table %q has no sort order, so its rows have no keys: give a filter instead", spec.GetName()))
		}
		if spec.GetFormat() == parquetFormat && isPlainValue(spec, key) {
			return badRequest(fmt.Errorf("%.64q is no key of Parquet table %q: encode it as the format's guide says under Keys, or give a filter", key, spec.GetName()))
		}
	}
	return nil
}

// CancelDeletion implements tampv1.TampServer.
func (s *Service) CancelDeletion(ctx context.Context, req *tampv1.CancelDeletionRequest) (*tampv1.Deletion, error) {
	call, err := s.route(&wire.Command{Op: &wire.Command_CancelDeletion{CancelDeletion: req}})
	if err != nil {
		return nil, err
	}
	outcome, err := s.perform(ctx, call)
	if err != nil {
		return nil, err
	}
	return outcome.GetDeletion(), s.promise(ctx, call.Shard, "the cancellation")
}
