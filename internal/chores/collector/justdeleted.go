package collector

import (
	"hash/maphash"
	"slices"
	"sync"
)

// justDeleted remembers no more paths than this. A sweep deletes the others a second time, which does no harm.
const maxJustDeleted = 1 << 20

// justDeleted remembers the replaced files that were deleted while a sweep was at work. Say that a sweep lists a file,
// a round then deletes and reports it, and the sweep then reads the catalog. The file looks like an orphan.
//
// It keeps a hash of each path. That can only spare an object, and the next sweep has another seed.
type justDeleted struct {
	mu     sync.Mutex
	sweeps int
	seed   maphash.Seed
	paths  map[uint64]struct{}
}

// watch precedes a sweep's listing. The sweep calls the result once it has judged all that it listed.
func (j *justDeleted) watch() (end func()) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.sweeps++; j.sweeps == 1 {
		j.seed, j.paths = maphash.MakeSeed(), map[uint64]struct{}{}
	}
	return func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		if j.sweeps--; j.sweeps == 0 {
			j.paths = nil
		}
	}
}

// add precedes a round's report.
func (j *justDeleted) add(round *Round) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for i := range round.removals {
		if rm := &round.removals[i]; j.sweeps > 0 && rm.kept == nil && !rm.paused && len(j.paths) < maxJustDeleted {
			for _, path := range rm.Paths {
				j.paths[maphash.String(j.seed, path)] = struct{}{}
			}
		}
	}
}

// without removes the remembered paths from a sweep's orphans.
func (j *justDeleted) without(orphans []string) []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.paths) == 0 {
		return orphans
	}
	return slices.DeleteFunc(orphans, func(path string) bool {
		_, isGone := j.paths[maphash.String(j.seed, path)]
		return isGone
	})
}
