package tableops

import (
	"context"
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion covers only the rows that came before it. Say that a bad backfill is deleted and loaded again, and that a backup
// is made while the deletion is still open. That backup has both loads, and a repeat of the deletion on a copy would take both.
// So the restore copies the first load, asks for the same deletion, and only then copies the second.

// planCarrying chooses the open deletions that the copy gets. If no row has followed any, an operator can as well repeat them.
func (r *tableRestore) planCarrying(image *table.Image) {
	r.past = &tampv1.PastTable{Table: image.Spec().GetName(), Backup: r.source()}
	if !r.at.IsZero() {
		r.past.Backup, r.past.At = "", r.source()
	}
	if open := image.Deletions().GetOpen(); slices.ContainsFunc(open, image.IsFollowed) && r.conn.Node.GetStoredLevel() >= wire.Level6 {
		r.carried = open
	}
}

// undoneBy returns the deletions that an operator must repeat on the copy, or nil.
func (r *tableRestore) undoneBy(ctx context.Context, image *table.Image) (*tampv1.UndoneDeletions, error) {
	undone, err := askDeletions(r.conn).undoneBy(ctx, image)
	if undone == nil {
		return nil, err
	}
	undone.Deletions = slices.DeleteFunc(undone.Deletions, func(d *tampv1.Deletion) bool { return table.IndexOfRequest(r.carried, d.Request) >= 0 })
	if len(undone.Deletions) == 0 && undone.Unlisted == 0 {
		return nil, nil
	}
	return undone, nil
}

// carry is safe to repeat, even late, since the copy knows the request. It does nothing for a nil deletion.
func (r *tableRestore) carry(ctx context.Context, d *wire.SavedDeletion) error {
	if d == nil {
		return nil
	}
	ctx, cancel := r.conn.Bound(ctx)
	defer cancel()
	_, err := r.conn.DeleteRows(ctx, &tampv1.DeleteRowsRequest{Table: r.name, Id: r.table.Id, Request: d.Shown.Request, CarriedFrom: r.past})
	return err
}
