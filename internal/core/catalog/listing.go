package catalog

import (
	"bytes"

	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Piece names some adjacent runs of a table. Equal pieces have equal encodings.
type Piece struct {
	folder
	packed string
}

// A Memo keeps encoded pieces from one listing to the next: most of a busy table outlasts a version.
// What it is given and what it returns must not be changed.
type Memo interface {
	// Recall returns nil for a piece that it does not have.
	Recall(Piece) []byte
	Remember(Piece, []byte)
}

// A listing uses the memo for these of its pieces only. Short ones gain little, and the longest would empty it.
const firstRemembered, lastRemembered = 8, 2048

// Encode yields the runs that a listing's filters select, without their files outside the key range, a few at a
// time as a marshalled tampv1.Listing. The bytes are reused. If the update has only changes, it yields each span
// that changed and that the filters touch, and then the runs now in it. The memo may be nil.
func (u Update) Encode(filter *tampv1.ListFilesRequest, memo Memo, replaced func(*tampv1.Span) bool, yield func([]byte) bool) {
	const runsField = 2
	e, cells := runEncoder{folder: u.folder, builds: u.builds, listing: true, keep: keyFilter(filter)}, cellsOf(filter)
	var buffer []byte
	encode := func(packed string) []byte {
		buffer = e.appendRuns(buffer[:0], runsField, packed)
		return buffer
	}
	give := func(runs []byte) bool { return len(runs) == 0 || yield(runs) }
	if !u.ChangesOnly {
		pieces := 0
		u.runs.PackedIn(cells, func(packed string) bool {
			// A piece keeps its whole page in memory, so the memo's bound would not hold for slivers.
			pieces++
			if memo == nil || e.keep != nil || pieces < firstRemembered || pieces > lastRemembered || len(packed) < runstore.MinPageBytes {
				return give(encode(packed))
			}
			piece := Piece{u.folder, packed}
			runs := memo.Recall(piece)
			if runs == nil {
				runs = bytes.Clone(encode(packed))
				memo.Remember(piece, runs)
			}
			return give(runs)
		})
		return
	}
	for _, s := range joinSpans(u.changes) {
		if !s.In(cells) {
			continue
		}
		if !replaced(&tampv1.Span{Partition: s.Partition, Window: s.Window, First: s.First, Last: s.Last}) {
			return
		}
		for run := range u.runs.InCell(s.FirstPlace()) {
			if run.Position > s.Last {
				break
			}
			if !give(encode(run.Record)) {
				return
			}
		}
	}
}

// Changes is Encode for a reader in this process.
func (u Update) Changes(filter *tampv1.ListFilesRequest, replaced func(*tampv1.Span) bool, yield func(*tampv1.Run) bool) {
	u.Encode(filter, nil, replaced, func(encoded []byte) bool {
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
