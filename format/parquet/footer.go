package parquet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	footer "github.com/parquet-go/parquet-go/format"

	"github.com/quarrystone/tamp/format"
	"github.com/quarrystone/tamp/format/parquet/internal/column"
)

const (
	// magic begins and ends a file.
	magic          = "PAR1"
	encryptedMagic = "PARE"
	// A file ends with the length of its footer, and the magic.
	trailerBytes = 4 + len(magic)
)

// fileMetadata is a file's footer. It differs from parquet-go's only in its elements.
type fileMetadata struct {
	Version      int32                         `thrift:"1,required"`
	Schema       []element                     `thrift:"2,required"`
	NumRows      int64                         `thrift:"3,required"`
	RowGroups    thrift.Slice[footer.RowGroup] `thrift:"4,required"`
	KeyValues    []footer.KeyValue             `thrift:"5,optional"`
	CreatedBy    string                        `thrift:"6,optional"`
	ColumnOrders []footer.ColumnOrder          `thrift:"7,optional"`
	Encryption   footer.EncryptionAlgorithm    `thrift:"8,optional"`
}

// element is one node of a schema. Unlike parquet-go's, it tells a field id of 0 from none.
type element struct {
	Type           thrift.Null[footer.Type]                `thrift:"1,optional"`
	TypeLength     thrift.Null[int32]                      `thrift:"2,optional"`
	RepetitionType thrift.Null[footer.FieldRepetitionType] `thrift:"3,optional"`
	Name           string                                  `thrift:"4,required"`
	NumChildren    thrift.Null[int32]                      `thrift:"5,optional"`
	ConvertedType  thrift.Null[deprecated.ConvertedType]   `thrift:"6,optional"`
	Scale          thrift.Null[int32]                      `thrift:"7,optional"`
	Precision      thrift.Null[int32]                      `thrift:"8,optional"`
	FieldID        thrift.Null[int32]                      `thrift:"9,optional"`
	LogicalType    footer.LogicalType                      `thrift:"10,optional"`
}

var errEncrypted = fmt.Errorf("%w: it is encrypted", format.ErrUnsupported)

func readEncodedFooter(file io.ReaderAt, size int64) ([]byte, error) {
	var trailer [trailerBytes]byte
	room := size - int64(len(magic)+trailerBytes)
	if room < 0 {
		return nil, errors.New("it is not a whole Parquet file: it is too short")
	}
	if err := column.ReadAt(file, trailer[:], size-int64(trailerBytes)); err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(trailer[:]))
	if string(trailer[4:]) == encryptedMagic {
		return nil, errEncrypted
	}
	if string(trailer[4:]) != magic || length > room {
		return nil, errors.New("it is not a whole Parquet file: it does not end with a footer")
	}
	encoded := make([]byte, length)
	return encoded, column.ReadAt(file, encoded, size-int64(trailerBytes)-length)
}

func readFooter(file io.ReaderAt, size int64) (*fileMetadata, error) {
	encoded, err := readEncodedFooter(file, size)
	if err != nil {
		return nil, err
	}
	metadata := &fileMetadata{}
	if _, err := column.Unmarshal(encoded, metadata); err != nil {
		return nil, fmt.Errorf("it is not a whole Parquet file: its footer cannot be read: %w", err)
	}
	if metadata.Encryption.Value != nil {
		return nil, errEncrypted
	}
	return metadata, nil
}
