package collector

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/core/view/collect"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
	"github.com/quarrystone/tamp/s3store"
)

// The upload of a replay is an orphan, since the table has its rows already. But the table's file may be damaged, and that shows
// only when it is read.
//
// Say that a reader fails on the file f, and that its writer replays the commit at once. The replay is a duplicate, and its upload is
// the only sound copy of those rows. A replay nearly always has the size of its original. So before an orphan goes, the sweep
// checks the earlier live files of that size. If one is damaged, the orphan stays for a rebuild to find.

// All of a table's files may have one size. So it checks only the latest: one for each orphan and a few more, up to a limit.
const spareOriginals, maxOriginals = 8, 64

// A likeness is the orphans of one size in one table.
type likeness struct {
	orphans    int
	lastToken  uint64
	candidates []runstore.File
	// A candidate is not known to be sound.
	stays bool
}

// withoutLastCopies leaves out the orphans that may be replays of a damaged file.
func (c *collector) withoutLastCopies(ctx context.Context, store *site, seen *Seen, sweep *collect.Sweep, orphans []string) ([]string, error) {
	byTable := map[catalog.TableID]map[uint64]*likeness{}
	for _, orphan := range orphans {
		if size, listed := seen.sizes[orphan]; listed {
			name, _ := rules.ParsePath(seen.root, orphan)
			if byTable[name.Table] == nil {
				byTable[name.Table] = map[uint64]*likeness{}
			}
			like := cmp.Or(byTable[name.Table][uint64(size)], &likeness{})
			like.orphans, like.lastToken = like.orphans+1, max(like.lastToken, name.Counter)
			byTable[name.Table][uint64(size)] = like
		}
	}
	var originals []*tampv1.File
	likeOf := map[string]*likeness{}
	for _, id := range slices.Sorted(maps.Keys(byTable)) {
		for _, f := range possibleOriginals(sweep.Image(id), byTable[id]) {
			originals, likeOf[f.Path] = append(originals, f), byTable[id][f.Bytes]
		}
	}
	unsound, err := c.checkFiles(ctx, store, originals, func(ctx context.Context, f *tampv1.File) error { return compare(ctx, store, f) })
	if err != nil {
		return nil, err
	}
	for _, f := range originals {
		// One that is missing may only have been merged and deleted meanwhile.
		if likeOf[f.Path].stays = likeOf[f.Path].stays || unsound[f.Path] != nil; errors.Is(unsound[f.Path], s3store.ErrDiffers) {
			c.log.Warn("keeping orphans that may be replays of a damaged file", "file", f.Path)
		}
	}
	return slices.DeleteFunc(orphans, func(orphan string) bool {
		name, _ := rules.ParsePath(seen.root, orphan)
		like := byTable[name.Table][uint64(seen.sizes[orphan])]
		return like != nil && like.stays
	}), nil
}

// possibleOriginals returns the live files of which a table's orphans may be replays.
func possibleOriginals(image *table.Image, bySize map[uint64]*likeness) (originals []*tampv1.File) {
	keepLatest := func(like *likeness) {
		slices.SortStableFunc(like.candidates, func(a, b runstore.File) int { return cmp.Compare(b.Origin.Counter, a.Origin.Counter) })
		like.candidates = like.candidates[:min(len(like.candidates), like.orphans+spareOriginals, maxOriginals)]
	}
	for run := range image.Runs {
		for f := range run.EachFile() {
			// An imported file has no token, and so no replay.
			if like := bySize[f.Bytes]; like != nil && f.Has(runstore.HasChecksum) && f.Origin.Counter != 0 && f.Origin.Counter < like.lastToken {
				if like.candidates = append(like.candidates, *f); len(like.candidates) == 2*maxOriginals {
					keepLatest(like)
				}
			}
		}
	}
	for _, size := range slices.Sorted(maps.Keys(bySize)) {
		keepLatest(bySize[size])
		for _, f := range bySize[size].candidates {
			originals = append(originals, &tampv1.File{Path: image.Path(f.Origin, f.Name), Bytes: f.Bytes, Checksum: new(f.Checksum)})
		}
	}
	return originals
}
