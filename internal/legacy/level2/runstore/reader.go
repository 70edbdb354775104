package runstore

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/prefetch"
)

// AppendString packs what Reader.Text reads.
func AppendString[T string | []byte](b []byte, s T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// A Reader takes values off the front of a packed string. Past the end it gives zeros.
type Reader struct {
	s  string
	at int
}

// NewReader starts at the front of s.
func NewReader(s string) Reader { return Reader{s: s} }

// More reports whether anything is left.
func (r *Reader) More() bool { return r.at < len(r.s) }

// Rest returns what is left.
func (r *Reader) Rest() string { return r.s[r.at:] }

// Uvarint reads an unsigned number.
func (r *Reader) Uvarint() (v uint64) {
	s, at := r.s, r.at
	for shift := uint(0); uint(at) < uint(len(s)); shift += 7 {
		b := s[at]
		at++
		v |= uint64(b&0x7f) << (shift & 63)
		if b < 0x80 {
			break
		}
	}
	r.at = at
	return v
}

// Varint reads a signed number.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Take reads n bytes, or as many as are left.
func (r *Reader) Take(n uint64) string {
	start := r.at
	r.at += int(min(n, uint64(len(r.s)-start)))
	return r.s[start:r.at]
}

// Text reads a length, and that many bytes.
func (r *Reader) Text() string { return r.Take(r.Uvarint()) }

// Fixed32 reads four bytes, the lowest first.
func (r *Reader) Fixed32() uint32 {
	if s := r.Take(4); len(s) == 4 {
		return binary.LittleEndian.Uint32([]byte(s))
	}
	return 0
}

// Fixed64 reads eight bytes, the lowest first.
func (r *Reader) Fixed64() uint64 {
	if s := r.Take(8); len(s) == 8 {
		return binary.LittleEndian.Uint64([]byte(s))
	}
	return 0
}

// firstRecord returns a reader of just the first record of s, past its length.
func firstRecord(s string) Reader {
	r := Reader{s: s}
	n := r.Uvarint()
	return Reader{s[:r.at+int(min(n, uint64(len(s)-r.at)))], r.at}
}

// lastRecord returns the last of one or more packed records.
func lastRecord(packed string) string {
	for {
		n := len(firstRecord(packed).s)
		if n == len(packed) {
			return packed
		}
		packed = packed[n:]
	}
}

// skip moves past prefix, if that is what comes next.
func (r *Reader) skip(prefix []byte) bool {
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

// Prefetch fetches the start of some packed records. Reading them would otherwise wait for memory once for each,
// since each one's length says where the next starts.
func Prefetch(packed string) { prefetch.String(packed[:min(len(packed), 2*MaxPageBytes)]) }

// Frame puts the length of b[start:] before it.
func Frame(b []byte, start int) []byte {
	var prefix [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(prefix[:], uint64(len(b)-start))
	b = append(b, prefix[:n]...)
	copy(b[start+n:], b[start:])
	copy(b[start:], prefix[:n])
	return b
}

// sumRecords adds up the hashes of some packed records.
func sumRecords(packed string) (sum uint64) {
	for packed != "" {
		record := firstRecord(packed).s
		sum += xxhash.Sum64String(record)
		packed = packed[len(record):]
	}
	return sum
}
