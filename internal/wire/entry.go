package wire

import (
	"fmt"
)

// Level is the level of formats and rules that this release writes. It says what may be logged and stored, and never falls.
const Level = 1

// An entry starts with its level, in one byte. Level 0 had no such byte, but its entries are protobuf messages,
// which never start with a byte up to this one: that would be a field numbered 0.
const maxLevelByte = 7

// EntryLevel returns the level at which a stored entry was written.
func EntryLevel(data []byte) int {
	if len(data) == 0 || data[0] > maxLevelByte {
		return 0
	}
	return int(data[0])
}

// EncodeEntry returns an entry as the log holds it.
func EncodeEntry(entry *Entry) []byte {
	data := make([]byte, 1+entry.SizeVT())
	data[0] = Level
	if _, err := entry.MarshalToSizedBufferVT(data[1:]); err != nil {
		panic(fmt.Sprintf("an entry does not encode: %v", err))
	}
	return data
}

// DecodeEntry reads what EncodeEntry wrote.
func DecodeEntry(data []byte) (*Entry, error) {
	if level := EntryLevel(data); level != Level {
		return nil, fmt.Errorf("it is of level %d, and the shard is at level %d: run the release that wrote it", level, Level)
	}
	entry := &Entry{}
	return entry, entry.UnmarshalVT(data[1:])
}
