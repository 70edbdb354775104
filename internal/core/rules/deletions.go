package rules

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// These bound one deletion.
const (
	MaxDescriptionBytes = 200
	maxFilterBytes      = 768 << 10
)

// CheckDeletion checks what a door has made of a request to delete rows.
func CheckDeletion(req *wire.DeleteRows) error {
	if req.GetDeletion().GetRequest() == 0 || req.GetTable() == 0 {
		return errors.New(`a deletion needs a random number as its "request", and the table's "id" and "last_deletion", so that a delayed retry cannot delete later rows`)
	}
	return CheckRowsToDelete(req)
}

// CheckRowsToDelete is all that a dry run needs of CheckDeletion.
func CheckRowsToDelete(req *wire.DeleteRows) error {
	if len(req.GetFilter().GetKeys()) == 0 && req.GetFilter().GetCondition() == nil {
		return errors.New(`the request has no keys and no predicate; to delete whole cells, drop them, as "tamp table drop-windows" does`)
	}
	return cmp.Or(checkCells(req.Deletion.Cells), checkText("the description", req.Deletion.Description, MaxDescriptionBytes),
		atMost("the size of the keys and the predicate", req.Filter.SizeVT(), maxFilterBytes))
}

// SortKeyRanges returns ranges of the same keys that are disjoint and in order.
func SortKeyRanges(ranges []*tampv1.KeyRange) (sorted []*tampv1.KeyRange, _ error) {
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b *tampv1.KeyRange) int { return bytes.Compare(a.MinKey, b.MinKey) }) {
		if err := atMost("a key's length", max(len(r.MinKey), len(r.MaxKey)), maxKeyBytes+1); err != nil {
			return nil, err
		}
		switch n := len(sorted); {
		case r.MinKey == nil && r.MaxKey == nil:
			return nil, errors.New("a range of keys has neither end; for all keys, give an empty min key")
		case r.MaxKey != nil && bytes.Compare(r.MinKey, r.MaxKey) > 0:
			return nil, errors.New("a range's min key is above its max key")
		case n == 0 || sorted[n-1].MaxKey != nil && bytes.Compare(sorted[n-1].MaxKey, r.MinKey) < 0:
			sorted = append(sorted, &tampv1.KeyRange{MinKey: r.MinKey, MaxKey: r.MaxKey})
		case sorted[n-1].MaxKey != nil && (r.MaxKey == nil || bytes.Compare(sorted[n-1].MaxKey, r.MaxKey) < 0):
			sorted[n-1].MaxKey = r.MaxKey
		}
	}
	return sorted, nil
}
