package sim

import (
	"context"
	"fmt"
	"slices"
)

// mayRot flips a bit in some of the objects that are put in a chain. No listing shows that.
func (s *store) mayRot(path string) {
	if s.rotting > 0 && len(s.own[path]) > 0 && s.oneIn(4) {
		s.logf("%s rots", path)
		s.reach("an object of a chain rots")
		data := slices.Clone(s.own[path])
		data[s.IntN(len(data))] ^= 1 << s.IntN(8)
		s.own[path] = data
	}
}

// unreadable says why a restore could not load a link from the store's own bytes, or returns "".
func (w *world) unreadable(head *link) string {
	if w.reached["an object of a chain rots"] == 0 {
		return ""
	}
	folder := w.archived(head.shard)
	folder.Store = bucket{store: w.store, w: w}
	if _, found, err := folder.LoadHead(context.Background()); err != nil || string(found.Link.Name) != head.name {
		return fmt.Sprintf("the chain of shard %d rests on a damaged object", head.shard)
	}
	return ""
}
