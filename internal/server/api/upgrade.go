package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/door"
	"github.com/quarrystone/tamp/internal/server/upgrade"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A member has this long to sync its new level.
const storeLevelPatience = 5 * time.Second

// FinishUpgrade implements tampv1.TampServer.
func (s *Service) FinishUpgrade(ctx context.Context, _ *tampv1.FinishUpgradeRequest) (*tampv1.FinishUpgradeResponse, error) {
	if _, err := s.genesis(); err != nil {
		return nil, err
	}
	level, err := upgrade.Finish(ctx, upgrading{s}, s.node.Placement().Current())
	if errors.Is(err, upgrade.ErrPartlyStored) {
		return nil, changedAllTheSame("%v", err)
	}
	if errors.Is(err, upgrade.ErrNotReady) {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, err.Error())
	}
	if err != nil {
		return nil, err
	}
	return &tampv1.FinishUpgradeResponse{Level: level}, nil
}

// upgrading is an upgrade.Cluster.
type upgrading struct{ *Service }

func (u upgrading) StoreLevel(ctx context.Context, member uint64, level uint32) (*wire.MemberLevels, error) {
	ctx, cancel := context.WithTimeout(ctx, storeLevelPatience)
	defer cancel()
	levels, err := u.node.StoreLevel(ctx, member, level)
	if err != nil {
		return nil, errors.New(status.Convert(err).Message())
	}
	return levels, nil
}

func (u upgrading) RaiseShards(ctx context.Context, level uint32) error {
	_, err := u.copyToShards(ctx, &wire.ClusterRecord{Level: level})
	return err
}

// configureTrial is the call that stands in for the next release's, in a build with the tag nextlevel.
// It answers with the lowest of the shards' numbers.
func (s *Service) configureTrial(ctx context.Context, value uint64) (*tampv1.Settings, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	calls := make([]door.Call, genesis.Shards)
	for i := range calls {
		calls[i] = door.Call{ID: uint64(i), Shard: uint32(i), Command: wire.TrialCommand(value)}
	}
	outcomes, err := s.exchange(ctx, ownerOf(ctx), calls)
	if err != nil {
		return nil, err
	}
	values := make([]uint64, len(outcomes))
	for i, outcome := range outcomes {
		if outcome.Refusal != nil {
			return nil, statusOfRefusal(outcome.Refusal)
		}
		values[i] = wire.TrialField(outcome)
	}
	answer := &tampv1.Settings{}
	wire.SetTrialField(answer, slices.Min(values))
	return answer, nil
}
