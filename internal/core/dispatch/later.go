package dispatch

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// For all of a table's cells that only wait for a distant time, the leader keeps one number: when to scan for them.

const (
	// A scan notes the cells that are due within this time, and begins this long before the first is.
	horizonMs, scanAheadMs = 20_000, 2000
	// A table's scans are at least this far apart.
	scanGapMs = 250
)

// A sieve chooses what a scan reads, and remembers what it left.
type sieve struct {
	table     *catalog.Table
	goal      scanGoal
	forced    catalog.Position
	horizonMs int64
	cuts      bool

	// The earliest time of each kind that it left, and whether it left cells to cutters.
	quietMs, purgeMs int64
	leftFull         bool
}

func (d *Dispatcher) newSieve(t *catalog.Table, goal scanGoal, forced catalog.Position) sieve {
	s := sieve{table: t, goal: goal, forced: forced, horizonMs: d.horizonMs(), quietMs: runstore.Never, purgeMs: runstore.Never}
	s.cuts = goal == workForCutters || (d.formatOf(t).lastClaimCuts && !d.crowded())
	if goal == futureWork {
		s.horizonMs = runstore.Never - 1
	}
	return s
}

func (s *sieve) wants(u runstore.Unrest) bool {
	policy := s.table.Spec().GetPolicy()
	if forced := u.Forcible <= s.forced; forced || s.goal == forcedWork {
		return forced
	}
	quietMs, purgeMs := int64(runstore.Never), int64(runstore.Never)
	if u.TombstoneMs != runstore.Never {
		purgeMs = purgeDueMs(policy, u.TombstoneMs)
	}
	due := func(arrivedMs int64) bool {
		if arrivedMs == runstore.Never {
			return false
		}
		at := arrivedMs + int64(policy.GetQuietMs())
		if s.goal != dueWork || at <= s.horizonMs || pressed(s.table) {
			return true
		}
		quietMs = min(quietMs, at)
		return false
	}
	leftAlone := policy.GetLeaveFullRuns() && s.table.TooLarge(u.FullBytes, 0)
	small, full := due(u.SmallMs), !leftAlone && due(u.FullMs)
	if small || (full && (s.cuts || !s.table.TooLarge(u.FullBytes, 0))) || purgeMs <= s.horizonMs || policy.GetTargetFileBytes() > u.TidyAbove {
		return true
	}
	s.quietMs, s.purgeMs, s.leftFull = min(s.quietMs, quietMs), min(s.purgeMs, purgeMs), s.leftFull || full
	return false
}

// wantsCell is given all the runs of one.
func (s *sieve) wantsCell(runs []seenRun) bool {
	if s.goal == workForCutters && !slices.ContainsFunc(runs, func(r seenRun) bool { return r.Full || s.table.TooLarge(r.Bytes, r.PackedBytes()) }) {
		return false
	}
	return s.wants(unrestOf(s.table, runs))
}

// leave sees to it that the leader comes back to what a sieve has left in some cells.
func (d *Dispatcher) leave(s *sieve, in cellRange) {
	d.putOff(s.table, min(s.quietMs, s.purgeMs), s.quietMs != runstore.Never)
	if s.leftFull {
		d.formatOf(s.table).setAside(s.table.ID(), in)
	}
}

// putOff has a table scanned in time for a cell that the leader does not keep.
func (d *Dispatcher) putOff(t *catalog.Table, dueMs int64, forQuiet bool) {
	if dueMs != runstore.Never {
		d.later.add(t.ID(), max(dueMs-scanAheadMs, d.ageMs()+scanGapMs), forQuiet)
	}
}

// laterScans holds at most one for each table.
type laterScans struct {
	ofTable map[catalog.TableID]laterScan
	inOrder *btree.BTreeG[laterScan]
}

type laterScan struct {
	table catalog.TableID
	atMs  int64
	// Some of its cells wait to be quiet.
	forQuiet bool
}

func newLaterScans() laterScans {
	less := func(a, b laterScan) bool {
		return cmp.Or(cmp.Compare(a.atMs, b.atMs), cmp.Compare(a.table, b.table)) < 0
	}
	return laterScans{map[catalog.TableID]laterScan{}, btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

func (l *laterScans) add(table catalog.TableID, atMs int64, forQuiet bool) {
	if old, ok := l.remove(table); ok {
		atMs, forQuiet = min(atMs, old.atMs), forQuiet || old.forQuiet
	}
	s := laterScan{table, atMs, forQuiet}
	l.ofTable[table] = s
	l.inOrder.Set(s)
}

func (l *laterScans) remove(table catalog.TableID) (laterScan, bool) {
	s, ok := l.ofTable[table]
	if ok {
		delete(l.ofTable, table)
		l.inOrder.Delete(s)
	}
	return s, ok
}

func (d *Dispatcher) scanIsDue() bool {
	next, ok := d.later.inOrder.Min()
	return ok && next.atMs <= d.ageMs() && len(d.scans) < maxOpenScans
}

func (d *Dispatcher) scanWhatIsDue() {
	for n := 0; n < scanStepWork/cellWork && d.scanIsDue(); n++ {
		next, _ := d.later.inOrder.Min()
		d.later.remove(next.table)
		of := d.catalog.TableByID(next.table)
		if of == nil || !of.Planned() {
			continue
		}
		if t := d.table(of); t.dueScans > 0 {
			d.putOff(of, next.atMs, next.forQuiet)
		} else {
			d.startScan(newScan(t, dueWork, rangeOf(allCells)))
		}
	}
}

// hurryScan is for a table whose writers wait, so that no merge should wait for quiet.
func (d *Dispatcher) hurryScan(t *table) {
	if s := d.later.ofTable[t.ID()]; s.forQuiet && t.dueScans == 0 {
		d.later.add(t.ID(), d.ageMs(), true)
	}
}
