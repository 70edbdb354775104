package parquet

import (
	"bytes"
	"encoding/binary"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// sorter finds the order of a batch, which has one sorted span of rows from each of some runs. It never builds a
// row's key. It merges the spans by one column, a stretch of equal values at a time, and does the same by the next
// column for each value that several runs have.
type sorter struct {
	buffers []*keyBuffer
	// offsets turn a row of a buffer into its place among the batch's rows, taken run by run.
	offsets []int
	// order is filled from its start.
	order []uint16
	// levels has memory for each depth of sort's calls.
	levels []*sortLevel
}

// span is some rows of one buffer, packed into a word so that a merge can move it without a branch.
type span uint64

func newSpan(buffer, from, to int) span { return span(buffer<<40 | to<<20 | from) }

func (s span) parts() (buffer, from, to int) {
	return int(s >> 40), int(s & (1<<20 - 1)), int(s >> 20 & (1<<20 - 1))
}

// A stretch is a span whose rows have one rank.
type stretch struct {
	rank uint64
	span span
}

type sortLevel struct {
	stretches, spare []stretch
	// ends has where each sorted list of stretches ends.
	ends        []int
	nulls, tied []span
	ranks       []uint64
}

// sortBatch fills order with the places of the buffers' chosen rows.
func (s *sorter) sortBatch(order []uint16) {
	var spans []span
	s.order, s.offsets = order, column.Resize(&s.offsets, len(s.buffers))
	place := 0
	for i, b := range s.buffers {
		if b.count > 0 {
			spans = append(spans, newSpan(i, b.next, b.next+b.count))
		}
		s.offsets[i], place = place-b.next, place+b.count
	}
	s.sort(0, 0, spans)
}

// sort emits the rows of spans, which are in the order of their runs and agree in all columns before key.
func (s *sorter) sort(depth, key int, spans []span) {
	if len(spans) <= 1 || key == len(s.buffers[0].columns) {
		for _, rows := range spans {
			s.emit(rows)
		}
		return
	}
	if depth == len(s.levels) {
		s.levels = append(s.levels, &sortLevel{})
	}
	level := s.levels[depth]
	hasTexts := s.buffers[0].columns[key].cursor.leaf.stored.HasTexts()
	s.findStretches(level, key, spans, hasTexts)
	stretches := level.merge()
	if !hasTexts && key+1 == len(s.buffers[0].columns) {
		// Equal keys are in the order of their runs already.
		stretches = s.emitAll(stretches)
	}
	for len(stretches) > 0 {
		rank := stretches[0].rank
		if len(stretches) == 1 || stretches[1].rank != rank {
			s.emit(stretches[0].span)
			stretches = stretches[1:]
			continue
		}
		level.tied = level.tied[:0]
		for ; len(stretches) > 0 && stretches[0].rank == rank; stretches = stretches[1:] {
			level.tied = append(level.tied, stretches[0].span)
		}
		// Texts that go on beyond their ranks are compared again, further on.
		s.sort(depth+1, key+column.One(!hasTexts || byte(rank) <= rankedBytes), level.tied)
	}
	s.sort(depth+1, key+1, level.nulls)
}

func (s *sorter) emit(rows span) {
	buffer, from, to := rows.parts()
	out, place := s.order[:to-from], s.offsets[buffer]+from
	for i := range out {
		out[i] = uint16(place + i)
	}
	s.order = s.order[len(out):]
}

// emitAll returns the stretches that are left, which are none.
func (s *sorter) emitAll(stretches []stretch) []stretch {
	order, offsets, n := s.order, s.offsets, 0
	for _, st := range stretches {
		for buffer, from, to := st.span.parts(); from < to; from++ {
			order[n] = uint16(offsets[buffer] + from)
			n++
		}
	}
	s.order = order[n:]
	return nil
}

// findStretches makes a sorted list of stretches from each span, and sets its nulls aside.
func (s *sorter) findStretches(level *sortLevel, key int, spans []span, hasTexts bool) {
	level.stretches, level.ends, level.nulls, level.tied = level.stretches[:0], level.ends[:0], level.nulls[:0], level.tied[:0]
	for _, rows := range spans {
		buffer, from, to := rows.parts()
		end := to
		for end > from && s.buffers[buffer].columns[key].isNull(end-1) {
			end--
		}
		if end < to {
			level.nulls = append(level.nulls, newSpan(buffer, end, to))
		}
		if end > from {
			level.tied = append(level.tied, newSpan(buffer, from, end))
		}
	}
	shared := 0
	if hasTexts {
		shared = s.sharedPrefix(key, level.tied)
	}
	for _, rows := range level.tied {
		buffer, from, to := rows.parts()
		if c := &s.buffers[buffer].columns[key]; hasTexts {
			level.addStretches(buffer, from, c.rankTexts(&level.ranks, from, to, shared))
		} else {
			level.addStretches(buffer, from, c.ranks[from:to])
		}
	}
}

// sharedPrefix returns how many bytes all the texts of some sorted spans have in common.
func (s *sorter) sharedPrefix(key int, spans []span) int {
	var prefix []byte
	for i, rows := range spans {
		buffer, from, to := rows.parts()
		texts := s.buffers[buffer].columns[key].texts
		if i == 0 {
			prefix = texts[from]
		}
		for !bytes.HasPrefix(texts[from], prefix) || !bytes.HasPrefix(texts[to-1], prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return len(prefix)
}

// A text's rank has this many of its bytes, and then its length, or one more than this if it is longer.
const rankedBytes = 7

// rankTexts ranks texts by the bytes after those that they share.
func (c *keyColumn) rankTexts(buffer *[]uint64, from, to, shared int) []uint64 {
	ranks, entries := column.Resize(buffer, to-from), c.values.Texts[from:to]
	for i, text := range c.texts[from:to] {
		if i > 0 && entries[i] == entries[i-1] {
			ranks[i] = ranks[i-1]
			continue
		}
		var word [8]byte
		if rest := text[shared:]; len(rest) > rankedBytes {
			ranks[i] = binary.BigEndian.Uint64(rest)&^0xff | (rankedBytes + 1)
		} else {
			word[rankedBytes] = byte(copy(word[:], rest))
			ranks[i] = binary.BigEndian.Uint64(word[:])
		}
	}
	return ranks
}

func (l *sortLevel) addStretches(buffer, from int, ranks []uint64) {
	start := len(l.stretches)
	out, n := column.Extend(&l.stretches, len(ranks)), 0
	for i := 0; i < len(ranks); n++ {
		rank, end := ranks[i], i+1
		for end < len(ranks) && ranks[end] == rank {
			end++
		}
		out[n], i = stretch{rank, newSpan(buffer, from+i, from+end)}, end
	}
	l.stretches = l.stretches[:start+n]
	l.ends = append(l.ends, start+n)
}

// merge joins neighbouring lists until one is left. Equal ranks keep their order.
func (l *sortLevel) merge() []stretch {
	for len(l.ends) > 1 {
		out, start, lists := column.Resize(&l.spare, len(l.stretches)), 0, 0
		for i := 0; i < len(l.ends); i += 2 {
			middle, end := l.ends[i], l.ends[min(i+1, len(l.ends)-1)]
			mergeStretches(out[start:end], l.stretches[start:end], middle-start)
			l.ends[lists], start, lists = end, end, lists+1
		}
		l.stretches, l.spare, l.ends = out, l.stretches, l.ends[:lists]
	}
	return l.stretches
}

// mergeStretches merges in[:middle] with in[middle:]. Which list comes next cannot be predicted, so it computes an
// index in place of branching. Each step then waits for the one before, so it works from both ends at once.
func mergeStretches(out, in []stretch, middle int) {
	if middle == len(in) || in[middle-1].rank <= in[middle].rank {
		copy(out, in)
		return
	}
	a, b, lastA, lastB, front, back := 0, middle, middle-1, len(in)-1, 0, len(in)-1
	for ; a <= lastA && b <= lastB; front, back = front+1, back-1 {
		takeB := column.One(in[b].rank < in[a].rank)
		takeLastA := column.One(in[lastB].rank < in[lastA].rank)
		out[front], out[back] = in[a+(b-a)&-takeB], in[lastB+(lastA-lastB)&-takeLastA]
		a, b, lastA, lastB = a+1-takeB, b+takeB, lastA-takeLastA, lastB-1+takeLastA
	}
	if a <= lastA {
		copy(out[front:], in[a:lastA+1])
	} else if b <= lastB {
		copy(out[front:], in[b:lastB+1])
	}
}
