package runstore

import (
	"encoding/binary"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Origin is the token under which a file was written.
type Origin struct {
	Incarnation uint32
	Counter     uint64
}

// A Run is a view of one packed record:
//
//	length, partition, window, position, bytes, incarnation (4 bytes), counter, build, facts, files
//
// Numbers are varints, and strings follow their lengths. See facts.go and file.go for the last two parts. The
// runs of a result have no facts yet, and are packed just as format version 1 packed every run.
type Run struct {
	Place
	Bytes    uint64
	Record   string
	pageRest string // The record and those after it in its page.
	originAt int    // Where the record's incarnation starts.
}

// PackedBytes returns the size of the run's metadata.
func (run *Run) PackedBytes() int { return len(run.Record) }

// AppendRun packs a result's run, whose paths all start with prefixLen bytes of prefix, and puts the mark in its
// place. Fingerprints of these bytes are stored, so a file that has none of the newer fields must always pack the same.
func AppendRun(b []byte, at Place, from Origin, files []*tampv1.File, prefixLen int, mark ...byte) []byte {
	var bytes uint64
	for _, f := range files {
		bytes += f.GetBytes()
	}
	start := len(b)
	b = AppendPlace(b, at)
	b = binary.AppendUvarint(b, bytes)
	b = append(AppendOrigin(b, from), 0) // No build.
	for _, f := range files {
		name := f.GetPath()[prefixLen:]
		b = append(append(binary.AppendUvarint(b, uint64(len(mark)+len(name))), mark...), name...)
		b = binary.AppendUvarint(b, f.GetBytes())
		b = binary.AppendUvarint(b, f.GetRows())
		b = AppendString(b, f.GetMinKey())
		b = AppendString(b, f.GetMaxKey())
		optional := optionalOf(f)
		b = appendOptional(b, &optional)
		b = AppendString(b, f.GetBlob())
	}
	return Frame(b, start)
}

func appendCell(b []byte, cell Cell) []byte {
	return binary.AppendVarint(AppendString(b, cell.Partition), cell.Window)
}

// AppendPlace packs what Reader.Place reads.
func AppendPlace(b []byte, at Place) []byte {
	return binary.AppendUvarint(appendCell(b, at.Cell), uint64(at.Position))
}

// AppendOrigin packs what Reader.Origin reads.
func AppendOrigin(b []byte, o Origin) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint32(b, o.Incarnation), o.Counter)
}

// Place reads a place, whose partition is part of the string.
func (r *Reader) Place() Place {
	return Place{Cell{r.Text(), r.Varint()}, Position(r.Uvarint())}
}

// Origin reads a token.
func (r *Reader) Origin() Origin { return Origin{r.Fixed32(), r.Uvarint()} }

// Each yields the runs packed in s. The Run is reused.
func Each(s string) func(yield func(*Run) bool) {
	return func(yield func(*Run) bool) {
		var run Run
		for s != "" {
			s = run.Cut(s)
			if !yield(&run) {
				return
			}
		}
	}
}

// Cut reads the first record of s and returns the rest.
func (run *Run) Cut(s string) string {
	r := firstRecord(s)
	run.Partition = r.Take(r.Uvarint())
	run.Window = r.Varint()
	run.readFromPosition(r, s)
	return s[len(r.s):]
}

// readFromPosition reads what follows a record's cell.
func (run *Run) readFromPosition(r Reader, pageRest string) {
	run.Position = Position(r.Uvarint())
	run.Bytes = r.Uvarint()
	run.Record, run.pageRest, run.originAt = r.s, pageRest, r.at
}

// Open returns the record's packed facts, and a reader of its files.
func (run *Run) Open() (facts string, files FileReader) {
	r := Reader{run.Record, run.originAt}
	maker := Maker{r.Origin(), r.Uvarint()}
	// No file has an empty name, so a zero here marks facts.
	if r.More() && r.s[r.at] == 0 {
		r.at++
		facts = r.Text()
	}
	return facts, FileReader{r, maker}
}

// EachFile yields the run's files in key order. The file is reused.
func (run *Run) EachFile() func(yield func(*File) bool) {
	return func(yield func(*File) bool) {
		var f File
		for _, r := run.Open(); r.More(); {
			r.Next(&f)
			if !yield(&f) {
				return
			}
		}
	}
}

// AppendFiles unpacks the run's files.
func (run *Run) AppendFiles(files []File) []File {
	for f := range run.EachFile() {
		files = append(files, *f)
	}
	return files
}

// First returns a view of the first of some packed runs.
func First(packed string) (run Run) {
	run.Cut(packed)
	return run
}

// Join returns adjacent runs as one string. It copies them only if they lie in several pages.
func Join(runs []Run) string {
	size := 0
	for i := range runs {
		size += len(runs[i].Record)
	}
	if size <= len(runs[0].pageRest) {
		return runs[0].pageRest[:size]
	}
	var b strings.Builder
	b.Grow(size)
	for i := range runs {
		b.WriteString(runs[i].Record)
	}
	return b.String()
}

// IsOne reports whether some packed runs are exactly one.
func IsOne(packed string) bool { return packed != "" && len(firstRecord(packed).s) == len(packed) }

// FirstCell returns the cell of the first of some packed runs.
func FirstCell(packed string) Cell {
	r := firstRecord(packed)
	return Cell{r.Text(), r.Varint()}
}
