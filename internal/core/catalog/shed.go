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
func (c *Catalog) UseDisk(w *segment.Writer) {
	c.pager.Use(w)
	c.verdicts.useDisk()
	for t := range c.AwakeTables {
		c.noteUnsaved(t)
	}
}

// Pager returns the catalog's way to its disk.
func (c *Catalog) Pager() *pager.Pager { return c.pager }

// Memory returns about how many bytes sweeps could free.
func (c *Catalog) Memory() uint64 {
	return c.pager.DirtyBytes() + c.pager.HeldBytes() + uint64(c.tables.Len())*awakeTableBytes
}

// KeepWithin begins a sweep if the catalog may outgrow a budget. What one sweep saves is let go only by the next, so each gets half.
func (c *Catalog) KeepWithin(bytes uint64) {
	c.slabPool.Allow(bytes)
	if s := &c.shedding; c.pager.HasDisk() && !s.underWay && c.Memory() > s.floor+bytes/2 {
		s.underWay, s.pressed = true, true
	}
}

// ShedIdle begins a sweep, which puts to sleep the tables that have had no use since the last.
func (c *Catalog) ShedIdle() { c.shedding.underWay = c.pager.HasDisk() }

// ShedAtOnce is KeepWithin for a catalog that serves nobody.
func (c *Catalog) ShedAtOnce(bytes uint64) {
	c.ledger.entries.MergeAll()
	for c.KeepWithin(bytes); c.shedding.underWay; {
		c.Shed()
	}
}

// Sweeps counts those that have ended. What a Try has read outlasts one.
func (c *Catalog) Sweeps() uint64 { return c.shedding.sweeps }

// Shed takes a step of the sweep, if one is under way, and of the ledger's merges. It reports whether there are more.
func (c *Catalog) Shed() (more bool) {
	merging := c.pager.HasDisk() && !c.pager.Writer().Store().Congested() && c.ledger.entries.Merge()
	return c.sweepOn() || merging
}

func (c *Catalog) sweepOn() (more bool) {
	s := &c.shedding
	if !s.underWay {
		return false
	}
	// A commit waits for several steps, and a large catalog's pages are slow to save. So they start small, and grow until no rate of change outruns them.
	s.steps++
	for work := workPerStep/8 + s.steps; work > 0; {
		if last := c.tables.Get(s.after); last != nil && s.slabsLeft > 0 {
			s.slabsLeft, work = last.state.RunList.TouchSlabs(s.slabsLeft, work), work-s.slabsLeft
			continue
		}
		var t *Table
		c.tablesInOrder.Ascend(s.after+1, func(_ TableID, next *Table) bool {
			t = next
			return false
		})
		if t != nil {
			work = c.shedTable(t, work)
		} else if work = c.saveRest(work); work > 0 {
			c.endSweep()
			return false
		}
	}
	return true
}

func (c *Catalog) endSweep() {
	c.pager.Rotate()
	c.noteFlushes()
	c.shedVerdicts()
	asleep := func(t *Table) bool { return t.asleep }
	c.unsaved, c.stale, c.digests.changed = slices.DeleteFunc(c.unsaved, asleep), slices.DeleteFunc(c.stale, asleep), slices.DeleteFunc(c.digests.changed, asleep)
	s := &c.shedding
	*s = shedding{floor: c.Memory() - c.pager.DirtyBytes(), sweeps: s.sweeps + 1, discarded: s.discarded}
}

// shedTable returns the work that is left.
func (c *Catalog) shedTable(t *Table, work int) int {
	if !t.used {
		work = t.state.RunList.Flush(work)
	}
	if c.shedding.pressed || !t.used {
		work = c.save(t, work)
	}
	if work <= 0 {
		return 0
	}
	c.shedding.after, c.shedding.slabsLeft = t.state.TableID, t.state.RunList.SlabCount()
	if !t.used && c.maySleep(t) {
		c.sleep(t)
		return work - workPerTable
	}
	t.used = false
	c.dropImage(t) // Its view keeps files from being deleted.
	for s := range t.heldSpans {
		c.pager.Try(func() { t.state.RunList.Touch(s) })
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
func (c *Catalog) save(t *Table, work int) int {
	if !t.state.RunList.TreeSaved() {
		c.dropImage(t)
		work = t.state.RunList.Save(uint64(t.state.TableID), t.NewestWins(), work)
	}
	return c.saveQueues(t, work)
}

// saveRest is save for what belongs to no table.
func (c *Catalog) saveRest(work int) int {
	return c.ledger.entries.Save(c.verdicts.save(work))
}

// discardList takes a list that no table has any more. Freeing a large one takes many reads, so no apply does that.
func (c *Catalog) discardList(l *runstore.List) {
	if l.FlushAll(); c.pager.HasDisk() {
		c.shedding.discarded = append(c.shedding.discarded, *l)
	} else {
		l.Discard(math.MaxInt)
	}
	*l = runstore.NewList(c.pager)
}

func (c *Catalog) freeDiscarded(work int) {
	s := &c.shedding
	if n := len(s.discarded) - 1; n >= 0 {
		c.pager.Try(func() {
			if s.discarded[n].Discard(4 * work) {
				s.discarded = s.discarded[:n]
			}
		})
	}
}
