package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/cluster"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// vetMove refuses a move to a store that lacks a file. Files go on arriving while it looks, so it then raises the fence,
// and looks again in the tables that have changed. The change that it prepares holds only if that fence still stands.
func (s *Service) vetMove(ctx context.Context, seen, change *tampv1.Settings) error {
	moved := proto.CloneOf(seen)
	proto.Merge(moved.Store, change.Store)
	moved.StoreAccepted = change.Revision + 1
	m := &move{from: seen, to: moved, checked: map[uint64]tableVersion{}}
	if err := s.refuseLack(ctx, m); err != nil {
		return err
	}
	now, err := s.command(ctx, &wire.Command{Op: &wire.Command_Configure{Configure: &tampv1.ConfigureRequest{}}})
	if err != nil {
		return err
	}
	if now.GetCluster().GetLevel() >= wire.Level2 {
		change.StoreFence = cluster.RaisedFence(now.GetCluster().GetSettings())
		if err := s.stepFence(ctx, change.StoreFence); err != nil {
			return err
		}
	}
	m.again = true
	return s.refuseLack(ctx, m)
}

func (s *Service) refuseLack(ctx context.Context, m *move) error {
	lacks, err := s.findLack(ctx, m)
	if err == nil && lacks != "" {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, lacks)
	}
	return err
}

// stepFence returns once every shard's count of the fence has reached this one.
func (s *Service) stepFence(ctx context.Context, count uint64) error {
	step := &tampv1.ConfigureRequest{Settings: &tampv1.Settings{StoreFence: count}}
	decided, err := s.command(ctx, &wire.Command{Level: wire.Level2, Op: &wire.Command_Configure{Configure: step}})
	if err == nil {
		_, err = s.CopyClusterRecord(ctx, decided.GetCluster())
	}
	return err
}

// LowerFence ends the fence of a move that did not happen. No client can make this call.
func (s *Service) LowerFence(ctx context.Context, raised uint64) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storeTimeout)
	defer cancel()
	return s.stepFence(ctx, raised+1)
}

// FindObject implements tampv1.TampServer.
func (s *Service) FindObject(ctx context.Context, req *tampv1.FindObjectRequest) (*tampv1.FindObjectResponse, error) {
	table, err := s.GetTable(ctx, &tampv1.GetTableRequest{Table: req.Table})
	if err != nil {
		return nil, err
	}
	settings, err := s.currentSettings(ctx)
	if err != nil {
		return nil, err
	}
	if name, ok := rules.ParsePath(settings.GetRoot(), req.Path); !ok || uint64(name.Table) != table.GetTable().GetId() {
		return nil, badRequest(fmt.Errorf("%q is under no lease's prefix of table %q", req.Path, req.Table))
	}
	if settings.GetStore().GetEndpoint() == "" {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "the cluster has no store")
	}
	store, err := s.OpenStore(settings.GetStore())
	if err == nil {
		asking, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		_, err = store.Stat(asking, req.Path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, status.Errorf(codes.Unavailable, "cannot look in the store: %v", err)
	}
	return &tampv1.FindObjectResponse{Found: err == nil}, nil
}
