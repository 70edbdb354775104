package erasure

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/chores"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/wire"
)

// A table that was restored from another has the same rows. While that source exists, it is a table of its own, which the erasure
// does not cover. Once it is dropped, what is left of it counts as the restored table's. That drop may come at any time, even
// after the deletion was erased. So a purge notes the sources that still exist, and is repeated when one of them is dropped.

// A source is a table that another was restored from, at any remove.
type source struct {
	id    catalog.TableID
	shard uint32
	// hasFiles is set only if it is dropped.
	isDropped, hasFiles bool
	// incarnations are its shard's. They are known from level 6.
	incarnations []uint32
	// importedUnder is its hidden folder, or nil if it has imported nothing. That too is known from level 6.
	importedUnder *string
	// No pack of its shard with a later first token has its rows.
	packsThrough uint64
}

func (e *eraser) sourcesOf(ctx context.Context, work catalog.ErasureWork) (all []source, _ error) {
	// Ids can recur after a loss of history, and so form a circle.
	for id, seen := work.Source, []catalog.TableID{0, work.Table}; !slices.Contains(seen, id); {
		s, itsSource, err := e.askAbout(ctx, id)
		if err != nil {
			return nil, err
		}
		all, id, seen = append(all, s), itsSource, append(seen, id)
	}
	return all, nil
}

func (e *eraser) askAbout(ctx context.Context, id catalog.TableID) (_ source, itsSource catalog.TableID, _ error) {
	shard := rules.ShardOfTableID(id) % e.genesis.GetShards()
	answer, err := e.log(ctx, shard, &wire.ErasureStep{Step: &wire.ErasureStep_Ask{Ask: uint64(id)}})
	if err != nil {
		return source{}, 0, err
	}
	remains := answer.GetRemains()
	return source{
		id: id, shard: shard, isDropped: remains.GetDropped(), hasFiles: remains.GetKeptBy() != "",
		incarnations: answer.GetIncarnations(), importedUnder: answer.ImportedUnder, packsThrough: answer.GetPacksThrough(),
	}, catalog.TableID(remains.GetSource()), nil
}

// planPurge returns a table's part in a purge, or nil if it has none yet. It has none while a dropped source has files,
// since a restore of that one must still be able to name this table's deletions. The chains of those sources' shards have
// the same keys, so it has them begin a purge too.
func (e *eraser) planPurge(ctx context.Context, v view, work catalog.ErasureWork, begun map[uint32]*wire.ShardPurge) (*wire.PurgedTable, error) {
	sources, err := e.sourcesOf(ctx, work)
	if err != nil || slices.ContainsFunc(sources, func(s source) bool { return s.hasFiles }) {
		return nil, err
	}
	purged := &wire.PurgedTable{Table: uint64(work.Table), Requests: slices.Clone(work.ToPurge), Replays: work.Replays}
	for _, d := range work.BesideSources {
		if slices.ContainsFunc(sources, func(s source) bool { return s.isDropped && slices.Contains(d.Erasure.LivingSources, uint64(s.id)) }) {
			purged.Requests = append(purged.Requests, d.Shown.Request)
		}
	}
	if len(purged.Requests) == 0 {
		return nil, nil
	}
	for _, s := range sources {
		if !s.isDropped && v.level >= wire.Level6 {
			purged.LivingSources = append(purged.LivingSources, uint64(s.id))
		}
		if !s.isDropped || s.shard == e.id {
			continue
		}
		if begun[s.shard] == nil {
			if err := chores.Settle(ctx, e.shard, s.shard); err != nil {
				return nil, err
			}
			answer, err := e.log(ctx, s.shard, &wire.ErasureStep{Step: &wire.ErasureStep_Purge{Purge: &wire.Purge{}}})
			if err != nil {
				return nil, err
			}
			begun[s.shard] = &wire.ShardPurge{Shard: s.shard, Number: answer.GetPurges().GetBegun()}
		}
		if !slices.Contains(purged.Elsewhere, begun[s.shard]) {
			purged.Elsewhere = append(purged.Elsewhere, begun[s.shard])
		}
	}
	return purged, nil
}
