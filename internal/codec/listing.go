package codec

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// unmarshalListing decodes a part of a listing into a few large blocks. The generated decoder makes seven
// objects for each file, which is most of a listing's cost. Whoever keeps one run keeps the whole part in memory.
func unmarshalListing(b []byte, m *tampv1.Listing) error {
	d := runDecoder{data: b}
	var runs []extent
	for at := 0; at < len(b); {
		if run, ok := d.delimited(at+1, len(b)); ok && b[at] == 2<<3|delimited {
			runs, at = append(runs, run), run.end
			continue
		}
		_, _, n := protowire.ConsumeField(b[at:])
		if n < 0 {
			return protowire.ParseError(n)
		}
		if err := m.UnmarshalVT(b[at : at+n]); err != nil {
			return err
		}
		if at += n; len(m.Runs) > 0 {
			// A run's tag was not in its shortest form, and order must be kept.
			m.Reset()
			return m.UnmarshalVT(b)
		}
	}
	if len(runs) == 0 {
		return nil
	}
	d.text, d.pointers = string(b), make([]*tampv1.File, 0, len(runs))
	block := make([]tampv1.Run, len(runs))
	m.Runs = make([]*tampv1.Run, len(runs))
	for i, run := range runs {
		m.Runs[i], d.runsLeft = &block[i], len(runs)-i
		if !d.run(run, &block[i]) {
			// It has a newer release's field, or is damaged.
			block[i].Reset()
			if err := block[i].UnmarshalVT(b[run.start:run.end]); err != nil {
				return err
			}
		}
	}
	return nil
}

// An extent is part of a runDecoder's data.
type extent struct{ start, end int }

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
