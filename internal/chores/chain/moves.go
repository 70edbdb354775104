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

// CatchUp extends another store's copy of the chain by the links that follow its head here, and are chosen.
func (f Folder) CatchUp(ctx context.Context, copied Folder, chooses func(Name) bool) error {
	head, err := copied.Head(ctx)
	if err != nil || head.Link.Name == "" {
		return err
	}
	last := head.Link.Name
	listing, err := f.list(ctx, last)
	if err != nil {
		return err
	}
	for _, name := range listing.LinksAfter(last) {
		if !chooses(name) {
			continue
		}
		object, err := f.getWhole(ctx, string(name), listing.sizes[string(name)])
		if err != nil {
			return err
		}
		link, _, err := f.decodeLink(object, name)
		if err == nil && Name(link.Header.GetParent()) == last {
			last, err = name, copied.put(ctx, string(name), object)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
