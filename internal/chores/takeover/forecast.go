package takeover

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A forecast is a takeover that changes nothing, and that reports the commits and files which a real one would be refused for.
// "tamp recover" shows the forecast to an operator, and sends it back with the real takeover as the accepted plan.
//
// The store can change in between, so the real takeover surveys it again, and is refused unless the operator has seen each loss.
// For example, the operator agrees to give up the file a, and a lifecycle rule then deletes the file b. The request allows
// missing files, but the accepted plan has the hash of a alone. So the takeover is refused, and the next forecast names both.

const errForecastChanges = Refusal("a forecast changes nothing: give forecast without accept_data_loss, and after_override only with forecast")

// ForecastOverride reports what an override and its takeover would do. The operator's CheckStore must answer for the survivors.
func (o Operator) ForecastOverride(ctx context.Context, req *tampv1.TakeoverRequest, survivors []Survivor) (*tampv1.TakeoverReport, error) {
	if !req.GetForecast() || req.GetAcceptDataLoss() {
		return nil, errForecastChanges
	}
	report := &tampv1.TakeoverReport{}
	if len(survivors) == 0 || o.Genesis.GetSettings().GetStore().GetEndpoint() == "" {
		for _, s := range survivors {
			report.Shards = append(report.Shards, &tampv1.ShardTakeover{Shard: s.shard})
		}
		return report, nil
	}
	p, err := o.planWith(ctx, req, survivors)
	if err != nil {
		return nil, err
	}
	report.Unreached = p.unreached
	return report, p.run(ctx, report)
}

// dateHeads says how recent each adopted state is. An idle shard writes no links, so shard 0's history vouches for it.
func (p *plan) dateHeads() {
	first := p.summaries[catalog.ClusterShard]
	for _, s := range p.shards {
		found := p.summaries[s.shard]
		if s.report.WholeUntilUnixMs = s.report.HeadUnixMs; first != nil && found.head.Header != nil {
			s.report.WholeUntilUnixMs = first.chain.WholeUntil(found.head.Header)
		}
	}
}

// validCredentials returns the names of those that are not revoked, if the shard is the one that decides them.
func validCredentials(c *catalog.Reader) (names []string) {
	for _, credential := range c.Credentials().GetCredentials() {
		if !credential.Revoked && c.Shard() == catalog.CredentialShard {
			names = append(names, credential.Name)
		}
	}
	return names
}

// refuseUnaccepted refuses anything that the request's accepted plan did not show, if it has one.
func (p *plan) refuseUnaccepted() error {
	if p.req.GetAccepted() == nil {
		return nil
	}
	for _, s := range p.shards {
		switch now, shown := s.report, acceptedOf(p.req.GetAccepted(), s.shard); {
		case shown == nil:
			return planHasChanged(s.shard, "needs a takeover too")
		case now.Adopts && (!shown.Adopts || now.Head != shown.Head):
			return planHasChanged(s.shard, "would go on from another state in the store")
		case now.CommitsGivenUp != "" && shown.CommitsGivenUp == "", now.UnreadStore != "" && shown.UnreadStore == "":
			return planHasChanged(s.shard, "would give up commits")
		case now.RolledBack && !shown.RolledBack:
			return planHasChanged(s.shard, "finds the store rolled back")
		case now.Files.GetMissingFiles() > 0 && now.Files.GetMissingSum() != shown.Files.GetMissingSum():
			return planHasChanged(s.shard, "lacks other files")
		}
	}
	return nil
}

// Accept returns what a takeover needs of a forecast, to hold itself to it.
func Accept(forecast []*tampv1.ShardTakeover) *tampv1.AcceptedPlan {
	accepted := &tampv1.AcceptedPlan{}
	for _, s := range forecast {
		shown := &tampv1.ShardTakeover{
			Shard: s.Shard, Adopts: s.Adopts, CommitsGivenUp: s.CommitsGivenUp, UnreadStore: s.UnreadStore, RolledBack: s.RolledBack,
			Files: &tampv1.StoreCheck{MissingSum: s.Files.GetMissingSum()},
		}
		if s.Adopts { // Otherwise the head is the shard's own, and may move on.
			shown.Head = s.Head
		}
		accepted.Shards = append(accepted.Shards, shown)
	}
	return accepted
}

func acceptedOf(accepted *tampv1.AcceptedPlan, shard uint32) *tampv1.ShardTakeover {
	if i := slices.IndexFunc(accepted.GetShards(), func(s *tampv1.ShardTakeover) bool { return s.GetShard() == shard }); i >= 0 {
		return accepted.Shards[i]
	}
	return nil
}

func planHasChanged(shard uint32, how string) error {
	return refusef(`things have changed since the plan was accepted: shard %d %s. Run "tamp recover" again, to see the new plan`, shard, how)
}

// IsPast reports whether a genesis's RestoredFrom names a backup or a past time, and not the last state.
func IsPast(restoredFrom string) bool {
	p, _ := parsePoint(restoredFrom)
	return p.isPast()
}
