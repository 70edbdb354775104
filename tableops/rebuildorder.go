package tableops

import (
	"bytes"
	"context"

	"github.com/quarrystone/tamp/format"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// In an append-only table, rows with equal keys stay in order of arrival, and in an unsorted one that is all of them. A digest is a
// sum, so it is the same in any order. A match is therefore not enough, and the order must be known in another way.
//
// Say that the producers a and b wrote one key in turns, and that the merged file and its record are lost. Each then replays all
// its commits. The merge of the replays has the lost file's digest, with the rows of a before those of b. That needs consent.

// isOrderKnown takes a result that has the lost file's rows.
func (r *rebuild) isOrderKnown(ctx context.Context, how recipe, file *tampv1.File) (bool, error) {
	if r.newestWins() || how.inOrder || r.OrderGuessed || hasSameBytes(r.Old, file) {
		return true, nil
	}
	var key []byte
	var hash, rows uint64
	matters := false
	_, err := r.spares.readRows(ctx, file, func(row *format.Row) {
		matters = matters || rows > 0 && bytes.Equal(row.Key, key) && row.Hash() != hash
		key, hash, rows = append(key[:0], row.Key...), row.Hash(), rows+1
	})
	return !matters, err
}

// settleOrder follows a search whose only matches were in an order that is a guess.
func (r *rebuild) settleOrder(ctx context.Context) error {
	r.OrderGuessed, r.Obstacle = true, "all its rows are found, but nothing shows in which order those with equal keys were written"
	if !r.AcceptDataLoss {
		return nil
	}
	return r.try(ctx, *r.unordered)
}
