package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/chores/takeover"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/server/overview"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// An override waits this long for the shards that it has started to elect leaders.
	electionPatience = 30 * time.Second
	// A takeover waits this long for the shards to tell whether they are copies.
	copiesPatience = 12 * time.Second
)

// Operator returns the procedures of recovery, as this node runs them.
func (s *Service) Operator() takeover.Operator {
	open := func(config *tampv1.Store) (takeover.Store, error) { return s.OpenStore(config) }
	return takeover.Operator{Env: s.machine(), Genesis: s.node.Genesis(), Cluster: s, CheckStore: s.CheckStore, Open: open, AskStrangers: s.askStrangers}
}

// statusOfProcedure turns the error of such a procedure into a status.
func statusOfProcedure(ctx context.Context, err error) error {
	if ctx.Err() != nil && err != nil {
		return statusOfFault(ctx.Err())
	}
	if refusal, refused := errors.AsType[takeover.Refusal](err); refused {
		return refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, string(refusal))
	}
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	return statusOfFault(err)
}

// knowsIfCopy fails for a moment after a member has started on a copy of its data folder.
func (s *Service) knowsIfCopy(ctx context.Context) error {
	if slices.ContainsFunc(s.Statuses(ctx), (*tampv1.NodeStatus).GetCopiedFolder) {
		return status.Error(codes.Unavailable, "a member has started on a copy of its data folder, and the cluster has yet to tell whether it is a copy itself")
	}
	return nil
}

// Takeover implements tampv1.TampServer.
func (s *Service) Takeover(ctx context.Context, req *tampv1.TakeoverRequest) (*tampv1.TakeoverReport, error) {
	if _, err := s.genesis(); err != nil {
		return nil, err
	}
	// With a shard down that can last, and the others need not wait for it.
	for waited := time.Now(); s.knowsIfCopy(ctx) != nil && time.Since(waited) < copiesPatience && ctx.Err() == nil; {
		chores.Machine{}.Sleep(ctx, pingInterval)
	}
	operator := s.Operator()
	operator.MembersKnow = wire.Level
	for _, member := range s.Statuses(ctx) {
		if member != nil {
			operator.MembersKnow = min(operator.MembersKnow, member.GetKnownLevel())
		}
	}
	if req.GetAfterOverride() {
		report, err := s.forecastOverride(ctx, operator, req)
		return report, statusOfProcedure(ctx, err)
	}
	report, err := operator.Takeover(ctx, req)
	if err == nil && req.GetAcceptDataLoss() && len(report.GetShards()) > 0 {
		s.log.Warn("an operator has made this cluster take over the store's history", "shards", len(report.GetShards()))
	}
	return report, statusOfProcedure(ctx, err)
}

// CheckRestore implements tampv1.TampServer.
func (s *Service) CheckRestore(ctx context.Context, req *tampv1.CheckRestoreRequest) (*tampv1.RestorePlan, error) {
	if s.node.Genesis() != nil {
		return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "a restore needs empty data folders, and this node is in a cluster")
	}
	plan, err := s.Operator().CheckRestore(ctx, req)
	return plan, statusOfProcedure(ctx, err)
}

// CheckStore implements tampv1.TampServer.
func (s *Service) CheckStore(ctx context.Context, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
	return s.checkStoreFor(ctx, moveOf(ctx), req)
}

// checkStoreFor leaves out the files that this node has found for a move, if one is named.
func (s *Service) checkStoreFor(ctx context.Context, move string, req *tampv1.CheckStoreRequest) (*tampv1.StoreCheck, error) {
	genesis, err := s.genesis()
	switch {
	case err != nil:
		return nil, err
	case req.GetShard() >= genesis.GetShards():
		return nil, badRequest(errors.New("there is no such shard"))
	case s.node.Hosts(req.GetShard()) || relayed(ctx) != "":
		operator := s.Operator()
		operator.Progress = s.lastMove.progressOf(move, req.GetStore())
		check, err := operator.CheckShard(ctx, ownShard{s, req.GetShard()}, req)
		return check, statusOfProcedure(ctx, err)
	}
	// This is no ordinary relay, which gives up on a replica that is silent for a second.
	ctx, err = metadata.AppendToOutgoingContext(ctx, tampv1.MoveHeader, move), errNoLeader
	for _, member := range s.node.Placement().Hosts(req.GetShard()) {
		var check *tampv1.StoreCheck
		if check, err = tampv1.NewTampClient(s.node.Conn(member)).CheckStore(markRelayed(ctx, req.GetShard()), req); status.Code(err) != codes.Unavailable {
			return check, err
		}
	}
	return nil, err
}

// An ownShard is this node's replica of one.
type ownShard struct {
	*Service
	shard uint32
}

func (r ownShard) Leads() bool { return r.node.Leads(r.shard) }

func (r ownShard) Inspect(ctx context.Context, f func(*catalog.Reader)) error {
	return r.node.Inspect(ctx, r.shard, f)
}

func (r ownShard) Read(ctx context.Context, f func(*catalog.Reader)) error {
	return r.node.Read(ctx, r.shard, f)
}

// Override implements tampv1.TampServer.
func (s *Service) Override(ctx context.Context, req *tampv1.OverrideRequest) (*tampv1.NodeStatus, error) {
	take := &tampv1.TakeoverRequest{
		AcceptDataLoss: true, MovedTo: req.GetMovedTo(), OldStoreGone: req.GetOldStoreGone(), AllowMissing: req.GetAllowMissing(), GiveUpCommits: req.GetGiveUpCommits(),
		Accepted: req.GetAccepted(),
	}
	survivors, shards, err := s.survivors(ctx)
	if err == nil && len(survivors) > 0 {
		err = s.Operator().BeforeOverride(ctx, take, survivors)
	}
	if refusal, refused := errors.AsType[takeover.Refusal](err); refused {
		err = "nothing was changed, because " + refusal
	}
	// Otherwise this repeats an override that was cut short before its takeover.
	if err == nil && (len(survivors) > 0 || !overview.AwaitsTakeover(s.node.Status())) {
		err = s.node.Override(ctx)
	}
	if err != nil {
		return nil, statusOfProcedure(ctx, err)
	}
	if s.node.Genesis().GetSettings().GetStore().GetEndpoint() != "" {
		if err := s.takeOverAfterOverride(ctx, take, shards); err != nil {
			return nil, refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT,
				`the override is done, but its shards take no writes until they have taken over the store. Run "tamp recover" once this is put right: `+status.Convert(err).Message())
		}
	}
	return s.node.Status(), nil
}

// survivors returns the states from which an override would start this node's waiting replicas, and their shards.
func (s *Service) survivors(ctx context.Context) (survivors []takeover.Survivor, shards []uint32, err error) {
	err = s.node.PreviewOverride(ctx, func(c *catalog.Reader) {
		survivors, shards = append(survivors, takeover.SurvivorOf(c)), append(shards, c.Shard())
	})
	return survivors, shards, err
}

// forecastOverride reads a survivor's state again when its files are to be checked, so that only a few states are in memory at once.
func (s *Service) forecastOverride(ctx context.Context, operator takeover.Operator, req *tampv1.TakeoverRequest) (*tampv1.TakeoverReport, error) {
	survivors, shards, err := s.survivors(ctx)
	if err != nil {
		return nil, err
	}
	operator.CheckStore = func(ctx context.Context, asked *tampv1.CheckStoreRequest) (check *tampv1.StoreCheck, _ error) {
		if !slices.Contains(shards, asked.GetShard()) {
			return s.CheckStore(ctx, asked)
		}
		var checkErr error = takeover.Refusal("a shard has recovered by itself meanwhile: repeat this")
		err := s.node.PreviewOverrideOf(ctx, asked.GetShard(), func(c *catalog.Reader) {
			check, checkErr = s.Operator().CheckShard(ctx, previewedShard{c}, asked)
		})
		return check, cmp.Or(err, checkErr)
	}
	return operator.ForecastOverride(ctx, req, survivors)
}

// A previewedShard is a copy of a shard's state, which no replica runs.
type previewedShard struct{ state *catalog.Reader }

func (previewedShard) Leads() bool { return false }

func (r previewedShard) Inspect(_ context.Context, f func(*catalog.Reader)) error {
	f(r.state)
	return nil
}

func (r previewedShard) Read(ctx context.Context, f func(*catalog.Reader)) error {
	return r.Inspect(ctx, f)
}

func (s *Service) takeOverAfterOverride(ctx context.Context, req *tampv1.TakeoverRequest, shards []uint32) error {
	electing, cancel := context.WithTimeout(ctx, electionPatience)
	defer cancel()
	for _, shard := range shards {
		for _, err := chores.AskChain(electing, s, shard); err != nil; _, err = chores.AskChain(electing, s, shard) {
			if !(chores.Machine{}).Sleep(electing, pingInterval) {
				return err
			}
		}
	}
	// One that is still waiting for the store is logged, and ends by itself.
	report, err := s.Takeover(ctx, req)
	if slices.ContainsFunc(shards, func(shard uint32) bool { return slices.Contains(report.GetUnreached(), shard) }) {
		return errNoLeader
	}
	return err
}

func (s *Service) machine() chores.Machine { return chores.Machine{Scratch: s.node.DataDir()} }
