package codec

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Runs of many files get blocks that grow to this.
const blockFiles = 256

// unmarshal decodes b into m. A listing takes b for its own.
func unmarshal(b []byte, m decodable) error {
	switch m := m.(type) {
	case *tampv1.Listing:
		return new(runDecoder).runsOf(b, m, 2<<3|delimited, &m.Runs)
	case *tampv1.SessionResponse:
		return decodeResponse(b, m)
	}
	return m.UnmarshalVT(b)
}

func decodeLease(b []byte, lease *tampv1.Lease) error {
	s := scanner{message: b}
	for s.next() {
		if s.tag == 5<<3|delimited {
			s.err = decodeJob(s.bytes(), made(&lease.Job))
		} else {
			s.err = lease.UnmarshalVT(s.field())
		}
	}
	return s.err
}

// decodeJob copies only what is not the job's rewrite, since its runs keep the copy.
func decodeJob(b []byte, job *tampv1.Job) error {
	var rest []byte
	s, from := scanner{message: b}, 0
	for s.next() {
		if s.tag == 350<<3|delimited {
			rewrite := made(&job.Rewrite)
			s.err = decodeFiltersOf(s.bytes(), rewrite, 1<<3|delimited, &rewrite.Deletes)
			rest, from = append(rest, b[from:s.start]...), s.end
		}
	}
	if s.err != nil {
		return s.err
	}
	return new(runDecoder).runsOf(append(rest, b[from:]...), job, 3<<3|delimited, &job.Inputs)
}

// A runDecoder makes runs and files in a few blocks. Their strings and keys are parts of the encoded message, so
// whoever keeps one run keeps them all.
type runDecoder struct {
	runsLeft int
	files    []wholeFile // Those up to its length are in use.
	pointers []*tampv1.File
}

// A wholeFile has room for a file's optional fields.
type wholeFile struct {
	tampv1.File
	digest, columnDigest, tombstones uint64
	checksum                         uint32
}

// runsOf decodes b into m, whose repeated field of runs has this tag.
func (d *runDecoder) runsOf(b []byte, m decodable, tag uint64, runs *[]*tampv1.Run) error {
	block := make([]tampv1.Run, count(b, tag))
	if len(block) > 0 {
		*runs, d.pointers = slices.Grow(*runs, len(block)), make([]*tampv1.File, 0, len(block))
	}
	s := scanner{message: b}
	for s.next() {
		if s.tag != tag {
			s.err = m.UnmarshalVT(s.field())
			continue
		}
		d.runsLeft = len(block)
		s.err = d.run(s.bytes(), &block[0])
		*runs, block = append(*runs, &block[0]), block[1:]
	}
	return s.err
}

func (d *runDecoder) run(b []byte, run *tampv1.Run) error {
	first := len(d.pointers)
	s := scanner{message: b}
	for s.next() {
		switch s.tag {
		case 1<<3 | delimited:
			run.Partition = s.text()
		case 2<<3 | varint:
			run.Window = int64(s.number)
		case 3<<3 | delimited:
			s.err = d.file(s.bytes())
			run.Files = d.pointers[first:len(d.pointers):len(d.pointers)]
		case 4<<3 | varint:
			run.Position = s.number
		case 5<<3 | delimited:
			run.Build = s.text()
		default:
			s.err = run.UnmarshalVT(s.field())
		}
	}
	return s.err
}

// file appends to d.pointers.
func (d *runDecoder) file(b []byte) error {
	if len(d.files) == cap(d.files) {
		d.files = make([]wholeFile, 0, max(d.runsLeft, min(len(d.pointers), blockFiles), 1))
	}
	d.files = d.files[:len(d.files)+1]
	f := &d.files[len(d.files)-1]
	d.pointers = append(d.pointers, &f.File)
	s := scanner{message: b}
	for s.next() {
		switch s.tag {
		case 1<<3 | delimited:
			f.Path = s.text()
		case 2<<3 | varint:
			f.Bytes = s.number
		case 3<<3 | varint:
			f.Rows = s.number
		case 4<<3 | delimited:
			f.MinKey = s.bytes()
		case 5<<3 | delimited:
			f.MaxKey = s.bytes()
		case 6<<3 | fixed64:
			f.digest, f.Digest = s.number, &f.digest
		case 7<<3 | delimited:
			f.Blob = s.bytes()
		case 8<<3 | fixed32:
			f.checksum, f.Checksum = uint32(s.number), &f.checksum
		case 9<<3 | fixed64:
			f.columnDigest, f.ColumnDigest = s.number, &f.columnDigest
		case 10<<3 | varint:
			f.tombstones, f.Tombstones = s.number, &f.tombstones
		case 12<<3 | delimited:
			f.Bounds = s.bytes()
		default:
			s.err = f.UnmarshalVT(s.field())
		}
	}
	return s.err
}
