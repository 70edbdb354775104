package api

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/listing"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// checkRangeStart refuses a removal of rows whose range may start inside a window, even in a table without the safe defaults.
// It would keep rows that its caller takes to be gone. It refuses no request of which isRepeat says that an earlier try may have
// been carried out, since a window may have been written since.
func (s *Service) checkRangeStart(ctx context.Context, tableName string, cells *tampv1.Cells, isRepeat func() (bool, error)) error {
	if cells == nil || cells.MinWindow == nil {
		return nil
	}
	// Another node is asked for a listing of next to no keys.
	filter := &tampv1.ListFilesRequest{
		Table: tableName, Partition: cells.Partition, MinWindow: cells.MinWindow, MaxWindow: cells.MaxWindow, MaxKey: []byte{0}, FiltersRows: true, Unfinished: true, ReadsPacks: true,
	}
	var doubt string
	err := read[tampv1.Listing]{
		method: tampv1.Tamp_ListFiles_FullMethodName, request: filter,
		local: func(shard uint32) (err error) {
			defer pager.Catch(&err)
			var image *table.Image
			if err := s.withTable(ctx, shard, tableName, func(_ *catalog.Reader, t *catalog.Table) { image = t.ImageFor(filter) }); err != nil {
				return err
			}
			if err := listing.CheckRangeStart(image, filter); err != nil {
				return badRequest(err)
			}
			return nil
		},
		send: func(part *tampv1.Listing) error { doubt += part.Doubt; return nil },
	}.ofTable(ctx, s, tableName)
	if err == nil && doubt != "" {
		err = badRequest(errors.New(doubt))
	}
	if status.Code(err) == codes.InvalidArgument {
		if repeat, failure := isRepeat(); repeat || failure != nil {
			return failure
		}
	}
	return err
}
