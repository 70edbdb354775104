package codec

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// unmarshal is the generated decoder, except for the runs in listings and grants. For those it would make seven
// objects a file, which is most of a client's cost. The numbers are those of the fields that lead to the runs.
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
		inputs, err := unmarshalRuns(b, m, 3)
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
		number, kind, n := protowire.ConsumeTag(b[at:])
		if n < 0 {
			return protowire.ParseError(n)
		}
		size := protowire.ConsumeFieldValue(number, kind, b[at+n:])
		if size < 0 {
			return protowire.ParseError(size)
		}
		end := at + n + size
		if number == field && kind == protowire.BytesType {
			_, lengthBytes := protowire.ConsumeVarint(b[at+n:])
			if err := errors.Join(m.UnmarshalVT(b[decoded:at]), each(extent{at + n + lengthBytes, end})); err != nil {
				return err
			}
			decoded = end
		}
		at = end
	}
	return m.UnmarshalVT(b[decoded:])
}

// unmarshalRuns decodes b into m, but returns a field of runs, in a few blocks. Whoever keeps one run keeps them all.
func unmarshalRuns(b []byte, m decodable, field protowire.Number) ([]*tampv1.Run, error) {
	found := make([]extent, 0, 16)
	err := divert(b, m, field, func(at extent) error {
		found = append(found, at)
		return nil
	})
	if err != nil || len(found) == 0 {
		return nil, err
	}
	d := runDecoder{data: b, text: string(b), pointers: make([]*tampv1.File, 0, len(found))}
	runs, block := make([]*tampv1.Run, len(found)), make([]tampv1.Run, len(found))
	for i, at := range found {
		runs[i], d.runsLeft = &block[i], len(found)-i
		if !d.run(at, runs[i]) {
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
	data     []byte
	text     string // A copy of data, of which decoded strings are parts.
	runsLeft int

	files    []fileAndDigest
	pointers []*tampv1.File
	keys     []byte
}

type fileAndDigest struct {
	tampv1.File
	digest uint64
}

const (
	varint    = byte(protowire.VarintType)
	fixed64   = byte(protowire.Fixed64Type)
	delimited = byte(protowire.BytesType)

	// Runs of many files get blocks that grow to this.
	blockFiles = 256
)

// varint returns the number that starts at an offset, and the offset after it.
func (d *runDecoder) varint(at, end int) (v uint64, next int, ok bool) {
	if at < end && d.data[at] < 0x80 {
		return uint64(d.data[at]), at + 1, true
	}
	v, n := protowire.ConsumeVarint(d.data[at:end])
	return v, at + n, n > 0
}

func (d *runDecoder) delimited(at, end int) (extent, bool) {
	n, at, ok := d.varint(at, end)
	return extent{at, at + int(n)}, ok && n <= uint64(end-at)
}

// field reads the field that starts at an offset: a number, or else the extent of its bytes. Either way
// the extent ends where the field does.
func (d *runDecoder) field(at, end int) (tag byte, number uint64, value extent, ok bool) {
	switch tag = d.data[at]; tag & 7 {
	case varint:
		number, value.end, ok = d.varint(at+1, end)
	case delimited:
		value, ok = d.delimited(at+1, end)
	case fixed64:
		if value.end = at + 9; value.end <= end {
			number, ok = binary.LittleEndian.Uint64(d.data[at+1:]), true
		}
	}
	return tag, number, value, ok
}

func (d *runDecoder) run(in extent, run *tampv1.Run) bool {
	first := len(d.pointers)
	for at := in.start; at < in.end; {
		tag, number, value, ok := d.field(at, in.end)
		if !ok {
			return false
		}
		switch at = value.end; tag {
		case 1<<3 | delimited:
			run.Partition = d.text[value.start:at]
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
			run.Build = d.text[value.start:at]
		default:
			return false
		}
	}
	return true
}

// file appends to d.pointers.
func (d *runDecoder) file(in extent) bool {
	if len(d.files) == 0 {
		d.files = make([]fileAndDigest, max(d.runsLeft, min(len(d.pointers), blockFiles)))
	}
	f := &d.files[0]
	d.files, d.pointers = d.files[1:], append(d.pointers, &f.File)
	for at := in.start; at < in.end; {
		tag, number, value, ok := d.field(at, in.end)
		if !ok {
			return false
		}
		switch at = value.end; tag {
		case 1<<3 | delimited:
			f.Path = d.text[value.start:at]
		case 2<<3 | varint:
			f.Bytes = number
		case 3<<3 | varint:
			f.Rows = number
		case 4<<3 | delimited:
			f.MinKey = d.copy(value)
		case 5<<3 | delimited:
			f.MaxKey = d.copy(value)
		case 6<<3 | fixed64:
			f.digest, f.Digest = number, &f.digest
		case 7<<3 | delimited:
			f.Blob = d.copy(value)
		default:
			return false
		}
	}
	return true
}

func (d *runDecoder) copy(of extent) []byte {
	if n := of.end - of.start; n >= cap(d.keys)-len(d.keys) {
		// Keys are seldom more than half of what is left.
		d.keys = make([]byte, 0, max(n, (len(d.data)-of.start)/2))
	}
	start := len(d.keys)
	d.keys = append(d.keys, d.data[of.start:of.end]...)
	return d.keys[start:len(d.keys):len(d.keys)]
}
