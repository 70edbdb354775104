package metadata

import (
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quarrystone/tamp/internal/columns"
	"github.com/quarrystone/tamp/internal/core/predicate"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Bounds are what a manifest says of one column of a file. Lower and Upper are in Iceberg's binary form.
type Bounds struct {
	ID int32
	// Nulls is negative if it is unknown.
	Nulls        int64
	HasRange     bool
	Lower, Upper []byte
}

type boundedColumn struct {
	*columns.Field
	// typ is Iceberg's, with no length or precision.
	typ   string
	value predicate.Type
}

func (s *Shape) findBoundedColumns() {
	s.bounded, s.boundedByID = map[string]*boundedColumn{}, map[int32]*boundedColumn{}
	for _, f := range s.Columns {
		if f.Kind == columns.Leaf {
			c := &boundedColumn{f, strings.TrimRight(f.Type.Iceberg(), "0123456789()[], "), f.ValueType()}
			s.bounded[f.Name], s.boundedByID[f.ID] = c, c
			if c.typ == "decimal" {
				s.widest = append(s.widest, c.widestBounds())
			}
		}
	}
}

// widestBounds returns those of a decimal's type, since polars takes a missing one for zero.
func (c *boundedColumn) widestBounds() Bounds {
	digits, _ := c.Type.Decimal()
	most, _ := new(big.Int).SetString(strings.Repeat("9", int(digits)), 10)
	bound := func(n *big.Int) []byte { return c.appendBinary(nil, string(predicate.AppendBig(nil, n)), false) }
	return Bounds{ID: c.ID, Nulls: -1, HasRange: true, Lower: bound(new(big.Int).Neg(most)), Upper: bound(most)}
}

// AppendBounds appends those that a file's record, its keys and its window give.
func (s *Shape) AppendBounds(to []Bounds, cell Cell, file *tampv1.File) []Bounds {
	add := func(b predicate.Bounds) bool {
		if c := s.bounded[b.Column]; c != nil && !slices.ContainsFunc(to, func(had Bounds) bool { return had.ID == c.ID }) {
			to = append(to, c.convert(b))
		}
		return true
	}
	predicate.EachBounds(string(file.GetBounds()))(add)
	predicate.KeyBounds(s.keyLayout, string(file.GetMinKey()), string(file.GetMaxKey()), func(i int, b predicate.Bounds) {
		if c := s.bounded[s.SortBy[i]]; c != nil {
			b.Column, b.Type = c.Name, c.value
			add(b)
		}
	})
	if s.window != nil && !slices.ContainsFunc(to, func(had Bounds) bool { return had.ID == s.window.ID }) {
		predicate.EachBounds(string(s.Extent(cell.Partition, cell.Partition, cell.Window, cell.Last())))(add)
	}
	for _, widest := range s.widest {
		if i := slices.IndexFunc(to, func(had Bounds) bool { return had.ID == widest.ID }); i < 0 {
			to = append(to, widest)
		} else if !to[i].HasRange {
			to[i].HasRange, to[i].Lower, to[i].Upper = true, widest.Lower, widest.Upper
		}
	}
	return to
}

func (c *boundedColumn) convert(b predicate.Bounds) Bounds {
	out := Bounds{ID: c.ID, Nulls: int64(b.Nulls)}
	switch {
	// Engines disagree on the order of NaNs and of UUIDs.
	case !b.HasValues, b.HasNaN, b.Type != c.value, c.typ == "uuid":
		return out
	case c.typ == "fixed" && int(c.Type.Length) > predicate.MaxBoundBytes:
		return out
	case c.typ == "string" && (!utf8.ValidString(b.Least) || !utf8.ValidString(b.Most)):
		return out
	case b.MostIsCut:
		if b.Most = c.above(b.Most); b.Most == "" {
			return out
		}
	}
	both := c.appendBinary(make([]byte, 0, max(16, len(b.Least)+len(b.Most))), b.Least, true)
	out.HasRange, out.Lower, out.Upper = true, both, c.appendBinary(both[len(both):], b.Most, false)
	return out
}

// above returns a value that follows all which start with a prefix, or "".
func (c *boundedColumn) above(prefix string) string {
	for prefix != "" {
		last, size := rune(prefix[len(prefix)-1]), 1
		if c.typ == "string" {
			last, size = utf8.DecodeLastRuneInString(prefix)
		}
		prefix = prefix[:len(prefix)-size]
		if c.typ != "string" && last < math.MaxUint8 {
			return prefix + string([]byte{byte(last + 1)})
		} else if c.typ == "string" && utf8.ValidRune(last+1) {
			return prefix + string(last+1)
		}
	}
	return ""
}

// appendBinary takes a value in the form of package predicate, which has only one zero.
func (c *boundedColumn) appendBinary(to []byte, value string, lower bool) []byte {
	switch c.value.Kind {
	case predicate.Bytes:
		return append(to, value...)
	case predicate.Float:
		f := predicate.FloatOf(value)
		if f == 0 && lower {
			f = math.Copysign(0, -1)
		}
		if c.typ == "float" {
			// pyiceberg rounds a literal to 32 bits for rows but not for bounds, so these take in all that round to them.
			outwards := float32(math.Inf(1))
			if lower {
				outwards = -outwards
			}
			return binary.LittleEndian.AppendUint32(to, math.Float32bits(math.Nextafter32(float32(f), outwards)))
		}
		return binary.LittleEndian.AppendUint64(to, math.Float64bits(f))
	default:
	}
	var space [40]byte
	wide := predicate.AppendTwosComplement(space[:0], value)
	if c.typ == "decimal" {
		// The specification asks for the fewest bytes, but polars then loses the sign.
		for pad := 16 - len(wide); pad > 0 && wide[0] >= 0x80; pad-- {
			to = append(to, 0xff)
		}
		return append(to, wide...)
	}
	n := int64(int8(wide[0]))
	for _, b := range wide[1:] {
		n = n<<8 | int64(b)
	}
	switch c.typ {
	case "boolean":
		return append(to, byte(n))
	case "int", "date":
		return binary.LittleEndian.AppendUint32(to, uint32(n))
	}
	return binary.LittleEndian.AppendUint64(to, uint64(n))
}

// valueOf undoes appendBinary.
func (c *boundedColumn) valueOf(bound []byte) string {
	switch {
	case c.value.Kind == predicate.Bytes:
		return string(bound)
	case c.value.Kind == predicate.Float && len(bound) == 4:
		return string(predicate.AppendFloat(nil, float64(math.Float32frombits(binary.LittleEndian.Uint32(bound)))))
	case c.value.Kind == predicate.Float && len(bound) == 8:
		return string(predicate.AppendFloat(nil, math.Float64frombits(binary.LittleEndian.Uint64(bound))))
	case c.typ != "decimal":
		bound = slices.Clone(bound)
		slices.Reverse(bound)
	}
	return string(predicate.AppendWide(nil, bound))
}

// Pack returns bounds as a file's record has them.
func (s *Shape) Pack(all []Bounds, rows int64) (packed []byte) {
	for _, b := range all {
		if c := s.boundedByID[b.ID]; c != nil && (b.HasRange || b.Nulls == rows) {
			packed = predicate.Bounds{
				Column: c.Name, Type: c.value, Nulls: min(uint64(b.Nulls), uint64(rows)), HasValues: b.HasRange, Least: c.valueOf(b.Lower), Most: c.valueOf(b.Upper),
			}.Append(packed)
		}
	}
	return packed
}
