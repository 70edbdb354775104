package wire

import (
	"encoding/binary"
	"errors"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Nearly all commands are results, so a result has a packed form of its own. The node that a client talks to
// packs it once. From there to the log it is one string, which every replica reads in place:
//
//	incarnation (4 bytes), shard, counter, the token's table, its revision, fingerprint (8 bytes),
//	root, table, producer, sequence, runs, and then the other fields as a marshalled Result
//
// Numbers are varints unless a size is given, and strings follow their lengths.

// AppendResult packs a result whose runs are given apart, as bytes.
func AppendResult(b []byte, r *Result, runs []byte) []byte {
	t := r.GetToken()
	b = binary.LittleEndian.AppendUint32(b, t.GetIncarnation())
	for _, n := range [...]uint64{uint64(t.GetShard()), t.GetCounter(), t.GetTableId(), t.GetRevision()} {
		b = binary.AppendUvarint(b, n)
	}
	b = binary.LittleEndian.AppendUint64(b, r.GetFingerprint())
	b = binary.AppendUvarint(appendString(b, r.GetRoot()), r.GetTable())
	b = binary.AppendUvarint(appendString(b, r.GetProducer()), r.GetSequence())
	b = appendString(b, runs)
	if r.GetFault() != "" || r.GetDrops().SizeVT() > 0 || r.GetReplaces() != "" || r.GetReplace() != nil {
		rest, _ := (&Result{Fault: r.GetFault(), Drops: r.GetDrops(), Replaces: r.GetReplaces(), Replace: r.GetReplace()}).MarshalVT() // It cannot fail.
		b = append(b, rest...)
	}
	return b
}

// Unpack overwrites a result with a packed one, and reuses its token. Its strings are parts of the packed one.
func (x *Result) Unpack(packed string) error {
	if x.Token == nil {
		x.Token = &tampv1.Token{}
	}
	r := packedReader{rest: packed}
	t := r.token()
	x.Token.Incarnation, x.Token.Shard, x.Token.Counter, x.Token.TableId, x.Token.Revision = t.Incarnation, t.Shard, t.Counter, uint64(t.Table), t.Revision
	x.Fingerprint = r.fixed(8)
	x.Root, x.Table = r.string(), r.uvarint()
	x.Producer, x.Sequence = r.string(), r.uvarint()
	x.Runs = r.string()
	x.Fault, x.Drops, x.Replaces, x.Replace = "", nil, "", nil
	if r.short {
		return errCutShort
	}
	if r.rest == "" {
		return nil
	}
	return x.UnmarshalVT([]byte(r.rest))
}

// PeekResult returns the table and the runs of a packed result, without reading the rest.
func PeekResult(packed string) (table TableID, runs string) {
	r := packedReader{rest: packed}
	r.token()
	r.take(8)
	r.string()
	table = TableID(r.uvarint())
	r.string()
	r.uvarint()
	return table, r.string()
}

var errCutShort = errors.New("it is cut short")

func appendString[T string | []byte](b []byte, s T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// A packedReader takes values off the front of a string. Past the end it gives zeros, and notes that.
type packedReader struct {
	rest  string
	short bool
}

func (r *packedReader) take(n uint64) string {
	if n > uint64(len(r.rest)) {
		r.rest, r.short = "", true
		return ""
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *packedReader) uvarint() (n uint64) {
	for i := 0; i < len(r.rest) && i < binary.MaxVarintLen64; i++ {
		n |= uint64(r.rest[i]&0x7f) << (7 * i)
		if r.rest[i] < 0x80 {
			r.rest = r.rest[i+1:]
			return n
		}
	}
	r.rest, r.short = "", true
	return 0
}

func (r *packedReader) fixed(size uint64) uint64 {
	var word [8]byte
	copy(word[:], r.take(size))
	return binary.LittleEndian.Uint64(word[:])
}

func (r *packedReader) string() string { return r.take(r.uvarint()) }

func (r *packedReader) token() Token {
	return Token{uint32(r.fixed(4)), uint32(r.uvarint()), r.uvarint(), TableID(r.uvarint()), r.uvarint()}
}
