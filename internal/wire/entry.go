package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// An entry is stored as the level that last changed this layout, in one byte, and its two times. Then come its commands, each as:
//
//	twice its length, plus 1 for a result; then its owner and the packed result, or else a marshalled Command
//
// Numbers are varints. The length does not count a result's owner.

// Level 0 had no byte for the level, but its entries are protobuf messages, which never start with a byte up to
// this one: that would be a field numbered 0.
const maxLevelByte = 7

// EntryLevel returns the level of a stored entry's layout.
func EntryLevel(data []byte) int {
	if len(data) == 0 || data[0] > maxLevelByte {
		return 0
	}
	return int(data[0])
}

// EncodeEntry returns an entry as the log holds it.
func EncodeEntry(entry *Entry) []byte {
	const framingBytes = 16
	size := framingBytes
	for _, cmd := range entry.GetCommands() {
		size += framingBytes + cmd.Size()
	}
	b := binary.AppendUvarint(append(make([]byte, 0, size), BaseLevel), uint64(entry.GetTimeMs()))
	b = binary.AppendUvarint(b, uint64(entry.GetAgeMs()))
	for _, cmd := range entry.GetCommands() {
		if result := cmd.GetResult(); result != "" {
			b = append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(2*len(result)+1)), cmd.GetOwner()), result...)
		} else {
			b = appendCommand(b, cmd)
		}
	}
	return b
}

// Size is within a few bytes of what a command takes in an entry, and quick to find for a result.
func (x *Command) Size() int {
	if result := x.GetResult(); result != "" {
		return len(result)
	}
	return x.SizeVT()
}

func appendCommand(b []byte, cmd *Command) []byte {
	size := cmd.SizeVT()
	b = binary.AppendUvarint(b, uint64(2*size))
	start := len(b)
	b = slices.Grow(b, size)[:start+size]
	if _, err := cmd.MarshalToSizedBufferVT(b[start:]); err != nil {
		panic(fmt.Sprintf("a command does not encode: %v", err))
	}
	return b
}

// An EntryReader goes through a stored entry. It allocates nothing for a result.
type EntryReader struct {
	TimeMs, AgeMs int64

	data     []byte
	packed   packedReader // The end of a copy of data, which results are parts of.
	err      error
	result   Command
	resultOp Command_Result
}

// ReadEntry starts to read what EncodeEntry wrote.
func ReadEntry(data []byte) (*EntryReader, error) {
	if level := EntryLevel(data); level != BaseLevel {
		return nil, fmt.Errorf("it is of level %d, and this release reads level %d: run the release that wrote it", level, BaseLevel)
	}
	r := &EntryReader{data: data, packed: packedReader{rest: string(data[1:])}}
	r.TimeMs, r.AgeMs, r.result.Op = int64(r.packed.uvarint()), int64(r.packed.uvarint()), &r.resultOp
	return r, r.Err()
}

// Commands yields the commands in order, until one cannot be read. The Command of a result is reused.
func (r *EntryReader) Commands(yield func(*Command) bool) {
	for r.packed.rest != "" {
		cmd, header := &r.result, r.packed.uvarint()
		if header%2 == 1 {
			cmd.Owner, r.resultOp.Result = r.packed.uvarint(), r.packed.take(header/2)
		} else {
			start := len(r.data) - len(r.packed.rest)
			cmd = &Command{}
			r.err = cmd.UnmarshalVT(r.data[start : start+len(r.packed.take(header/2))])
		}
		if r.Err() != nil || !yield(cmd) {
			return
		}
	}
}

// Err says why the reading stopped early, if it did.
func (r *EntryReader) Err() error {
	if r.packed.short {
		return errCutShort
	}
	return r.err
}

// Peek calls f for each result among the next n commands, and leaves the reader where it was.
func (r *EntryReader) Peek(n int, f func(result string)) {
	ahead := r.packed
	for ; n > 0 && ahead.rest != ""; n-- {
		header := ahead.uvarint()
		if header%2 == 1 {
			ahead.uvarint()
			f(ahead.take(header / 2))
		} else {
			ahead.take(header / 2)
		}
	}
}
