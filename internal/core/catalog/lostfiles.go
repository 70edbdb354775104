package catalog

import (
	"cmp"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file says which live files are known to be lost or damaged, so that no replay of their rows is called a duplicate.
// The catalog cannot see the store, so it hears of them in three ways:
//
//   - A recovery gives them up. See lacking.go.
//   - From level 6, a rebuild reports those that it could not mend. That is no consent to lose them, so a later recovery still asks.
//   - From level 6, workers blame one until it is quarantined.
//
// Say that a producer's sequence 7 wrote the file f, and that a rebuild finds f damaged. A replay of sequence 7 then takes the place of f.
// If f is a merge of that commit and others, the replay hears that its sequence is used, and the next rebuild reads its upload.
//
// A report may be outdated, as when someone has put the file back. That costs no row: a replay takes the place of a file with
// the same rows, or is not told that they are saved.

// A shard remembers this many reported files. Beyond that, it remembers only that a table has some.
const maxFoundLost = 1 << 15

var foundLosses = registerRecord[wire.FoundLosses]("found losses", nil)

func findLoss(losses *wire.FoundLosses, id TableID) (int, bool) {
	return slices.BinarySearchFunc(losses.GetTables(), uint64(id), func(l *wire.FoundLoss, id uint64) int { return cmp.Compare(l.Table, id) })
}

// foundLossOf returns what was last reported of a table, or nil.
func (hist *shardHistory) foundLossOf(t *Table) *wire.FoundLoss {
	losses := foundLosses.get(hist.parts)
	if i, found := findLoss(losses, t.state.TableID); found {
		return losses.Tables[i]
	}
	return nil
}

// setFoundLoss replaces a table's entry. The loss may be nil.
func (hist *shardHistory) setFoundLoss(t *Table, loss *wire.FoundLoss) {
	had := foundLosses.get(hist.parts)
	next := &wire.FoundLosses{Tables: slices.Clone(had.GetTables())}
	i, found := findLoss(had, t.state.TableID)
	if found {
		next.Tables = slices.Delete(next.Tables, i, i+1)
	}
	if len(loss.GetHashes()) > 0 || loss.GetMore() {
		next.Tables = slices.Insert(next.Tables, i, loss)
	}
	if len(next.Tables) == 0 {
		next = nil
	}
	foundLosses.set(hist.parts, next)
}

func (hist *shardHistory) reportLost(t *Table, report *tampv1.LostFiles) {
	had, loss := hist.foundLossOf(t), &wire.FoundLoss{Table: uint64(t.state.TableID), More: report.GetMore(), ReadContents: report.GetReadContents()}
	if had.GetReadContents() && !loss.ReadContents {
		loss.Hashes, loss.More, loss.ReadContents = slices.Clone(had.Hashes), loss.More || had.More, true
	}
	for _, path := range report.GetPaths() {
		loss.Hashes = append(loss.Hashes, HashOfGivenUp(path))
	}
	slices.Sort(loss.Hashes)
	loss.Hashes = slices.Compact(loss.Hashes)
	room := maxFoundLost + len(had.GetHashes())
	for _, other := range foundLosses.get(hist.parts).GetTables() {
		room -= len(other.Hashes)
	}
	if len(loss.Hashes) > room {
		loss.Hashes, loss.More = loss.Hashes[:room], true
	}
	hist.setFoundLoss(t, loss)
}

// forgetReported follows the replacement or the removal of a live file.
func (hist *shardHistory) forgetReported(t *Table, path string) {
	had := hist.foundLossOf(t)
	if i, found := slices.BinarySearch(had.GetHashes(), HashOfGivenUp(path)); found {
		hist.setFoundLoss(t, &wire.FoundLoss{Table: had.Table, Hashes: slices.Concat(had.Hashes[:i], had.Hashes[i+1:]), More: had.More, ReadContents: had.ReadContents})
	}
}

// listsLost reports whether a recovery or a rebuild has found that a table lists a lost file.
func (hist *shardHistory) listsLost(t *Table) bool {
	return hist.unreadableIndex(t) >= 0 || hist.foundLossOf(t) != nil
}

// isLost reports whether a recovery or a rebuild has named a live file as lost.
func (hist *shardHistory) isLost(t *Table, f *File) bool {
	path := t.state.Path(f.Origin, f.Name)
	_, reported := slices.BinarySearch(hist.foundLossOf(t).GetHashes(), HashOfGivenUp(path))
	return reported || IsGivenUp(hist.GivenUpFiles(), path)
}

// mayListLost is true if any of a table's files is known to be lost, or is quarantined.
func (ss *shardState) mayListLost(t *Table) bool {
	return ss.history.listsLost(t) || t.state.QuarantinedCount > 0 && ss.Level() >= wire.Level6
}

// mayBeLost is isLost, and is also true of a file that workers have failed to read, or that a report had no room for.
func (ss *shardState) mayBeLost(t *Table, run *Run, f *File) bool {
	if ss.history.isLost(t, f) || ss.history.foundLossOf(t).GetMore() {
		return true
	}
	if ss.Level() < wire.Level6 || !t.Quarantined(run.Position) {
		return false
	}
	path := t.state.Path(f.Origin, f.Name)
	return slices.ContainsFunc(t.jobList, func(j *Job) bool {
		return j.Trouble.GetQuarantined() && slices.ContainsFunc(j.Trouble.GetBlames(), func(b *wire.Blame) bool { return b.GetPath() == path })
	})
}

// mayBeReplayOfLost reports whether a result has a producer, in a shard where mayListLost may be true of some table.
func (ss *shardState) mayBeReplayOfLost(req *wire.Result) bool {
	return req.Producer != "" && (len(ss.history.GivenUpFiles().GetUnreadable()) > 0 || foundLosses.get(ss.parts) != nil || ss.gauges.quarantined > 0)
}
