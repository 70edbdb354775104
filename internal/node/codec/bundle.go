package codec

import (
	"encoding/binary"
	"errors"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A bundle is one call with many commits for one shard. It starts with the incarnation, the shard and the first counter of
// a range of tokens. Each commit then has its place in that range, its table and revision, and its other fields.
// The answer has a number for each: 0 before a whole answer, or else the version that it committed.
const (
	tagCallBundle   = 10<<3 | delimited
	tagAnswerBundle = 5<<3 | delimited
)

var errBadBundle = errors.New("a bundle is malformed")

// StartBundle begins a tampv1.Call without an id.
func StartBundle(b []byte, first *tampv1.Token) []byte {
	b = binary.AppendUvarint(append(b, tagCallBundle, 0, 0, 0, 0), uint64(first.Incarnation))
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(first.Shard)), first.Counter)
}

// AddToBundle takes what AppendCommit made.
func AddToBundle(b []byte, offset int64, table, revision uint64, call []byte) []byte {
	_, n := binary.Uvarint(call[1:])
	rest := call[1+n:]
	rest = rest[2+rest[1]:] // The token comes first.
	b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendVarint(b, offset), table), revision)
	return append(binary.AppendUvarint(b, uint64(len(rest))), rest...)
}

// EndBundle fills in the length of a field that has four bytes for it.
func EndBundle(b []byte) {
	n := len(b) - 5
	b[1], b[2], b[3], b[4] = byte(n)|0x80, byte(n>>7)|0x80, byte(n>>14)|0x80, byte(n>>21)
}

// StartBundleAnswer adds to a SessionResponse. EndBundle follows for what it adds, and for what starts at field.
func StartBundleAnswer(b []byte, id uint64) (longer []byte, field int) {
	b = binary.AppendUvarint(append(b, 1<<3|delimited, 0, 0, 0, 0, 1<<3|varint), id)
	return append(b, tagAnswerBundle, 0, 0, 0, 0), len(b)
}

type numbers struct {
	rest []byte
	err  error
}

func (r *numbers) next() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.err = nil, errBadBundle
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *numbers) bytes() (b []byte) {
	if n := r.next(); n <= uint64(len(r.rest)) {
		b, r.rest = r.rest[:n], r.rest[n:]
	} else {
		r.rest, r.err = nil, errBadBundle
	}
	return b
}

func (r *Request) eachOfBundle(visit func(call *tampv1.Call, bytes int) error) error {
	in := numbers{rest: r.bundle}
	incarnation, shard, first := in.next(), in.next(), in.next()
	for len(in.rest) > 0 && in.err == nil {
		offset, table, revision, rest := in.next(), in.next(), in.next(), in.bytes()
		if in.err == nil {
			in.err = r.decodeCommit(rest)
		}
		r.token = tampv1.Token{Incarnation: uint32(incarnation), Shard: uint32(shard), Counter: first + (offset>>1 ^ -(offset & 1)), TableId: table, Revision: revision}
		r.commit.Token = &r.token
		if r.Part++; in.err == nil {
			in.err = visit(&r.call, len(r.bundle))
		}
	}
	return in.err
}

// EachAnswer passes on the answers to a bundle's n commits. An answer that has no such parts is for them all.
func EachAnswer(answer *tampv1.Answer, n int, visit func(int, *tampv1.Answer)) {
	var in numbers
	if answer != nil && len(answer.ProtoReflect().GetUnknown()) > 5 {
		in.rest = answer.ProtoReflect().GetUnknown()[5:]
	}
	block := make([]wholeAnswer, n)
	for i := range block {
		a := &block[i]
		if len(in.rest) == 0 {
			visit(i, answer)
			continue
		}
		if v := in.next(); v == 0 {
			_ = a.decode(in.bytes())
		} else {
			a.Verdict, a.verdict.Kind = &a.verdict, tampv1.VerdictKind_VERDICT_KIND_COMMITTED
			a.verdict.Version, a.verdict.AskAgain = v>>2, v&2 != 0
		}
		visit(i, &a.Answer)
	}
}
