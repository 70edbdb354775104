package collector

import (
	"context"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/view/collect"
)

// However many orphans a table has, a sweep judges them in about this many batches at most.
const maxJudgments = 32

// A sifter stands between a listing and its judgment, which reads through whole tables. When one table fills a batch,
// the sifter reads it once, and then lets through only what that reading did not account for, in a few batches.
// It can only spare objects: what it lets through is judged afresh.
type sifter struct {
	sieve   *collect.Sieve
	waiting *Seen
}

// sift returns what to judge now, given the next batch of a listing and whether more will follow.
func (s *sifter) sift(ctx context.Context, shard Shard, seen *Seen, more bool) (*Seen, error) {
	table, alone := seen.onlyTable()
	if !alone || !more || s.sieve != nil && s.sieve.Table() != table {
		if s.waiting != nil {
			seen.take(s.waiting, func(string) bool { return true })
		}
		*s = sifter{}
		return seen, nil
	}
	if s.sieve == nil {
		var sweep *collect.Sweep
		if err := shard.Read(ctx, func(c *catalog.Reader) { sweep = seen.Sweep(c) }); err != nil {
			return nil, err
		}
		s.sieve, s.waiting = sweep.Sieve(table), seen.emptied()
	}
	due := seen.emptied()
	if s.waiting.take(seen, s.sieve.Passes); len(s.waiting.paths) >= max(sweepPaths, s.sieve.Files()/maxJudgments) {
		due, s.waiting = s.waiting, due
	}
	return due, nil
}

func (s *Seen) onlyTable() (only catalog.TableID, alone bool) {
	for table := range s.tables {
		only = table
	}
	return only, len(s.tables) == 1 && len(s.packs) == 0
}

// emptied returns an empty set that is judged in the same way.
func (s *Seen) emptied() *Seen {
	empty := NewSeen(s.root)
	empty.sweep, empty.packFate = s.sweep, s.packFate
	return empty
}

func (s *Seen) take(from *Seen, wanted func(path string) bool) {
	for _, path := range from.paths {
		if wanted(path) {
			s.Add(path)
			s.sizes[path] = from.sizes[path]
		}
	}
}
