package api

import (
	"cmp"
	"context"
	"errors"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/node"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// found makes this node a member of a new cluster. If the request wants an empty root, it reserves that first.
func (s *Service) found(ctx context.Context, req *tampv1.InitRequest) error {
	// Otherwise a repeated request could withdraw the mark that the first has relied on.
	s.founding.Lock()
	defer s.founding.Unlock()
	settings := req.GetGenesis().GetSettings()
	if !req.EmptyRoot || settings.GetStore().GetEndpoint() == "" || s.node.Genesis() != nil {
		return statusOfFault(s.node.Init(req.Genesis, req.Id))
	}
	store, err := s.OpenStore(settings.GetStore())
	if err != nil {
		return badRequest(err)
	}
	founder := chain.Founder{Store: store, Root: cmp.Or(settings.GetRoot(), "tamp"), Cluster: req.Genesis.ClusterId}
	inTime := func(do func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout/2)
		defer cancel()
		return do(ctx)
	}
	// A mark that cannot be withdrawn is safe: the next init is refused, and names it.
	if err := inTime(founder.Reserve); err != nil {
		_ = inTime(founder.Withdraw)
		if !errors.Is(err, chain.ErrRootInUse) {
			return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "no cluster was made, because the store cannot show that the root is empty: "+err.Error())
		}
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "no cluster was made, because "+err.Error())
	}
	err = s.node.Init(req.Genesis, req.Id)
	// After any other error, the disk may have the cluster.
	if errors.Is(err, node.ErrBadGenesis) || errors.Is(err, node.ErrConflict) || errors.Is(err, node.ErrClosed) {
		_ = inTime(founder.Withdraw)
	}
	return statusOfFault(err)
}
