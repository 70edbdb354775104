package dispatch

import (
	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// The leader keeps nothing for a cell that is at rest: no rule of the picker will choose any of its runs until it changes.

// settled reports whether only a purge could choose any of a cell's runs, however long it stays quiet.
func settled(t *catalog.Table, runs []seenRun) bool {
	if len(runs) > 1 && t.Forced(runs[1].Place) {
		return false
	}
	u := unrestOf(t, runs)
	u.TombstoneMs = runstore.Never
	return !u.Restless(t.Spec().GetPolicy().GetTargetFileBytes())
}

// unrestOf is given all the runs of a cell.
func unrestOf(t *catalog.Table, runs []seenRun) runstore.Unrest {
	counter := runstore.NewUnrestCounter(t.NewestWins())
	for i := range runs {
		counter.See(&runs[i].Run, &runs[i].Facts)
	}
	return counter.Unrest()
}

// restlessBytes estimates what will merge of a quiet or a forced cell's runs.
func restlessBytes(t *catalog.Table, runs []seenRun, forced bool) uint64 {
	for !forced && len(runs) > 0 && t.Outweighs(weightOf(runs[:1]), weightOf(runs[1:]), 2) {
		runs = runs[1:]
	}
	return weightOf(runs).Bytes
}

// oldestTombstoneMs returns the age of the oldest tombstone that needs a purge, among the oldest runs of a cell.
// Rows that shrink count as such.
func oldestTombstoneMs(t *catalog.Table, runs []seenRun) int64 {
	oldest := shrinkingSinceMs(t, runs)
	for i := range runs {
		if runs[i].Tombstones.NeedPurge(i == 0) {
			oldest = min(oldest, runs[i].TombstoneMs)
		}
	}
	return oldest
}

// restsAlone reports whether a cell that has only this run is at rest.
func restsAlone(t *catalog.Table, run *catalog.Run) bool {
	seen := seenRun{Run: *run, Facts: run.Facts()}
	return !seen.Tombstones.NeedPurge(true) && !fragmented(t, &seen)
}

// fragmented reports whether a merge in parts has left a run with more files than promise 14 allows, as when each
// part lost most of its rows, or the merge was given up.
func fragmented(t *catalog.Table, run *seenRun) bool {
	return run.MadeInParts && tooManyFiles(t.Spec().GetPolicy().GetTargetFileBytes(), run.Files, run.Bytes)
}

// tooManyFiles reports whether some files, less one, average under half of the target size.
func tooManyFiles(targetBytes, files, bytes uint64) bool {
	return targetBytes > runstore.TidyAbove(files, bytes)
}
