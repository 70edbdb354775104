package dispatch

import (
	"github.com/quarrystone/tamp/internal/core/catalog"
)

// The leader keeps nothing for a cell that is at rest: no rule of the picker will choose any of its runs until it changes.

// settled reports whether only a purge could choose any of a cell's runs, however long it stays quiet.
func settled(t *catalog.Table, runs []seenRun) bool {
	if len(runs) > 1 && t.Forced(runs[1].Place) {
		return false
	}
	var newer catalog.Weight
	for i := len(runs) - 1; i >= 0; i-- {
		run := &runs[i]
		times := uint64(2)
		if i == 0 && t.NewestWins() {
			times = 4
		}
		if fragmented(t, run) || (i < len(runs)-1 && !t.Outweighs(catalog.Weight{Bytes: run.Bytes, Rows: run.Rows}, newer, times)) {
			return false
		}
		newer.Bytes += run.Bytes
		newer.Rows += run.Rows
	}
	return true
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
func tooManyFiles(targetBytes, files, bytes uint64) bool { return files > 1+2*bytes/targetBytes }
