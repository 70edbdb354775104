package tableops

import (
	"context"
	"maps"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/chores/backup"
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// presentDeletions returns those that a table has now, given a past state of it.
type presentDeletions func(context.Context, *table.Image) (*tampv1.DeletionList, error)

// undoneBy returns the deletions whose rows a copy of a past state may have, or nil.
func (deletionsOf presentDeletions) undoneBy(ctx context.Context, past *table.Image) (*tampv1.UndoneDeletions, error) {
	present, err := deletionsOf(ctx, past)
	if undone := past.UndoneByCopy(present); err == nil && (len(undone.Deletions) > 0 || undone.Unlisted > 0) {
		return undone, nil
	}
	return nil, err
}

// askDeletions asks a cluster, except about those of some tables that it has listed as having had no deletion. A recovery could hide one.
func askDeletions(conn *connection, listed ...*tampv1.Table) presentDeletions {
	byID := map[uint64]*tampv1.Table{}
	for _, t := range listed {
		byID[t.GetId()] = t
	}
	return func(ctx context.Context, past *table.Image) (*tampv1.DeletionList, error) {
		if t := byID[uint64(past.ID())]; t != nil && t.LastDeletion == 0 && t.Incarnation == past.Info().GetIncarnation() {
			return nil, nil
		}
		ctx, cancel := conn.Bound(ctx)
		defer cancel()
		list, err := conn.ListDeletions(ctx, &tampv1.ListDeletionsRequest{Table: past.Spec().GetName(), Id: uint64(past.ID())})
		if client.IsRefused(err, tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND) {
			return nil, nil
		}
		return list, err
	}
}

// readDeletions goes by the heads of a backup's chain. It reads every shard's, since a table's copies may be in any.
func readDeletions(vault *backup.Vault, in backup.Info) presentDeletions {
	byTable := map[catalog.TableID]*tampv1.DeletionList{}
	var copies []*tampv1.TableCopy
	var read uint32
	return func(ctx context.Context, past *table.Image) (*tampv1.DeletionList, error) {
		for ; read < in.Shards; read++ {
			ofShard, err := vault.PresentDeletions(ctx, in, read)
			if err != nil {
				return nil, err
			}
			maps.Copy(byTable, ofShard)
			copies = append(copies, ofShard[catalog.AllCopies].GetCopies()...)
		}
		list := byTable[past.ID()]
		if wasDropped := len(list.GetCopies()) > 0; wasDropped {
			catalog.AddCopies(list, past.Spec().GetName(), past.ID(), copies)
		}
		return list, nil
	}
}
