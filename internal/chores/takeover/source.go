package takeover

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/quarrystone/tamp/internal/chores/chain"
	"github.com/quarrystone/tamp/internal/core/catalog"
)

// A source is the history from which one shard goes on.
type source struct {
	place
	head *chain.Head
	// The head's, or nil if the shard's own log includes that.
	state *catalog.Catalog
	// What keeps the state from the store's later links, if anything.
	gap string
	// As in wire.Takeover.
	passedOver string
	// The highest whole link that the store has listed.
	listed chain.Name
	// These two are losses that the request has allowed, or only forecasts. The first says that the state lacks links which the shard
	// has saved. The second is the endpoint of a store that the shard is leaving, and that may have later links.
	earlierBranch, unreadStore string
}

// refuseNewHead fails with errNewHead if the store has gained a link of the shard since the source was read.
func (s source) refuseNewHead(ctx context.Context, shard uint32) error {
	now, err := s.OfShard(shard).Head(ctx)
	if err == nil && now.Link.Name > s.listed {
		return errNewHead
	}
	return cannotReadIf(s.place, err)
}

// sourceOf reads a shard's last state, in the store in which it goes on or in the one that it is leaving.
func (p *plan) sourceOf(ctx context.Context, s *shardPlan) (source, error) {
	from, err := s.read(ctx, p.target, s.head)
	if err != nil {
		return from, p.target.cannotRead(err)
	}
	if !s.owns(s.head) {
		// The other cluster may have moved since the plan was made.
		if err := p.refuseLeftStore(ctx, s.shard, from.head); err != nil {
			return from, err
		}
	}
	// The cluster may have stopped in the middle of a move. The new store then has at most a copy of earlier links.
	old, unread := p.oldSource(ctx, s, from)
	hasAll := from.head.Link.Seal() || from.state != nil && from.state.Reader().ChainStore().SameObjects(p.target.location)
	if unread != nil && !hasAll {
		from.unreadStore = s.old.GetEndpoint()
	}
	if from.unreadStore != "" && !p.givesUpOldStore() && !p.req.GetForecast() {
		return from, refusef("%s may have later commits and revocations of shard %d than %s has, and cannot be read: %v. Bring it back. "+
			"If it is gone for good, add --old-store-gone. For a rehearsal, which must leave no note there, add --give-up-commits",
			s.old.GetEndpoint(), s.shard, p.target.location.GetEndpoint(), unread)
	}
	if copied := from.head.Link.Name; old.state != nil && (copied == "" || old.state.Reader().Chain().Owns(string(copied))) {
		// The old store was read later than the target. In between, its cluster may have moved to the target, sealed that and
		// moved back. The old store's state then has that seal in its past, and nothing would stop the shard from writing over it.
		if err := from.refuseNewHead(ctx, s.shard); err != nil {
			return from, err
		}
		old.passedOver = from.passedOver
		from = old
	}
	if s.owns(from.head) {
		from.state = nil
	}
	from.earlierBranch, err = p.refuseEarlierBranch(s, from.state.Reader())
	return from, err
}

// read loads the head of a store, unless the one that was listed there is the shard's own.
func (v *view) read(ctx context.Context, at place, listed *chain.Head) (from source, err error) {
	folder := at.OfShard(v.shard)
	from = source{place: at, head: listed}
	if !v.owns(listed) {
		if from.state, from.head, err = folder.LoadHead(ctx); err != nil {
			return source{}, err
		}
	}
	if from.listed = max(listed.Link.Name, from.head.Link.Name); from.head.Link.Name < listed.Link.Name {
		from.passedOver = string(listed.Link.Name)
		from.gap = fmt.Sprintf("%s no longer gives %s%s", at.location.GetEndpoint(), folder.Prefix(), listed.Link.Name)
	}
	if from.head.Gap != "" && (from.state != nil || !v.chain.Owns(string(from.head.Beyond))) {
		from.gap = at.location.GetEndpoint() + " " + folder.DescribeGap(from.head)
	}
	if from.gap != "" && from.state != nil {
		err = from.keepLaterPromises(ctx, folder)
	}
	return from, err
}

// keepLaterPromises gives the state the revocations and exports of the links beyond a gap. They need none of the log before them.
func (s source) keepLaterPromises(ctx context.Context, folder chain.Folder) error {
	var later catalog.LaterPromises
	for _, name := range s.head.LinksAfter(s.head.Link.Name) {
		_, entries, err := folder.Entries(ctx, name)
		if _, damaged := errors.AsType[*chain.Fault](err); damaged || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		for i := 0; err == nil && i < len(entries); i++ {
			err = later.Add(entries[i])
		}
		if err != nil {
			return err
		}
	}
	s.state.Offline().KeepLater(&later)
	return nil
}

// oldSource has the last state of the store that a shard is leaving, if the cluster had begun to move from there.
// Otherwise the operator has chosen a copy of the bucket, as for a rehearsal.
func (p *plan) oldSource(ctx context.Context, s *shardPlan, copied source) (source, error) {
	if s.old == nil {
		return source{}, nil
	}
	old, err := p.open(s.old, p.target.Root, p.target.ID)
	if err != nil {
		return source{}, err
	}
	brief, cancel := context.WithTimeout(ctx, oldStorePatience)
	defer cancel()
	head, err := old.OfShard(s.shard).Head(brief)
	if err != nil || s.owns(head) {
		return source{}, err
	}
	if !head.Link.Seal() {
		settings := s.record.GetSettings()
		if copied.state != nil {
			settings = copied.state.Reader().Settings()
		}
		if begun, err := p.moveHasBegun(ctx, old, settings.GetRevision()); err != nil || !begun {
			return source{}, err
		}
	}
	return s.read(ctx, old, head)
}

// moveHasBegun reports whether the new store has heard of a move since some revision of the settings, or any shard has left the old one.
func (p *plan) moveHasBegun(ctx context.Context, old place, since uint64) (bool, error) {
	if p.announced > since {
		return true, nil
	}
	for shard := range p.Genesis.GetShards() {
		head, err := old.OfShard(shard).Head(ctx)
		if err != nil {
			return false, err
		}
		if to, err := old.OfShard(shard).LeftFor(ctx, head); err != nil || to != "" {
			return true, err
		}
	}
	return false, nil
}

// refuseEarlierBranch keeps a shard from adopting a state that lacks a link which it has settled. It remembers only its
// unsettled ingests, so a salvage would miss the others. Such a history began in a copy of the bucket, or after a rollback.
func (p *plan) refuseEarlierBranch(s *shardPlan, state *catalog.Reader) (loss string, err error) {
	settled := s.chain.GetSettledName()
	if state == nil || settled == "" || s.recovery.GetRestoring() || state.Chain().Owns(settled) {
		return "", nil
	}
	loss = fmt.Sprintf("the history in %s lacks links that shard %d has saved, and no salvage would bring back their commits. To keep them, bring back the store that has them. "+
		"If that has another address, as after a move, give it with --moved-to, and add --old-store-gone", p.target.location.GetEndpoint(), s.shard)
	if p.req.GetGiveUpCommits() || p.req.GetForecast() {
		return loss, nil
	}
	return "", Refusal(loss + ". To give them up, add --give-up-commits")
}

func (p *plan) givesUpOldStore() bool {
	return p.req.GetOldStoreGone() || p.req.GetGiveUpCommits() || p.req.GetMovedTo() == "" && p.record.GetSettings().GetStoreMove().GetOldStoreGone()
}
