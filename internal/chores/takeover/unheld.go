package takeover

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/chainstate"
	"github.com/quarrystone/tamp/internal/wire"
)

// disownUnheld withdraws each complete backup whose part some shard will not hold after the takeover, as catalog/unheld.go explains.
// The registrar would find them too, but only once the shards may have trimmed their links. It comes after every shard has halted.
func (p *plan) disownUnheld(ctx context.Context) error {
	if len(p.shards) == 0 {
		return nil
	}
	register, known, err := p.tagsAfter(ctx, catalog.BackupShard)
	if !known {
		return err
	}
	var compared []*summary
	for _, s := range p.known() {
		tags, known, err := p.tagsAfter(ctx, s.shard)
		if err != nil {
			return err
		}
		if known {
			compared = append(compared, s)
			p.unheld = append(p.unheld, catalog.Unheld(&wire.Backups{Holds: register}, s.shard, tags)...)
		}
	}
	if len(p.unheld) == 0 {
		return nil
	}
	// If another cluster is still writing, one shard may simply have been read before a backup, and the register after it.
	for _, s := range compared {
		if err := p.refuseOvertaken(ctx, s); err != nil {
			return err
		}
	}
	if p.summaries[catalog.BackupShard].loaded {
		return nil // The state that it adopts is changed instead.
	}
	for _, h := range p.unheld {
		if _, err := backup.Log(ctx, p.Cluster, catalog.DisownStep(h)); err != nil {
			return err
		}
	}
	return nil
}

// refuseOvertaken fails with errNewHead if another cluster has written a link of a shard since its state was read.
// A shard that keeps its own state, or is left alone, would then lose, and adopt that link's tags in the next try.
func (p *plan) refuseOvertaken(ctx context.Context, s *summary) error {
	if s.loaded {
		return s.origin.refuseNewHead(ctx, s.shard)
	}
	head, err := p.target.OfShard(s.shard).Head(ctx)
	if err != nil {
		return p.target.cannotRead(err)
	}
	now, err := p.ask(ctx, s.shard) // It may have written that head itself.
	if err == nil && head.Link.Name > s.origin.listed && !now.owns(head) {
		return errNewHead
	}
	return err
}

// tagsAfter returns the tags of the state from which a shard goes on, if they can be known.
func (p *plan) tagsAfter(ctx context.Context, shard uint32) (tags []*wire.BackupHold, known bool, err error) {
	taken := slices.ContainsFunc(p.shards, func(s *shardPlan) bool { return s.shard == shard })
	switch found := p.summaries[shard]; {
	case found == nil || catalog.IsUnborn(found.recovery):
		return nil, false, nil
	case found.loaded:
		return found.tags.GetHolds(), taken, nil
	// An open shard that is left alone was found to own its head. Any other may yet turn out to be stale.
	case found.record.GetLevel() < wire.Level5 || !taken && found.chain.GetStage() != chainstate.Open:
		return nil, false, nil
	}
	tags, err = p.askTags(ctx, shard)
	return tags, err == nil, err
}
