package listing

import (
	"cmp"
	"iter"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Encode yields the runs that a listing's filters select, without their files outside the key range, a few at a
// time as a marshalled tampv1.Listing. The bytes are reused. If the update has only changes, it yields each span
// that changed and that the filters touch, and then the runs now in it. With a pruner, it yields no bytes for each run that it leaves out.
func Encode(u table.Update, filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func([]byte) bool) {
	const runsField = 2
	e, cells := table.RunEncoder{Folder: u.Folder(), Builds: u.Builds(), Listing: true, Keep: table.KeyFilter(filter), Pruner: u.Pruner}, table.CellsOf(filter)
	e.Joining, e.MinWindow, cells = u.Joining(), runstore.FirstPlaceIn(cells).Window, u.Widened(cells)
	var buffer []byte
	give := func(packed string) bool {
		if u.MayEncode != nil && !u.MayEncode(len(packed)) {
			return false
		}
		buffer = e.AppendRuns(buffer[:0], runsField, packed)
		return len(buffer) == 0 && u.Pruner == nil || yield(buffer)
	}
	if !u.ChangesOnly {
		packedIn(u, cells, give)
		return
	}
	for _, s := range joinSpans(u.Changes) {
		if !s.In(cells) {
			continue
		}
		if !replaced(&tampv1.Span{Partition: s.Partition, Window: s.Window, First: uint64(s.First), Last: uint64(s.Last)}) {
			return
		}
		for run := range u.RunList().InCell(s.FirstPlace()) {
			if run.Position > s.Last {
				break
			}
			if !give(run.Record) {
				return
			}
		}
	}
}

// Changes is Encode for a reader in this process.
func Changes(u table.Update, filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func(*tampv1.Run) bool) {
	Encode(u, filter, replaced, func(encoded []byte) bool {
		part := &tampv1.Listing{}
		if err := part.UnmarshalVT(encoded); err != nil {
			panic(err)
		}
		for _, run := range part.GetRuns() {
			if !yield(run) {
				return false
			}
		}
		return true
	})
}

// Runs yields the runs of a whole listing, for a reader in this process.
func Runs(im *table.Image, filter *tampv1.ListFilesRequest, yield func(*tampv1.Run) bool) {
	Changes(table.Update{Image: im}, filter, nil, yield)
}

// Files yields every file of the table.
func Files(im *table.Image) iter.Seq[*tampv1.File] {
	return func(yield func(*tampv1.File) bool) {
		Runs(im, &tampv1.ListFilesRequest{}, func(run *tampv1.Run) bool {
			for _, f := range run.GetFiles() {
				if !yield(f) {
					return false
				}
			}
			return true
		})
	}
}

// joinSpans returns the union of the changes' spans, in a listing's order.
func joinSpans(changes []table.ChangedSpan) []runstore.Span {
	spans := make([]runstore.Span, len(changes))
	for i := range changes {
		spans[i] = changes[i].Span
	}
	slices.SortFunc(spans, func(a, b runstore.Span) int { return cmp.Or(a.Compare(b.Cell), cmp.Compare(a.First, b.First)) })
	joined := spans[:0]
	for _, s := range spans {
		if n := len(joined) - 1; n >= 0 && joined[n].Cell == s.Cell && s.First <= joined[n].Last+1 {
			joined[n].Last = max(joined[n].Last, s.Last)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// packedIn yields the packed runs of some cells, and seeks past those in which no row can meet the filter.
func packedIn(u table.Update, cells *tampv1.Cells, yield func(packed string) bool) {
	if u.Pruner == nil {
		u.RunList().PackedIn(cells, yield)
		return
	}
	u.RunList().PackedSeeking(runstore.FirstPlaceIn(cells).Cell, func(from runstore.Cell) (runstore.Cell, bool) { return nextWanted(u, cells, from) }, yield)
}

// nextWanted returns from if it may be wanted, or else a later cell before which none is.
func nextWanted(u table.Update, cells *tampv1.Cells, from runstore.Cell) (_ runstore.Cell, ok bool) {
	minWindow, maxWindow := runstore.WindowsOf(cells)
	if cells.Partition != nil && from.Partition != cells.GetPartition() {
		return from, false
	}
	from.Window = max(from.Window, minWindow)
	if window, ok := u.Pruner.NextWindow(from.Partition, from.Window); ok {
		if from.Window = max(from.Window, u.HomeCell(runstore.Cell{Partition: from.Partition, Window: window}).Window); from.Window <= maxWindow {
			return from, true
		}
	}
	partition, ok := u.Pruner.NextPartition(from.Partition + "\x00")
	return runstore.Cell{Partition: partition, Window: minWindow}, ok
}
