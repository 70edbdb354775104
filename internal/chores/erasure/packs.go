package erasure

import (
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/packname"
)

// packs looks for packs that have no record: those of which no file committed, and old ones that a copy of the bucket has kept.
func (s *search) packs(ctx context.Context) (string, error) {
	var through uint64
	for _, d := range s.deletions {
		through = max(through, d.PacksThrough)
	}
	if through == 0 {
		return "", nil
	}
	return s.first(ctx, s.inventory.Packs, func(path string) string {
		if pack, ok := packname.ParsePath(s.root, path); ok && pack.First <= through {
			return fmt.Sprintf("the pack %q, which may have a file of the table, until it is swept", path)
		}
		return ""
	})
}
