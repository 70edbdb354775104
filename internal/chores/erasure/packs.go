package erasure

import (
	"context"
	"fmt"

	"github.com/quarrystone/tamp/internal/packname"
)

// packs looks for what the records do not show: old packs that a copy of the bucket has kept, and files that never committed.
func (s *search) packs(ctx context.Context) (string, error) {
	var through, lastCounter uint64
	for _, d := range s.deletions {
		through, lastCounter = max(through, d.PacksThrough), max(lastCounter, d.Erasure.LastCounter)
	}
	if through == 0 && !s.inventory.HasHadPacks() {
		return "", nil
	}
	return s.first(ctx, s.inventory.Packs, func(path string) string {
		switch pack, isPack := packname.ParsePath(s.root, path); {
		case !isPack:
		case pack.First <= through:
			return fmt.Sprintf("the pack %q, which may have a file of the table, until it is swept", path)
		case s.inventory.MayHaveStrayUpload(pack, lastCounter):
			return fmt.Sprintf("the pack %q, which has a file that never committed, until its other files have gone", path)
		}
		return ""
	})
}
