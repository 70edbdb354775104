package catalog

import (
	"sort"

	"github.com/quarrystone/tamp/internal/core/runstore"
)

// newFiles unpacks the files of a result's run, and marks them with their maker and some flags.
// They last until it is next called.
func (ap *applier) newFiles(run *Run, by runstore.Maker, flags runstore.FileFlags) []File {
	ap.files = run.AppendFiles(ap.files[:0])
	for i := range ap.files {
		ap.files[i].Maker = by
		ap.files[i].Flags |= flags
	}
	return ap.files
}

// markHidingDeleted keeps a purge due for the outputs of a job that could not drop tombstones. A newer row may have
// overwritten one there, and the row that it deleted is then still in an older run, though no tombstone is left.
func markHidingDeleted(inputs string, outputs []File, overwrote bool) {
	for run := range runstore.Each(inputs) {
		for in := range run.EachFile() {
			if in.TombstoneKind() == runstore.NoTombstones || !overwrote && !in.Has(runstore.HidesDeleted) {
				continue
			}
			first := sort.Search(len(outputs), func(i int) bool { return outputs[i].MaxKey >= in.MinKey })
			for i := first; i < len(outputs) && outputs[i].MinKey <= in.MaxKey; i++ {
				outputs[i].Flags |= runstore.HidesDeleted
			}
		}
	}
}
