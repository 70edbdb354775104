package codec

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A session carries hundreds of thousands of calls a second, so its frames are put together from calls that are
// already encoded. These are the tags of the fields that frame them.
const (
	tagRequestCalls = 2<<3 | delimited // Of a SessionRequest.
	tagCallID       = 1<<3 | varint    // Of a Call.
	tagCallCommit   = 6<<3 | delimited // Of a Call.
)

// AppendCommit appends a tampv1.Call that has only this commit.
func AppendCommit(b []byte, commit *tampv1.CommitRequest) []byte {
	size := commit.SizeVT()
	b = grow(binary.AppendUvarint(append(b, tagCallCommit), uint64(size)), size)
	_, _ = commit.MarshalToSizedBufferVT(b[len(b)-size:]) // Generated encoders do not fail.
	return b
}

// AppendCall adds a call to an encoded SessionRequest. The call is encoded without its id.
func AppendCall(request []byte, id uint64, call []byte) []byte {
	size := 1 + protowire.SizeVarint(id) + len(call)
	request = binary.AppendUvarint(append(request, tagRequestCalls), uint64(size))
	return append(binary.AppendUvarint(append(request, tagCallID), id), call...)
}

// AppendCommitted adds to an encoded SessionResponse the answer that a call has committed its result.
func AppendCommitted(b []byte, id, version uint64, askAgain bool) []byte {
	// Both lengths fit one byte.
	b = append(b, 1<<3|delimited, 0)
	answer := len(b)
	b = append(binary.AppendUvarint(append(b, 1<<3|varint), id), 3<<3|delimited, 0)
	verdict := len(b)
	b = binary.AppendUvarint(append(b, 1<<3|varint, byte(tampv1.VerdictKind_VERDICT_KIND_COMMITTED), 2<<3|varint), version)
	if askAgain {
		b = append(b, 4<<3|varint, 1)
	}
	b[answer-1], b[verdict-1] = byte(len(b)-answer), byte(len(b)-verdict)
	return b
}

// decodeResponse makes all the answers, and their verdicts, in one block.
func decodeResponse(b []byte, m *tampv1.SessionResponse) error {
	const answers = 1<<3 | delimited
	block := make([]wholeAnswer, count(b, answers))
	m.Answers = slices.Grow(m.Answers, len(block))
	s := scanner{message: b}
	for s.next() {
		if s.tag != answers {
			s.err = m.UnmarshalVT(s.field())
			continue
		}
		s.err = block[0].decode(s.bytes())
		m.Answers, block = append(m.Answers, &block[0].Answer), block[1:]
	}
	return s.err
}

type wholeAnswer struct {
	tampv1.Answer
	verdict tampv1.Verdict
}

func (a *wholeAnswer) decode(b []byte) error {
	s := scanner{message: b}
	for s.next() {
		switch s.tag {
		case 1<<3 | varint:
			a.Id = s.number
		case 2<<3 | delimited:
			s.err = decodeLease(s.bytes(), made(&a.Lease))
		case 3<<3 | delimited:
			a.Verdict, s.err = &a.verdict, a.verdict.UnmarshalVT(s.bytes())
		default:
			s.err = a.UnmarshalVT(s.field())
		}
	}
	return s.err
}
