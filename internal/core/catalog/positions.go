package catalog

// Positions is a set of one table's positions. They are dense, and a job's are usually close
// together, so it is a sparse bitmap that keeps the word last used at hand. The zero value is empty.
type Positions struct {
	words   map[Position]uint64
	index   Position
	word    uint64
	changed bool
}

func (s *Positions) turnTo(index Position) {
	switch {
	case !s.changed:
	case s.word == 0:
		delete(s.words, s.index)
	case s.words == nil:
		s.words = map[Position]uint64{s.index: s.word}
	default:
		s.words[s.index] = s.word
	}
	s.index, s.word, s.changed = index, s.words[index], false
}

// Has reports whether a position is in the set.
func (s *Positions) Has(position Position) bool {
	if position/64 != s.index {
		s.turnTo(position / 64)
	}
	return s.word>>(position%64)&1 != 0
}

// Set puts a position in the set or takes it out, and reports whether that changed the set.
func (s *Positions) Set(position Position, in bool) bool {
	if s.Has(position) == in {
		return false
	}
	s.word, s.changed = s.word^1<<(position%64), true
	return true
}
