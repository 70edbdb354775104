package api

import (
	"context"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// currentSettings reads the settings as a table is read, so they include every change that was acknowledged before the
// call. They are never nil without an error. After a cold start they may be those of old disks.
func (s *Service) currentSettings(ctx context.Context) (*tampv1.Settings, error) {
	return s.readSettings(ctx, true)
}

// readSettings is currentSettings, but can refuse those that the store has yet to prove the latest.
func (s *Service) readSettings(ctx context.Context, unproven bool) (*tampv1.Settings, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	var settings *tampv1.Settings
	r := read[tampv1.NodeStatus]{
		method: tampv1.Tamp_Status_FullMethodName, request: &tampv1.StatusRequest{CurrentSettings: true, UnprovenSettings: unproven},
		local: func(shard uint32) error {
			var refusal *wire.Outcome
			err := s.readShard(ctx, shard, func(c *catalog.Reader) {
				if settings, refusal = c.Settings(), c.RefuseSettings(); refusal == nil && !unproven {
					refusal = c.RefuseBeforeFirstLook()
				}
			})
			if err != nil || refusal == nil {
				return statusOfFault(err)
			}
			return statusOfRefusal(refusal.GetRefusal())
		},
		send: func(theirs *tampv1.NodeStatus) error { settings = theirs.GetSettings(); return nil },
	}
	switch shard := s.settingsShard(ctx, genesis.Shards); {
	case s.node.Recovers(shard) && relayed(ctx) == "":
		err = r.elsewhere(ctx, s, shard)
	default:
		err = r.ofShard(ctx, s, shard)
	}
	if err != nil {
		return nil, err
	}
	if settings == nil {
		return nil, status.Error(codes.Unavailable, "the replica that was asked has not loaded the settings; ask again, of any node")
	}
	s.watch.settings.Store(settings)
	return settings, nil
}

// settingsShard returns the shard that decides the settings, unless it is out of reach and another is not. A change is
// acknowledged only once every shard has it, so the others go on without that one.
func (s *Service) settingsShard(ctx context.Context, shards uint32) uint32 {
	if asked, err := strconv.ParseUint(relayed(ctx), 10, 32); err == nil && asked < uint64(shards) {
		return uint32(asked)
	}
	for shard := range shards {
		if s.node.Reaches(shard) {
			return shard
		}
	}
	return catalog.ClusterShard
}
