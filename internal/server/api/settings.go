package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores/stamp"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Configure implements tampv1.TampServer. Shard 0 decides the change, and it succeeds once every shard has a copy.
// A refused change is nowhere. After any other error it may have been decided, and then still reaches every shard.
func (s *Service) Configure(ctx context.Context, req *tampv1.ConfigureRequest) (_ *tampv1.Settings, err error) {
	if value := wire.TrialField(req.GetSettings()); wire.Level > wire.ReleaseLevel && value != 0 {
		return s.configureTrial(ctx, value)
	}
	change := &wire.Command{Op: &wire.Command_Configure{Configure: req}}
	if _, err := s.route(change); err != nil {
		return nil, err
	}
	store := &tampv1.Store{Bucket: "none"}
	proto.Merge(store, s.node.Genesis().GetSettings().GetStore())
	proto.Merge(store, req.GetSettings().GetStore())
	if err := checkStore(store); err != nil {
		return nil, err
	}
	asCopy, err := s.vetStore(ctx, req)
	if fence := req.GetSettings().GetStoreFence(); fence != 0 {
		defer func() {
			if err != nil {
				_ = s.LowerFence(ctx, fence) // Shard 0's leader does it too, later.
			}
		}()
	}
	if err != nil {
		return nil, err
	}
	if cluster.ChangesSettings(req.Settings) && req.Settings.Revision == 0 {
		seen, err := s.Configure(ctx, &tampv1.ConfigureRequest{})
		if err != nil {
			return nil, err
		}
		req.Settings.Revision = seen.Revision
	}
	var before *tampv1.Settings
	var trouble string
	if req.GetSettings().GetStoreAccepted() != 0 {
		if before, err = s.Configure(ctx, &tampv1.ConfigureRequest{}); err != nil {
			return nil, err
		}
		trouble = s.troubleBeforeMove(ctx)
	}
	decided, err := s.command(ctx, change)
	if err != nil {
		return nil, err
	}
	endpoint, repeat := req.GetSettings().GetStore().GetEndpoint(), false
	if earlier := beforeMove(req, decided.GetCluster().GetSettings()); earlier != nil && (before == nil || before.GetStore().GetEndpoint() == endpoint) {
		before, repeat = earlier, true
	}
	if before != nil {
		s.noteLeft(ctx, before, decided.GetCluster().GetSettings(), trouble, repeat, asCopy)
	}
	newest, err := s.CopyClusterRecord(ctx, decided.GetCluster())
	if err != nil {
		return nil, err
	}
	if before != nil && !req.AcceptStore {
		if err := s.carryLateExports(ctx, before, decided.GetCluster().GetSettings()); err != nil {
			return nil, status.Errorf(codes.DataLoss, "the store has moved, but may lack an export that was made meanwhile; repeat any such export: %v", err)
		}
	}
	if endpoint != "" {
		if err := s.carryRecords(ctx, newest.GetSettings()); err != nil {
			return nil, err
		}
	}
	if req.AcceptStore {
		arrives := asCopy || stamp.WasCopied(trouble) && before.GetStore().GetEndpoint() != newest.GetSettings().GetStore().GetEndpoint()
		if err := s.noteAccepted(ctx, newest.GetSettings(), endpoint != "", arrives || movedAsCopy(newest.GetSettings())); err != nil {
			return nil, err
		}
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

// A shard that catches up waits this long for the others, which may be down too.
const catchUpTimeout = 2 * time.Second

// CatchUpClusterRecord gives one shard the newest record of those that answer. No client can make this call.
func (s *Service) CatchUpClusterRecord(ctx context.Context, shard uint32) error {
	offer := func(ctx context.Context, to uint32, record *wire.ClusterRecord) (*wire.ClusterRecord, error) {
		outcome, err := s.perform(ctx, door.Call{Shard: to, Command: &wire.Command{Op: &wire.Command_CopyCluster{CopyCluster: record}}})
		return outcome.GetCluster(), err
	}
	brief, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	records := make([]*wire.ClusterRecord, s.node.Genesis().GetShards())
	var asking sync.WaitGroup
	for id := range records {
		// An empty record changes nothing, and is answered with the shard's own.
		asking.Go(func() { records[id], _ = offer(brief, uint32(id), &wire.ClusterRecord{}) })
	}
	asking.Wait()
	newest := slices.MaxFunc(records, func(a, b *wire.ClusterRecord) int { return cmp.Compare(a.GetVersion(), b.GetVersion()) })
	if newest.GetVersion() <= records[shard].GetVersion() {
		return nil
	}
	_, err := offer(ctx, shard, newest)
	return err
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
	return &wire.ClusterRecord{Version: newest.GetVersion(), Level: level, Settings: newest.GetSettings(), AcceptanceLapsed: newest.GetAcceptanceLapsed()}, nil
}
