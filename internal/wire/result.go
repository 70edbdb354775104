package wire

import (
	"encoding/binary"

	"github.com/quarrystone/tamp/internal/core/runstore"
)

// A Result is a commit, checked as far as that needs no state.
//
// Nearly all commands are results, so a result has a packed form of its own. The node that a client talks to
// packs it once. From there to the log it is one string, which every replica reads in place:
//
//	incarnation (4 bytes), shard, counter, the token's table, its revision, fingerprint (8 bytes),
//	flags, the parts that the flags name, runs
//
// Numbers are varints unless a size is given, and strings follow their lengths. The runs take up the rest.
type Result struct {
	Token Token
	// Tells a retry from a different result.
	Fingerprint uint64
	// With the token, these make the prefix that every path starts with. The table is 0 if there is no path.
	Root  string
	Table TableID
	// Packed, with no position or origin yet.
	Runs     string
	Producer string
	Sequence uint64
	Drops    Drops
	// 0 if the worker gave none.
	InputsHash uint64
	// Nil in most results.
	Rare *RareResult
}

// Drops is a tampv1.Drops as a value.
type Drops struct{ Overwritten, Tombstones, Deleted, Folded, Digest, ColumnDigest uint64 }

// The parts of a packed result, in their order. Each is left out where it has its usual value.
const (
	hasRoot       = 1 << iota // Other than usualRoot.
	hasTable                  // Other than the token's.
	hasProducer               // With the sequence.
	hasDrops                  // The counts, and then the digests in 8 bytes each.
	hasRare                   // Marshalled.
	hasInputsHash             // 8 bytes.
	hasRewritten              // The counts of deleted and folded rows, which follow the other drops.
)

const usualRoot = "tamp"

// AppendResult packs a result up to its runs, which the caller appends.
func AppendResult(b []byte, r *Result) []byte {
	b = binary.LittleEndian.AppendUint32(b, r.Token.Incarnation)
	for _, n := range [...]uint64{uint64(r.Token.Shard), r.Token.Counter, uint64(r.Token.Table), r.Token.Revision} {
		b = binary.AppendUvarint(b, n)
	}
	b = append(binary.LittleEndian.AppendUint64(b, r.Fingerprint), 0)
	flags := len(b) - 1
	if r.Root != usualRoot {
		b[flags] |= hasRoot
		b = runstore.AppendString(b, r.Root)
	}
	if r.Table != r.Token.Table {
		b[flags] |= hasTable
		b = binary.AppendUvarint(b, uint64(r.Table))
	}
	if r.Producer != "" {
		b[flags] |= hasProducer
		b = binary.AppendUvarint(runstore.AppendString(b, r.Producer), r.Sequence)
	}
	if d := r.Drops; d != (Drops{}) {
		b[flags] |= hasDrops
		b = binary.AppendUvarint(binary.AppendUvarint(b, d.Overwritten), d.Tombstones)
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, d.Digest), d.ColumnDigest)
	}
	if d := r.Drops; d.Deleted|d.Folded != 0 {
		b[flags] |= hasRewritten
		b = binary.AppendUvarint(binary.AppendUvarint(b, d.Deleted), d.Folded)
	}
	if r.Rare != nil {
		b[flags] |= hasRare
		rare, _ := r.Rare.MarshalVT() // It cannot fail.
		b = runstore.AppendString(b, rare)
	}
	if r.InputsHash != 0 {
		b[flags] |= hasInputsHash
		b = binary.LittleEndian.AppendUint64(b, r.InputsHash)
	}
	return b
}

// Unpack overwrites a result with a packed one. Its strings are parts of the packed one.
func (x *Result) Unpack(packed string) {
	r := runstore.NewReader(packed)
	*x = Result{Token: readToken(&r), Fingerprint: r.Fixed64(), Root: usualRoot}
	x.Table = x.Token.Table
	flags := r.Uvarint()
	if flags&hasRoot != 0 {
		x.Root = r.Text()
	}
	if flags&hasTable != 0 {
		x.Table = TableID(r.Uvarint())
	}
	if flags&hasProducer != 0 {
		x.Producer, x.Sequence = r.Text(), r.Uvarint()
	}
	if flags&hasDrops != 0 {
		x.Drops = Drops{Overwritten: r.Uvarint(), Tombstones: r.Uvarint(), Digest: r.Fixed64(), ColumnDigest: r.Fixed64()}
	}
	if flags&hasRewritten != 0 {
		x.Drops.Deleted, x.Drops.Folded = r.Uvarint(), r.Uvarint()
	}
	if flags&hasRare != 0 {
		x.Rare = &RareResult{}
		if err := x.Rare.UnmarshalVT([]byte(r.Text())); err != nil {
			x.Rare = &RareResult{Fault: "the result cannot be read"}
		}
	}
	if flags&hasInputsHash != 0 {
		x.InputsHash = r.Fixed64()
	}
	x.Runs = r.Rest()
}

// TokenOfResult reads the token of a packed result.
func TokenOfResult(packed string) Token {
	r := runstore.NewReader(packed)
	return readToken(&r)
}

// IsRare reports whether a packed result has a RareResult.
func IsRare(packed string) bool {
	r := runstore.NewReader(packed)
	readToken(&r)
	r.Fixed64()
	return r.Uvarint()&hasRare != 0
}

func readToken(r *runstore.Reader) Token {
	return Token{r.Fixed32(), uint32(r.Uvarint()), r.Uvarint(), TableID(r.Uvarint()), r.Uvarint()}
}
