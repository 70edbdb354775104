package node

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/wire"
)

// StoreLevel has a member, which may be this one, raise its data folder to a level. It returns that member's levels.
func (n *Node) StoreLevel(ctx context.Context, member uint64, level uint32) (*wire.MemberLevels, error) {
	m, err := n.running()
	if err != nil {
		return nil, err
	}
	request := &wire.StoreLevelRequest{ClusterId: m.genesis.ClusterId, Member: member, Level: level}
	if member == m.id {
		return levelService{node: n}.StoreLevel(ctx, request)
	}
	return wire.NewLevelsClient(n.Conn(member)).StoreLevel(ctx, request)
}

// levelService implements wire.LevelsServer.
type levelService struct {
	wire.UnimplementedLevelsServer
	node *Node
}

func (s levelService) StoreLevel(_ context.Context, request *wire.StoreLevelRequest) (*wire.MemberLevels, error) {
	n := s.node
	switch m, err := n.running(); {
	case err != nil:
		return nil, status.Error(codes.Unavailable, err.Error())
	case request.ClusterId != m.genesis.ClusterId || request.Member != m.id:
		return nil, status.Error(codes.PermissionDenied, "another node has its address")
	case request.Level > wire.Level:
		return nil, status.Errorf(codes.FailedPrecondition, "its release knows only level %d", wire.Level)
	}
	if err := n.raiseFolder(request.Level); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &wire.MemberLevels{Known: wire.Level, Stored: n.folder.Level()}, nil
}

func (n *Node) raiseFolder(level uint32) error {
	if level <= n.folder.Level() {
		return nil
	}
	if err := n.folder.RaiseLevel(level); err != nil {
		err = n.diskFault("store a new level", err)
		n.fail(err)
		return err
	}
	n.cfg.Logger.Info("the data folder is at a new level; earlier releases will refuse it", "level", level)
	return nil
}

// followLevel is for a folder that was empty or an old copy, and so may have missed the end of an upgrade.
// It blocks for a sync, but only once in such a folder's life.
func (h *shardHost) followLevel(inForce uint32) {
	_ = h.node.raiseFolder(inForce) // A failure stops the node.
}
