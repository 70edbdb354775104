package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/quarrystone/tamp/internal/core/runstore"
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

// framingBytes is at least what an entry's header takes, and what it adds to each request's Size.
const framingBytes = 24

// EntryBytes is the most that a request adds to an entry.
func (r Request) EntryBytes() int { return framingBytes + r.Size() }

// EncodeEntry returns an entry as the log holds it.
func EncodeEntry(entry *Entry) []byte {
	b := BeginEntry(nil, entry)
	for _, cmd := range entry.GetCommands() {
		b = AppendStep(b, cmd.Step())
	}
	return b
}

// BeginEntry appends only an entry's times.
func BeginEntry(b []byte, entry *Entry) []byte {
	b = binary.AppendUvarint(append(b, BaseLevel), uint64(entry.GetTimeMs()))
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(entry.GetAgeMs())), uint64(entry.GetUnixMs()))
}

// AppendStep adds a command to an encoded entry.
func AppendStep(b []byte, s Step) []byte {
	switch {
	case s.Result != "":
		return append(appendHead(b, kindResult, s.Owner, len(s.Result)), s.Result...)
	case s.Grant != nil:
		return appendMessage(b, kindGrant, s.Owner, s.Grant)
	}
	return appendMessage(b, kindOther, 0, s.Other)
}

func appendHead(b []byte, kind, owner uint64, size int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(size)<<kindBits|kind), owner)
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func appendMessage(b []byte, kind, owner uint64, m message) []byte {
	size := m.SizeVT()
	b = appendHead(b, kind, owner, size)
	start := len(b)
	b = slices.Grow(b, size)[:start+size]
	if _, err := m.MarshalToSizedBufferVT(b[start:]); err != nil {
		panic(fmt.Sprintf("a command does not encode: %v", err))
	}
	return b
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
	TimeMs, AgeMs, UnixMs int64
	// Declines holds those among the commands read so far. Every replica remembers them, outside its catalog.
	Declines []*Command

	data   []byte
	packed runstore.Reader // Of the same bytes.
}

// ReadEntry starts to read what EncodeEntry wrote. It copies no result, so data must not change while they are in use.
func ReadEntry(data []byte) (EntryReader, error) {
	if len(data) == 0 || data[0] != BaseLevel {
		return EntryReader{}, fmt.Errorf("it is not laid out as level %d does it: run the release that wrote it", BaseLevel)
	}
	r := EntryReader{data: data, packed: runstore.NewReader(unsafe.String(&data[0], len(data))[1:])}
	runstore.Prefetch(r.packed.Rest())
	r.TimeMs, r.AgeMs, r.UnixMs = int64(r.packed.Uvarint()), int64(r.packed.Uvarint()), int64(r.packed.Uvarint())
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
		*spare = Grant{Positions: spare.Positions[:0]}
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

// DecodeEntry is the reverse of EncodeEntry, for tools and tests. A replica applies an entry without it.
func DecodeEntry(data []byte) (*Entry, error) {
	r, err := ReadEntry(slices.Clone(data))
	entry := &Entry{TimeMs: r.TimeMs, AgeMs: r.AgeMs, UnixMs: r.UnixMs}
	for err == nil && r.More() {
		var step Step
		step, err = r.Next(&Grant{})
		cmd := step.Other
		if step.Result != "" {
			cmd = &Command{Owner: step.Owner, Op: &Command_Result{Result: step.Result}}
		} else if step.Grant != nil {
			cmd = &Command{Owner: step.Owner, Op: &Command_Grant{Grant: step.Grant}}
		}
		entry.Commands = append(entry.Commands, cmd)
	}
	return entry, err
}
