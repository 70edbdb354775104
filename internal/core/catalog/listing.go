package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Encode yields the runs that a listing's filters select, without their files outside the key range, a few at a
// time as a marshalled tampv1.Listing. The bytes are reused. If the update has only changes, it yields each span
// that changed and that the filters touch, and then the runs now in it. With a pruner, it yields no bytes for each run that it leaves out.
func (u Update) Encode(filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func([]byte) bool) {
	const runsField = 2
	e, cells := runEncoder{folder: u.folder, builds: u.builds, listing: true, keep: keyFilter(filter), pruner: u.Pruner}, cellsOf(filter)
	e.joining, e.minWindow, cells = u.joining, runstore.FirstPlaceIn(cells).Window, u.Widened(cells)
	var buffer []byte
	give := func(packed string) bool {
		if u.MayEncode != nil && !u.MayEncode(len(packed)) {
			return false
		}
		buffer = e.appendRuns(buffer[:0], runsField, packed)
		return len(buffer) == 0 && u.Pruner == nil || yield(buffer)
	}
	if !u.ChangesOnly {
		u.packedIn(cells, give)
		return
	}
	for _, s := range joinSpans(u.changes) {
		if !s.In(cells) {
			continue
		}
		if !replaced(&tampv1.Span{Partition: s.Partition, Window: s.Window, First: uint64(s.First), Last: uint64(s.Last)}) {
			return
		}
		for run := range u.runs.InCell(s.FirstPlace()) {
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
func (u Update) Changes(filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func(*tampv1.Run) bool) {
	u.Encode(filter, replaced, func(encoded []byte) bool {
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

// List yields the runs of a whole listing, for a reader in this process.
func (im *Image) List(filter *tampv1.ListFilesRequest, yield func(*tampv1.Run) bool) {
	Update{Image: im}.Changes(filter, nil, yield)
}
