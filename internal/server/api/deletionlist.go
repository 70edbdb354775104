package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/server/access"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// ListDeletions implements tampv1.TampServer.
func (s *Service) ListDeletions(ctx context.Context, req *tampv1.ListDeletionsRequest) (*tampv1.DeletionList, error) {
	list, err := s.joinDeletions(ctx, req)
	prefix := access.CallerOf(ctx).Tables
	for _, d := range list.GetDeletions() {
		d.KeptBy = catalog.ConfineKeeper(d.KeptBy, prefix)
	}
	for _, remains := range list.GetCopies() {
		// The others are shared with the catalog.
		if remains.KeptBy != "" {
			remains.KeptBy = catalog.ConfineKeeper(remains.KeptBy, prefix)
		}
	}
	return list, err
}

// joinDeletions asks the shards of a table, its sources and its copies.
func (s *Service) joinDeletions(ctx context.Context, req *tampv1.ListDeletionsRequest) (*tampv1.DeletionList, error) {
	if req.Copies || req.RemainsOf != 0 {
		return s.askAboutCopies(ctx, req)
	}
	list, err := s.ownDeletions(ctx, req)
	if err != nil || relayed(ctx) != "" || len(list.Copies) == 0 {
		return list, err
	}
	own := list.Copies[0]
	list.Copies = nil
	early, mayHaveGap := own.Early, false
	// Ids can recur after a loss of history, and so form a circle.
	for source, seen := own.Source, []uint64{0, own.Id}; len(list.Deletions) > 0 && !slices.Contains(seen, source); {
		answer, err := s.askAboutCopies(ctx, &tampv1.ListDeletionsRequest{Table: req.Table, RemainsOf: source})
		if seen = append(seen, source); err != nil {
			// Whoever waits for a deletion to be done needs only the table's own shard.
			catalog.AlsoKeptBy(list.Deletions, &tampv1.TableCopy{KeptBy: "perhaps the table that this was restored from, whose shard does not answer"})
		}
		for _, remains := range answer.GetCopies() {
			catalog.AlsoKeptBy(list.Deletions, remains)
			catalog.AwaitPurgeOf(list.Deletions, remains)
			source, early = remains.Source, early || remains.Early
			mayHaveGap = early && remains.Dropped
		}
	}
	if mayHaveGap {
		s.awaitEarlierBackups(ctx, list.Deletions)
	}
	if own.Table == "" {
		return list, nil
	}
	answer, err := s.askAboutCopies(ctx, &tampv1.ListDeletionsRequest{Table: req.Table, Copies: true})
	catalog.AddCopies(list, req.Table, catalog.TableID(own.Id), answer.GetCopies())
	return list, err
}

// awaitEarlierBackups is for a table whose line of sources breaks off. Any backup from before a deletion's end may have one of those.
func (s *Service) awaitEarlierBackups(ctx context.Context, deletions []*tampv1.Deletion) {
	isErased := func(d *tampv1.Deletion) bool { return d.State == tampv1.DeletionState_DELETION_STATE_ERASED }
	if !slices.ContainsFunc(deletions, isErased) {
		return
	}
	held, err := s.ListHeldBackups(ctx, &tampv1.ListHeldBackupsRequest{})
	for i, d := range deletions {
		isEarlier := func(b *tampv1.Backup) bool {
			id, _ := backup.ParseID(b.Id) // The zero one is earlier.
			return int64(id.Number) <= d.DoneUnixMs
		}
		if isErased(d) && (err != nil || slices.ContainsFunc(held.GetBackups(), isEarlier)) {
			catalog.AlsoKeptBy(deletions[i:i+1], &tampv1.TableCopy{KeptBy: "perhaps any earlier backup, since this table comes from one that was dropped, whose own source is not known"})
		}
	}
}

// ownDeletions asks the table's shard. Once every member can answer about copies, its one copy is the table itself, with a name only if it was dropped.
func (s *Service) ownDeletions(ctx context.Context, req *tampv1.ListDeletionsRequest) (list *tampv1.DeletionList, err error) {
	err = read[tampv1.DeletionList]{
		method: tampv1.Tamp_ListDeletions_FullMethodName, request: req,
		local: func(shard uint32) error {
			describe := func(c *catalog.Reader, t *catalog.Table) {
				list = c.ListDeletions(t, time.Now().UnixMilli())
				if c.Level() >= wire.Level4 {
					if list.Copies = []*tampv1.TableCopy{c.Remains(t.ID(), 0)}; t.Dropped() {
						list.Copies[0].Table = req.Table
					}
				}
			}
			defer func() { s.doubtErasures(ctx, shard, list.GetDeletions()) }()
			if req.Id == 0 {
				return s.withTable(ctx, shard, req.Table, describe)
			}
			err := s.withTables(ctx, shard, func(c *catalog.Reader) {
				if t := c.TableByID(catalog.TableID(req.Id)); t != nil && t.Spec().GetName() == req.Table {
					describe(c, t)
				}
			})
			if err == nil && list == nil {
				return refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, fmt.Sprintf("there is no table %q with id %d", req.Table, req.Id))
			}
			return err
		},
		send: func(l *tampv1.DeletionList) error { list = l; return nil },
	}.ofTable(ctx, s, req.Table)
	return list, err
}

func (s *Service) askAboutCopies(ctx context.Context, req *tampv1.ListDeletionsRequest) (*tampv1.DeletionList, error) {
	genesis, err := s.genesis()
	if err != nil {
		return nil, err
	}
	all := &tampv1.DeletionList{}
	r := read[tampv1.DeletionList]{
		method: tampv1.Tamp_ListDeletions_FullMethodName, request: req,
		local: func(shard uint32) error {
			return s.withTables(ctx, shard, func(c *catalog.Reader) {
				if req.Copies {
					all.Copies = append(all.Copies, c.Copies()...)
				} else {
					all.Copies = append(all.Copies, c.Remains(catalog.TableID(req.RemainsOf), time.Now().UnixMilli()))
				}
			})
		},
		send: func(l *tampv1.DeletionList) error { all.Copies = append(all.Copies, l.Copies...); return nil },
	}
	if req.Copies {
		err = r.ofAllShards(ctx, s)
	} else {
		err = r.ofShard(ctx, s, rules.ShardOfTableID(catalog.TableID(req.RemainsOf))%genesis.Shards)
	}
	if err != nil {
		return nil, err
	}
	caller := access.CallerOf(ctx)
	for i, made := range all.Copies {
		if req.Copies && !caller.Sees(made.Table) {
			all.Copies[i] = &tampv1.TableCopy{Id: made.Id, Source: made.Source, Unlisted: made.Unlisted + uint64(len(made.Deletions))}
		}
	}
	return all, nil
}
