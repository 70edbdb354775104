package api

import (
	"context"
	"fmt"

	"google.golang.org/grpc/metadata"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const maxJudgedPaths = 10_000

// A relayed call is made with a member's rights, so this header passes on the prefix that its caller is limited to.
// It can only narrow what a caller may see. Members of earlier releases ignore it.
const limitHeader = "tamp-tables-bin"

// FindUnknown implements tampv1.TampServer.
func (s *Service) FindUnknown(ctx context.Context, req *tampv1.FindUnknownRequest) (resp *tampv1.FindUnknownResponse, err error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	if len(req.Paths) > maxJudgedPaths {
		return nil, badRequest(fmt.Errorf("the request has %d paths, and the limit is %d", len(req.Paths), maxJudgedPaths))
	}
	caller := access.CallerOf(ctx)
	if caller.Tables != "" {
		if !s.isAtLevel5() {
			return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_DENIED, `until "tamp upgrade finish", this needs a credential that is not limited to some tables`)
		}
		ctx = metadata.AppendToOutgoingContext(ctx, limitHeader, caller.Tables)
	} else if limit := metadata.ValueFromIncomingContext(ctx, limitHeader); len(limit) > 0 {
		caller.Tables = limit[0]
	}
	err = read[tampv1.FindUnknownResponse]{
		method: tampv1.Tamp_FindUnknown_FullMethodName, request: req,
		local: func(shard uint32) error {
			var judge func() []string
			if err := s.withTables(ctx, shard, func(c *catalog.Reader) {
				if t := c.TableByID(catalog.TableID(req.TableId)); caller.Tables == "" || t != nil && caller.Sees(t.Spec().GetName()) {
					judge = c.Unknown(catalog.TableID(req.TableId), req.Paths, req.Uncommitted)
				}
			}); err != nil {
				return err
			}
			if judge == nil {
				return statusOfRefusal(caller.RefusalOfOtherTable(req.TableId))
			}
			resp = &tampv1.FindUnknownResponse{Paths: judge()}
			return nil
		},
		send: func(r *tampv1.FindUnknownResponse) error { resp = r; return nil },
	}.ofShard(ctx, s, rules.ShardOfTableID(catalog.TableID(req.TableId))%genesis.Shards)
	return resp, err
}
