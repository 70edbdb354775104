package wire

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
)

// An entry is stored as the level that last changed this layout, in one byte, and its two times. Then come its commands, each as:
//
//	four times its body's length, plus its kind; its owner; its body
//
// Numbers are varints. The kinds are:
const (
	kindOther  = iota // A marshalled Command.
	kindResult        // A packed Result.
	kindGrant         // A marshalled Grant, which a reader decodes without allocating a message.
	kindBits   = 2
)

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

// A Step is one command, in the form that is cheapest to apply. Exactly one of Result, Grant and Other is set.
type Step struct {
	Owner  uint64
	Result string // Packed.
	Grant  *Grant
	Other  *Command
}

// Step returns the command as a step.
func (x *Command) Step() Step {
	switch op := x.GetOp().(type) {
	case *Command_Result:
		return Step{Owner: x.Owner, Result: op.Result}
	case *Command_Grant:
		return Step{Owner: x.Owner, Grant: op.Grant}
	}
	return Step{Owner: x.GetOwner(), Other: x}
}

// An EntryReader goes through a stored entry.
type EntryReader struct {
	TimeMs, AgeMs int64
	// Declines holds those among the commands read so far. Every replica remembers them, outside its catalog.
	Declines []*Command

	data   []byte
	packed runstore.Reader // Of the same bytes.
}

// ReadEntry starts to read what EncodeEntry wrote. It copies no result, so data must not change while they are in use.
func ReadEntry(data []byte) (EntryReader, error) {
	if level := EntryLevel(data); level != BaseLevel {
		return EntryReader{}, fmt.Errorf("it is of level %d, and this release reads level %d: run the release that wrote it", level, BaseLevel)
	}
	r := EntryReader{data: data, packed: runstore.NewReader(unsafe.String(&data[0], len(data))[1:])}
	runstore.Prefetch(r.packed.Rest())
	r.TimeMs, r.AgeMs = int64(r.packed.Uvarint()), int64(r.packed.Uvarint())
	return r, nil
}

// More reports whether any command is left.
func (r *EntryReader) More() bool { return r.packed.More() }

// Next reads a command. If it is a grant, it is decoded into spare.
func (r *EntryReader) Next(spare *Grant) (Step, error) {
	head, owner := r.packed.Uvarint(), r.packed.Uvarint()
	size, rest := head>>kindBits, r.packed.Rest()
	if size > uint64(len(rest)) || (size == 0 && head != kindGrant) {
		return Step{}, errors.New("a command is cut short")
	}
	body := r.data[len(r.data)-len(rest):][:size]
	switch text := r.packed.Take(size); head & (1<<kindBits - 1) {
	case kindResult:
		return Step{Owner: owner, Result: text}, nil
	case kindGrant:
		*spare = Grant{}
		return Step{Owner: owner, Grant: spare}, spare.UnmarshalVT(body)
	case kindOther:
		cmd := &Command{}
		err := cmd.UnmarshalVT(body)
		if cmd.GetDecline() != nil {
			r.Declines = append(r.Declines, cmd)
		}
		return cmd.Step(), err
	}
	return Step{}, errors.New("a command is of no known kind")
}
