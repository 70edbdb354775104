package predicate

import (
	"encoding/binary"
	"iter"
	"unicode/utf8"
)

const (
	// MaxBoundBytes is how much of a text its bounds keep.
	MaxBoundBytes = 48
	// MaxNameBytes is the longest name of a column that has bounds.
	MaxNameBytes = 100
)

// Bounds are what a file's record says of one column. They are packed one after another, each as
//
//	name, kind and flags (a byte), scale (a byte), nulls if flagged, least and most if flagged
//
// The count is a varint, and a string follows a byte that has its length.
type Bounds struct {
	Column string
	// Type may be zero if there are no values.
	Type  Type
	Nulls uint64
	// HasValues is false if every row is null. It may be false beside HasNaN too, and nothing is then known of the values.
	HasValues, HasNaN bool
	// Least and Most leave out NaNs. Least may be only the start of the least text.
	Least, Most string
	// MostIsCut is set if Most is only the start of the greatest text.
	MostIsCut bool
}

const (
	kindMask = 0x0f
	// These are stored.
	valuesFlag = 0x10
	nullsFlag  = 0x20
	nanFlag    = 0x40
	cutFlag    = 0x80
)

// Append packs the bounds after those of other columns. It cuts long texts, between two characters if they are UTF-8.
func (b Bounds) Append(packed []byte) []byte {
	if len(b.Column) > MaxNameBytes {
		return packed
	}
	least, most := cut(b.Least), cut(b.Most)
	head := byte(b.Type.Kind) | flagIf(b.HasValues, valuesFlag) | flagIf(b.Nulls > 0, nullsFlag) | flagIf(b.HasNaN, nanFlag) |
		flagIf(b.MostIsCut || most != b.Most, cutFlag)
	packed = append(appendShort(packed, b.Column), head, b.Type.Scale)
	if b.Nulls > 0 {
		packed = binary.AppendUvarint(packed, b.Nulls)
	}
	if b.HasValues {
		packed = appendShort(appendShort(packed, least), most)
	}
	return packed
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func appendShort(to []byte, s string) []byte { return append(append(to, byte(len(s))), s...) }

func cut(text string) string {
	end := min(len(text), MaxBoundBytes)
	for end < len(text) && end > MaxBoundBytes-utf8.UTFMax+1 && !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end]
}

// EachBounds yields those of each column. It stops at any that it cannot read, which then rule nothing out.
func EachBounds(packed string) iter.Seq[Bounds] {
	return func(yield func(Bounds) bool) {
		for r := (boundsReader{rest: packed}); r.rest != ""; {
			if b := r.next(); r.failed || !yield(b) {
				return
			}
		}
	}
}

// BoundsOf returns one column's.
func BoundsOf(packed, column string) (_ Bounds, ok bool) {
	for b := range EachBounds(packed) {
		if b.Column == column {
			return b, true
		}
	}
	return Bounds{}, false
}

// The mark of a converted file is the bounds of a column that it lacks, and that no table can have. Every release keeps it.
const markColumn = "\xff"

// MarkConverted adds a writer's word that it has stored a file's rows in the table's types. So plain text has no categories,
// and the file has no column digest that other values had in a narrower type.
func MarkConverted(packed []byte, rows uint64) []byte {
	return Bounds{Column: markColumn, Nulls: rows}.Append(packed)
}

// IsConverted reports whether bounds have the mark of [MarkConverted].
func IsConverted(packed string) bool {
	_, ok := BoundsOf(packed, markColumn)
	return ok
}

// ValidBounds reports whether packed bounds can all be read, and could be those of a file of that many rows.
func ValidBounds(packed string, rows uint64) bool {
	for r := (boundsReader{rest: packed}); r.rest != ""; {
		b := r.next()
		inOrder := b.Least <= b.Most || b.MostIsCut
		if r.failed || !inOrder || b.Nulls > rows || (b.HasValues || b.HasNaN) != (b.Nulls < rows) {
			return false
		}
	}
	return true
}

type boundsReader struct {
	rest   string
	failed bool
}

func (r *boundsReader) next() (b Bounds) {
	b.Column = r.short()
	head := r.byte()
	b.Type = Type{Kind(head & kindMask), r.byte()}
	b.HasValues, b.HasNaN, b.MostIsCut = head&valuesFlag != 0, head&nanFlag != 0, head&cutFlag != 0
	for shift, more := 0, head&nullsFlag != 0; more; shift += 7 {
		digit := r.byte()
		b.Nulls, more = b.Nulls|uint64(digit&0x7f)<<shift, digit >= 0x80
	}
	if b.HasValues {
		b.Least = r.short()
		b.Most = r.short()
	}
	return b
}

func (r *boundsReader) take(size int) (taken string) {
	if size > len(r.rest) {
		r.rest, r.failed = "", true
		return ""
	}
	taken, r.rest = r.rest[:size], r.rest[size:]
	return taken
}

func (r *boundsReader) byte() byte {
	if s := r.take(1); s != "" {
		return s[0]
	}
	return 0
}

func (r *boundsReader) short() string { return r.take(int(r.byte())) }
