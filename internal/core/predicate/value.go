// Package predicate decides which rows a predicate chooses, and which files cannot have one.
//
// [Parse] makes a predicate of text. [Bind] checks it against a table's columns, and gives a condition that needs no
// schema. [MayMatch] judges a file by its record, and [Passes] and [Mark] judge rows. All of them compare values in
// one form, which sorts as bytes, and stays the same when a column's type is widened.
package predicate

import (
	"encoding/binary"
	"math"
	"math/big"
	"math/bits"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Kind is what a column's values are, whatever their width. The numbers are stored.
type Kind byte

// Text and bytes are their own form, a float has that of [AppendFloat], and the others that of [AppendInt].
const (
	Boolean Kind = iota + 1
	// Exact is an integer or a decimal.
	Exact
	Float
	Bytes
	// Date counts days.
	Date
	TimeOfDay
	Timestamp
	Duration
)

// Values of one Type can be compared. The zero Type is that of a column that has no order.
type Type struct {
	Kind Kind
	// Scale is the number of digits after the point, of a decimal or of a time in seconds.
	Scale byte
}

// TypeOf returns that of the column that a condition tests.
func TypeOf(test *tampv1.Condition) Type { return Type{Kind(test.GetKind()), byte(test.GetScale())} }

// An integer's first byte is zeroTag plus the number of bytes that follow, or for a negative one zeroTag-1 less that
// number. They are its two's complement, highest first, without the leading bytes that are all sign.
const (
	zeroTag         = 0x80
	maxIntegerBytes = 33
)

// AppendInt appends the form of an integer.
func AppendInt(to []byte, n int64) []byte {
	if n >= 0 {
		return AppendUint(to, uint64(n))
	}
	size := (bits.Len64(uint64(^n)) + 7) / 8
	return appendLow(append(to, byte(zeroTag-1-size)), uint64(n), size)
}

// AppendUint is [AppendInt] for an unsigned integer.
func AppendUint(to []byte, n uint64) []byte {
	size := (bits.Len64(n) + 7) / 8
	return appendLow(append(to, byte(zeroTag+size)), n, size)
}

func appendLow(to []byte, n uint64, size int) []byte {
	var whole [8]byte
	binary.BigEndian.PutUint64(whole[:], n)
	return append(to, whole[8-size:]...)
}

// AppendWide is [AppendInt] for a two's complement integer of any width, highest byte first.
func AppendWide(to, n []byte) []byte {
	var sign byte
	if len(n) > 0 && n[0] >= 0x80 {
		sign = 0xff
	}
	for len(n) > 0 && n[0] == sign {
		n = n[1:]
	}
	n = n[:min(len(n), maxIntegerBytes)] // No decimal is this long, so it need only sort beyond them all.
	return append(append(to, byte(zeroTag+len(n))^sign), n...)
}

// AppendBig is [AppendInt] for an integer of any size.
func AppendBig(to []byte, n *big.Int) []byte {
	wide := make([]byte, n.BitLen()/8+1)
	if n.Sign() < 0 {
		n = new(big.Int).Add(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(wide))))
	}
	return AppendWide(to, n.FillBytes(wide))
}

// IntegerOf undoes [AppendInt].
func IntegerOf(value string) *big.Int {
	n := new(big.Int)
	if value == "" {
		return n
	}
	if n.SetBytes([]byte(value[1:])); value[0] < zeroTag {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(value[1:]))))
	}
	return n
}

const signBit = 1 << 63

// AppendFloat appends the form of a float. The two zeros are equal, as are all NaNs, which come last.
func AppendFloat(to []byte, f float64) []byte {
	rank := math.Float64bits(f) | signBit
	if math.IsNaN(f) {
		rank = math.MaxUint64
	} else if f < 0 {
		rank = ^rank
	}
	return binary.BigEndian.AppendUint64(to, rank)
}

// FloatOf undoes [AppendFloat].
func FloatOf(value string) float64 {
	rank := firstEight(value)
	if rank < signBit {
		return math.Float64frombits(^rank)
	}
	return math.Float64frombits(rank ^ signBit)
}

func firstEight(s string) uint64 {
	var eight [8]byte
	copy(eight[:], s)
	return binary.BigEndian.Uint64(eight[:])
}
