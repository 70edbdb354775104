package column

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/parquet-go/bitpack/unsafecast"
)

// dictionary numbers the distinct values of one output chunk, in the order in which they come.
type dictionary struct {
	// keys has each number, or each text's hash.
	keys []uint64
	// slots is a hash table with linear probing. Each holds a code plus 1, or 0.
	slots []int32
	// data has the texts in the plain encoding, and spans where each one's own bytes are.
	data  []byte
	spans [][2]uint32
	// Of the first examined texts, ascents has the first and each that is below the one before it.
	examined int
	ascents  []int32
}

const (
	leastSlots = 1 << 8
	// A key that is not in its first slot costs several times as much, so the table is kept this sparse.
	slotsPerKey = 4
)

// reset empties the dictionary, and makes room for about that many keys.
func (d *dictionary) reset(keys int) {
	d.keys, d.data, d.spans = d.keys[:0], d.data[:0], d.spans[:0]
	d.examined, d.ascents = 0, d.ascents[:0]
	clear(Resize(&d.slots, 1<<bits.Len(uint(max(keys*slotsPerKey, leastSlots)-1))))
}

func (d *dictionary) shift() uint { return uint(bits.LeadingZeros64(uint64(len(d.slots)))+1) & 63 }

// slotOf keeps integers that differ only in their last bits, such as close times, in one line of the cache.
func slotOf(key uint64, shift uint) int {
	return int((key>>4^key>>36)*0x9e3779b97f4a7c15>>(shift&63) ^ key&15)
}

// add gives a key the next code, at a slot that is empty.
func (d *dictionary) add(key uint64, slot int) int32 {
	d.keys = append(d.keys, key)
	d.slots[slot] = int32(len(d.keys))
	if len(d.keys)*slotsPerKey > len(d.slots) {
		clear(Resize(&d.slots, 2*len(d.slots)))
		shift, mask := d.shift(), len(d.slots)-1
		for code, key := range d.keys {
			slot := slotOf(key, shift)
			for d.slots[slot] != 0 {
				slot = (slot + 1) & mask
			}
			d.slots[slot] = int32(code + 1)
		}
	}
	return int32(len(d.keys) - 1)
}

// encodeNumbers sets codes to those of numbers. A large table is in no fast cache, and a mispredicted branch would
// make each miss wait for the one before. So it first tries each number's first slot with no branch at all.
func (d *dictionary) encodeNumbers(codes []int32, numbers []uint64) {
	var missed [256]uint8
	for len(numbers) > 0 {
		block := numbers[:min(len(numbers), len(missed))]
		codes, numbers = codes[:len(numbers)], numbers[len(block):]
		if first := d.encodeNumber(block[0]); isConstant(block) {
			Fill(codes[:len(block)], first)
		} else {
			for _, i := range missed[:d.guess(codes, block, &missed)] {
				codes[i] = d.encodeNumber(block[i])
			}
		}
		codes = codes[len(block):]
	}
}

// isConstant reports whether all of some numbers, of which there is at least one, are the same. It is quick either way.
func isConstant[T uint64 | int32](numbers []T) bool {
	last := len(numbers) - 1
	return numbers[0] == numbers[last] && bytes.Equal(unsafecast.Slice[byte](numbers[1:]), unsafecast.Slice[byte](numbers[:last]))
}

// guess sets each code to what the number's first slot holds, and returns how many of those are wrong.
func (d *dictionary) guess(codes []int32, numbers []uint64, missed *[256]uint8) (wrong int) {
	slots, keys, shift := d.slots, d.keys, d.shift()
	codes = codes[:len(numbers)]
	for i, number := range numbers {
		code := slots[slotOf(number, shift)] - 1
		codes[i] = code - code>>31 // An empty slot gives 0.
	}
	for i, code := range codes {
		missed[uint8(wrong)] = uint8(i)
		wrong += One(keys[code] != numbers[i])
	}
	return wrong
}

func (d *dictionary) encodeNumber(number uint64) int32 {
	slot := slotOf(number, d.shift())
	for ; d.slots[slot] != 0; slot = (slot + 1) & (len(d.slots) - 1) {
		if code := d.slots[slot] - 1; d.keys[code] == number {
			return code
		}
	}
	return d.add(number, slot)
}

func (d *dictionary) text(code int) []byte { return d.data[d.spans[code][0]:d.spans[code][1]] }

// encodeText returns a text's code. withLength is set unless the column's values have a fixed length.
func (d *dictionary) encodeText(text *Text, withLength bool) int32 {
	slot := slotOf(text.Hash, d.shift())
	for ; d.slots[slot] != 0; slot = (slot + 1) & (len(d.slots) - 1) {
		code := d.slots[slot] - 1
		if d.keys[code] == text.Hash && bytes.Equal(d.text(int(code)), text.Data) {
			return code
		}
	}
	if withLength {
		d.data = binary.LittleEndian.AppendUint32(d.data, uint32(len(text.Data)))
	}
	d.spans = append(d.spans, [2]uint32{uint32(len(d.data)), uint32(len(d.data) + len(text.Data))})
	d.data = append(d.data, text.Data...)
	return d.add(text.Hash, slot)
}
