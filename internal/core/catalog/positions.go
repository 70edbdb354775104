package catalog

import "github.com/quarrystone/tamp/internal/core/flatmap"

// Positions is a set of one table's positions. They are dense, and a job's are usually close together, so it is
// a sparse bitmap. The zero value is empty.
type Positions struct {
	words flatmap.Map[Position, uint64]
}

// bitOf returns the key of a position's word, which is never 0, and its bit there.
func bitOf(position Position) (key Position, bit uint64) {
	return position/64 + 1, 1 << (position % 64)
}

// Has reports whether a position is in the set.
func (s *Positions) Has(position Position) bool {
	key, bit := bitOf(position)
	return s.words.Get(key)&bit != 0
}

// Empty reports whether the set has no position.
func (s *Positions) Empty() bool { return s.words.Len() == 0 }

// Set puts a position in the set or takes it out, and reports whether that changed the set.
func (s *Positions) Set(position Position, in bool) bool {
	key, bit := bitOf(position)
	word := s.words.Get(key)
	switch {
	case (word&bit != 0) == in:
		return false
	case word == bit:
		s.words.Delete(key)
	default:
		s.words.Set(key, word^bit)
	}
	return true
}

func (s *Positions) prefetch(position Position) {
	key, _ := bitOf(position)
	s.words.Prefetch(key)
}
