package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// judgeRangeStart does for a removal of rows what a listing does of its own cells. A removal changes what the windows look like,
// so it refuses none of which isRepeat says that an earlier try may have been carried out.
func (s *Service) judgeRangeStart(ctx context.Context, table string, cells *tampv1.Cells, isRepeat func() (bool, error)) (doubt string, err error) {
	if cells == nil || cells.MinWindow == nil {
		return "", nil
	}
	// Another node is asked for a listing of next to no keys.
	filter := &tampv1.ListFilesRequest{
		Table: table, Partition: cells.Partition, MinWindow: cells.MinWindow, MaxWindow: cells.MaxWindow, MaxKey: []byte{0}, FiltersRows: true, Unfinished: true,
	}
	err = read[tampv1.Listing]{
		method: tampv1.Tamp_ListFiles_FullMethodName, request: filter,
		local: func(shard uint32) (err error) {
			var image *catalog.Image
			if err := s.withTable(ctx, shard, table, func(_ *catalog.Catalog, t *catalog.Table) { image = t.ImageFor(filter) }); err != nil {
				return err
			}
			if doubt, err = image.JudgeRangeStart(filter); err != nil {
				return badRequest(err)
			}
			return nil
		},
		send: func(part *tampv1.Listing) error { doubt += part.Doubt; return nil },
	}.ofTable(ctx, s, table)
	if status.Code(err) == codes.InvalidArgument {
		if repeat, failure := isRepeat(); repeat || failure != nil {
			return "", failure
		}
	}
	return doubt, err
}
