package codec

import (
	"encoding/binary"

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
