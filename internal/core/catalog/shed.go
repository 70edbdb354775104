package catalog

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/segment"
)

// A catalog that has a disk sheds memory in sweeps over its tables. A sweep saves what has changed, puts idle tables to
// sleep, and reads again what jobs will need. The pager then lets go of all that nobody has read since the sweep before.
// None of this shows in the replicated state.

const (
	// A step does this much work, which takes about a millisecond. Saving a page, or visiting a job, counts as 1.
	workPerStep  = 512
	workPerTable = 4
	// A table that is awake takes about this much memory, with its image.
	awakeTableBytes = 2 << 10
)

type shedding struct {
	underWay bool
	// The sweep saves the tables that are in use too.
	pressed bool
	// The last table that it has finished with.
	after TableID
	// How many of that table's slabs it has yet to read the pages of.
	slabsLeft int
	steps     int
	// The memory that was left by the last one.
	floor  uint64
	sweeps uint64
	// Lists whose items have yet to be freed.
	discarded []runstore.List
}

// UseDisk lets a catalog that has none keep its bulk in segments.
func (st *Storage) UseDisk(w *segment.Writer) {
	st.pager.Use(w)
	st.leases.verdicts.useDisk()
	for t := range st.tables.AwakeTables {
		st.tables.noteUnsaved(t)
		st.tables.countProducers(t)
	}
}

// Pager returns the catalog's way to its disk.
func (rd *Reader) Pager() *pager.Pager { return rd.pager }

// Memory returns about how many bytes sweeps could free.
func (ts *tableSet) Memory() uint64 {
	return ts.pager.DirtyBytes() + ts.pager.HeldBytes() + uint64(ts.awake.Len())*awakeTableBytes
}

// KeepWithin begins a sweep if the catalog may outgrow a budget. What one sweep saves is let go only by the next, so each gets half.
func (ts *tableSet) KeepWithin(bytes uint64) {
	ts.slabPool.Allow(bytes)
	if s := &ts.shedding; ts.pager.HasDisk() && !s.underWay && ts.Memory() > s.floor+bytes/2 {
		s.underWay, s.pressed = true, true
	}
}

// ShedIdle begins a sweep, which puts to sleep the tables that have had no use since the last.
func (st *Storage) ShedIdle() { st.tables.shedding.underWay = st.pager.HasDisk() }

// ShedAtOnce is KeepWithin for a catalog that serves nobody.
func (st *Storage) ShedAtOnce(bytes uint64) {
	st.tables.ledger.entries.MergeAll()
	for st.tables.KeepWithin(bytes); st.tables.shedding.underWay; {
		st.Shed()
	}
}

// Sweeps counts those that have ended. What a Try has read outlasts one.
func (st *Storage) Sweeps() uint64 { return st.tables.shedding.sweeps }

// Shed takes a step of the sweep, if one is under way, and of the ledger's merges. It reports whether there are more.
func (st *Storage) Shed() (more bool) {
	merging := st.pager.HasDisk() && !st.pager.Writer().Store().Congested() && st.tables.ledger.entries.Merge()
	return st.sweepOn() || merging
}

func (st *Storage) sweepOn() (more bool) {
	s := &st.tables.shedding
	if !s.underWay {
		return false
	}
	// A commit waits for several steps, and a large catalog's pages are slow to save. So they start small, and grow until no rate of change outruns them.
	s.steps++
	for work := workPerStep/8 + s.steps; work > 0; {
		if last := st.tables.awake.Get(s.after); last != nil && s.slabsLeft > 0 {
			s.slabsLeft, work = last.state.RunList.TouchSlabs(s.slabsLeft, work), work-s.slabsLeft
			continue
		}
		var t *Table
		st.tables.awakeInOrder.Ascend(s.after+1, func(_ TableID, next *Table) bool {
			t = next
			return false
		})
		if t != nil {
			work = st.shedTable(t, work)
		} else if work = st.saveRest(work); work > 0 {
			st.endSweep()
			return false
		}
	}
	return true
}

func (st *Storage) endSweep() {
	st.pager.Rotate()
	st.tables.noteFlushes()
	st.shedVerdicts()
	asleep := func(t *Table) bool { return t.asleep }
	st.tables.unsaved, st.tables.stale, st.digests.changed = slices.DeleteFunc(st.tables.unsaved, asleep), slices.DeleteFunc(st.tables.stale, asleep), slices.DeleteFunc(st.digests.changed, asleep)
	s := &st.tables.shedding
	*s = shedding{floor: st.tables.Memory() - st.pager.DirtyBytes(), sweeps: s.sweeps + 1, discarded: s.discarded}
}

// shedTable returns the work that is left.
func (st *Storage) shedTable(t *Table, work int) int {
	if !t.used {
		work = t.state.RunList.Flush(work)
	}
	if st.tables.shedding.pressed || !t.used {
		work = st.save(t, work)
	}
	if work <= 0 {
		return 0
	}
	st.tables.shedding.after, st.tables.shedding.slabsLeft = t.state.TableID, t.state.RunList.SlabCount()
	if !t.used && st.leases.maySleep(t) {
		st.tables.sleep(t)
		return work - workPerTable
	}
	t.used = false
	st.tables.dropImage(t) // Its view keeps files from being deleted.
	for s := range t.heldSpans {
		st.pager.Try(func() { t.state.RunList.Touch(s) })
	}
	return work - workPerTable - len(t.jobList)
}

// heldSpans yields those of the table's jobs and merges. All that it takes to end them stays in memory, so no command need ask for that.
func (t *Table) heldSpans(yield func(Span) bool) {
	for _, m := range t.merges {
		if !yield(m.Span()) {
			return
		}
	}
	for _, j := range t.jobList {
		if j.merge == nil && !yield(Span{Cell: j.spans[0].Cell, First: j.spans[0].First, Last: j.spans[len(j.spans)-1].Last}) {
			return
		}
	}
}

// save puts a table's changes in segments, apart from its slabs. It has finished if any of its work is left.
func (st *Storage) save(t *Table, work int) int {
	if !t.state.RunList.TreeSaved() {
		st.tables.dropImage(t)
		work = t.state.RunList.Save(uint64(t.state.TableID), t.NewestWins(), work)
	}
	return st.saveProducers(t, st.saveQueues(t, work))
}

// saveRest is save for what belongs to no table.
func (st *Storage) saveRest(work int) int {
	return st.tables.ledger.entries.Save(st.leases.verdicts.save(work))
}

// discardList takes a list that no table has any more. Freeing a large one takes many reads, so no apply does that.
func (ts *tableSet) discardList(l *runstore.List) {
	if l.FlushAll(); ts.pager.HasDisk() {
		ts.shedding.discarded = append(ts.shedding.discarded, *l)
	} else {
		l.Discard(math.MaxInt)
	}
	*l = runstore.NewList(ts.pager)
}

func (ts *tableSet) freeDiscarded(work int) {
	s := &ts.shedding
	if n := len(s.discarded) - 1; n >= 0 {
		ts.pager.Try(func() {
			if s.discarded[n].Discard(4 * work) {
				s.discarded = s.discarded[:n]
			}
		})
	}
}
