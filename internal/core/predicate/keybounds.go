package predicate

import "math"

// KeyBounds visits the bounds, without a name or a type, of each sort column for which a file's keys give them. It stops
// at one that has a null or a NaN, since keys do not say how many.
func KeyBounds(layouts, minKey, maxKey string, visit func(column int, b Bounds)) {
	for i := range len(layouts) {
		first, last := firstOfKey(minKey, layouts[i]), firstOfKey(maxKey, layouts[i])
		if len(first) <= len(keyNull) || len(last) <= len(keyNull) || layouts[i] == FloatKey && math.IsNaN(FloatOf(last[1:])) {
			return
		}
		var space [64]byte
		least := string(appendFromKey(space[:0], layouts[i], first[1:]))
		most := string(appendFromKey(space[:0], layouts[i], last[1:]))
		if visit(i, Bounds{HasValues: true, Least: cut(least), Most: cut(most), MostIsCut: len(most) > MaxBoundBytes}); first != last {
			return
		}
		minKey, maxKey = minKey[len(first):], maxKey[len(last):]
	}
}

// AppendTwosComplement undoes [AppendWide], in the fewest bytes.
func AppendTwosComplement(to []byte, value string) []byte {
	if value == "" {
		return append(to, 0)
	}
	if negative := value[0] < zeroTag; len(value) == 1 || negative != (value[1] >= 0x80) {
		to = append(to, flagIf(negative, 0xff))
	}
	return append(to, value[1:]...)
}
