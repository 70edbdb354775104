package takeover

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file reads the state of every shard before any shard is changed, so that a recovery is one decision for the
// whole cluster.
//
// Suppose that the store has a whole history for shard 0, and a hole in that of shard 1. If each shard recovered by
// itself, shard 0 would already have taken the store when shard 1 was refused. So the survey first loads each shard's
// last state, and looks for its files. It refuses unless those states together are the cluster's last, or the operator
// has given up the difference. Each shard then takes exactly the state that was surveyed.

// A summary is what a survey keeps of the last state of one shard.
type summary struct {
	view
	tags *wire.Backups
	// They are those of its source.
	head chain.Link
	gap  string
	// Its source, without the state.
	origin source
	// The state is a store's, and not the shard's own.
	loaded bool
}

// survey changes nothing. It shows visit the states that shards would adopt.
func (p *plan) survey(ctx context.Context, visit func(*catalog.Reader)) (err error) {
	p.summaries = make([]*summary, len(p.views))
	for i, v := range p.views {
		if v != nil && !catalog.IsUnborn(v.recovery) {
			p.summaries[i] = &summary{view: *v}
		}
	}
	if len(p.shards) == 0 {
		return nil
	}
	if p.announced, err = p.target.LastMove(ctx); err != nil {
		return p.target.cannotRead(err)
	}
	if err := p.eachLoad(p.shards, func(s *shardPlan) error { return p.surveyShard(ctx, s, visit) }); err != nil {
		return err
	}
	if err := p.surveyOthers(ctx); err != nil {
		return err
	}
	if p.req.GetForecast() {
		p.dateHeads()
	}
	return cmp.Or(p.refuseHigherLevel(), p.refuseUnfinishedMove(), p.refuseUnaccepted(), p.refuseLosses(), p.refuseUnfinishedRestore(), p.refuseLateTime())
}

func summaryOf(v *view, from source) *summary {
	found := &summary{view: *v, head: from.head.Link, gap: from.gap, origin: source{place: from.place, listed: from.listed}}
	if c := from.state; c != nil {
		found.view, found.tags, found.loaded = viewOf(c.Reader()), c.Reader().Backups(), true
	}
	return found
}

func (p *plan) surveyShard(ctx context.Context, s *shardPlan, visit func(*catalog.Reader)) error {
	from, err := p.sourceOf(ctx, s)
	if err != nil {
		return err
	}
	found := summaryOf(s.view, from)
	p.summaries[s.shard] = found
	state, err := p.stateFrom(ctx, s, from, 1)
	if err != nil {
		return err
	}
	s.report.Head, s.report.Writer, s.report.HeadUnixMs = string(found.head.Name), found.head.Header.GetWriter(), found.head.Header.GetTimeMs()
	for _, fault := range from.head.Faults {
		s.report.Faults = append(s.report.Faults, fault.Error())
	}
	if s.report.Adopts = state != nil; s.report.Adopts {
		if found.record = state.Reader().Cluster(); visit != nil {
			visit(state.Reader())
		}
	}
	s.report.CommitsGivenUp, s.report.RolledBack, s.report.UnreadStore = cmp.Or(from.gap, from.earlierBranch), s.rolledBack, from.unreadStore
	s.report.Restoring = p.req.GetForecast() && s.recovery.GetRestoring()
	givesUpOnlySome := p.req.GetAllowMissing() && p.req.GetAccepted() != nil
	switch {
	case s.recovery.GetRestoring() && p.Cluster != nil && p.req.GetAcceptDataLoss() && p.req.GetMovedTo() == "" && !givesUpOnlySome:
		return nil // Its files were looked for before init, and its leader looks again.
	case state == nil:
		s.report.Files, err = p.CheckStore(ctx, &tampv1.CheckStoreRequest{Shard: s.shard, Store: p.target.location, Compare: p.req.GetAllowMissing(), Forecast: p.req.GetForecast()})
	default:
		if s.report.Files, err = p.checkFiles(ctx, s, state.Reader()); err == nil {
			err = p.addMissingOfSalvage(ctx, s, state.Reader())
		}
		if err == nil && p.req.GetForecast() {
			err = p.addLeftOut(ctx, s, state.Reader())
		}
	}
	if err == nil {
		s.report.Files.Checked, s.report.Files.Missing = nil, firstFew(s.report.Files.Missing)
	}
	return err
}

// surveyOthers reads the heads of the shards of a restore that have no leader yet, or that an earlier try has taken.
// So every try comes to the same decision.
func (p *plan) surveyOthers(ctx context.Context) error {
	if !p.restores() || p.Genesis.GetClonedFrom() != nil {
		return nil
	}
	var others []*shardPlan
	for shard := range p.Genesis.GetShards() {
		if slices.ContainsFunc(p.shards, func(s *shardPlan) bool { return s.shard == shard }) {
			continue
		}
		s, err := p.planShard(ctx, p.unborn(shard))
		if err != nil {
			return err
		}
		others = append(others, s)
	}
	return p.eachLoad(others, func(s *shardPlan) error {
		from, err := p.sourceOf(ctx, s)
		if from.state != nil {
			p.summaries[s.shard] = summaryOf(s.view, from)
		}
		return err
	})
}

// known returns the summaries that there are, by rising shard.
func (p *plan) known() []*summary {
	return slices.DeleteFunc(slices.Clone(p.summaries), func(s *summary) bool { return s == nil })
}

// refuseHigherLevel keeps an adopted state from finishing an upgrade, for which some member may not be ready.
func (p *plan) refuseHigherLevel() error {
	for _, s := range p.shards {
		allowed := max(s.record.GetLevel(), wire.BaseLevel)
		if s.recovery.GetRestoring() {
			allowed = max(allowed, p.MembersKnow)
		}
		if level := p.summaries[s.shard].record.GetLevel(); p.Cluster != nil && level > allowed {
			return refusef(`the store's history is at level %d, and this cluster at level %d: upgrade every member, run "tamp upgrade finish", and repeat this`, level, s.record.GetLevel())
		}
	}
	return nil
}

// refuseLosses refuses a store that lacks commits or files of a shard, unless the request gives those up.
func (p *plan) refuseLosses() error {
	for _, s := range p.shards {
		switch gap, files := p.summaries[s.shard].gap, s.report.Files; {
		case gap != "" && !p.req.GetGiveUpCommits() && !p.req.GetForecast():
			return refusef("%s, so shard %d would go back to %s. Put it back, or to give up what followed add --give-up-commits, and then repeat the exports and revocations since",
				gap, s.shard, showMs(s.report.HeadUnixMs))
		case p.req.GetAllowMissing() && files.GetCopyable() > 0:
			return Refusal(p.target.describeCopyable(cmp.Or(s.old, s.store()), files))
		case p.req.GetAllowMissing() || p.req.GetForecast():
		case s.recovery.GetRestoring() && p.point.isPast() && files.GetMissingFiles() == files.GetMissingOfBackups():
			// The state that it goes back to has all its files. The backups that lack some are listed so.
		case files.GetMissingFiles() > 0:
			return refusef(`%s. Put them back, or to give them up add --allow-missing. Afterwards "tamp salvage" rebuilds those whose inputs are in the store`, p.target.lack(files))
		case s.rolledBack:
			return refusef("%s lacks links that shard %d has saved there, so it is empty, rolled back or the wrong store, and may lack later revocations and exports too. "+
				"Bring the right one back, or to give those up add --allow-missing", p.target.location.GetEndpoint(), s.shard)
		}
	}
	return nil
}

// refuseUnfinishedMove finds a head that was only copied to the store, before a move there that its shard never ended.
// It does not read the old store by itself: the keys at hand may not be meant for that.
func (p *plan) refuseUnfinishedMove() error {
	move := p.announced
	for _, other := range p.known() { // An earlier release announced no move.
		move = max(move, other.record.GetSettings().GetStoreMove().GetRevision())
	}
	for _, s := range p.shards {
		found := p.summaries[s.shard]
		copied := s.old == nil && found.loaded && !found.head.Seal() && !found.store().SameObjects(p.target.location)
		if copied && !p.givesUpOldStore() && (found.record.GetSettings().GetRevision() < move || found.chain.GetStore() != nil) {
			return refusef("the cluster was moving from %[1]s, and shard %[3]d never arrived in %[2]s, which may lack its later commits and revocations. "+
				"To get them, restore on empty data folders with --store-endpoint %[1]s --moved-to %[2]s. If the old store is gone for good, add --old-store-gone",
				found.store().GetEndpoint(), p.target.location.GetEndpoint(), s.shard)
		}
	}
	return nil
}

// refuseUnfinishedRestore refuses to go on from a state in which only some shards have gone back. A backup is taken as it is.
func (p *plan) refuseUnfinishedRestore() error {
	var all []*wire.Rewound
	switch {
	case p.req.GetGiveUpCommits() || p.point.backup != nil:
	case p.point.atMs != 0:
		for _, s := range p.shards {
			if s.recovery.GetRestoring() && s.report.Adopts {
				all = append(all, s.rewoundThen)
			}
		}
	default:
		all = p.rewinds()
	}
	if last := unfinished(all); last != nil {
		return refusef("a restore of %[1]s was left half done, so only some shards have gone back. On empty data folders, finish it with --restore %[1]s, "+
			"or undo it with --restore latest --at %[2]s. To go on with some tables from each state, add --give-up-commits", last.GetPoint(), showMs(last.GetFromMs()))
	}
	return nil
}

// refuseLateTime refuses a time after every head, or after that of a shard which is not known to have been idle.
func (p *plan) refuseLateTime() error {
	var lastMs int64
	for _, s := range p.known() {
		lastMs = max(lastMs, s.head.Header.GetTimeMs())
	}
	first, endMs, why := p.summaries[catalog.ClusterShard], lastMs, ""
	for _, s := range p.known() {
		// To undo half a restore is to ask for the heads that it went back from.
		if first == nil || p.req.GetGiveUpCommits() || p.point.atMs == unfinished(p.rewinds()).GetFromMs() {
			break
		}
		if endMs = min(endMs, first.chain.WholeUntil(s.head.Header)); why == "" && endMs < min(p.point.atMs, lastMs) {
			why = fmt.Sprintf("shard %d may have had commits that it could not save, or have been idle. --give-up-commits takes it for idle, and loses nothing that the store has. "+
				"Without that, ", s.shard)
		}
	}
	if p.point.atMs <= endMs {
		return nil
	}
	return p.outOfReach(fmt.Errorf("%w: %sits history ends at %s", chain.ErrOutOfReach, why, showMs(endMs)))
}

func (p *plan) rewinds() (all []*wire.Rewound) {
	for _, s := range p.known() {
		all = append(all, s.recovery.GetRewound())
	}
	return all
}

// unfinished returns the last of the shards' rewinds, if some shard lacks it and no operator has accepted that.
func unfinished(all []*wire.Rewound) (last *wire.Rewound) {
	for _, r := range all {
		if r.GetNumber() > last.GetNumber() || r.GetNumber() == last.GetNumber() && r.GetPoint() == "" {
			last = r
		}
	}
	if last.GetPoint() == "" || !slices.ContainsFunc(all, func(r *wire.Rewound) bool { return r.GetNumber() < last.GetNumber() || r.GetPoint() != last.GetPoint() }) {
		return nil
	}
	return last
}

func showMs(unixMs int64) string { return backup.ShowTime(time.UnixMilli(unixMs)) }
