package columns

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Type is how a leaf is stored. INT64/TIMESTAMP(MICROS,UTC) has the physical type INT64, the logical type TIMESTAMP,
// and two arguments.
type Type struct {
	Physical string
	// Length is that of FIXED.
	Length             int32
	Logical, Arguments string
}

var untypedLeaf = Type{Physical: "INT32", Logical: "NULL"}

func (t Type) String() string {
	text := t.Physical
	if t.Length > 0 {
		text += "(" + strconv.Itoa(int(t.Length)) + ")"
	}
	if t.Logical != "" {
		text += "/" + t.Logical
	}
	if t.Arguments != "" {
		text += "(" + t.Arguments + ")"
	}
	return text
}

// IsInteger reports whether the physical type is INT32 or INT64, whatever it stands for.
func (t Type) IsInteger() bool { return t.Physical == "INT32" || t.Physical == "INT64" }

// Integer returns 0 bits for any type but a plain integer.
func (t Type) Integer() (bits int, signed bool) {
	name := t.Logical
	if name == "" {
		name = t.Physical
	}
	name, unsigned := strings.CutPrefix(name, "U")
	if digits, ok := strings.CutPrefix(name, "INT"); ok && t.IsInteger() {
		bits, _ = strconv.Atoi(digits)
	}
	return bits, !unsigned
}

func integerType(bits int, signed bool) Type {
	t := Type{Physical: "INT" + strconv.Itoa(max(bits, 32))}
	if !signed {
		t.Logical = "UINT" + strconv.Itoa(bits)
	} else if bits < 32 {
		t.Logical = "INT" + strconv.Itoa(bits)
	}
	return t
}

// FloatBits returns 0 for a type that is no float.
func (t Type) FloatBits() int {
	switch {
	case t.Logical == "FLOAT16":
		return 16
	case t.Physical == "FLOAT":
		return 32
	case t.Physical == "DOUBLE":
		return 64
	}
	return 0
}

// Decimal returns a precision of 0 for a type that is no decimal.
func (t Type) Decimal() (precision, scale int32) {
	if t.Logical != "DECIMAL" {
		return 0, 0
	}
	first, second, _ := strings.Cut(t.Arguments, ",")
	p, _ := strconv.ParseInt(first, 10, 32)
	s, _ := strconv.ParseInt(second, 10, 32)
	return int32(p), int32(s)
}

// holdsItsDigits is false for a decimal whose scale is not within its precision, or whose precision is more than its storage has.
func (t Type) holdsItsDigits() bool {
	precision, scale := t.Decimal()
	stored := decimalType(precision, scale, t)
	return precision <= 0 || 0 <= scale && scale <= precision && stored.Physical == t.Physical && stored.Length == t.Length
}

// decimalType stores a decimal as like does, if that can hold it, and otherwise in the next larger way.
func decimalType(precision, scale int32, like Type) Type {
	t := Type{Physical: like.Physical, Logical: "DECIMAL", Arguments: fmt.Sprintf("%d,%d", precision, scale)}
	switch {
	case like.Physical == "BYTE_ARRAY", like.Physical == "INT32" && precision <= 9:
	case like.IsInteger() && precision <= 18:
		t.Physical = "INT64"
	default:
		t.Physical, t.Length = "FIXED", max(like.Length, int32(math.Ceil((float64(precision)*math.Log2(10)+1)/8)))
	}
	return t
}

// Clock returns the unit of a time, a timestamp or a duration, and any zone.
func (t Type) Clock() (unit, zone string) {
	unit, zone, _ = strings.Cut(t.Arguments, ",")
	return unit, zone
}

// Ordered reports whether Parquet defines an order of the values that is of use for sorting.
func (t Type) Ordered() bool {
	switch t.Logical {
	case "FLOAT16", "NULL", "GEOMETRY", "GEOGRAPHY", "INTERVAL":
		return false
	}
	return t.Physical != "INT96"
}

// isLongDecimal reports whether it has more digits than 128 bits hold. DuckDB reads such a one as a float, and polars wrongly.
func (t Type) isLongDecimal() bool {
	precision, _ := t.Decimal()
	return precision > 38
}

// widerNumber returns the narrowest type that holds two integers, two floats, or two decimals of one scale.
func widerNumber(table, file Type) (_ Type, ok bool) {
	bits, signed := table.Integer()
	otherBits, otherSigned := file.Integer()
	precision, scale := table.Decimal()
	otherPrecision, otherScale := file.Decimal()
	switch {
	case bits > 0 && otherBits > 0:
		if signed && !otherSigned {
			otherBits *= 2
		} else if otherSigned && !signed {
			bits *= 2
		}
		return integerType(max(bits, otherBits), signed || otherSigned), max(bits, otherBits) <= 64
	case table.FloatBits() > 0 && file.FloatBits() > table.FloatBits():
		return file, true
	case precision > 0 && otherPrecision > precision && scale == otherScale:
		return decimalType(otherPrecision, scale, table), table.isLongDecimal() == file.isLongDecimal()
	}
	return table, table.FloatBits() > 0 && file.FloatBits() > 0 || precision > 0 && otherPrecision > 0 && scale == otherScale
}

// sameKeys reports whether two types that widerNumber joins give each value the same key.
func sameKeys(a, b Type) bool {
	_, signed := a.Integer()
	_, otherSigned := b.Integer()
	return signed == otherSigned && a.IsInteger() == b.IsInteger()
}
