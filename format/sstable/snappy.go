package sstable

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/quarrystone/tamp/format/internal/prefix"
)

// A block of small rows repeats itself in two places: around each row's trailer, and where one row ends and the next begins.
// This file writes Snappy that looks for repeats only there, which takes a third of the time of the library's thorough search.
// journal/snappy-by-rows.md has the figures.

const (
	// Places in a block are kept in 16 bits.
	maxBytesByRows = 1<<16 - 1
	rowSlotBits    = 11
	leastCopy      = 4
	// Words are loaded and stored whole, also near the end of a block.
	slack = 16
)

type placeTable [1 << rowSlotBits]uint16

// swap notes a place under a key, and returns the last place that had a key like it.
func (t *placeTable) swap(key uint64, place int) int {
	slot := &t[key*0x9e3779b97f4a7c15>>(64-rowSlotBits)]
	last := int(*slot)
	*slot = uint16(place)
	return last
}

// A rowEncoder's arrays are so large that no place in 16 bits needs a check of its bounds.
type rowEncoder struct {
	// source has a copy of the block after 8 bytes.
	source                             [8 + 1<<16 + slack]byte
	byKeyEnd, byValueStart, byValueEnd placeTable
}

func (e *rowEncoder) before(place int) uint64 { return binary.LittleEndian.Uint64(e.source[uint16(place):]) }
func (e *rowEncoder) after(place int) uint64  { return binary.LittleEndian.Uint64(e.source[8+int(uint16(place)):]) }

// agreement ranks an earlier place by how many bytes it has in common with two words, of which the second lies gap bytes after it.
func (e *rowEncoder) agreement(before, after uint64, other, gap int) int {
	return (bits.LeadingZeros64(before^e.before(other))>>3+bits.TrailingZeros64(after^e.after(other+gap))>>3)<<16 | other
}

// encode returns a block as Snappy. The rows only guide it, so the result is right for any bytes, up to maxBytesByRows of them.
func (e *rowEncoder) encode(to, plain []byte) []byte {
	copy(e.source[8:], plain)
	e.byKeyEnd, e.byValueStart, e.byValueEnd = placeTable{}, placeTable{}, placeTable{}
	to = binary.AppendUvarint(slices.Grow(to[:0], 2*len(plain)+2*slack), uint64(len(plain)))
	source := e.source[8:][:len(plain)]
	// The bytes before done have been written.
	done, lastRow, lastTrailer := 0, 0, 0
	for row := 0; ; {
		header := e.after(row)
		trailer := row + 3 + int(byte(header>>8)) - trailerBytes
		next := trailer + trailerBytes + int(byte(header>>16))
		if header&0x808080 != 0 || trailer < row+3 || next > len(source) {
			break
		}
		before := e.before(row)
		best := max(e.agreement(before, header, lastRow, 0), e.agreement(before, header, e.byValueEnd.swap(before>>32, row), 0))
		if best>>16 >= leastCopy && done <= row {
			to, done = e.appendMatch(to, source, done, row, int(uint16(best)))
		}
		before, value := e.before(trailer), e.after(trailer+trailerBytes)
		best = max(e.agreement(before, value, lastTrailer, trailerBytes),
			e.agreement(before, value, e.byKeyEnd.swap(before>>KEYSHIFT, trailer), trailerBytes),
			e.agreement(before, value, e.byValueStart.swap(value, trailer), trailerBytes))
		if done <= trailer {
			to, done = e.appendMatch(to, source, done, trailer, int(uint16(best)))
		}
		lastRow, lastTrailer, row = row, trailer, next
	}
	return appendLiteral(to, source[done:])
}

const KEYSHIFT = 48

// appendMatch writes the repeat that has a place, and the bytes since done before it. It does nothing if that is too short.
func (e *rowEncoder) appendMatch(to, source []byte, done, place, other int) (_ []byte, end int) {
	back := min(bits.LeadingZeros64(e.before(place)^e.before(other))>>3, place-done, other)
	on := bits.TrailingZeros64(e.after(place)^e.after(other)) >> 3
	if on == 8 {
		if on += bits.TrailingZeros64(e.after(place+8)^e.after(other+8)) >> 3; on == 16 && place+16 < len(source) {
			on += prefix.Shared(source[place+16:], source[other+16:])
		}
	}
	start, distance := place-back, place-other
	end = min(place+on, len(source), start+64)
	length := end - start
	if length < leastCopy || distance <= 0 {
		return to, done
	}
	n, out := len(to), to[:cap(to)]
	if literals := start - done; literals > slack {
		n = len(appendLiteral(to, source[done:start]))
	} else {
		out[n] = byte(literals-1) << 2
		*(*[slack]byte)(out[n+1:]) = [slack]byte(e.source[8+int(uint16(done)):])
		n += literals + min(literals, 1)
	}
	code, size := uint32(distance<<8|(length-1)<<2|2), 3
	if (length+4)>>4|distance>>11 == 0 {
		code, size = uint32(distance&0xff<<8|distance>>8<<5|(length-4)<<2|1), 2
	}
	binary.LittleEndian.PutUint32(out[n:], code)
	return out[:n+size], end
}

func appendLiteral(to, literal []byte) []byte {
	switch last := len(literal) - 1; {
	case last < 0:
	case last < 60:
		to = append(to, byte(last<<2))
	default:
		to = append(to, 61<<2, byte(last), byte(last>>8))
	}
	return append(to, literal...)
}
