package codec

import (
	"bytes"
	"encoding/binary"
	"io"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// unmarshal is the generated decoder, except for the runs in listings and grants. For those it would make seven
// objects a file, which is most of a client's cost. The numbers are those of the fields that lead to the runs.
// A listing takes b for its own.
func unmarshal(b []byte, m decodable) (err error) {
	switch m := m.(type) {
	case *tampv1.Listing:
		m.Runs, err = unmarshalRuns(b, m, 2)
		return err
	case *tampv1.SessionResponse:
		return divert(b, m, 1, func(at extent) error {
			answer := &tampv1.Answer{}
			m.Answers = append(m.Answers, answer)
			return unmarshal(at.of(b), answer)
		})
	case *tampv1.Answer:
		return divert(b, m, 2, func(at extent) error { return unmarshal(at.of(b), made(&m.Lease)) })
	case *tampv1.Lease:
		return divert(b, m, 5, func(at extent) error { return unmarshal(at.of(b), made(&m.Job)) })
	case *tampv1.Job:
		inputs, err := unmarshalRuns(bytes.Clone(b), m, 3)
		m.Inputs = append(m.Inputs, inputs...)
		return err
	}
	return m.UnmarshalVT(b)
}

func made[T any](field **T) *T {
	if *field == nil {
		*field = new(T)
	}
	return *field
}

// divert decodes b into m, but passes each value of one field to each instead.
func divert(b []byte, m decodable, field protowire.Number, each func(extent) error) error {
	decoded := 0
	for at := 0; at < len(b); {
		tag, n := varintAt(b, at)
		if n < 0 || tag != protowire.EncodeTag(field, protowire.BytesType) {
			_, _, size := protowire.ConsumeField(b[at:])
			if size < 0 {
				return protowire.ParseError(size)
			}
			at += size
			continue
		}
		size, start := varintAt(b, n)
		if start < 0 || size > uint64(len(b)-start) {
			return io.ErrUnexpectedEOF
		}
		if decoded < at {
			if err := m.UnmarshalVT(b[decoded:at]); err != nil {
				return err
			}
		}
		at = start + int(size)
		if err := each(extent{start, at}); err != nil {
			return err
		}
		decoded = at
	}
	return m.UnmarshalVT(b[decoded:])
}

// varintAt returns the number that starts at an offset, and the offset after it, which is -1 if there is none.
func varintAt(b []byte, at int) (v uint64, next int) {
	for shift := 0; at < len(b) && (shift < 63 || b[at] < 2); shift += 7 {
		c := b[at]
		at++
		if v |= uint64(c&0x7f) << (shift & 63); c < 0x80 {
			return v, at
		}
	}
	return 0, -1
}

// unmarshalRuns decodes b into m, but returns a field of runs, in a few blocks. Their strings and keys are parts
// of b, which nothing else may use again. Whoever keeps one run keeps them all.
func unmarshalRuns(b []byte, m decodable, field protowire.Number) ([]*tampv1.Run, error) {
	found := make([]extent, 0, min(len(b)/usualRunBytes, 1024))
	err := divert(b, m, field, func(at extent) error {
		found = append(found, at)
		return nil
	})
	if err != nil || len(found) == 0 {
		return nil, err
	}
	d := runDecoder{pointers: make([]*tampv1.File, 0, len(found))}
	runs, block := make([]*tampv1.Run, len(found)), make([]tampv1.Run, len(found))
	for i, at := range found {
		runs[i], d.runsLeft = &block[i], len(found)-i
		if !d.run(at.of(b), runs[i]) {
			// It has a newer release's field, or is damaged.
			runs[i].Reset()
			if err := runs[i].UnmarshalVT(at.of(b)); err != nil {
				return nil, err
			}
		}
	}
	return runs, nil
}

// An extent is part of an encoded message.
type extent struct{ start, end int }

func (e extent) of(b []byte) []byte { return b[e.start:e.end] }

// A runDecoder reads the fields of tampv1.Run and tampv1.File. Its methods report false for anything else.
type runDecoder struct {
	runsLeft int
	files    []fileAndDigest
	pointers []*tampv1.File
}

type fileAndDigest struct {
	tampv1.File
	digest uint64
}

const (
	varint    = byte(protowire.VarintType)
	fixed64   = byte(protowire.Fixed64Type)
	delimited = byte(protowire.BytesType)

	usualRunBytes = 100
	// Runs of many files get blocks that grow to this.
	blockFiles = 256
)

// cutField reads the first field of b, if its tag is one byte: a number, or else bytes that cannot grow
// into their neighbours. The tag is 0 if it is damaged.
func cutField(b []byte) (tag byte, number uint64, value, rest []byte) {
	tag = b[0]
	if tag&7 == fixed64 && len(b) >= 9 {
		return tag, binary.LittleEndian.Uint64(b[1:]), nil, b[9:]
	}
	number, at := varintAt(b, 1)
	switch {
	case at >= 0 && tag&7 == varint:
		return tag, number, nil, b[at:]
	case at >= 0 && tag&7 == delimited && number <= uint64(len(b)-at):
		end := at + int(number)
		return tag, 0, b[at:end:end], b[end:]
	}
	return 0, 0, nil, nil
}

// text does not copy. Only keys and blobs can be changed afterwards, and no field overlaps another.
func text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) } //nolint:gosec // See above.

func (d *runDecoder) run(b []byte, run *tampv1.Run) bool {
	first := len(d.pointers)
	for len(b) > 0 {
		tag, number, value, rest := cutField(b)
		switch b = rest; tag {
		case 1<<3 | delimited:
			run.Partition = text(value)
		case 2<<3 | varint:
			run.Window = int64(number)
		case 3<<3 | delimited:
			if !d.file(value) {
				return false
			}
			run.Files = d.pointers[first:len(d.pointers):len(d.pointers)]
		case 4<<3 | varint:
			run.Position = number
		case 5<<3 | delimited:
			run.Build = text(value)
		default:
			return false
		}
	}
	return true
}

// file appends to d.pointers.
func (d *runDecoder) file(b []byte) bool {
	if len(d.files) == 0 {
		d.files = make([]fileAndDigest, max(d.runsLeft, min(len(d.pointers), blockFiles)))
	}
	f := &d.files[0]
	d.files, d.pointers = d.files[1:], append(d.pointers, &f.File)
	for len(b) > 0 {
		tag, number, value, rest := cutField(b)
		switch b = rest; tag {
		case 1<<3 | delimited:
			f.Path = text(value)
		case 2<<3 | varint:
			f.Bytes = number
		case 3<<3 | varint:
			f.Rows = number
		case 4<<3 | delimited:
			f.MinKey = value
		case 5<<3 | delimited:
			f.MaxKey = value
		case 6<<3 | fixed64:
			f.digest, f.Digest = number, &f.digest
		case 7<<3 | delimited:
			f.Blob = value
		default:
			return false
		}
	}
	return true
}
