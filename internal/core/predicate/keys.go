package predicate

import (
	"math"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Layout says how a key holds a sort column. format/parquet/README.md gives the encodings. The letters are stored.
type Layout = byte

// A key has a byte that says whether the value is null, and then one of these.
const (
	BooleanKey  Layout = 'b'
	SignedKey   Layout = 'i'
	UnsignedKey Layout = 'u'
	FloatKey    Layout = 'f'
	WideKey     Layout = 'w'
	TextKey     Layout = 't'
	// UnknownKey is for a column whose type is not declared.
	UnknownKey Layout = '?'
)

const (
	keyNull      = "\x01"
	wideKeyBytes = 32
)

// keysMayPass goes by a sort column's range, which the keys give if every row has the same values in the columns before it.
func (f *File) keysMayPass(test *tampv1.Condition) bool {
	layouts, minKey, maxKey := test.GetKeyLayout(), f.MinKey, f.MaxKey
	for i := range len(layouts) {
		first, last := firstOfKey(minKey, layouts[i]), firstOfKey(maxKey, layouts[i])
		switch {
		case first == "" || last == "":
			return true
		case i == len(layouts)-1:
			return rangeMayPass(test, layouts[i], first, last)
		case first != last:
			return true
		}
		minKey, maxKey = minKey[len(first):], maxKey[len(last):]
	}
	return true
}

func rangeMayPass(test *tampv1.Condition, layout Layout, first, last string) bool {
	if first == keyNull || last == keyNull && test.GetNull() {
		return test.GetNull()
	}
	if layout == FloatKey && (last == keyNull || math.IsNaN(FloatOf(last[1:]))) {
		return true
	}
	var leastSpace, mostSpace [64]byte
	least := appendFromKey(leastSpace[:0], layout, first[1:])
	if last == keyNull {
		below := edgesUpTo(test, least)
		return below%2 == 1 || below < len(test.GetEdges())
	}
	return anyPasses(test, least, appendFromKey(mostSpace[:0], layout, last[1:]))
}

// firstOfKey returns a key's first column, or "" if it cannot be read.
func firstOfKey(key string, layout Layout) string {
	if strings.HasPrefix(key, keyNull) {
		return keyNull
	}
	if key == "" || key[0] != 0 {
		return ""
	}
	size := math.MaxInt
	switch layout {
	case BooleanKey:
		size = 2
	case SignedKey, UnsignedKey, FloatKey:
		size = 9
	case WideKey:
		size = 1 + wideKeyBytes
	case TextKey:
		if end := strings.Index(key[1:], "\x00\x00"); end >= 0 {
			size = end + 3
		}
	}
	if size > len(key) {
		return ""
	}
	return key[:size]
}

func appendFromKey(to []byte, layout Layout, held string) []byte {
	switch layout {
	case BooleanKey:
		return AppendUint(to, uint64(held[0]))
	case SignedKey:
		return AppendInt(to, int64(firstEight(held)^signBit))
	case UnsignedKey:
		return AppendUint(to, firstEight(held))
	case WideKey:
		var wide [wideKeyBytes]byte
		copy(wide[:], held)
		wide[0] ^= 0x80
		return AppendWide(to, wide[:])
	case TextKey:
		held = strings.ReplaceAll(held[:len(held)-2], "\x00\xff", "\x00")
	}
	return append(to, held...)
}
