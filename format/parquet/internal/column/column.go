// Package column reads and writes the pages of one Parquet column chunk, in vectors of many values.
//
// It knows nothing of schemas, files or keys. parquet-go supplies the Thrift structures, the bit packing, the delta
// encodings and the Bloom filter. Its own page readers and writers are not used: they pass values one at a time, at
// several times the cost, and misread some pages of pyarrow's and DuckDB's.
//
// A [Reader] trusts nothing in a page. It returns an error for bytes that do not decode, and what it allocates is
// bounded by sizes in the page's header, which [Survey] reports before any page is read.
package column

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	footer "github.com/parquet-go/parquet-go/format"
)

// Leaf describes how a column's values are stored.
type Leaf struct {
	Type footer.Type
	// Width is the size of each value in the plain encoding, or 0 for booleans and for byte arrays of any length.
	Width                        int
	MaxDefinition, MaxRepetition byte
	Order                        Order
	// Bits is 8 or 16 for an integer that is narrower than the 32 bits which store it, and otherwise 0.
	Bits byte
}

// Order is how a column's values compare.
type Order byte

// Texts are either Unsigned, which is the order of their bytes, or Signed, if they are two's complement integers.
const (
	Unordered Order = iota
	Signed
	Unsigned
	Floating
)

// HasTexts reports whether the values go in a vector's Texts, and not in its Numbers.
func (l *Leaf) HasTexts() bool {
	return l.Type == footer.ByteArray || l.Type == footer.FixedLenByteArray || l.Type == footer.Int96
}

// Float returns the value of a FLOAT or a DOUBLE.
func (l *Leaf) Float(number uint64) float64 {
	if l.Width == 4 {
		return float64(math.Float32frombits(uint32(number)))
	}
	return math.Float64frombits(number)
}

// Cut keeps only the low Bits of each number, as pyarrow, DuckDB and polars do. Java has no unsigned bytes, so its writers
// may store the UINT8 200 as -56. It reports whether any number changed.
func (l *Leaf) Cut(numbers []uint64) (changed bool) {
	if l.Bits == 0 {
		return false
	}
	shift, differences := 64-uint(l.Bits), uint64(0)
	for i, stored := range numbers {
		cut := stored << shift >> shift
		if l.Order == Signed {
			cut = uint64(int64(stored<<shift) >> shift)
		}
		numbers[i], differences = cut, differences|(cut^stored)
	}
	return differences != 0
}

// A Vector holds whole rows of one leaf, as items. A row has one item, or in a list one for each element.
// Every item has a slot in Numbers or in Texts, also if it is null, so that items can be moved without counting nulls.
type Vector struct {
	// These are empty if the leaf's maximum is 0.
	Definitions, Repetitions []byte
	// Numbers have the bits of a value, with the sign of a 32-bit one extended. A null is 0.
	Numbers []uint64
	// Texts are shared by the items that have one entry of a dictionary. A null is [NoText].
	Texts []*Text
}

// Text is a value of any length, with what is worth computing only once for each entry of a dictionary.
type Text struct {
	Data []byte
	// Hash is the XXH64 of Data.
	Hash uint64
	// chunk is the number of the last chunk in which a Writer met the text, and code its place in that chunk's dictionary.
	// Until a Writer has met it, code may be isValid.
	chunk uint32
	code  int32
	// place is 0, or has in its high half the number of a stretch of rising entries in a dictionary, and in its low half the entry's.
	place uint64
}

// Follows reports whether a text is known to be above another of the same reader's, without comparing their bytes.
// A dictionary has its entries in the order in which they first came, so in a sorted file most of them rise.
func (t *Text) Follows(other *Text) bool {
	return t.place > other.place && (t.place^other.place)>>32 == 0
}

const isValid = -1

// IsUTF8 reports whether a text is valid UTF-8. It reads an entry of a dictionary only once.
func (t *Text) IsUTF8() bool { return t.code == isValid || t.checkUTF8() }

func (t *Text) checkUTF8() bool {
	valid := utf8.Valid(t.Data)
	if valid && t.chunk == 0 && t != NoText {
		t.code = isValid
	}
	return valid
}

// NoText fills the slot of a null.
var NoText = &Text{}

// NewText returns a text that refers to data.
func NewText(data []byte) *Text { return &Text{Data: data, Hash: xxhash.Sum64(data)} }

// Len returns the number of items.
func (v *Vector) Len() int { return len(v.Numbers) + len(v.Texts) }

// Reset empties the vector and keeps its memory.
func (v *Vector) Reset() { *v = v.Slice(0, 0) }

// Slice returns some of the items, in the same memory.
func (v *Vector) Slice(from, to int) Vector {
	return Vector{part(v.Definitions, from, to), part(v.Repetitions, from, to), part(v.Numbers, from, to), part(v.Texts, from, to)}
}

// FirstRows returns the items of that many rows, in the same memory.
func (v *Vector) FirstRows(rows int) Vector {
	if len(v.Repetitions) > 0 {
		rows, _ = itemsOfRows(v.Repetitions, rows)
	}
	return v.Slice(0, rows)
}

func part[T any](s []T, from, to int) []T {
	if len(s) == 0 {
		return s
	}
	return s[from:to]
}

// Append adds the items of another vector, which may be a later part of v's own memory.
func (v *Vector) Append(other Vector) {
	v.Definitions, v.Repetitions = append(v.Definitions, other.Definitions...), append(v.Repetitions, other.Repetitions...)
	v.Numbers, v.Texts = append(v.Numbers, other.Numbers...), append(v.Texts, other.Texts...)
}

// AppendNulls adds n empty slots, and no levels.
func (v *Vector) AppendNulls(leaf *Leaf, n int) {
	if leaf.HasTexts() {
		Fill(Extend(&v.Texts, n), NoText)
	} else {
		clear(Extend(&v.Numbers, n))
	}
}

// Nulls counts the items that have no value.
func (v *Vector) Nulls(leaf *Leaf) int {
	return len(v.Definitions) - bytes.Count(v.Definitions, []byte{leaf.MaxDefinition})
}

// Gather sets v to the items of from at the places in order, which names each of them once.
func Gather[I uint16 | uint32](v, from *Vector, leaf *Leaf, order []I) {
	if from.Nulls(leaf) == 0 {
		v.Definitions = append(v.Definitions[:0], from.Definitions...)
	} else {
		gather(&v.Definitions, from.Definitions, order)
	}
	gather(&v.Repetitions, from.Repetitions, order)
	gather(&v.Numbers, from.Numbers, order)
	gather(&v.Texts, from.Texts, order)
}

func gather[T any, I uint16 | uint32](to *[]T, from []T, order []I) {
	*to = (*to)[:0]
	if len(from) == 0 {
		return
	}
	out := Extend(to, len(order))[:len(order)]
	rows, areRows := any(order).([]uint16)
	if !areRows {
		gatherEach(out, from, order)
		return
	}
	for s := range InOrder(rows) {
		if s.IsWhole {
			copy(out[s.From:s.To], from[rows[s.From]:][:s.To-s.From])
		} else {
			gatherEach(out[s.From:], from, rows[s.From:s.To])
		}
	}
}

//go:noinline
func gatherEach[T any, I uint16 | uint32](out, from []T, order []I) {
	out = out[:len(order)]
	for i, at := range order {
		out[i] = from[at]
	}
}

// Extend lengthens a slice by n, and returns the new part, which may hold old values.
func Extend[T any](s *[]T, n int) []T {
	length := len(*s)
	*s = slices.Grow(*s, n)[:length+n]
	return (*s)[length:]
}

// Resize is Extend for a slice whose old values are no longer wanted.
func Resize[T any](s *[]T, n int) []T {
	*s = (*s)[:0]
	return Extend(s, n)
}

// Fill sets every element, by copies that double in length.
func Fill[T any](s []T, value T) {
	filled := min(len(s), 16)
	for i := range filled {
		s[i] = value
	}
	for filled < len(s) {
		filled += copy(s[filled:], s[:filled])
	}
}

// One returns 1 for true and 0 for false. It compiles to no branch, which loops over unpredictable data rely on.
func One(b bool) (n int) {
	if b {
		n = 1
	}
	return n
}

// TrimInteger drops the leading bytes of a two's complement integer that only repeat its sign.
func TrimInteger(b []byte) []byte {
	for len(b) > 1 && b[0] == byte(int8(b[1])>>7) {
		b = b[1:]
	}
	return b
}

// compareIntegers compares two's complement integers of any lengths.
func compareIntegers(a, b []byte) int {
	sign := func(b []byte) int {
		if len(b) == 0 {
			return 0
		}
		return int(int8(b[0])>>7) | 1
	}
	a, b = TrimInteger(a), TrimInteger(b)
	return cmp.Or(cmp.Compare(sign(a)*len(a), sign(b)*len(b)), bytes.Compare(a, b))
}
