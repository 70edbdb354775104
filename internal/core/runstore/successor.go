package runstore

import (
	"encoding/binary"
	"math"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Successor says where to find the files that took the place of others, which may be deleted only once these are
// in the store. The zero Successor names none.
type Successor struct {
	// The token that wrote the files.
	From Origin
	// From level 5, the slices of a merge replace files together. From is then the least of their tokens, and this packs the others.
	Also string
	// A job's files are in one run, which was committed here.
	At Place
	// A commit that replaces cells may have thousands of runs, which is too many to name in each record of garbage.
	// They are found by a search of these cells instead.
	In *tampv1.Cells
	// Backups spread a job's inputs over several records. From level 5, each of those has adjacent inputs, and they are ranked
	// from 1, oldest first. A rebuild needs that order. From level 6, a record's rank is the number of its first file among all
	// the inputs. The rank is 0 if one record has all the inputs.
	Rank uint64
	// From level 5, a job's Making, packed, and the mark of each file of the record that has this Successor.
	Making, Marks string
}

// A packed Successor is a place and an origin. If the place has one of these positions, it is the first cell of
// a range, and the range's last window follows.
const (
	inOnePartition  Position = math.MaxUint64
	inAllPartitions Position = math.MaxUint64 - 1
)

// A Successor with a rank is packed as a place with this position, the rank, and the Successor without it.
const ranked Position = math.MaxUint64 - 2

// SuccessorIn returns the Successor for a commit of some packed runs, in any cells.
func SuccessorIn(packed string, from Origin) Successor {
	if packed == "" {
		return Successor{}
	}
	first := FirstCell(packed).Detached()
	cells := &tampv1.Cells{Partition: &first.Partition, MinWindow: new(first.Window), MaxWindow: new(first.Window)}
	for run := range Each(packed) {
		if run.Partition != first.Partition {
			cells.Partition = nil
		}
		*cells.MinWindow, *cells.MaxWindow = min(*cells.MinWindow, run.Window), max(*cells.MaxWindow, run.Window)
	}
	return Successor{From: from, In: cells}
}

// Exists reports whether anything replaced the files.
func (s Successor) Exists() bool { return s.In != nil || s.At.Position != 0 }

// AppendSuccessor packs what Reader.Successor reads.
func AppendSuccessor(b []byte, s Successor) []byte {
	if s.Rank != 0 {
		b = binary.AppendUvarint(AppendPlace(b, Place{Position: ranked}), s.Rank)
	}
	if s.Making != "" {
		b = AppendString(AppendString(AppendPlace(b, Place{Position: withMaking}), s.Making), s.Marks)
	}
	if s.Also != "" {
		b = AppendString(AppendPlace(b, Place{Position: ofSlices}), s.Also)
	}
	if s.In == nil {
		return AppendOrigin(AppendPlace(b, s.At), s.From)
	}
	first := FirstPlaceIn(s.In)
	first.Position = inOnePartition
	if s.In.Partition == nil {
		first.Position = inAllPartitions
	}
	return binary.AppendVarint(AppendOrigin(AppendPlace(b, first), s.From), s.In.GetMaxWindow())
}

// Successor reads a Successor.
func (r *Reader) Successor() Successor {
	at := r.Place()
	if at.Position == ranked {
		rank := r.Uvarint()
		s := r.Successor()
		s.Rank = rank
		return s
	}
	if at.Position == withMaking {
		making, marks := r.Text(), r.Text()
		s := r.Successor()
		s.Making, s.Marks = making, marks
		return s
	}
	if at.Position == ofSlices {
		also := r.Text()
		s := r.Successor()
		s.Also = also
		return s
	}
	from := r.Origin()
	if at.Position < inAllPartitions {
		return Successor{From: from, At: at}
	}
	cells := &tampv1.Cells{MinWindow: new(at.Window), MaxWindow: new(r.Varint())}
	if at.Position == inOnePartition {
		cells.Partition = new(at.Partition)
	}
	return Successor{From: from, In: cells}
}

// LiveFiles visits those of a Successor's files that are still live. The file is reused.
func (l *List) LiveFiles(s Successor, visit func(*File)) {
	search := func(packed string) bool {
		for run := range Each(packed) {
			for f := range run.EachFile() {
				if s.Has(f.Origin) {
					visit(f)
				}
			}
		}
		return true
	}
	if s.In != nil {
		l.PackedIn(s.In, search)
	} else if s.Exists() {
		search(l.atOrBefore(s.At).Record)
	}
}

// Untouched reports whether a job's files are surely all live: they are a whole run, which no merge in parts has changed.
func (l *List) Untouched(s Successor) bool {
	run := l.atOrBefore(s.At)
	if run.Position != s.At.Position || run.Facts().MadeInParts || s.Also != "" {
		return false
	}
	for f := range run.EachFile() {
		if f.Origin != s.From {
			return false
		}
	}
	return true
}

// atOrBefore returns the newest run of a place's cell that is not after the place, or the zero Run. A file that was
// committed there and is still live is in that run, since a run moves only whole, into the one before it.
func (l *List) atOrBefore(at Place) (found Run) {
	shared := List{pages: *l.tree(), highestWindow: l.highestWindow}
	for _, run := range shared.Around(at.Span(), 1, nil) {
		if run.Position <= at.Position {
			found = run
		}
	}
	return found
}
