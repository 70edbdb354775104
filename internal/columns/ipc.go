package columns

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	flatbuffers "github.com/google/flatbuffers/go"
)

// maxArrowBytes bounds what a damaged length in an Arrow schema can allocate.
const maxArrowBytes = 16 << 20

// EncodeArrow returns a schema as an IPC message.
func EncodeArrow(s *arrow.Schema) ([]byte, error) {
	var stream bytes.Buffer
	if err := ipc.NewWriter(&stream, ipc.WithSchema(s)).Close(); err != nil {
		return nil, err
	}
	const endOfStreamBytes = 8
	return stream.Bytes()[:stream.Len()-endOfStreamBytes], nil
}

// DecodeArrow reads an IPC message, which may be damaged in any way.
func DecodeArrow(message []byte) (_ *arrow.Schema, err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("it is damaged: %v", p)
		}
	}()
	if err := checkExtent(message); err != nil {
		return nil, err
	}
	reader, err := ipc.NewReader(bytes.NewReader(message), ipc.WithMetadataSizeLimit(maxArrowBytes), ipc.WithBodySizeLimit(maxArrowBytes))
	if err != nil {
		return nil, err
	}
	defer reader.Release()
	return reader.Schema(), nil
}

// The places of some members in the tables of Arrow's Message.fbs and Schema.fbs.
const (
	messageHeaderType, messageHeader                 = 1, 2
	schemaFields, schemaMetadata                     = 1, 2
	fieldName, fieldTypeType, fieldType              = 0, 2, 3
	fieldChildren, fieldMetadata                     = 5, 6
	entryKey, entryValue, timestampZone, unionTypeID = 0, 1, 1, 1

	schemaHeader, timestampType, unionType = 1, 10, 14
)

// A budget is what decoding may still allocate. arrow-go believes the lengths in a message and follows its offsets
// wherever they lead, and a process cannot recover from running out of memory or of stack.
type budget int

// checkExtent may panic, as the library does, at an offset that lies outside the message.
func checkExtent(message []byte) error {
	message = bytes.TrimPrefix(message, []byte{0xff, 0xff, 0xff, 0xff})
	message = message[4:][:binary.LittleEndian.Uint32(message)]
	root := &flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}
	if root.GetByteSlot(slot(messageHeaderType), 0) != schemaHeader {
		return errors.New("it is no schema")
	}
	left, schema := budget(4*len(message)), tableAt(root, messageHeader)
	if !left.fields(schema, schemaFields, 0) || !left.metadata(schema, schemaMetadata) {
		return fmt.Errorf("it is damaged, or nested over %d levels deep", MaxDepth)
	}
	return nil
}

func slot(member int) flatbuffers.VOffsetT { return flatbuffers.VOffsetT(4 + 2*member) }

func tableAt(t *flatbuffers.Table, member int) *flatbuffers.Table {
	return &flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(t.Pos + flatbuffers.UOffsetT(t.Offset(slot(member))))}
}

// spend takes the size of a text or a vector, whose length it returns.
func (b *budget) spend(t *flatbuffers.Table, member, itemBytes int) (length int, ok bool) {
	if at := t.Offset(slot(member)); at != 0 {
		length = t.VectorLen(flatbuffers.UOffsetT(at))
	}
	*b -= budget(length * itemBytes)
	return length, *b >= 0
}

func (b *budget) text(t *flatbuffers.Table, member int) bool {
	_, ok := b.spend(t, member, 1)
	return ok
}

func (b *budget) each(t *flatbuffers.Table, member int, visit func(*flatbuffers.Table) bool) bool {
	const leastTableBytes = 16
	length, ok := b.spend(t, member, leastTableBytes)
	for i := 0; ok && i < length; i++ {
		at := t.Vector(flatbuffers.UOffsetT(t.Offset(slot(member)))) + flatbuffers.UOffsetT(4*i)
		ok = visit(&flatbuffers.Table{Bytes: t.Bytes, Pos: t.Indirect(at)})
	}
	return ok
}

func (b *budget) metadata(t *flatbuffers.Table, member int) bool {
	return b.each(t, member, func(entry *flatbuffers.Table) bool { return b.text(entry, entryKey) && b.text(entry, entryValue) })
}

func (b *budget) fields(t *flatbuffers.Table, member, depth int) bool {
	return depth <= MaxDepth && b.each(t, member, func(field *flatbuffers.Table) bool {
		switch field.GetByteSlot(slot(fieldTypeType), 0) {
		case timestampType:
			b.text(tableAt(field, fieldType), timestampZone)
		case unionType:
			b.spend(tableAt(field, fieldType), unionTypeID, 4)
		}
		return b.text(field, fieldName) && b.metadata(field, fieldMetadata) && b.fields(field, fieldChildren, depth+1)
	})
}
