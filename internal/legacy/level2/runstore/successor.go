package runstore

import (
	"encoding/binary"
	"math"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
)

// A Successor says where to find the files that took the place of others, which may be deleted only once these are
// in the store. The zero Successor names none.
type Successor struct {
	// The token that wrote the files.
	From Origin
	// A job's files are in one run, which was committed here.
	At Place
	// A commit that replaces cells may have thousands of runs, which is too many to name in each record of garbage.
	// They are found by a search of these cells instead.
	In *tampv1.Cells
}

// A packed Successor is a place and an origin. If the place has one of these positions, it is the first cell of
// a range, and the range's last window follows.
const (
	inOnePartition  Position = math.MaxUint64
	inAllPartitions Position = math.MaxUint64 - 1
)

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
	at, from := r.Place(), r.Origin()
	if at.Position < inAllPartitions {
		return Successor{From: from, At: at}
	}
	cells := &tampv1.Cells{MinWindow: new(at.Window), MaxWindow: new(r.Varint())}
	if at.Position == inOnePartition {
		cells.Partition = new(at.Partition)
	}
	return Successor{From: from, In: cells}
}
