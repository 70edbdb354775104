package column

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"
)

const (
	// Longer minimums and maximums would swell the footer.
	maxBoundBytes = 4096
	signBit       = 1 << 63
)

// statistics collects the bounds of a chunk's pages. Readers skip pages and row groups by them, so a chunk has none
// if they would leave out any of its values, as they would a NaN.
type statistics struct {
	leaf   *Leaf
	usable bool
	nulls  int64
	index  footer.ColumnIndex
	// least and most bound the current page's texts, if it has any.
	least, most []byte
	hasTexts    bool
}

func (s *statistics) reset(leaf *Leaf) {
	*s = statistics{leaf: leaf, usable: leaf.Order != Unordered, least: s.least, most: s.most}
}

// compare orders two bounds.
func (s *statistics) compare(a, b []byte) int {
	switch {
	case !s.leaf.HasTexts():
		x, _ := s.leaf.ParseValue(a)
		y, _ := s.leaf.ParseValue(b)
		return cmp.Compare(s.leaf.Rank(x.Numbers[0]), s.leaf.Rank(y.Numbers[0]))
	case s.leaf.Order == Signed:
		return compareIntegers(a, b)
	default:
		return bytes.Compare(a, b)
	}
}

// Rank maps a number to an unsigned integer of the same order. The two zeros are equal, and NaN is the greatest.
func (l *Leaf) Rank(number uint64) uint64 {
	switch l.Order {
	case Signed:
		return number ^ signBit
	case Floating:
		f := l.Float(number)
		if math.IsNaN(f) {
			return math.MaxUint64
		}
		if f < 0 {
			return ^(math.Float64bits(f) | signBit)
		}
		return math.Float64bits(f) | signBit
	default:
		// Extending the sign of an unsigned 32-bit integer does not change its order.
		return number
	}
}

// Ranks sets ranks to the Rank of each number.
func (l *Leaf) Ranks(ranks, numbers []uint64) {
	ranks = ranks[:len(numbers)]
	if l.Order == Floating {
		for i, number := range numbers {
			ranks[i] = l.Rank(number)
		}
		return
	}
	flip := l.Rank(0)
	for i, number := range numbers {
		ranks[i] = number ^ flip
	}
}

func (s *statistics) addText(text []byte) {
	if !s.usable {
		return
	}
	// A bound that is too long is cut here only to save copying. It is then never used.
	text = text[:min(len(text), maxBoundBytes+1)]
	if !s.hasTexts || s.compare(text, s.least) < 0 {
		s.least = append(s.least[:0], text...)
	}
	if !s.hasTexts || s.compare(text, s.most) > 0 {
		s.most = append(s.most[:0], text...)
	}
	s.hasTexts = true
}

// addTexts takes texts that lie in data between offsets.
func (s *statistics) addTexts(data []byte, offsets []uint32) {
	if !s.usable {
		return
	}
	// Most texts are between the bounds by their first bytes, which takes no call.
	var least, most prefix
	for i, end := range offsets[1:] {
		text := data[offsets[i]:end]
		if p := prefixOf(text); s.leaf.Order == Unsigned && least.below(p) && p.below(most) {
			continue
		}
		s.addText(text)
		least, most = prefixOf(s.least), prefixOf(s.most)
	}
}

// prefix is a text's first 16 bytes, and zeros after its end. If one is below another, so is its text.
type prefix struct{ high, low uint64 }

func prefixOf(text []byte) prefix {
	if len(text) >= 16 {
		return prefix{binary.BigEndian.Uint64(text), binary.BigEndian.Uint64(text[8:])}
	}
	var whole [16]byte
	copy(whole[:], text)
	return prefix{binary.BigEndian.Uint64(whole[:]), binary.BigEndian.Uint64(whole[8:])}
}

func (p prefix) below(q prefix) bool { return p.high < q.high || p.high == q.high && p.low < q.low }

// textBounds refers to the least and the greatest of some texts, which saves copying each one that is so for a while.
type textBounds struct {
	least, most []byte
	hasTexts    bool
}

func (b *textBounds) add(s *statistics, text []byte) {
	switch {
	case !b.hasTexts:
		b.least, b.most, b.hasTexts = text, text, true
	case s.compare(text, b.most) > 0:
		b.most = text
	case s.compare(text, b.least) < 0:
		b.least = text
	}
}

func (b *textBounds) addTo(s *statistics) {
	if b.hasTexts {
		s.addText(b.least)
		s.addText(b.most)
	}
}

func (s *statistics) boundsOfNumbers(numbers []uint64) [2]uint64 {
	switch s.leaf.Order {
	case Floating:
		return s.boundFloats(numbers)
	case Signed:
		return boundIntegers[int64](numbers)
	default:
		return boundIntegers[uint64](numbers)
	}
}

func boundIntegers[T int64 | uint64](numbers []uint64) [2]uint64 {
	least, most := T(numbers[0]), T(numbers[0])
	for s := range Repeats(numbers) {
		if s.IsWhole {
			s.To = s.From + 1
		}
		least, most = widen(least, most, numbers[s.From:s.To])
	}
	return [2]uint64{uint64(least), uint64(most)}
}

// widen takes four numbers at a time. They are seldom outside the bounds so far, or else nearly always, as rising times are.
//
//go:noinline
func widen[T int64 | uint64](least, most T, numbers []uint64) (T, T) {
	for ; len(numbers) >= 4; numbers = numbers[4:] {
		from, span := uint64(least), uint64(most-least)
		if numbers[0]-from > span || numbers[1]-from > span || numbers[2]-from > span || numbers[3]-from > span {
			a, b, c, d := T(numbers[0]), T(numbers[1]), T(numbers[2]), T(numbers[3])
			least, most = min(least, min(min(a, b), min(c, d))), max(most, max(max(a, b), max(c, d)))
		}
	}
	for _, number := range numbers {
		least, most = min(least, T(number)), max(most, T(number))
	}
	return least, most
}

func (s *statistics) boundFloats(numbers []uint64) [2]uint64 {
	// As signed integers, the bits of positive floats have the floats' order. Those of negative ones come before them, in the
	// reverse order. That holds for a FLOAT too, whose sign is extended. NaNs come at either end.
	magnitude := uint64(1)<<(8*s.leaf.Width-1) - 1
	bounds := boundIntegers[int64](numbers)
	if int64(bounds[1]) < 0 {
		bounds[0], bounds[1] = bounds[1], bounds[0]
	} else if int64(bounds[0]) < 0 {
		bounds[0] = boundIntegers[uint64](numbers)[1]
	}
	for i, zero := range [2]uint64{^magnitude, 0} {
		f := s.leaf.Float(bounds[i])
		s.usable = s.usable && !math.IsNaN(f)
		// The specification asks for -0 as a minimum and +0 as a maximum.
		if f == 0 {
			bounds[i] = zero
		}
	}
	return bounds
}

// endPage is given the page's numbers, if the column has numbers.
func (s *statistics) endPage(numbers []uint64, items, nulls int) {
	s.nulls += int64(nulls)
	s.hasTexts = false
	if nulls == items {
		s.least, s.most = s.least[:0], s.most[:0]
	} else if s.usable && !s.leaf.HasTexts() {
		bounds := s.boundsOfNumbers(numbers)
		s.least, s.most = s.leaf.appendPlain(s.least[:0], bounds[:1]), s.leaf.appendPlain(s.most[:0], bounds[1:])
	}
	s.usable = s.usable && max(len(s.least), len(s.most)) <= maxBoundBytes
	if s.usable {
		index := &s.index
		index.NullPages, index.NullCounts = append(index.NullPages, nulls == items), append(index.NullCounts, int64(nulls))
		index.MinValues = append(index.MinValues, append([]byte{}, s.least...))
		index.MaxValues = append(index.MaxValues, append([]byte{}, s.most...))
	}
}

func (s *statistics) endChunk() (footer.Statistics, *footer.ColumnIndex) {
	whole := footer.Statistics{NullCount: s.nulls}
	if !s.usable {
		return whole, nil
	}
	index := s.index
	var minimums, maximums [][]byte
	for i, onlyNulls := range index.NullPages {
		if !onlyNulls {
			minimums, maximums = append(minimums, index.MinValues[i]), append(maximums, index.MaxValues[i])
		}
	}
	if len(minimums) > 0 {
		whole.MinValue, whole.MaxValue = slices.MinFunc(minimums, s.compare), slices.MaxFunc(maximums, s.compare)
		whole.IsMinValueExact, whole.IsMaxValueExact = thrift.New(true), thrift.New(true)
	}
	if slices.IsSortedFunc(minimums, s.compare) && slices.IsSortedFunc(maximums, s.compare) {
		index.BoundaryOrder = footer.Ascending
	}
	return whole, &index
}
