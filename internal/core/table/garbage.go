package table

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (t *State) GarbageHead() (TimedID, bool) {
	oldest, ok := t.Garbage.Oldest()
	return TimedID{oldest.RemovedMs, uint64(t.TableID)}, ok
}

// A TimedID puts a table, a block or a page of verdicts in order by a time, such as that of the table's oldest garbage.
type TimedID struct {
	TimeMs int64
	ID     uint64
}

func (a TimedID) Compare(b TimedID) int {
	return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.ID, b.ID))
}

func (a TimedID) Less(b TimedID) bool { return a.Compare(b) < 0 }

// CondemnedThrough returns the number up to which every removal is condemned.
func (t *State) CondemnedThrough() uint64 {
	return max(t.Condemned.GetThrough(), t.Garbage.Collected())
}

func (t *State) IsCondemned(number uint64) bool {
	_, ahead := slices.BinarySearch(t.Condemned.GetAhead(), number)
	return ahead || number <= t.CondemnedThrough()
}

// CondemnAhead keeps any table from taking back the files of the removals after a number. They are still deleted only in their turn.
func (t *State) CondemnAhead(after uint64) {
	if after == t.Garbage.Last() {
		return
	}
	t.Condemned = cmp.Or(proto.CloneOf(t.Condemned), &wire.Condemned{})
	for number := after + 1; number <= t.Garbage.Last(); number++ {
		t.Condemned.Ahead = append(t.Condemned.Ahead, number)
	}
}

// Uncondemned yields the path of every file that the table has had and could take back.
func (t *State) Uncondemned(yield func(string) bool) {
	for from, name := range t.needed {
		if !yield(t.Path(from, name)) {
			return
		}
	}
	for number, packed := range t.Garbage.PackedAfter(t.CondemnedThrough()) {
		if t.IsCondemned(number) {
			continue
		}
		for from, name := range garbage.Parse(packed).Files {
			if !yield(t.Path(from, name)) {
				return
			}
		}
	}
}

// heirsSince returns the cells in which live files may have the rows of a successor's, and the least token that those can have.
// It returns nil if only the successor's own files do.
func (t *State) heirsSince(by runstore.Successor) (in *tampv1.Cells, counter uint64) {
	if by.At.Position == 0 || t.RunList.Untouched(by) {
		return by.In, 0
	}
	cell := by.At.Cell
	in = &tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}
	for oldest := range t.RunsIn(cell) {
		// Otherwise a writer may have replaced the window, under a token of any age.
		if oldest.Position <= by.At.Position && !t.IsJoined(cell) {
			counter = by.From.Counter + 1
		}
		break
	}
	return in, counter
}

// Left yields the successor and the files of each record of files that have left the table and may still be in the store.
func (t *State) Left(yield func(by runstore.Successor, files iter.Seq2[runstore.Origin, string]) bool) {
	for k := range t.Kept.All {
		if by, _ := k.Parse(); !yield(by, k.Files) {
			return
		}
	}
	for _, log := range []*garbage.Log{&t.Garbage, &t.UnneededLog} {
		for record := range log.All {
			if !yield(record.By, record.Files) {
				return
			}
		}
	}
}

// Unneeded yields the table's unneeded objects, oldest first, in parts of about so many bytes.
func (im *Image) Unneeded(partBytes int) func(yield func(*tampv1.Unneeded) bool) {
	return func(yield func(*tampv1.Unneeded) bool) {
		var paths []string
		size := 0
		for number, body := range im.state.UnneededLog.Packed {
			for _, path := range garbage.Parse(body).Files {
				paths = append(paths, path)
			}
			size += len(body)
			if size >= partBytes || number == im.state.UnneededLog.Last() {
				if !yield(&tampv1.Unneeded{Table: im.state.Spec.GetName(), Id: uint64(im.state.TableID), Dropped: im.state.Dropped, Paths: paths, Through: number}) {
					return
				}
				paths, size = nil, 0
			}
		}
	}
}
