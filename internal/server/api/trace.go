package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// TraceFile implements tampv1.TampServer.
func (s *Service) TraceFile(ctx context.Context, req *tampv1.TraceFileRequest) (trace *tampv1.FileTrace, err error) {
	err = read[tampv1.FileTrace]{
		method: tampv1.Tamp_TraceFile_FullMethodName, request: req,
		local: func(shard uint32) error {
			var image *table.Image
			if err := s.withTable(ctx, shard, req.Table, func(_ *catalog.Reader, t *catalog.Table) { image = t.Image() }); err != nil {
				return err
			}
			if trace = catalog.Trace(image, req); trace == nil {
				return status.Errorf(codes.NotFound, "table %q has no live file %q", req.Table, req.Path)
			}
			return nil
		},
		send: func(r *tampv1.FileTrace) error { trace = r; return nil },
	}.ofTable(ctx, s, req.Table)
	return trace, err
}
