package catalog

import "github.com/quarrystone/tamp/internal/wire"

// This file keeps a table's version from naming two different contents.
//
// Suppose that a reader has cached version 12 of a table, and that a restore goes back to version 10. Two commits later
// the table would be at version 12 again, with other files. So after a recovery, all versions start above a floor. The
// floor is random, because a second recovery from the same state knows nothing of the first. It also covers new tables,
// which may be given the ids of lost ones.

// The least skip is 49 days of a thousand versions a second. With an incarnation's 32 bits, each is under 2^41.
const leastVersionSkip, versionSkipShift = 1 << 32, 8

func (ap *applier) versionFloor() (floor Version) {
	if len(ap.incarnations) == 1 || ap.Level() < wire.Level4 {
		return 0
	}
	for _, incarnation := range ap.incarnations[1:] {
		floor += leastVersionSkip + Version(incarnation)<<versionSkipShift
	}
	return floor
}

// raiseRewoundVersions follows a new incarnation. Other tables keep their versions until they change, but a rewind has
// changed these before the floor was known.
func (ap *applier) raiseRewoundVersions() {
	if floor := ap.versionFloor(); floor > 0 && ap.history.Recovery().GetRewound() != nil {
		ap.changeEachTable(func(t *Table) {
			if t.state.Version > 0 {
				t.state.Version = max(t.state.Version, floor)
			}
		})
	}
}
