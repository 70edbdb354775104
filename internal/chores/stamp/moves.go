package stamp

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/s3store"
)

// A store that a cluster has left still has its stamps. An override from a disk that missed the move would take it for the
// right one, so the move leaves a note there:
//
//	ROOT/stamps/CLUSTER/left-STORE_ACCEPTED

// ErrLeft means that a catalog is from before a move of the store.
var ErrLeft = errors.New(`the cluster has moved to another store since, which has the later backups, exports and revocations: give its address with "tamp config set --store-endpoint"`)

func (r Records) left() string { return fmt.Sprintf("%s/stamps/%016x/left-", r.Root, r.Cluster) }

// NoteLeft says that the cluster has left this store, in the change of settings that gave store_accepted this value.
func (r Records) NoteLeft(ctx context.Context, storeAccepted uint64) error {
	return putEmpty(ctx, r.Store, fmt.Sprint(r.left(), storeAccepted))
}

// Left reports whether the cluster left this store after its settings had this store_accepted.
func (r Records) Left(ctx context.Context, storeAccepted uint64) (left bool, err error) {
	err = r.Store.Walk(ctx, r.left(), func(object s3store.Entry) {
		at, err := strconv.ParseUint(strings.TrimPrefix(object.Path, r.left()), 10, 64)
		left = left || err == nil && at > storeAccepted
	})
	return left, err
}
