package column

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// A ListEdit takes the encoded structures of a list, and returns those that take their place.
type ListEdit func(items [][]byte) ([][]byte, error)

// The types of Thrift's compact protocol that a footer's outer structures use.
const (
	thriftStop, thriftTrue, thriftFalse = 0, 1, 2
	thriftI16, thriftI32, thriftI64     = 4, 5, 6
	thriftBinary, thriftList            = 8, 9
	thriftStruct                        = 12
	// A list of this many items or more has its length after its first byte.
	thriftLongList = 15
)

var errCutShort = errors.New("a Thrift structure is cut short")

// EditLists changes some fields of an encoded Thrift structure, by their numbers, and keeps every other byte. Each of
// the structure's lists must be one of structures. An edit of a field that is absent does nothing.
func EditLists(encoded []byte, edits map[int16]ListEdit) (edited []byte, _ error) {
	for field := int16(0); len(encoded) > 0; {
		kind, step, header := encoded[0]&0x0f, int16(encoded[0]>>4), 1
		if kind == thriftStop {
			return append(edited, thriftStop), nil
		}
		if field += step; step == 0 {
			number, n := binary.Varint(encoded[1:])
			if n <= 0 {
				return nil, errCutShort
			}
			field, header = int16(number), 1+n
		}
		edited, encoded = append(edited, encoded[:header]...), encoded[header:]
		items, length, err := readValue(kind, encoded)
		if err != nil {
			return nil, err
		}
		value := encoded[:length]
		if edit := edits[field]; edit != nil && kind == thriftList {
			if items, err = edit(items); err != nil {
				return nil, err
			}
			value = encodeList(items)
		}
		edited, encoded = append(edited, value...), encoded[length:]
	}
	return nil, errCutShort
}

// readValue returns the length of the value that data starts with, and its items if it is a list.
func readValue(kind byte, data []byte) (items [][]byte, length int, err error) {
	switch kind {
	case thriftTrue, thriftFalse:
		return nil, 0, nil
	case thriftStruct:
		length, err = Unmarshal(data, &struct{}{})
		return nil, length, err
	case thriftList:
		return readList(data)
	case thriftI16, thriftI32, thriftI64, thriftBinary:
		number, n := binary.Uvarint(data)
		if kind != thriftBinary {
			number = 0
		}
		if n <= 0 || number > uint64(len(data)-n) {
			return nil, 0, errCutShort
		}
		return nil, n + int(number), nil
	}
	return nil, 0, fmt.Errorf("%w: a Thrift field of type %d", errors.ErrUnsupported, kind)
}

func readList(data []byte) (items [][]byte, length int, _ error) {
	if len(data) == 0 {
		return nil, 0, errCutShort
	}
	count, length := uint64(data[0]>>4), 1
	if count == thriftLongList {
		long, n := binary.Uvarint(data[1:])
		if n <= 0 {
			return nil, 0, errCutShort
		}
		count, length = long, 1+n
	}
	if count > 0 && data[0]&0x0f != thriftStruct {
		return nil, 0, fmt.Errorf("%w: a Thrift list of type %d", errors.ErrUnsupported, data[0]&0x0f)
	}
	for range count {
		n, err := Unmarshal(data[length:], &struct{}{})
		if err != nil {
			return nil, 0, err
		}
		items, length = append(items, data[length:length+n]), length+n
	}
	return items, length, nil
}

func encodeList(items [][]byte) []byte {
	encoded := []byte{byte(min(len(items), thriftLongList))<<4 | thriftStruct}
	if len(items) >= thriftLongList {
		encoded = binary.AppendUvarint(encoded, uint64(len(items)))
	}
	for _, item := range items {
		encoded = append(encoded, item...)
	}
	return encoded
}

// AppendEncoded adds some Thrift structures to the items of a list.
func AppendEncoded[T any](items [][]byte, structures []T) ([][]byte, error) {
	for i := range structures {
		encoded, err := Marshal(&structures[i])
		if err != nil {
			return nil, err
		}
		items = append(items, encoded)
	}
	return items, nil
}
