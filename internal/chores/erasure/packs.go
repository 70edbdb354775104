package erasure

import (
	"context"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/packname"
)

// packs looks for what the records do not show: old packs that a copy of the bucket has kept, and files that never committed.
func (s *search) packs(ctx context.Context) (string, error) {
	var through uint64
	for _, d := range s.deletions {
		through = max(through, d.PacksThrough)
	}
	if through == 0 && !s.inventory.HasHadPacks() {
		return "", nil
	}
	return s.first(ctx, func(path string) string {
		pack, isPack := packname.ParsePath(s.root, path)
		if !isPack {
			return ""
		}
		switch kind := s.inventory.JudgePack(pack, s.lastCounter); {
		case kind != catalog.AccountedFor:
			return "a pack with a file that never committed. It stays while its other files do, and " + untilRemoved[kind]
		case pack.First <= through:
			return "a pack that may have a file of the table, until it is swept"
		}
		return ""
	}, s.packPrefixes(s.id, s.inventory.Incarnations)...)
}

// packsOfDropped looks for the packs of a dropped table's time. Its shard has a record of none of them any more.
func (s *search) packsOfDropped(ctx context.Context, t source) (string, error) {
	return s.first(ctx, func(path string) string {
		if pack, isPack := packname.ParsePath(s.root, path); isPack && pack.First <= t.packsThrough {
			return `a pack that may have a file of a dropped table that had these rows, until it is swept: after a recovery, see "tamp salvage --remove-uploads"`
		}
		return ""
	}, s.packPrefixes(t.shard, t.incarnations)...)
}

func (s *search) packPrefixes(shard uint32, incarnations []uint32) (prefixes []string) {
	for _, incarnation := range incarnations {
		prefixes = append(prefixes, packname.Prefix(s.root, incarnation, shard))
	}
	return prefixes
}
