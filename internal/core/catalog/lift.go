package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// Where keys rise with time, runs overlap only by their few late rows, which are in each run's first files. A lift is a part that
// merges those files alone, and puts its outputs in the newest of their runs. The large files under them can then be moved
// into one run, and are not rewritten.
//
// A lifted row becomes newer than the files that it passes, so none of those may have its key. Say that the second of three runs
// has a late row for key 5, and that the third has keys from 20 on. The row may go into the third run, and it still hides
// the first run's row of key 5. If the third had keys from 3 on, the lift would be refused.
//
// Older rows of the lifted keys stay where they are, so a lift drops no tombstone.

// lifts reports whether the job is a lift.
func (j *Job) lifts() bool { return len(j.part.GetLifts()) > 0 }

// mayLift takes a lift of a round, which must be its only part.
func (m *Merge) mayLift(part *wire.Part) bool {
	return m.rewrite() == nil && len(m.jobs) == 0 && part.GetPosition() == 0 && len(part.GetSlices()) == 0
}

// filesOfLift packs the files that a lift takes. It returns "" unless they all lie below the files that they would pass or join.
func filesOfLift(lifts []*wire.LiftedFiles, drafts []draft) string {
	var packed []byte
	var highest string
	for i := 0; i < len(drafts) && len(lifts) > 0; i++ {
		d, count := &drafts[i], 0
		if Position(lifts[0].GetPosition()) == d.Position {
			if count, lifts = int(lifts[0].GetCount()), lifts[1:]; count == 0 || count > len(d.files) {
				return ""
			}
			packed, highest = runstore.AppendPartial(packed, d.Place, d.files[:count]), max(highest, d.files[count-1].MaxKey)
		}
		if len(packed) > 0 && count < len(d.files) && d.files[count].MinKey <= highest {
			return ""
		}
	}
	if len(lifts) > 0 {
		return ""
	}
	return string(packed)
}
