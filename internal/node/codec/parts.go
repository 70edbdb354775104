package codec

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// MaxParts is the most fields of any depth that are messages or repeated strings in one request. An empty one
// is two bytes on the wire and over a hundred once decoded, so a limit on bytes alone does not bound memory.
const MaxParts = 1 << 19

// MaxDepth bounds the nesting of a request's messages, since each decoder recurses. A predicate may have a third as much.
const MaxDepth = 100

// A Request decodes its commits one at a time, into the same memory. So the parts of small ones are only estimated.
const smallCommitBytes = 1 << 10

var commitRequest = (*tampv1.CommitRequest)(nil).ProtoReflect().Descriptor()

// Server is Codec, but refuses a client's request of more than MaxParts before it decodes it.
type Server struct{ Codec }

// Weighed is a message to be decoded only if Admit agrees. Admit may wait.
type Weighed struct {
	Message any
	// The parts of a message of up to this size are not counted.
	FreeBytes int
	Admit     func(bytes, parts int) bool
	// Decoded says whether Admit agreed.
	Decoded bool
}

// Unmarshal implements encoding.CodecV2.
func (s Server) Unmarshal(data mem.BufferSlice, v any) error {
	freeBytes := 2 * MaxParts
	weighed, _ := v.(*Weighed)
	if weighed != nil {
		v, freeBytes = weighed.Message, min(freeBytes, weighed.FreeBytes)
	}
	m, _ := v.(proto.Message)
	request, _ := v.(*Request)
	if request != nil {
		m = (*tampv1.SessionRequest)(nil)
	}
	var parts int
	if m != nil && data.Len() > freeBytes {
		var err error
		if parts, err = checkParts(data, m, request != nil); err != nil {
			return err
		}
	}
	if weighed != nil {
		if weighed.Decoded = weighed.Admit(data.Len(), parts); !weighed.Decoded {
			return nil
		}
	}
	if request != nil {
		request.encoded = data.MaterializeToBuffer(Buffers)
		return nil
	}
	return s.Codec.Unmarshal(data, v)
}

func checkParts(data mem.BufferSlice, m proto.Message, inSession bool) (parts int, err error) {
	// Members are trusted, and their messages are in another package.
	of := m.ProtoReflect().Descriptor()
	if of.ParentFile().Package() != "tamp.v1" {
		return 0, nil
	}
	buf := data.MaterializeToBuffer(Buffers)
	defer buf.Free()
	parts, ok := countParts(buf.ReadOnlyData(), of, inSession, 1)
	if !ok {
		return 0, fmt.Errorf("the request is not a valid %s, or is nested over %d deep", of.Name(), MaxDepth)
	}
	if parts > MaxParts {
		return 0, fmt.Errorf("the request has %d parts, such as calls, runs and files, and the limit is %d; send them in several", parts, MaxParts)
	}
	return parts, nil
}

// countParts reports false for bytes that it cannot read, of which the generated decoder might make more, and past MaxDepth.
func countParts(b []byte, of protoreflect.MessageDescriptor, inSession bool, depth int) (parts int, ok bool) {
	for len(b) > 0 {
		number, kind, size := protowire.ConsumeField(b)
		if size < 0 || number > protowire.MaxValidNumber || depth > MaxDepth {
			return 0, false
		}
		if field := of.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			if field.IsList() || field.Message() != nil {
				parts++
			}
			if field.Message() == commitRequest && size <= smallCommitBytes && inSession {
				parts += size / 64
			} else if field.Message() != nil {
				_, _, tag := protowire.ConsumeTag(b)
				body, _ := protowire.ConsumeBytes(b[tag:])
				inner, ok := countParts(body, field.Message(), inSession, depth+1)
				if !ok {
					return 0, false
				}
				parts += inner
			}
		}
		b = b[size:]
	}
	return parts, true
}
