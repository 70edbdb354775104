package column

import (
	"bytes"
	"encoding/binary"
	"math/bits"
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
}

const (
	firstSlots = 1 << 8
	// Each collision is a mispredicted branch, so the table is kept this sparse.
	slotsPerKey = 8
)

func (d *dictionary) reset() {
	d.keys, d.data, d.spans = d.keys[:0], d.data[:0], d.spans[:0]
	clear(Resize(&d.slots, firstSlots))
}

func (d *dictionary) shift() uint { return uint(bits.LeadingZeros64(uint64(len(d.slots)))+1) & 63 }

func slotOf(key uint64, shift uint) int {
	return int((key ^ key>>32) * 0x9e3779b97f4a7c15 >> (shift & 63))
}

// add gives a key the next code, at a slot that is empty.
func (d *dictionary) add(key uint64, slot int) int32 {
	d.keys = append(d.keys, key)
	d.slots[slot] = int32(len(d.keys))
	if len(d.keys)*slotsPerKey > len(d.slots) {
		clear(Resize(&d.slots, 4*len(d.slots)))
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

// encodeNumbers sets codes to those of numbers.
func (d *dictionary) encodeNumbers(codes []int32, numbers []uint64) {
	for i := 0; i < len(numbers); i++ {
		i += d.encodeKnown(codes[i:], numbers[i:])
		if i == len(numbers) {
			return
		}
		slot := slotOf(numbers[i], d.shift())
		for d.slots[slot] != 0 {
			slot = (slot + 1) & (len(d.slots) - 1)
		}
		codes[i] = d.add(numbers[i], slot)
	}
}

// encodeKnown stops at the first number that is new, and returns its place. It makes no call, so its state stays in registers.
func (d *dictionary) encodeKnown(codes []int32, numbers []uint64) int {
	slots, keys, shift := d.slots, d.keys, d.shift()
	codes = codes[:len(numbers)]
	for i, number := range numbers {
		for slot := slotOf(number, shift); ; slot = (slot + 1) & (len(slots) - 1) {
			code := slots[slot] - 1
			if uint(code) >= uint(len(keys)) {
				return i
			}
			if keys[code] == number {
				codes[i] = code
				break
			}
		}
	}
	return len(numbers)
}

// encodeText returns a text's code. withLength is set unless the column's values have a fixed length.
func (d *dictionary) encodeText(text *Text, withLength bool) int32 {
	slot := slotOf(text.Hash, d.shift())
	for ; d.slots[slot] != 0; slot = (slot + 1) & (len(d.slots) - 1) {
		code := d.slots[slot] - 1
		if span := d.spans[code]; d.keys[code] == text.Hash && bytes.Equal(d.data[span[0]:span[1]], text.Data) {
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
