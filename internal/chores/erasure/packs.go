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
	var prefixes []string
	for _, incarnation := range s.inventory.Incarnations {
		prefixes = append(prefixes, packname.Prefix(s.root, incarnation, s.id))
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
	}, prefixes...)
}
