package level0

// A Span is the runs of one cell from one position to another, both included.
type Span struct {
	Cell
	First, Last uint64
}

// SpanOf returns the span from the first to the last of some runs of one cell.
func SpanOf(runs []Run) Span {
	return Span{runs[0].Cell, runs[0].Position, runs[len(runs)-1].Position}
}

// Span returns the span of just this place.
func (a Place) Span() Span { return Span{a.Cell, a.Position, a.Position} }

// Holds reports whether a position of the span's cell lies in it.
func (s Span) Holds(position uint64) bool { return s.First <= position && position <= s.Last }

func (s Span) first() Place { return Place{s.Cell, s.First} }
func (s Span) last() Place  { return Place{s.Cell, s.Last} }

// Positions is a set of one table's positions. They are dense, and a job's are usually close
// together, so it is a sparse bitmap that keeps the word last used at hand. The zero value is empty.
type Positions struct {
	words       map[uint64]uint64
	index, word uint64
	changed     bool
}

func (s *Positions) turnTo(index uint64) {
	switch {
	case !s.changed:
	case s.word == 0:
		delete(s.words, s.index)
	case s.words == nil:
		s.words = map[uint64]uint64{s.index: s.word}
	default:
		s.words[s.index] = s.word
	}
	s.index, s.word, s.changed = index, s.words[index], false
}

// Has reports whether a position is in the set.
func (s *Positions) Has(position uint64) bool {
	if position/64 != s.index {
		s.turnTo(position / 64)
	}
	return s.word>>(position%64)&1 != 0
}

// Set puts a position in the set or takes it out, and reports whether that changed the set.
func (s *Positions) Set(position uint64, in bool) bool {
	if s.Has(position) == in {
		return false
	}
	s.word, s.changed = s.word^1<<(position%64), true
	return true
}
