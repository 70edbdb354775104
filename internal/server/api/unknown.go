package api

import (
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const maxJudgedPaths = 10_000

// FindUnknown implements tampv1.TampServer.
func (s *Service) FindUnknown(ctx context.Context, req *tampv1.FindUnknownRequest) (resp *tampv1.FindUnknownResponse, err error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	if len(req.Paths) > maxJudgedPaths {
		return nil, badRequest(fmt.Errorf("the request has %d paths, and the limit is %d", len(req.Paths), maxJudgedPaths))
	}
	err = read[tampv1.FindUnknownResponse]{
		method: tampv1.Tamp_FindUnknown_FullMethodName, request: req,
		local: func(shard uint32) error {
			var judge func() []string
			if err := s.withTables(ctx, shard, func(c *catalog.Catalog) { judge = c.Unknown(catalog.TableID(req.TableId), req.Paths, req.Uncommitted) }); err != nil {
				return err
			}
			resp = &tampv1.FindUnknownResponse{Paths: judge()}
			return nil
		},
		send: func(r *tampv1.FindUnknownResponse) error { resp = r; return nil },
	}.ofShard(ctx, s, rules.ShardOfTableID(catalog.TableID(req.TableId))%genesis.Shards)
	return resp, err
}
