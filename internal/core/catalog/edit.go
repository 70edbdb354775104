package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
)

// An edit is a change to one run of a merge.
type edit struct {
	Place
	runstore.Edit
	// The run as it is, or nil if only the inserted files make the new one.
	run   *Run
	facts Facts
}

// editsIn returns an edit that changes nothing for each run in a span.
func (ap *applier) editsIn(t *Table, s Span) []edit {
	runs := t.Around(s, 0, nil)
	ap.hiddenWork += workToEdit(runs)
	edits := make([]edit, len(runs))
	for i := range runs {
		edits[i] = edit{Place: runs[i].Place, run: &runs[i], facts: runs[i].Facts()}
	}
	return edits
}

// saveEdits takes an edit for each run in a span of a merge. One that has no files left gives its numbers to the
// run before it, so that the cell goes on counting from where it was.
func (ap *applier) saveEdits(t *Table, s Span, edits []edit) {
	var (
		written Version
		last    *edit
		sums    = make([]table.FileSum, len(edits))
		files   = make([]runstore.PackedFiles, len(edits))
		records = make([]string, len(edits))
	)
	for i := range edits {
		e := &edits[i]
		written = max(written, e.facts.Written)
		if files[i] = e.Apply(e.run, sums[i].Add); sums[i].Files > 0 {
			last = e
		} else if last != nil {
			last.facts.TakePlace(e.facts)
		}
	}
	for i := range edits {
		if e := &edits[i]; sums[i].Files > 0 {
			t.state.SumFiles(&e.facts, &sums[i])
			records[i] = files[i].Record(e.Place, sums[i].Bytes, &e.facts)
		}
	}
	around := ap.accountFor(t, s, records...)
	for i := range edits {
		t.state.RunList.Put(edits[i].Place, records[i])
	}
	ap.noteIfMergedAway(t, s.Cell, written, around)
}
