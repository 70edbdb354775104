package catalog

import (
	"cmp"
	"encoding/binary"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Cell is the part of a table in which a key lives.
type Cell struct {
	Partition string
	Window    int64
}

// Compare orders cells by partition, then window.
func (a Cell) Compare(b Cell) int {
	if a.Partition != b.Partition {
		return strings.Compare(a.Partition, b.Partition)
	}
	return cmp.Compare(a.Window, b.Window)
}

// Detached returns the cell without its hold on the page that it was read from.
func (a Cell) Detached() Cell { return Cell{strings.Clone(a.Partition), a.Window} }

// Windows outside these, the years 1973 and 5138 in Unix seconds, must be in some other unit: a date such as
// 20270106, a count of hours, milliseconds, or the 0 of a table that has no windows.
const (
	MinTimedWindow = 100_000_000
	MaxTimedWindow = 100_000_000_000
)

// untimed returns 1 if the cell's window cannot be a time in Unix seconds, and otherwise 0.
func (a Cell) untimed() uint64 {
	if a.Window < MinTimedWindow || a.Window > MaxTimedWindow {
		return 1
	}
	return 0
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

// An origin is the token under which a file was written.
type origin struct {
	incarnation uint32
	counter     uint64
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
	record   string
	pageRest string // The record and those after it in its page.
	originAt int    // Where the record's incarnation starts.
}

// PackedBytes returns the size of the run's metadata.
func (run *Run) PackedBytes() int { return len(run.record) }

// appendRun packs a result's run, whose paths all start with prefixLen bytes of prefix. Fingerprints of these
// bytes are stored, so a file that has none of the newer fields must always pack the same.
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
		b = appendOptional(b, optionalOf(f))
		b = appendString(b, f.GetBlob())
	}
	return frame(b, start)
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
func (run *Run) readFromPosition(r reader, pageRest string) {
	run.Position = r.uvarint()
	run.Bytes = r.uvarint()
	run.record, run.pageRest, run.originAt = r.s, pageRest, r.at
}

// open returns the record's packed facts, and a reader of its files.
func (run *Run) open() (facts string, files fileReader) {
	r := reader{run.record, run.originAt}
	maker := maker{r.origin(), r.uvarint()}
	// No file has an empty name, so a zero here marks facts.
	if r.more() && r.s[r.at] == 0 {
		r.at++
		facts = r.string()
	}
	return facts, fileReader{r, maker}
}

// files yields the run's files in key order. The file is reused.
func (run *Run) files() func(yield func(*file) bool) {
	return func(yield func(*file) bool) {
		var f file
		for _, r := run.open(); r.more(); {
			r.next(&f)
			if !yield(&f) {
				return
			}
		}
	}
}

// appendFiles unpacks the run's files.
func (run *Run) appendFiles(files []file) []file {
	for f := range run.files() {
		files = append(files, *f)
	}
	return files
}

// runOf returns a view of the first of some packed runs.
func runOf(packed string) (run Run) {
	run.cut(packed)
	return run
}

// pack returns adjacent runs as one string. It copies them only if they lie in several pages.
func pack(runs []Run) string {
	size := 0
	for i := range runs {
		size += len(runs[i].record)
	}
	if size <= len(runs[0].pageRest) {
		return runs[0].pageRest[:size]
	}
	var b strings.Builder
	b.Grow(size)
	for i := range runs {
		b.WriteString(runs[i].record)
	}
	return b.String()
}
