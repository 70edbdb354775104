package catalog

import "encoding/binary"

// Runs and garbage are kept as packed records in strings. They hold no pointers for Go's collector
// to follow, they are immutable, so that readers share them, and they are their own snapshot form.

func appendString[T string | []byte](b []byte, s T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// A reader takes values off the front of a packed string. Past the end it gives zeros, and sets short.
type reader struct {
	rest  string
	short bool
}

func (r *reader) uvarint() uint64 {
	var v uint64
	for i := 0; i < len(r.rest) && i < binary.MaxVarintLen64; i++ {
		b := r.rest[i]
		v |= uint64(b&0x7f) << (7 * uint(i))
		if b < 0x80 {
			r.rest = r.rest[i+1:]
			return v
		}
	}
	r.rest, r.short = "", true
	return 0
}

func (r *reader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

func (r *reader) take(n uint64) string {
	if n > uint64(len(r.rest)) {
		r.rest, r.short = "", true
		return ""
	}
	s := r.rest[:n]
	r.rest = r.rest[n:]
	return s
}

func (r *reader) string() string { return r.take(r.uvarint()) }

func (r *reader) fixed32() uint32 {
	s := r.take(4)
	if len(s) < 4 {
		return 0
	}
	return uint32(s[0]) | uint32(s[1])<<8 | uint32(s[2])<<16 | uint32(s[3])<<24
}

func (r *reader) fixed64() uint64 {
	low := r.fixed32()
	return uint64(low) | uint64(r.fixed32())<<32
}

// frame puts the length of b[start:] before it.
func frame(b []byte, start int) []byte {
	var prefix [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(prefix[:], uint64(len(b)-start))
	b = append(b, prefix[:n]...)
	copy(b[start+n:], b[start:])
	copy(b[start:], prefix[:n])
	return b
}
