// Package codec is gRPC's protobuf codec with generated marshalling in place of reflection.
// The bytes on the wire are the same.
//
// The messages that carry files are decoded by hand, because the generated code makes about ten objects for each
// file. The hand decoders know only the common fields, and give any other to the generated code, so a new field needs
// no change here. A fuzz test holds them to the generated code's results. journal/listings-without-messages.md has the gain.
package codec

import (
	"bytes"
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Codec is forced on each connection and server. Registering it would change the host program's gRPC.
type Codec struct{}

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

type decodable interface{ UnmarshalVT([]byte) error }

// Encoded is a message that its sender has encoded. Sending copies it.
type Encoded []byte

// Append adds a message's encoding to b. Encodings side by side decode as one message with the fields of all.
func Append(b []byte, m generated) ([]byte, error) {
	size := m.SizeVT()
	b = grow(b, size)
	_, err := m.MarshalToSizedBufferVT(b[len(b)-size:])
	return b, err
}

func grow(b []byte, size int) []byte { return slices.Grow(b, size)[:len(b)+size] }

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case Encoded:
		return mem.BufferSlice{mem.Copy(m, Buffers)}, nil
	case generated:
		size := m.SizeVT()
		b := new([]byte)
		if mem.IsBelowBufferPoolingThreshold(size) {
			*b = make([]byte, size)
		} else {
			b = Buffers.Get(size)
		}
		_, err := m.MarshalToSizedBufferVT(*b)
		return mem.BufferSlice{mem.NewBuffer(b, Buffers)}, err
	}
	return encoding.GetCodecV2(proto.Name).Marshal(v)
}

// Unmarshal implements encoding.CodecV2. The message must be empty.
func (Codec) Unmarshal(data mem.BufferSlice, v any) error {
	m, ok := v.(decodable)
	if !ok {
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, v)
	}
	if _, keeps := m.(*tampv1.Listing); keeps {
		return unmarshal(owned(data), m)
	}
	buf := data.MaterializeToBuffer(Buffers)
	defer buf.Free()
	return unmarshal(buf.ReadOnlyData(), m)
}

// owned is data.Materialize, which would clear the memory first.
func owned(data mem.BufferSlice) []byte {
	pieces := make([][]byte, len(data))
	for i, piece := range data {
		pieces[i] = piece.ReadOnlyData()
	}
	return bytes.Join(pieces, nil)
}
