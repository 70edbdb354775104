package runstore

import "iter"

// One call of SkipResting reads about this many pages at most.
const maxSkippedPages = 64

// Unrest returns that of the whole list, with no read.
func (l *List) Unrest() Unrest {
	switch {
	case !l.Saved():
		return AnyUnrest
	case l.pages.empty():
		return AtRest
	}
	return l.pages.root.outline().unrest
}

// SkipResting returns the first cell from one on whose unrest may be wanted, or false if there is none. It may stop sooner, though
// not where it started. All that it passes has been shown to want, and it reads no page whose entry was enough for that.
// It does not see the runs in slabs.
func (l *List) SkipResting(from Cell, newestWins bool, want func(Unrest) bool) (next Cell, more bool) {
	s := restSkipper{walk: walk{tree: &l.pages}, from: Place{Cell: from}, newestWins: newestWins, want: want}
	if s.empty() || s.skip(s.top(), s.height) {
		return Cell{}, false
	}
	return s.found.Detached(), true
}

type restSkipper struct {
	walk
	from       Place
	newestWins bool
	want       func(Unrest) bool

	passed outline
	begun  bool
	found  Cell
}

// skip reports whether it has passed all of some nodes.
func (s *restSkipper) skip(r row, height int) bool {
	for i := r.search(&s.from); i < r.len(); i++ {
		switch n := r.node(i); {
		case n.saved && s.pass(n.outline()):
		case height > 0:
			if !s.skip(s.rowOf(&n), height-1) {
				return false
			}
		case !s.skipCells(new(s.pageOf(&n)).from(s.from)):
			return false
		}
	}
	return true
}

func (s *restSkipper) skipCells(packed string) bool {
	for packed != "" {
		s.found = FirstCell(packed)
		rest := packed
		for rest != "" && FirstCell(rest) == s.found {
			rest = rest[len(firstRecord(rest).s):]
		}
		if s.pages > maxSkippedPages && s.found != s.from.Cell || !s.pass(outlineOf(packed[:len(packed)-len(rest)], s.newestWins)) {
			return false
		}
		packed = rest
	}
	return true
}

// pass reports whether the next runs are unwanted, and if so moves past them.
func (s *restSkipper) pass(o outline) bool {
	unrest := o.unrest
	if s.begun {
		unrest = unrest.Join(s.passed.seam(&o, s.newestWins))
	}
	switch {
	case s.want(unrest):
		return false
	case s.begun:
		s.passed.extend(&o, s.newestWins)
	default:
		s.passed, s.begun = o, true
	}
	return true
}

// WholeCells yields the runs from a place on, and flushes only the first cell's slab. So it leaves out cells that are only in a
// slab. Of a later cell that has one, it yields the first run with false, and ends.
func (l *List) WholeCells(from Place) iter.Seq2[*Run, bool] {
	return func(yield func(*Run, bool) bool) {
		cell := from.Cell
		l.flushCell(cell)
		for run := range l.inPages(from) {
			whole := run.Cell == cell || !l.HasSlab(run.Cell)
			if cell = run.Cell; !yield(run, whole) || !whole {
				return
			}
		}
	}
}
