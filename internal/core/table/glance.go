package table

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/tamp/internal/core/nametree"
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/segment"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Each writer of a log asks for its offset in every table when it starts. So this file reads just that from an idle
// table's header, and builds nothing.

var (
	specField            = fieldOf(&wire.TableHeader{}, "spec")
	droppedField         = fieldOf(&wire.TableHeader{}, "dropped")
	producersField       = fieldOf(&wire.TableHeader{}, "producers")
	storedProducersField = fieldOf(&wire.TableHeader{}, "stored_producers")
	tableNameField       = fieldOf(&tampv1.TableSpec{}, "name")
	producerNameField    = fieldOf(&wire.Producer{}, "name")
	sequenceField        = fieldOf(&wire.Producer{}, "sequence")
)

func fieldOf(m proto.Message, name protoreflect.Name) protowire.Number {
	return m.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// nextField cuts the first field off a message that is known to be sound. The value of a field with a length is without that.
func nextField(message []byte) (number protowire.Number, value, rest []byte) {
	number, kind, tagBytes := protowire.ConsumeTag(message)
	end := tagBytes + protowire.ConsumeFieldValue(number, kind, message[tagBytes:])
	if value = message[tagBytes:end]; kind == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	return number, value, message[end:]
}

func findField(message []byte, wanted protowire.Number) []byte {
	for len(message) > 0 {
		number, value, rest := nextField(message)
		if message = rest; number == wanted {
			return value
		}
	}
	return nil
}

// SequenceInHeader takes a table's encoded stored header, and returns its name and a producer's sequence. The name is ""
// if the table is dropped, or does not start with the prefix. It may wait for the disk.
func SequenceInHeader(header []byte, prefix, producer string, view pager.View) (name string, sequence uint64) {
	found := findField(findField(header, specField), tableNameField)
	if len(found) < len(prefix) || string(found[:len(prefix)]) != prefix {
		return "", 0
	}
	var root segment.Ref
	for len(header) > 0 {
		number, value, rest := nextField(header)
		switch header = rest; {
		case number == droppedField:
			return "", 0
		case number == storedProducersField:
			root = segment.ParseRef(value)
		case number == producersField && string(findField(value, producerNameField)) == producer:
			sequence, _ = protowire.ConsumeVarint(findField(value, sequenceField))
		}
	}
	if sequence == 0 {
		saved := new(nametree.Open(nil, root)).Frozen(view)
		sequence = unpackProducer(saved.Get(producer)).Sequence
	}
	return string(found), sequence
}
