package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Configure implements tampv1.TampServer. Shard 0 decides the change, and it succeeds once every shard has a copy.
// A refused change is nowhere. After any other error it may have been decided, and then still reaches every shard.
func (s *Service) Configure(ctx context.Context, req *tampv1.ConfigureRequest) (*tampv1.Settings, error) {
	if value := wire.TrialField(req.GetSettings()); wire.Level > wire.ReleaseLevel && value != 0 {
		return s.configureTrial(ctx, value)
	}
	if err := rules.CheckStoreLeaseConsent(req.GetSettings(), req.GetAcceptDataLoss()); err != nil {
		return nil, badRequest(err)
	}
	if req.Settings != nil {
		req.Settings.StoreFence, req.Settings.StoreMove = 0, nil
	}
	change := &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{Settings: req.Settings}}}
	if _, err := s.route(change); err != nil {
		return nil, err
	}
	store := &tampv1.Store{Bucket: "none"}
	proto.Merge(store, s.node.Genesis().GetSettings().GetStore())
	proto.Merge(store, req.GetSettings().GetStore())
	if err := checkStore(store); err != nil {
		return nil, err
	}
	if req.GetSettings().GetStore().GetEndpoint() != "" {
		return s.moveStore(ctx, req)
	}
	if cluster.ChangesSettings(req.Settings) && req.Settings.Revision == 0 {
		seen, err := s.Configure(ctx, &tampv1.ConfigureRequest{})
		if err != nil {
			return nil, err
		}
		req.Settings.Revision = seen.Revision
	}
	decided, err := s.command(ctx, change)
	if err != nil {
		return nil, err
	}
	newest, err := s.CopyClusterRecord(ctx, decided.GetCluster())
	if err != nil {
		return nil, err
	}
	if !cluster.ChangesSettings(req.Settings) {
		return newest.GetSettings(), nil
	}
	return decided.GetCluster().GetSettings(), nil
}

// CopyClusterRecord gives every shard a record of shard 0's, and returns the one that they then hold. That is a
// newer one if a shard has it: shard 0 has moved on, or has lost it in an override and now gets it back.
// No client can make this call.
func (s *Service) CopyClusterRecord(ctx context.Context, record *wire.ClusterRecord) (*wire.ClusterRecord, error) {
	for {
		newest, err := s.copyToShards(ctx, record)
		if err != nil {
			return nil, err
		}
		if proto.Equal(newest, record) {
			return record, nil
		}
		record = newest
	}
}

// copyToShards offers a record to every shard once, and returns the newest of those that they then hold.
func (s *Service) copyToShards(ctx context.Context, record *wire.ClusterRecord) (*wire.ClusterRecord, error) {
	calls := make([]door.Call, s.node.Genesis().GetShards())
	for i := range calls {
		calls[i] = door.Call{ID: uint64(i), Shard: uint32(i), Command: &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: record}}}
	}
	outcomes, err := s.exchange(ctx, 0, calls)
	if err != nil {
		return nil, err
	}
	newest, level := outcomes[catalog.ClusterShard].GetCluster(), uint32(0)
	for _, outcome := range outcomes {
		level = max(level, outcome.GetCluster().GetLevel())
		if outcome.GetCluster().GetVersion() > newest.GetVersion() {
			newest = outcome.GetCluster()
		}
	}
	return &wire.ClusterRecord{Version: newest.GetVersion(), Level: level, Settings: newest.GetSettings()}, nil
}
