// Package idset holds sets of call ids. Any ids will do, but it is made for those that are numbered in order and soon
// leave again. Neighbours share a word, so thousands of calls in flight stay within a few cache lines.
package idset

const wordBits = 64

// A Set is a set of ids. The zero Set is empty.
type Set struct{ words map[uint64]uint64 }

// Add reports whether the id is new.
func (s *Set) Add(id uint64) bool {
	if s.words == nil {
		s.words = map[uint64]uint64{}
	}
	word, bit := s.words[id/wordBits], uint64(1)<<(id%wordBits)
	s.words[id/wordBits] = word | bit
	return word&bit == 0
}

// Remove reports whether the id was in the set.
func (s *Set) Remove(id uint64) bool {
	word, bit := s.words[id/wordBits], uint64(1)<<(id%wordBits)
	if word&^bit == 0 {
		delete(s.words, id/wordBits)
	} else {
		s.words[id/wordBits] = word &^ bit
	}
	return word&bit != 0
}
