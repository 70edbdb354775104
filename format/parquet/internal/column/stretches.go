package column

import (
	"bytes"
	"iter"

	"github.com/parquet-go/bitpack/unsafecast"
)

// Sorted rows have long stretches of one value in their leading columns, and a merge's order has long stretches that come from
// one input. Comparing memory finds those several times as fast as a loop can visit their elements, so loops take them whole.

const (
	// A shorter stretch is not worth taking whole.
	leastStretch = 32
	// Where there is none, one is looked for again after this many elements.
	stretchProbe = 64
)

// A Stretch is the elements of a slice from From up to To.
type Stretch struct {
	From, To int
	// IsWhole is set if they are what was looked for. Otherwise they may be anything.
	IsWhole bool
}

func stretchesOf(length int, lengthAt func(at int) int) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		from := 0
		for at := 0; at+leastStretch <= length; {
			n := lengthAt(at)
			if n == 0 {
				at += stretchProbe
				continue
			}
			if from < at && !yield(Stretch{from, at, false}) || !yield(Stretch{at, at + n, true}) {
				return
			}
			from, at = at+n, at+n
		}
		if from < length {
			yield(Stretch{from, length, false})
		}
	}
}

// Repeats divides a slice into stretches, of which the whole ones have equal elements.
func Repeats[T uint64 | int32 | *Text](s []T) iter.Seq[Stretch] {
	return stretchesOf(len(s), func(at int) int { return CountRepeats(s[at:]) })
}

// CountRepeats returns how many elements at the start of a slice are equal, or 0 if they are only a few.
func CountRepeats[T uint64 | int32 | *Text](s []T) int {
	if len(s) < leastStretch || s[0] != s[leastStretch-1] {
		return 0
	}
	if n := 1 + countSame(s[1:], s); n >= leastStretch {
		return n
	}
	return 0
}

// InOrder divides an order into stretches, of which the whole ones name places that follow each other.
func InOrder(order []uint16) iter.Seq[Stretch] {
	return stretchesOf(len(order), func(at int) int {
		if int(order[at])+leastStretch-1 != int(order[at+leastStretch-1]) {
			return 0
		}
		n := countSame(order[at:], EveryPlace[order[at]:])
		return n * One(n >= leastStretch)
	})
}

// EveryPlace is the order that leaves each row where it is.
var EveryPlace = func() (places [1 << 16]uint16) {
	for i := range places {
		places[i] = uint16(i)
	}
	return places
}()

// countSame returns the length of the prefix that two slices have in common.
func countSame[T uint64 | int32 | uint16 | *Text](a, b []T) (n int) {
	length := min(len(a), len(b))
	agree := func(step int) bool {
		return n+step <= length && a[n+step-1] == b[n+step-1] && bytes.Equal(unsafecast.Slice[byte](a[n:n+step]), unsafecast.Slice[byte](b[n:n+step]))
	}
	for _, step := range [...]int{1024, 64, 16} {
		for agree(step) {
			n += step
		}
	}
	for n < length && a[n] == b[n] {
		n++
	}
	return n
}

// CountRising returns how many texts after the first are each known to be above the one before, as by [Text.Follows].
func CountRising(texts []*Text) int {
	before := texts[0].place
	for i, text := range texts[1:] {
		// A dictionary has fewer entries than this, so places in different stretches of it are further apart.
		if text.place-before-1 >= maxPageValues {
			return i
		}
		before = text.place
	}
	return len(texts) - 1
}
