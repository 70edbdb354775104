package chain

import (
	"context"
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Once a recovery has settled its first link in a shard, it leaves an empty object, its notice:
//
//	ROOT/chain/ID/recoveries/SHARD/LINK.RANDOM
//
// So one listing tells a node whether any of its shards may have a successor. A notice decides nothing: a shard that does
// not own the link only stops relying on that listing, and looks at its own folder.

func (f Folder) notices() string { return fmt.Sprintf("%s%016x/recoveries/", Prefix(f.Root), f.ID) }

// PutNotice says that a recovery has settled a link. Each call writes a new name, so that no two writes race.
func (f Folder) PutNotice(ctx context.Context, link Name) error {
	return f.Store.Put(ctx, fmt.Sprintf("%s%d/%s.%016x", f.notices(), f.Shard, link, f.Env.Uint64()), strings.NewReader(""), 0)
}

// NoticesRange has the notices of all shards.
func (f Folder) NoticesRange() *tampv1.StoreRange { return &tampv1.StoreRange{Prefix: f.notices()} }

// NoticesIn returns the links that this shard's notices among some paths name.
func (f Folder) NoticesIn(paths []string) (links []Name) {
	prefix := fmt.Sprintf("%s%d/", f.notices(), f.Shard)
	for _, path := range paths {
		if name, isNotice := strings.CutPrefix(path, prefix); isNotice && Name(markOf(name)).Valid() {
			links = append(links, Name(markOf(name)))
		}
	}
	return links
}

// RangeFrom has a link and all that follows it in the folder. With no link it has the whole folder.
func (f Folder) RangeFrom(link Name) *tampv1.StoreRange {
	if link == "" {
		return &tampv1.StoreRange{Prefix: f.Prefix()}
	}
	return &tampv1.StoreRange{Prefix: f.Prefix(), After: f.Prefix() + string(link.previous()) + "~"}
}

// LastLinkIn returns the folder's highest link among some paths, whole or not, or "".
func (f Folder) LastLinkIn(paths []string) (last Name) {
	for _, path := range paths {
		if object, inFolder := strings.CutPrefix(path, f.Prefix()); inFolder && Name(object).Valid() && Name(object).Number() > 0 {
			last = max(last, Name(object))
		}
	}
	return last
}
