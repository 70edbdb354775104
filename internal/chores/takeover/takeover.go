package takeover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A link that was on its way when the head was read beats a takeover, which then starts again.
	tries = 3
	// A step is sent this often to a shard that has no leader.
	stepTries = 60
	// A shard is asked this often whether it has left the notice from which it times its wait.
	noticePolls = 80
)

// Takeover makes each shard that needs it go on from the store's head, or from its own log if that includes the head.
// Without the request's consent it changes nothing, and reports what it would do. It is safe to repeat.
func (o Operator) Takeover(ctx context.Context, req *tampv1.TakeoverRequest) (*tampv1.TakeoverReport, error) {
	if o.Genesis.GetSettings().GetStore().GetEndpoint() == "" {
		return nil, Refusal("the cluster has no store, and so no history there to take over")
	}
	if req.GetForecast() && req.GetAcceptDataLoss() {
		return nil, errForecastChanges
	}
	report := &tampv1.TakeoverReport{}
	for range tries {
		views, err := o.askAll(ctx)
		if err != nil {
			return nil, err
		}
		if req.GetLast() {
			return lastReport(req, views), nil
		}
		p, err := o.plan(ctx, req, views)
		if err != nil {
			return nil, err
		}
		report.Unreached = p.unreached
		if err := p.run(ctx, report); errors.Is(err, errNewHead) {
			continue
		} else if err != nil || !req.GetAcceptDataLoss() {
			return report, err
		}
		addKeptReports(report, req, views)
		var lost bool
		if report.Waiting, lost, err = o.await(ctx); err != nil || !lost {
			if err == nil && report.Waiting == "" && (req.GetAllowMissing() || p.point.isPast()) {
				o.tellRegisterOfLacks(ctx, views)
			}
			return report, err
		}
	}
	return nil, Refusal("another cluster goes on writing to the store, and has won it back: stop that cluster, and repeat this")
}

// BeforeOverride refuses an override that no takeover could follow, or that would overrule a cluster which still runs.
// The catalogs are those that the recovering shards would go on from.
func (o Operator) BeforeOverride(ctx context.Context, req *tampv1.TakeoverRequest, survivors []Survivor) error {
	for _, s := range survivors {
		if accepted := req.GetAccepted(); accepted != nil && acceptedOf(accepted, s.shard) == nil {
			return planHasChanged(s.shard, "needs an override too")
		}
	}
	if o.Genesis.GetSettings().GetStore().GetEndpoint() == "" {
		return nil
	}
	p, err := o.planWith(ctx, req, survivors)
	if err != nil {
		return err
	}
	return p.refuseRival(ctx)
}

// planWith plans the takeover that would follow an override.
func (o Operator) planWith(ctx context.Context, req *tampv1.TakeoverRequest, survivors []Survivor) (*plan, error) {
	views, err := o.askAll(ctx)
	if err != nil {
		return nil, err
	}
	for _, s := range survivors {
		views[s.shard] = s.view
	}
	return o.plan(ctx, req, views)
}

// A Survivor is what BeforeOverride needs of a catalog.
type Survivor struct{ *view }

// SurvivorOf returns that, as the override will leave it.
func SurvivorOf(c *catalog.Reader) Survivor {
	return Survivor{&view{c.Shard(), c.Chain().Enter(chainstate.AwaitingTakeover), c.Cluster(), c.Recovery()}}
}

func (p *plan) run(ctx context.Context, report *tampv1.TakeoverReport) error {
	// An override goes member by member, so its shards cannot wait for the others.
	leaves := func(s *shardPlan) bool { return s.old != nil && s.chain.GetStage() != chainstate.AwaitingTakeover }
	if p.req.GetMovedTo() != "" && len(p.unreached) > 0 && slices.ContainsFunc(p.shards, leaves) {
		return refusef(`shards %v have no leader, and would go on in the present store without the others: see "tamp status", and repeat this once they have`, p.unreached)
	}
	if err := p.refuseRival(ctx); err != nil {
		return err
	}
	if err := p.survey(ctx, nil); err != nil {
		return err
	}
	if p.req.GetAcceptDataLoss() {
		mayGainFiles := slices.ContainsFunc(p.shards, func(s *shardPlan) bool { return s.old != nil && s.chain.MayWrite() })
		// All stop first, so that no two of a cluster's shards serve from different sides of one takeover.
		err := chores.Each(p.Env, len(p.shards), len(p.shards), func(i int) error { return p.halt(ctx, p.shards[i]) })
		if err == nil && mayGainFiles { // Those are only in the store that it is leaving.
			err = p.survey(ctx, nil)
			if refusal, refused := errors.AsType[Refusal](err); refused {
				err = "the cluster has stopped serving until a takeover succeeds: " + refusal
			}
		}
		if err == nil {
			err = p.disownUnheld(ctx)
		}
		if err == nil {
			err = p.eachLoad(p.shards, func(s *shardPlan) error { return p.take(ctx, s) })
		}
		if err != nil {
			return err
		}
	}
	for _, s := range p.shards {
		report.Shards = slices.DeleteFunc(report.Shards, func(old *tampv1.ShardTakeover) bool { return old.Shard == s.shard })
		report.Shards = append(report.Shards, s.report)
	}
	return nil
}

// eachLoad takes the largest shards first, since the whole takes no less than they do.
func (p *plan) eachLoad(shards []*shardPlan, do func(*shardPlan) error) error {
	bytes := func(s *shardPlan) int64 { return s.head.Path.Checkpoint.Bytes() + s.head.Path.LogBytes() }
	shards = slices.SortedStableFunc(slices.Values(shards), func(a, b *shardPlan) int { return cmp.Compare(bytes(b), bytes(a)) })
	return chores.Each(p.Env, len(shards), parallelLoads, func(i int) error { return do(shards[i]) })
}

func (p *plan) halt(ctx context.Context, s *shardPlan) (err error) {
	if s.chain.GetStage() != chainstate.AwaitingTakeover {
		step := &wire.ChainStep{Tenure: s.chain.GetTenure(), Step: &wire.ChainStep_Enter{Enter: chainstate.AwaitingTakeover}}
		s.chain, err = chores.LogChain(ctx, p.Cluster, s.shard, step)
	}
	return err
}

var errNewHead = errors.New("a shard's head is no longer the one that was surveyed")

// take gives a shard the state that the survey has judged, and no other.
func (p *plan) take(ctx context.Context, s *shardPlan) error {
	from, err := p.sourceOf(ctx, s)
	if err != nil {
		return err
	}
	if surveyed := p.summaries[s.shard]; from.head.Link.Name != surveyed.head.Name || from.gap != surveyed.gap {
		return errNewHead
	}
	state, err := p.decidedState(ctx, s, from)
	if err != nil {
		return err
	}
	pieces := &pieceLogger{ctx: ctx, plan: p, shard: s, takeover: p.Env.Uint64() | 1}
	take := &wire.Takeover{Chain: p.target.ID, Record: p.decidedRecord(), AllowMissing: p.req.GetAllowMissing(), PassedOver: from.passedOver, Report: p.reportToKeep(s)}
	if state != nil {
		if err := pieces.logState(state.Storage().Checkpoint()); err != nil {
			return err
		}
		take.Pieces, take.Credentials = pieces.logged, wire.Takeover_CREDENTIALS_SUSPEND
	}
	// With --moved-to alone this may be a rehearsal, which must leave the real store as it is.
	if last := s.linkToNote(state.Reader()); s.old != nil && last != "" && (p.req.GetMovedTo() == "" || p.req.GetOldStoreGone()) {
		take.Left = &wire.LeftStore{Store: s.old, Link: last}
	}
	if s.recovery.GetRestoring() {
		take.Settings, take.Credentials = proto.CloneOf(p.Genesis.GetSettings()), wire.Takeover_CREDENTIALS_REVOKE
		if p.Genesis.GetKeepCredentials() {
			take.Credentials = wire.Takeover_CREDENTIALS_KEEP
		}
	}
	return pieces.log(&wire.RecoveryStep{Step: &wire.RecoveryStep_Take{Take: take}})
}

// linkToNote returns the link after which the store that a shard is leaving must be told so, or "" if the state that it adopts has seen to that.
func (s *shardPlan) linkToNote(state *catalog.Reader) string {
	switch {
	case state == nil:
		return s.chain.LastNamed()
	case state.ChainStore().SameObjects(s.old) && state.Chain().GetStage() != chainstate.Sealed && state.Recovery().GetLeft() == nil:
		return max(s.chain.LastNamed(), state.Chain().LastNamed())
	}
	return ""
}

// await returns once every shard that is arriving has settled a link and waited out its predecessor's store lease, or has said
// why not, or one has lost.
func (o Operator) await(ctx context.Context) (waiting string, lost bool, err error) {
	views, err := o.askAll(ctx)
	if err != nil {
		return "", false, err
	}
	reasons := make([]string, len(views))
	err = chores.Each(o.Env, len(views), len(views), func(i int) (err error) {
		if views[i] != nil {
			reasons[i], err = o.awaitShard(ctx, views[i])
		}
		return err
	})
	if errors.Is(err, errLost) {
		return "", true, nil
	}
	return cmp.Or(reasons...), false, err
}

var errLost = errors.New("a shard has lost")

func (o Operator) awaitShard(ctx context.Context, v *view) (waiting string, err error) {
	for polls := 0; err == nil; v, err = o.ask(ctx, v.shard) {
		switch phase := v.chain.Phase(); {
		case phase == chainstate.Lost:
			return "", errLost
		case phase == chainstate.Halted:
			// It may have yet to hear that its sibling has won.
			switch sibling, err := o.ask(ctx, v.chain.GetLostShards()[0]); {
			case err != nil:
				return "", ctx.Err() // The report has that one as unreached.
			case sibling.chain.Phase() == chainstate.Lost:
				return "", errLost
			case !o.Env.Sleep(ctx, pollEvery):
				return "", ctx.Err()
			}
		case phase == chainstate.Open && v.chain.AwaitsPredecessor():
			if polls++; !v.chain.GetStoreLease().GetNoticed() && polls > noticePolls {
				return fmt.Sprintf(`shard %d has yet to leave its notice in the store: see "tamp status"`, v.shard), nil
			}
			if !o.Env.Sleep(ctx, pollEvery) {
				return "", ctx.Err()
			}
		case phase != chainstate.Sealed && phase != chainstate.Arriving:
			return "", nil
		case waiting != "":
			return waiting, nil
		default:
			if err := chores.Settle(ctx, o.Cluster, v.shard); err != nil {
				waiting = reasonOf(err)
			}
		}
	}
	return "", err
}
