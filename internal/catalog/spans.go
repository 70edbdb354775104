package catalog

import "github.com/tidwall/btree"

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

// Spans is a set of disjoint spans, each with a value. Reserving a job's inputs is one entry,
// however many they are. The zero Spans is empty.
type Spans[T any] struct{ tree *btree.BTreeG[spanned[T]] }

type spanned[T any] struct {
	Span
	value T
}

// Add adds a span that overlaps no other.
func (m *Spans[T]) Add(s Span, value T) {
	if m.tree == nil {
		less := func(a, b spanned[T]) bool { return a.last().Less(b.last()) }
		m.tree = btree.NewBTreeGOptions(less, btree.Options{Degree: 8, NoLocks: true})
	}
	m.tree.Set(spanned[T]{s, value})
}

// Remove removes a span that was added.
func (m *Spans[T]) Remove(s Span) { m.tree.Delete(spanned[T]{Span: s}) }

// Overlapping yields the spans that overlap s, in order.
func (m *Spans[T]) Overlapping(s Span) func(yield func(Span, T) bool) {
	return func(yield func(Span, T) bool) {
		if m.tree != nil {
			m.tree.Ascend(spanned[T]{Span: s.first().Span()}, func(e spanned[T]) bool {
				return e.Cell == s.Cell && e.First <= s.Last && yield(e.Span, e.value)
			})
		}
	}
}

// Overlaps reports whether any span overlaps s.
func (m *Spans[T]) Overlaps(s Span) bool {
	for range m.Overlapping(s) {
		return true
	}
	return false
}

// All yields every span, in order.
func (m *Spans[T]) All(yield func(Span, T) bool) {
	if m.tree != nil {
		m.tree.Scan(func(e spanned[T]) bool { return yield(e.Span, e.value) })
	}
}
