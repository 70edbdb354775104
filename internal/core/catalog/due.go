package catalog

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/table"
)

func (rd *Reader) garbageOf(t *Table) *table.GarbageFacts {
	return &table.GarbageFacts{Image: t.state.ImageWith(t.state.RunList.FrozenOutputs()), NumberedIn: rd.Incarnation(), Dueness: rd.holds.dueOf(t), Deletable: rd.history.deletableThrough(t), Claim: rd.holds.oldClaimOn(t.state.TableID), Holds: rd.holds.backups.Holds, IsGivenUp: rd.history.givenUpTest()}
}

func (hs *holdSet) dueOf(t *Table) table.Dueness {
	keptSinceMs, _ := hs.editionsOf(t.state.TableID)
	due := table.Dueness{BeforeMs: min(hs.dueBeforeMs(), keptSinceMs-1), OldestPin: hs.oldestReprieve(t)}
	if pin, ok := t.pins.Min(); ok {
		due.OldestPin = min(due.OldestPin, pin)
	}
	return due
}

// deletingStopped reports whether the shard may delete nothing, because its state is in doubt.
func (hist *shardHistory) deletingStopped() bool {
	return !hist.chain.MayDelete() || len(hist.Diverged()) > 0
}

// DeletingWaits reports whether a table's files must stay for now, even those that an earlier view called garbage.
func (rd *Reader) DeletingWaits(id TableID) bool {
	t := rd.tables.peek(id)
	return rd.history.deletingStopped() || t != nil && t.state.DeletingPaused
}

// DueGarbage returns up to limit tables that have garbage to delete, the longest due first.
func (rd *Reader) DueGarbage(limit int) (due []*table.GarbageFacts) {
	if rd.history.deletingStopped() {
		return nil
	}
	for t := range rd.dueTables {
		if rd.history.deletableThrough(t) > t.state.Garbage.Collected() {
			if due = append(due, rd.garbageOf(t)); len(due) == limit {
				break
			}
		}
	}
	return due
}

// dueTables yields the tables whose oldest garbage is due, condemned or not, the longest due first.
// It sets aside those that a pause or a pin holds up, so that later calls need not pass them again.
func (rd *Reader) dueTables(yield func(*Table) bool) {
	var blocked []table.TimedID
	rd.tables.dueGarbage.Scan(func(head table.TimedID) bool {
		if head.TimeMs > rd.holds.dueBeforeMs() {
			return false
		}
		if rd.waitingSince(head) > rd.holds.dueBeforeMs() {
			return true
		}
		t := rd.tables.table(TableID(head.ID))
		if t.garbageBlocked() {
			blocked = append(blocked, head)
			return true
		}
		return yield(t)
	})
	for _, head := range blocked {
		rd.tables.dueGarbage.Delete(head)
		rd.tables.blockedGarbage.Set(head)
	}
}

// AllGarbageDueInMs returns how much shard time must pass until the latest garbage has waited out the delete delay.
func (rd *Reader) AllGarbageDueInMs() int64 {
	if rd.gauges.garbage == 0 {
		return 0
	}
	return max(rd.lastRemovalMs-rd.holds.dueBeforeMs(), 0)
}

// MergedInputs returns about how many files the shard's merges have ever replaced. It takes each job to have had one output.
func (rd *Reader) MergedInputs() uint64 {
	return rd.totals.GetRetiredFiles() + rd.totals.GetCommittedJobs()
}

// garbageBlocked reports whether a pause or a pin keeps the table's oldest garbage.
func (t *Table) garbageBlocked() bool {
	if pin, pinned := t.pins.Min(); pinned && !t.state.DeletingPaused {
		oldest, ok := t.state.Garbage.Oldest()
		return ok && oldest.Stamp >= pin
	}
	return t.state.DeletingPaused
}

// unblockGarbage follows the end of a pause or a pin.
func (ts *tableSet) unblockGarbage(t *Table) {
	if head, ok := t.state.GarbageHead(); ok && !t.garbageBlocked() {
		ts.blockedGarbage.Delete(head)
		ts.dueGarbage.Set(head)
	}
}

// garbageOverdueMs returns how long the oldest garbage has been due, or 0 if none is.
func (rd *Reader) garbageOverdueMs() (overdue uint64) {
	for _, heads := range []*btree.BTreeG[table.TimedID]{rd.tables.dueGarbage, rd.tables.blockedGarbage} {
		heads.Scan(func(head table.TimedID) bool {
			sinceMs := rd.waitingSince(head)
			if sinceMs <= rd.holds.dueBeforeMs() {
				overdue = max(overdue, 1, uint64(rd.holds.dueBeforeMs()-sinceMs))
			}
			return sinceMs != head.TimeMs
		})
	}
	return overdue
}

// OldestDue returns when the oldest garbage that waits only for the collector was removed, and the latest such time that is due.
func (rd *Reader) OldestDue() (removedMs, dueBeforeMs int64, found bool) {
	for t := range rd.dueTables {
		head, _ := t.state.GarbageHead()
		return rd.waitingSince(head), rd.holds.dueBeforeMs(), true
	}
	return 0, rd.holds.dueBeforeMs(), false
}

// HeldGarbage returns the tables that have held garbage. One whose deleting is paused is among them until the causes are mended.
func (rd *Reader) HeldGarbage() []*table.GarbageFacts {
	var held []*table.GarbageFacts
	for t := range rd.ahead.tablesOf(&rd.tables.holding, 0) {
		if (!t.state.DeletingPaused || t.state.Garbage.Totals().HeldFiles > 0) && !rd.history.deletingStopped() {
			held = append(held, rd.garbageOf(t))
		}
	}
	return held
}

func (hist *shardHistory) givenUpTest() func(path string) bool {
	record := hist.GivenUpFiles()
	if len(record.GetHashes()) == 0 {
		return nil
	}
	return func(path string) bool { return IsGivenUp(record, path) }
}
