package chain

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/quarrystone/tamp/s3store"
)

// Until a shard has arrived, the new store has at most a copy of its earlier links. So a move first leaves an empty object there:
//
//	ROOT/chain/ID/moves/REVISION
//
// The revision is that of the settings which decide the move. So it says nothing of a later state, wherever it is copied to.

func (f Folder) moves() string { return fmt.Sprintf("%s%016x/moves/", Prefix(f.Root), f.ID) }

// AnnounceMove says that the cluster is about to move to this store.
func (f Folder) AnnounceMove(ctx context.Context, revision uint64) error {
	return f.Store.Put(ctx, fmt.Sprint(f.moves(), revision), strings.NewReader(""), 0)
}

// LastMove returns the highest revision that was announced, or 0.
func (f Folder) LastMove(ctx context.Context) (last uint64, err error) {
	err = f.Store.WalkAfter(ctx, f.moves(), "", func(move s3store.Entry) {
		if revision, err := strconv.ParseUint(strings.TrimPrefix(move.Path, f.moves()), 10, 64); err == nil {
			last = max(last, revision)
		}
	})
	return last, err
}
