package parquet

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

// An adapter turns the items of a file's leaf into those of a leaf of a schema that has admitted the file. There a part
// may be nullable or laid out in another way, the type may be another, or the leaf may be new.
type adapter struct {
	leaf *node
	// source is the file's same leaf if hasValues. Otherwise it is any leaf under the nearest group that the file has,
	// and tells where that group is null or repeats. It is nil if the file lacks the whole column.
	source               *node
	hasValues, unchanged bool
	// definitions has the leaf's level for each of the source's.
	definitions []byte
	// nullKeys has the source's levels at which the key of a map is null. Older writers declare keys as optional.
	nullKeys []byte
	// Items that repeat deeper than this are of lists that the leaf is not in.
	maxRepetition byte
	// convert is nil if a vector holds the values of both leaves alike. changesBits is set if they then hash otherwise.
	convert     converter
	changesBits bool
	unadapted   column.Vector
}

// A converter appends one value, and reports whether the leaf holds it exactly.
type converter func(to, from *column.Vector, item int) bool

func newAdapter(file *schema, leaf *node) *adapter {
	a := &adapter{leaf: leaf}
	var wider, own []*part
	for p := leaf.part; p != nil; p = p.parent {
		wider = append(wider, p)
	}
	slices.Reverse(wider)
	var nearest *part
	for _, p := range wider {
		match := file.parts[partKey{nearest, p.name}]
		if match == nil || match.untyped() && match != p {
			break
		}
		own, nearest = append(own, match), match
	}
	if nearest == nil {
		return a
	}
	a.source, a.hasValues, a.maxRepetition = nearest.node.firstLeaf(), len(own) == len(wider), nearest.repetition
	a.definitions = make([]byte, a.source.maxDefinition+1)
	for i, p := range own {
		column.Fill(a.definitions[p.defined:], wider[i].defined)
		column.Fill(a.definitions[p.filled:], wider[i].filled)
		if p.nullable && !wider[i].nullable && p.isKey() {
			a.nullKeys = append(a.nullKeys, p.defined-1)
		}
	}
	if a.hasValues && a.source != leaf {
		a.convert, a.changesBits = newConverter(a.source, leaf)
	}
	// Other parts than keys only ever become nullable, so if the deepest levels agree, all do.
	a.unchanged = a.hasValues && a.convert == nil && a.nullKeys == nil && a.source.maxDefinition == leaf.maxDefinition
	return a
}

func (a *adapter) appendAbsent(v *column.Vector, rows int) {
	clear(column.Extend(&v.Definitions, rows*column.One(a.leaf.maxDefinition > 0)))
	clear(column.Extend(&v.Repetitions, rows*column.One(a.leaf.maxRepetition > 0)))
	v.AppendNulls(&a.leaf.stored, rows)
}

func (a *adapter) appendAdapted(v *column.Vector) error {
	from := &a.unadapted
	for i := range from.Len() {
		definition, repetition := levelAt(from.Definitions, i), levelAt(from.Repetitions, i)
		if repetition > a.maxRepetition {
			continue
		}
		if slices.Contains(a.nullKeys, definition) {
			return unfit("column %q has a null for the key of a map, which Parquet does not allow", a.leaf.part.path())
		}
		if a.leaf.maxDefinition > 0 {
			v.Definitions = append(v.Definitions, a.definitions[definition])
		}
		if a.leaf.maxRepetition > 0 {
			v.Repetitions = append(v.Repetitions, repetition)
		}
		switch {
		case !a.hasValues || definition < a.source.maxDefinition:
			v.AppendNulls(&a.leaf.stored, 1)
		case a.convert != nil:
			if !a.convert(v, from, i) {
				return a.inexact()
			}
		case a.leaf.stored.HasTexts():
			v.Texts = append(v.Texts, from.Texts[i])
		default:
			v.Numbers = append(v.Numbers, from.Numbers[i])
		}
	}
	return nil
}

func (a *adapter) inexact() error {
	what := "time"
	if a.leaf.kind.Logical == "DECIMAL" {
		what = "number"
	}
	return unfit("column %q has a %s that %s cannot hold exactly; round its values to that type, or give it a new name",
		a.leaf.part.path(), what, a.leaf.part.field().ArrowName())
}

// newConverter takes two leaves whose types the rules of admission join.
func newConverter(source, leaf *node) (_ converter, changesBits bool) {
	from, to := source.kind, leaf.kind
	switch {
	case to.Physical == "INT96", from != to && (to.Logical == "TIMESTAMP" || to.Logical == "TIME" || to.Logical == "DURATION"):
		convert := timeConverter(source, leaf)
		return convert, convert != nil && (to.Physical != "INT96" || from.Physical != "INT96")
	case from == to:
	case to.Logical == "DECIMAL":
		return decimalConverter(source, leaf), false
	case to.FloatBits() > 0:
		return floatConverter(source, leaf), true
	case from.Logical == "UINT32":
		return func(to, from *column.Vector, item int) bool {
			to.Numbers = append(to.Numbers, uint64(uint32(from.Numbers[item])))
			return true
		}, true
	}
	return nil, false
}

func floatConverter(source, leaf *node) converter {
	return func(to, from *column.Vector, item int) bool {
		var value float64
		if source.stored.HasTexts() {
			value = halfFloat(binary.LittleEndian.Uint16(from.Texts[item].Data))
		} else {
			value = source.stored.Float(from.Numbers[item])
		}
		bits := math.Float64bits(value)
		if leaf.Type.V == footer.Float {
			bits = uint64(int32(math.Float32bits(float32(value))))
		}
		to.Numbers = append(to.Numbers, bits)
		return true
	}
}

// halfFloat is not arrow-go's, which misreads the numbers that are below the least normal one.
func halfFloat(bits uint16) float64 {
	exponent, fraction := int(bits>>10&0x1f), float64(bits&0x3ff)
	value := math.Ldexp(1024+fraction, exponent-25)
	switch {
	case exponent == 0:
		value = math.Ldexp(fraction, -24)
	case exponent == 0x1f && fraction == 0:
		value = math.Inf(1)
	case exponent == 0x1f:
		value = math.NaN()
	}
	return math.Copysign(value, float64(int16(bits)))
}

// decimalConverter fails only at a value that has more digits than its own file's type allows.
func decimalConverter(source, leaf *node) converter {
	width := leaf.stored.Width
	return func(to, from *column.Vector, item int) bool {
		var integer []byte
		if source.stored.HasTexts() {
			integer = from.Texts[item].Data
		} else {
			integer = binary.BigEndian.AppendUint64(nil, from.Numbers[item])
		}
		integer = column.TrimInteger(integer)
		if leaf.stored.HasTexts() {
			to.Texts = append(to.Texts, column.NewText(appendExtended(nil, integer, width)))
		} else {
			to.Numbers = append(to.Numbers, binary.BigEndian.Uint64(appendExtended(nil, integer, 8)))
		}
		return width == 0 || len(integer) <= width
	}
}

const julianDayOf1970 = 2440588

func timeOfInt96(plain []byte) time.Time {
	return time.Unix((int64(binary.LittleEndian.Uint32(plain[8:]))-julianDayOf1970)*secondsPerDay, int64(binary.LittleEndian.Uint64(plain)))
}

// timeConverter returns nil if only the zones differ. An INT96 has no unit, but must fit the one in which it is read.
func timeConverter(source, leaf *node) converter {
	own, unit := source.part.field().Unit().Multiplier(), leaf.part.field().Unit().Multiplier()
	if own == unit && source.Type.V == leaf.Type.V {
		return nil
	}
	ownPerSecond, perSecond := int64(time.Second/own), int64(time.Second/unit)
	return func(to, from *column.Vector, item int) bool {
		var at time.Time
		if source.Type.V == footer.Int96 {
			at = timeOfInt96(from.Texts[item].Data)
		} else {
			count := int64(from.Numbers[item])
			at = time.Unix(count/ownPerSecond, count%ownPerSecond*int64(own))
		}
		seconds, nanos := at.Unix(), int64(at.Nanosecond())
		count := seconds*perSecond + nanos/int64(unit)
		// A count that has wrapped round gives another time.
		exact := time.Unix(count/perSecond, count%perSecond*int64(unit)).Equal(at)
		switch {
		case leaf.Type.V != footer.Int96:
			to.Numbers = append(to.Numbers, uint64(count))
			return exact && (leaf.Type.V == footer.Int64 || count == int64(int32(count)))
		case source.Type.V == footer.Int96:
			to.Texts = append(to.Texts, from.Texts[item])
			return exact
		}
		inDay := (seconds%secondsPerDay + secondsPerDay) % secondsPerDay
		day := (seconds-inDay)/secondsPerDay + julianDayOf1970
		plain := binary.LittleEndian.AppendUint64(nil, uint64(inDay*int64(time.Second)+nanos))
		to.Texts = append(to.Texts, column.NewText(binary.LittleEndian.AppendUint32(plain, uint32(day))))
		return exact && day == int64(int32(day)) && day >= 0
	}
}

// levelAt allows for the levels that a vector leaves out, which are all 0.
func levelAt(levels []byte, i int) byte {
	if len(levels) == 0 {
		return 0
	}
	return levels[i]
}
