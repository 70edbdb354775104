package column

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// In a sparse column most rows have only the definition level 0. These methods pass the other rows and their places, and handle
// the rest as bytes of zeros, so that the cost follows the values. The leaf must be nullable, and not in a list.

// A page of such a column may have this many times the usual items.
const sparsePages = 4

// leadingZeros counts those of some levels, of which none is above most.
func leadingZeros(levels []byte, most byte) (n int) {
	if most == 1 {
		return int(min(uint(bytes.IndexByte(levels, 1)), uint(len(levels))))
	}
	for ; n+8 <= len(levels); n += 8 {
		if word := binary.LittleEndian.Uint64(levels[n:]); word != 0 {
			return n + bits.TrailingZeros64(word)/8
		}
	}
	for n < len(levels) && levels[n] == 0 {
		n++
	}
	return n
}

// appendSparseLevels encodes levels as repeats alone, since packing the eight around each value would be slower and larger.
func appendSparseLevels(to, levels []byte, most byte) []byte {
	for len(levels) > 0 {
		run := leadingZeros(levels, most)
		for run < len(levels) && levels[run] == levels[0] {
			run++
		}
		to, levels = append(binary.AppendUvarint(to, uint64(run)<<1), levels[0]), levels[run:]
	}
	return to
}

// ReadPresent passes over some rows, and appends to v those whose level is not 0. For each it appends to *places its number
// among the rows, plus first.
func (r *Reader) ReadPresent(v *Vector, places *[]uint16, first, rows int) error {
	for rows > 0 {
		more, err := r.fill()
		if err != nil {
			return err
		}
		if !more {
			return errFewerRows
		}
		levels, start := r.definitions[r.read:min(r.read+rows, r.items)], len(v.Definitions)
		for i := 0; i < len(levels); i++ {
			if i += leadingZeros(levels[i:], r.leaf.MaxDefinition); i < len(levels) {
				v.Definitions, *places = append(v.Definitions, levels[i]), append(*places, uint16(first+i))
			}
		}
		if err := r.readValues(v, v.Definitions[start:], len(v.Definitions)-start); err != nil {
			return err
		}
		r.read, first, rows = r.read+len(levels), first+len(levels), rows-len(levels)
	}
	return nil
}

// WriteAmongNulls adds some rows, of which v has those at the rising places. The others have the level 0.
func (w *Writer) WriteAmongNulls(v *Vector, places []uint16, rows int) error {
	start := len(w.definitions)
	w.plan.isSparse = true
	w.add(*v)
	Extend(&w.definitions, rows-v.Len())
	levels := w.definitions[start:]
	clear(levels)
	for i, place := range places {
		levels[place] = v.Definitions[i]
	}
	w.items += rows - v.Len()
	if values := len(w.numbers) + len(w.codes); w.items >= sparsePages*pageItems || values >= w.usualItems() || len(w.data) >= pageBytes || w.dictionaryIsFull() {
		return w.endPage()
	}
	return nil
}
