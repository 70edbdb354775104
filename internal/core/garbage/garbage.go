// Package garbage keeps the names of the files that have left a table, until they are deleted. It decides nothing:
// the catalog says when a record is due, and the collector deletes its files.
//
// A busy table has ten minutes of garbage, which is many times its live files. So the records are in a queue, on disk.
//
// # Invariants
//
//   - Records are numbered from 1 in the order of their removal, and a number never changes. So a collector's report,
//     however late or often it comes, can only name the records that it saw.
//   - A record leaves a Log only by Collect. One that could not be deleted is held, and blocks no later one.
//   - Slices are only appended to or replaced, so a copy of a Log is a snapshot.
package garbage

import (
	"encoding/binary"

	"github.com/quarrystone/tamp/internal/core/runstore"
)

// A Record is the files that one change removed from a table. It is packed as:
//
//	time of removal, bytes, stamp, successor, then for each file: origin, name
type Record struct {
	RemovedMs int64
	Bytes     uint64
	// The last token issued before the removal. A pin up to this one may have listed the files.
	Stamp uint64
	By    runstore.Successor
	names string
}

// AppendHead packs a record up to its files, which the caller adds with AppendFile.
func AppendHead(b []byte, r Record) []byte {
	b = binary.AppendUvarint(binary.AppendVarint(b, r.RemovedMs), r.Bytes)
	return runstore.AppendSuccessor(binary.AppendUvarint(b, r.Stamp), r.By)
}

// AppendFile packs one file of a record.
func AppendFile(b []byte, from runstore.Origin, name string) []byte {
	return runstore.AppendString(runstore.AppendOrigin(b, from), name)
}

// Parse reads a packed record.
func Parse(packed string) Record {
	r := runstore.NewReader(packed)
	record := Record{RemovedMs: r.Varint(), Bytes: r.Uvarint(), Stamp: r.Uvarint(), By: r.Successor()}
	record.names = r.Rest()
	return record
}

// Files yields the origin and the name of each file.
func (r Record) Files(yield func(runstore.Origin, string) bool) {
	for names := runstore.NewReader(r.names); names.More(); {
		if !yield(names.Origin(), names.Text()) {
			return
		}
	}
}

// CountFiles returns the number of files.
func (r Record) CountFiles() (n uint64) {
	for range r.Files {
		n++
	}
	return n
}
