package level0

import (
	"encoding/binary"
)

// Runs and garbage are kept as packed records in strings. They hold no pointers for Go's collector
// to follow, they are immutable, so that readers share them, and they are their own snapshot form.

func appendString[T string | []byte](b []byte, s T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// A reader takes values off the front of a packed string. Past the end it gives zeros.
type reader struct {
	s  string
	at int
}

func (r *reader) more() bool   { return r.at < len(r.s) }
func (r *reader) rest() string { return r.s[r.at:] }

func (r *reader) uvarint() (v uint64) {
	s, at := r.s, r.at
	for shift := uint(0); uint(at) < uint(len(s)); shift += 7 {
		b := s[at]
		at++
		if v |= uint64(b&0x7f) << (shift & 63); b < 0x80 {
			break
		}
	}
	r.at = at
	return v
}

func (r *reader) varint() int64 {
	v := r.uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

func (r *reader) take(n uint64) string {
	start := r.at
	r.at += int(min(n, uint64(len(r.s)-start)))
	return r.s[start:r.at]
}

func (r *reader) string() string { return r.take(r.uvarint()) }

func (r *reader) fixed32() uint32 {
	if s := r.take(4); len(s) == 4 {
		return binary.LittleEndian.Uint32([]byte(s))
	}
	return 0
}

func (r *reader) fixed64() uint64 {
	if s := r.take(8); len(s) == 8 {
		return binary.LittleEndian.Uint64([]byte(s))
	}
	return 0
}

// firstRecord returns a reader of just the first record of s, past its length.
func firstRecord(s string) reader {
	r := reader{s: s}
	n := r.uvarint()
	return reader{s[:r.at+int(min(n, uint64(len(s)-r.at)))], r.at}
}

// skip moves past prefix, if that is what comes next.
func (r *reader) skip(prefix []byte) bool {
	if len(r.s)-r.at < len(prefix) {
		return false
	}
	for i := len(prefix) - 1; i >= 0; i-- { //nolint:modernize // With slices.Backward, skip is too large to inline.
		if r.s[r.at+i] != prefix[i] {
			return false
		}
	}
	r.at += len(prefix)
	return true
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
