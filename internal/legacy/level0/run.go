package level0

import (
	"encoding/binary"
	"strings"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// A Cell is the part of a table in which a key lives.
type Cell struct {
	Partition string
	Window    int64
}

// A Place is where a run stands in its table. Within a cell, a higher position is newer.
type Place struct {
	Cell
	Position uint64
}

// Less orders places as a listing does.
func (a Place) Less(b Place) bool {
	return a.before(&b)
}

func (a *Place) before(b *Place) bool {
	if len(a.Partition)|len(b.Partition) != 0 && a.Partition != b.Partition {
		return a.Partition < b.Partition
	}
	return a.Window < b.Window || (a.Window == b.Window && a.Position < b.Position)
}

// An origin is the token under which a run's files were written.
type origin struct {
	incarnation uint32
	counter     uint64
}

// A Run is a view of one packed record:
//
//	length, partition, window, position, bytes, incarnation (4 bytes), counter, build, files
//	file: name, bytes, rows, min key, max key, digest length (0 or 8), digest, blob
//
// Numbers are varints, and strings follow their lengths. A path is made from the origin and the name.
type Run struct {
	Place
	Bytes  uint64
	record string
	onward string // The record and those after it in its page.
	filing int    // Where the record's incarnation starts.
}

// A file is a view of one file of a run.
type file struct {
	name           string
	bytes, rows    uint64
	minKey, maxKey string
	hasDigest      bool
	digest         uint64
	blob           string
}

// appendRun packs a run whose paths all start with prefixLen bytes of prefix.
func appendRun(b []byte, at Place, from origin, files []*tampv1.File, prefixLen int) []byte {
	var bytes uint64
	for _, f := range files {
		bytes += f.GetBytes()
	}
	start := len(b)
	b = appendPlace(b, at)
	b = binary.AppendUvarint(b, bytes)
	b = append(appendOrigin(b, from), noBuild)
	for _, f := range files {
		b = appendString(b, f.GetPath()[prefixLen:])
		b = binary.AppendUvarint(b, f.GetBytes())
		b = binary.AppendUvarint(b, f.GetRows())
		b = appendString(b, f.GetMinKey())
		b = appendString(b, f.GetMaxKey())
		if f.Digest == nil {
			b = append(b, 0)
		} else {
			b = binary.LittleEndian.AppendUint64(append(b, 8), f.GetDigest())
		}
		b = appendString(b, f.GetBlob())
	}
	return frame(b, start)
}

// appendPlaced packs a run again, with a place, an origin and the number of the build that wrote it.
func appendPlaced(b []byte, run *Run, at Place, from origin, build uint64) []byte {
	start := len(b)
	b = appendOrigin(binary.AppendUvarint(appendPlace(b, at), run.Bytes), from)
	r, _ := run.build()
	return frame(append(binary.AppendUvarint(b, build), r.rest()...), start)
}

func appendCell(b []byte, cell Cell) []byte {
	return binary.AppendVarint(appendString(b, cell.Partition), cell.Window)
}

func appendPlace(b []byte, at Place) []byte {
	return binary.AppendUvarint(appendCell(b, at.Cell), at.Position)
}

func appendOrigin(b []byte, o origin) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(b, o.incarnation), o.counter)
}

func (r *reader) place() Place {
	return Place{Cell{r.string(), r.varint()}, r.uvarint()}
}

func (r *reader) origin() origin { return origin{r.fixed32(), r.uvarint()} }

func (r *reader) file(f *file) {
	f.name = r.take(r.uvarint())
	f.bytes = r.uvarint()
	f.rows = r.uvarint()
	f.minKey = r.take(r.uvarint())
	f.maxKey = r.take(r.uvarint())
	f.digest = 0
	if f.hasDigest = r.uvarint() != 0; f.hasDigest {
		f.digest = r.fixed64()
	}
	f.blob = r.take(r.uvarint())
}

// eachRun yields the runs packed in s. The Run is reused.
func eachRun(s string) func(yield func(*Run) bool) {
	return func(yield func(*Run) bool) {
		var run Run
		for s != "" {
			s = run.cut(s)
			if !yield(&run) {
				return
			}
		}
	}
}

// cut reads the first record of s and returns the rest.
func (run *Run) cut(s string) string {
	r := firstRecord(s)
	run.Partition = r.take(r.uvarint())
	run.Window = r.varint()
	run.readFromPosition(r, s)
	return s[len(r.s):]
}

// readFromPosition reads what follows a record's cell.
func (run *Run) readFromPosition(r reader, onward string) {
	run.Position = r.uvarint()
	run.Bytes = r.uvarint()
	run.record, run.onward, run.filing = r.s, onward, r.at
}

func (run *Run) origin() origin {
	r := reader{run.record, run.filing}
	return r.origin()
}

// build returns a reader at the run's first file, and the number of the build that wrote the run.
func (run *Run) build() (reader, uint64) {
	r := reader{run.record, run.filing}
	r.origin()
	build := r.uvarint()
	return r, build
}

// files yields the run's files in key order. The file is reused.
func (run *Run) files() func(yield func(*file) bool) {
	return func(yield func(*file) bool) {
		var f file
		r, _ := run.build()
		for r.more() {
			if r.file(&f); !yield(&f) {
				return
			}
		}
	}
}

// pack returns adjacent runs as one string. It copies them only if they lie in several pages.
func pack(runs []Run) string {
	size := 0
	for i := range runs {
		size += len(runs[i].record)
	}
	if size <= len(runs[0].onward) {
		return runs[0].onward[:size]
	}
	var b strings.Builder
	b.Grow(size)
	for i := range runs {
		b.WriteString(runs[i].record)
	}
	return b.String()
}

// unpackFiles returns a run's files with their paths.
func (f folder) unpackFiles(run *Run) (files []*tampv1.File) {
	for packed := range run.files() {
		file := &tampv1.File{
			Path: f.path(run.origin(), packed.name), Bytes: packed.bytes, Rows: packed.rows,
			MinKey: []byte(packed.minKey), MaxKey: []byte(packed.maxKey), Blob: []byte(packed.blob),
		}
		if packed.hasDigest {
			file.Digest = new(packed.digest)
		}
		files = append(files, file)
	}
	return files
}
