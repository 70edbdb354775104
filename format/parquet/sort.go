package parquet

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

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

// span is the rows of one buffer from from up to to.
type span struct{ buffer, from, to uint16 }

// What is merged are words. A word has a rank in its high bits, and in its low ones an index that rises with the rows'
// runs, so that equal ranks keep their order.
const indexBits = 16

type sortLevel struct {
	words, spare []uint64
	// ends has where each sorted list of words ends.
	ends []int
	// A stretch is a span of rows that have one word.
	stretches, nulls, present, tied []span
	// ranks has those of each span in present. Those of texts are in textRanks.
	ranks     [][]uint64
	textRanks []uint64
}

// sortBatch fills order with the places of the buffers' chosen rows.
func (s *sorter) sortBatch(order []uint16) {
	var spans []span
	s.order, s.offsets = order, column.Resize(&s.offsets, len(s.buffers))
	place := 0
	for i, b := range s.buffers {
		if b.count > 0 {
			spans = append(spans, span{uint16(i), uint16(b.next), uint16(b.next + b.count)})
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
	s.rank(level, key, spans, hasTexts)
	least, shift := level.scale()
	switch {
	case level.isApart():
		for _, rows := range level.present {
			s.emit(rows)
		}
	case shift == 0 && !hasTexts && key+1 == len(s.buffers[0].columns):
		s.sortLastColumn(level, least)
	default:
		level.findStretches(least, shift)
		for words := s.emitUntied(level, level.merge()); len(words) > 0; words = s.emitUntied(level, words) {
			rank := words[0] >> indexBits
			level.tied = level.tied[:0]
			for ; len(words) > 0 && words[0]>>indexBits == rank; words = words[1:] {
				level.tied = append(level.tied, level.stretches[uint16(words[0])])
			}
			// Values that a word has only a part of are compared again, among fewer.
			whole := shift == 0 && (!hasTexts || byte(least+rank) <= rankedBytes)
			s.sort(depth+1, key+column.One(whole), level.tied)
		}
	}
	s.sort(depth+1, key+1, level.nulls)
}

func (s *sorter) emit(rows span) {
	out, place := s.order[:rows.to-rows.from], s.offsets[rows.buffer]+int(rows.from)
	s.order = s.order[copy(out, column.EveryPlace[place:]):]
}

// emitUntied emits the first words for as long as no other has their rank, and returns the rest.
func (s *sorter) emitUntied(level *sortLevel, words []uint64) []uint64 {
	order, offsets, stretches, i, n := s.order, s.offsets, level.stretches, 0, 0
	for ; i < len(words) && (i+1 == len(words) || (words[i]^words[i+1])>>indexBits != 0); i++ {
		rows := stretches[uint16(words[i])]
		for row := rows.from; row < rows.to; row++ {
			order[n] = uint16(offsets[rows.buffer]) + row
			n++
		}
	}
	s.order = order[n:]
	return words[i:]
}

// sortLastColumn gives each row a word of its own, whose index is the row's place.
func (s *sorter) sortLastColumn(level *sortLevel, least uint64) {
	for i, rows := range level.present {
		words, place := column.Extend(&level.words, len(level.ranks[i])), uint64(s.offsets[rows.buffer]+int(rows.from))
		for j, rank := range level.ranks[i][:len(words)] {
			words[j] = (rank-least)<<indexBits + place + uint64(j)
		}
		level.ends = append(level.ends, len(level.words))
	}
	words := level.merge()
	order := s.order[:len(words)]
	for i, word := range words {
		order[i] = uint16(word)
	}
	s.order = s.order[len(words):]
}

// rank sets each span's nulls aside, and finds the ranks of its other rows.
func (s *sorter) rank(level *sortLevel, key int, spans []span, hasTexts bool) {
	level.words, level.ends, level.stretches = level.words[:0], level.ends[:0], level.stretches[:0]
	level.nulls, level.present, level.ranks, level.textRanks = level.nulls[:0], level.present[:0], level.ranks[:0], level.textRanks[:0]
	for _, rows := range spans {
		end := rows.to
		for end > rows.from && s.buffers[rows.buffer].columns[key].isNull(int(end)-1) {
			end--
		}
		if end < rows.to {
			level.nulls = append(level.nulls, span{rows.buffer, end, rows.to})
		}
		if end > rows.from {
			level.present = append(level.present, span{rows.buffer, rows.from, end})
		}
	}
	shared := 0
	if hasTexts {
		shared = s.sharedPrefix(key, level.present)
	}
	for _, rows := range level.present {
		if c := &s.buffers[rows.buffer].columns[key]; hasTexts {
			level.ranks = append(level.ranks, c.rankTexts(&level.textRanks, rows, shared))
		} else {
			level.ranks = append(level.ranks, c.ranks[rows.from:rows.to])
		}
	}
}

// scale returns the least rank, and how many low bits the distances from it must lose to fit in words.
func (l *sortLevel) scale() (least uint64, shift int) {
	least, most := uint64(math.MaxUint64), uint64(0)
	for _, ranks := range l.ranks {
		least, most = min(least, ranks[0]), max(most, ranks[len(ranks)-1])
	}
	return least, max(bits.Len64(most-least)+indexBits-64, 0)
}

// isApart reports whether each span's ranks are all below the next one's, as where each run has the next stretch of time.
func (l *sortLevel) isApart() bool {
	for i := 1; i < len(l.ranks); i++ {
		if before := l.ranks[i-1]; before[len(before)-1] >= l.ranks[i][0] {
			return false
		}
	}
	return true
}

// sharedPrefix returns how many bytes all the texts of some sorted spans have in common.
func (s *sorter) sharedPrefix(key int, spans []span) int {
	var prefix []byte
	for i, rows := range spans {
		texts := s.buffers[rows.buffer].columns[key].texts
		if i == 0 {
			prefix = texts[rows.from].Data
		}
		for !bytes.HasPrefix(texts[rows.from].Data, prefix) || !bytes.HasPrefix(texts[rows.to-1].Data, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return len(prefix)
}

// A text's rank has this many of its bytes, and then its length, or one more than this if it is longer.
const rankedBytes = 7

// rankTexts appends to *buffer, and returns, the ranks of texts by the bytes after those that they share.
func (c *keyColumn) rankTexts(buffer *[]uint64, rows span, shared int) []uint64 {
	entries := c.values.Texts[rows.from:rows.to]
	ranks, texts := column.Extend(buffer, len(entries))[:len(entries)], c.texts[rows.from:rows.to]
	for i := 0; i < len(entries); {
		entry, rank := entries[i], rankOfText(texts[i].Data[shared:])
		if n := column.CountRepeats(entries[i:]); n > 0 {
			column.Fill(ranks[i:i+n], rank)
			i += n
		}
		for ; i < len(entries) && entries[i] == entry; i++ {
			ranks[i] = rank
		}
	}
	return ranks
}

func rankOfText(text []byte) uint64 {
	if len(text) > rankedBytes {
		return binary.BigEndian.Uint64(text)&^0xff | (rankedBytes + 1)
	}
	var word [8]byte
	word[rankedBytes] = byte(copy(word[:], text))
	return binary.BigEndian.Uint64(word[:])
}

// findStretches makes a sorted list of words from each span.
func (l *sortLevel) findStretches(least uint64, shift int) {
	const leap = 16
	shift &= 63
	for i, rows := range l.present {
		ranks := l.ranks[i]
		for from, to := 0, 1; from < len(ranks); from, to = to, to+1 {
			rank := (ranks[from] - least) >> shift
			// last is the greatest distance from least that has this rank.
			last := rank<<shift | (1<<shift - 1)
			for to+leap <= len(ranks) && ranks[to+leap-1]-least <= last {
				to += leap
			}
			for to < len(ranks) && ranks[to]-least <= last {
				to++
			}
			l.words = append(l.words, rank<<indexBits|uint64(len(l.stretches)))
			l.stretches = append(l.stretches, span{rows.buffer, rows.from + uint16(from), rows.from + uint16(to)})
		}
		l.ends = append(l.ends, len(l.words))
	}
}

// merge joins neighbouring lists until one is left.
func (l *sortLevel) merge() []uint64 {
	for len(l.ends) > 1 {
		out, start, lists := column.Resize(&l.spare, len(l.words)), 0, 0
		for i := 0; i < len(l.ends); i += 2 {
			middle, end := l.ends[i], l.ends[min(i+1, len(l.ends)-1)]
			mergeWords(out[start:end], l.words[start:end], middle-start)
			l.ends[lists], start, lists = end, end, lists+1
		}
		l.words, l.spare, l.ends = out, l.words, l.ends[:lists]
	}
	return l.words
}

// mergeWords merges in[:middle] with in[middle:]. Which list comes next cannot be predicted, so it counts in place
// of branching. Each step then waits for the one before, so it works from both ends at once.
func mergeWords(out, in []uint64, middle int) {
	if middle == len(in) || in[middle-1] < in[middle] {
		copy(out, in)
		return
	}
	out = out[:len(in)]
	a, b, lastA, lastB := 0, middle, middle-1, len(in)-1
	for a <= lastA && b <= lastB {
		x, y, lastX, lastY := in[a], in[b], in[lastA], in[lastB]
		out[a+b-middle], out[lastA+lastB+1-middle] = min(x, y), max(lastX, lastY)
		takeB, takeLastA := column.One(y < x), column.One(lastY < lastX)
		a, b, lastA, lastB = a+1-takeB, b+takeB, lastA-takeLastA, lastB-1+takeLastA
	}
	if a <= lastA {
		copy(out[a+b-middle:], in[a:lastA+1])
	} else if b <= lastB {
		copy(out[a+b-middle:], in[b:lastB+1])
	}
}
