package api

import (
	"context"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ClaimKey implements tampv1.TampServer.
func (s *Service) ClaimKey(ctx context.Context, req *tampv1.ClaimKeyRequest) (*tampv1.Verdict, error) {
	outcome, err := s.command(ctx, &wire.Command{Op: &wire.Command_ClaimKey{ClaimKey: req}})
	if outcome.GetVerdict().GetKind() == tampv1.VerdictKind_VERDICT_KIND_DUPLICATE {
		// This acknowledges the earlier ingest, which after a cold start must first be in the store.
		err = s.promise(ctx, req.GetToken().GetShard(), "the earlier commit")
	}
	return outcome.GetVerdict(), err
}
