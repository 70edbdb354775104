package runstore

import (
	"encoding/binary"
	"math"
)

// A Successor with a making is packed as a place with this position, Making, Marks, and the Successor without them.
const withMaking Position = math.MaxUint64 - 4

// A Making says what a job did beside merging, and where its outputs end. With that, a rebuild can do the job again.
// It has no key or value, so it keeps no deleted row in the catalog.
type Making struct {
	DroppedTombstones, DeletedRows bool
	// DeletedCount counts the rows that deletions took from its inputs. It is 0 in a record from before level 6, even with DeletedRows.
	DeletedCount uint64
	// Deletions are those that it carried out, if it has a DeletedCount.
	Deletions []PastDeletion
	// Offsets is the packed OffsetsList of its inputs. From level 6.
	Offsets string
	// Fold is the encoded tampv1.Downsampling by which the job folded rows, or "".
	Fold string
	// From level 6, if backups spread the inputs over several records, each has the number of all the job's input files.
	// Unless there are very many, it has all their marks too, and the origin and the name of each.
	InputFiles             uint64
	InputMarks, InputNames string
	// OutputRows has the row count of each output in key order, if there are several.
	OutputRows []uint64
}

// A PastDeletion covered the first of a job's input files, and spared the others, which were written after it.
type PastDeletion struct{ Number, Covered, Spared uint64 }

const (
	droppedTombstones = 1 << iota
	deletedRows
	folded
	withOffsets
	withDeletions
	withInputs
)

// AppendMaking packs what ParseMaking reads. That is one byte for most jobs.
func AppendMaking(b []byte, m Making) []byte {
	var flags byte
	if m.DroppedTombstones {
		flags |= droppedTombstones
	}
	if m.DeletedRows {
		flags |= deletedRows
	}
	at := len(b)
	b = append(b, 0)
	if m.DeletedCount > 0 {
		b, flags = binary.AppendUvarint(binary.AppendUvarint(b, m.DeletedCount), uint64(len(m.Deletions))), flags|withDeletions
		for _, d := range m.Deletions {
			b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, d.Number), d.Covered), d.Spared)
		}
	}
	if m.Fold != "" {
		b, flags = AppendString(b, m.Fold), flags|folded
	}
	if m.Offsets != "" {
		b, flags = AppendString(b, m.Offsets), flags|withOffsets
	}
	if m.InputFiles > 0 {
		b, flags = AppendString(AppendString(binary.AppendUvarint(b, m.InputFiles), m.InputMarks), m.InputNames), flags|withInputs
	}
	b[at] = flags
	for _, rows := range m.OutputRows {
		b = binary.AppendUvarint(b, rows)
	}
	return b
}

// ParseMaking reads a Successor's Making, which must not be "".
func ParseMaking(packed string) Making {
	r := NewReader(packed)
	flags := r.Uvarint()
	m := Making{DroppedTombstones: flags&droppedTombstones != 0, DeletedRows: flags&deletedRows != 0}
	if flags&withDeletions != 0 {
		m.DeletedCount = r.Uvarint()
		for range r.Uvarint() {
			m.Deletions = append(m.Deletions, PastDeletion{r.Uvarint(), r.Uvarint(), r.Uvarint()})
		}
	}
	if flags&folded != 0 {
		m.Fold = r.Text()
	}
	if flags&withOffsets != 0 {
		m.Offsets = r.Text()
	}
	if flags&withInputs != 0 {
		m.InputFiles, m.InputMarks, m.InputNames = r.Uvarint(), r.Text(), r.Text()
	}
	for r.More() {
		m.OutputRows = append(m.OutputRows, r.Uvarint())
	}
	return m
}

// MarkBytes is the length of one file's mark.
const MarkBytes = 4

// Mark is what a rebuild knows a file's rows by: the low half of its best digest, or else its checksum. It is 0 with neither.
func (f *File) Mark() uint32 {
	switch {
	case f.Has(HasColumnDigest):
		return uint32(f.ColumnDigest)
	case f.Has(HasDigest):
		return uint32(f.Digest)
	}
	return f.Checksum
}

// AppendMark packs a file's mark.
func AppendMark(b []byte, f *File) []byte { return binary.LittleEndian.AppendUint32(b, f.Mark()) }

// MarkOf returns the mark of one file of a record that has so many, or 0. A record that has lost some of its files has no marks.
func (s Successor) MarkOf(file, files int) uint32 {
	if len(s.Marks) != files*MarkBytes {
		return 0
	}
	return binary.LittleEndian.Uint32([]byte(s.Marks[file*MarkBytes:][:MarkBytes]))
}
