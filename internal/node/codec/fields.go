package codec

import (
	"encoding/binary"
	"io"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// A tag is a field's number, shifted left by three bits, and one of these.
const (
	varint    = 0
	fixed64   = 1
	delimited = 2
	fixed32   = 5
)

// A scanner reads an encoded message field by field.
type scanner struct {
	message []byte
	err     error

	// The current field: its tag, its value if that is a number, and its offsets in the message.
	tag, number       uint64
	start, value, end int
}

// next reports whether there is another field, and reads it.
func (s *scanner) next() bool {
	b, start := s.message, s.end
	if start >= len(b) || s.err != nil {
		return false
	}
	tag, end := varintAt(b, start)
	switch {
	case end < 0:
	case tag&7 == delimited:
		size, value := varintAt(b, end)
		end = -1
		if value >= 0 && size <= uint64(len(b)-value) {
			s.value, end = value, value+int(size)
		}
	case tag&7 == varint:
		s.number, end = varintAt(b, end)
	case tag&7 == fixed64 && len(b) >= end+8:
		s.number, end = binary.LittleEndian.Uint64(b[end:]), end+8
	case tag&7 == fixed32 && len(b) >= end+4:
		s.number, end = uint64(binary.LittleEndian.Uint32(b[end:])), end+4
	default:
		end = -1
		if _, _, size := protowire.ConsumeField(b[start:]); size >= 0 {
			end = start + size
		}
	}
	if end < 0 {
		s.err = io.ErrUnexpectedEOF
		return false
	}
	s.tag, s.start, s.end = tag, start, end
	return true
}

// field returns all of the current field's encoding.
func (s *scanner) field() []byte { return s.message[s.start:s.end] }

// bytes returns the current field's value. Appending to it changes no neighbour.
func (s *scanner) bytes() []byte { return s.message[s.value:s.end:s.end] }

// text returns the current field's bytes as a string, without copying them. Only keys and blobs can be changed
// afterwards, and no field overlaps another.
func (s *scanner) text() string { return unsafe.String(unsafe.SliceData(s.bytes()), s.end-s.value) } //nolint:gosec // See above.

// varintAt returns the number that starts at an offset, and the offset after it, which is -1 if there is none.
func varintAt(b []byte, at int) (v uint64, next int) {
	if at < len(b) && b[at] < 0x80 {
		return uint64(b[at]), at + 1
	}
	for shift := 0; at < len(b) && (shift < 63 || b[at] < 2); shift += 7 {
		c := b[at]
		at++
		v |= uint64(c&0x7f) << (shift & 63)
		if c < 0x80 {
			return v, at
		}
	}
	return 0, -1
}

// count returns how many fields of a message have a tag.
func count(b []byte, tag uint64) (n int) {
	for s := (scanner{message: b}); s.next(); {
		if s.tag == tag {
			n++
		}
	}
	return n
}

func made[T any](field **T) *T {
	if *field == nil {
		*field = new(T)
	}
	return *field
}
