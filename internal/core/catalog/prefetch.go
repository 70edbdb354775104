package catalog

import (
	"github.com/quarrystone/tamp/internal/core/prefetch"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
)

// A command reads a few dozen scattered cache lines, and on a busy node none of them is in a cache. Waiting for them
// one after another would be most of the apply. So commands are looked at a batch ahead, in a few passes. Each pass
// follows one more pointer, through the memory that the pass before it asked for.
//
// Nothing here changes the state, or decides anything: what a pass finds may be out of date by the time that its command
// is applied, and that only wastes a fetch. journal/apply-and-cache-misses.md has the figures.

const batchSize = 32

// A step is a command, with its result unpacked if it has one.
type step struct {
	wire.Step
	result wire.Result

	// What the passes have found.
	table    *Table
	job      *Job
	verdicts *verdictPage
	slab     runstore.SlabFetch
}

type batch struct {
	size  int
	steps [batchSize]step
}

func (b *batch) add(s wire.Step) {
	runstore.Prefetch(s.Result)
	prefetch.Object(s.Grant)
	b.steps[b.size] = step{Step: s}
	b.size++
}

// prefetchOwn fetches what every entry needs.
func (c *Catalog) prefetchOwn() {
	prefetch.Fields(&c.shard, &c.scratch)
	prefetch.Object(c.cluster.Settings)
	prefetch.Object(c.totals)
	prefetch.Object(c.spent)
	prefetch.Slice(c.incarnations)
	prefetch.Object(c.backups.Backups)
}

// unpack empties a batch, takes the first pass, and returns its steps.
func (c *Catalog) unpack(b *batch) []step {
	steps := b.steps[:b.size]
	b.size = 0
	for i := range steps {
		steps[i].unpack()
		c.fetchSlots(&steps[i])
	}
	return steps
}

func (s *step) unpack() {
	if g := s.Grant; g != nil {
		s.slab = runstore.FetchOf(g.GetTable(), Cell{Partition: g.GetPartition(), Window: g.GetWindow()})
	} else if s.Result != "" {
		s.result.Unpack(s.Result)
		s.slab = runstore.FetchOf(uint64(s.result.Table), runstore.FirstCell(s.result.Runs))
	}
}

// prefetch is unpack with all the passes.
func (c *Catalog) prefetch(b *batch) []step {
	steps := c.unpack(b)
	for i := range steps {
		c.fetchRecords(&steps[i])
	}
	for i := range steps {
		c.fetchContents(&steps[i])
	}
	for i := range steps {
		if steps[i].job != nil {
			c.slabPool.FetchSlab(&steps[i].slab)
		}
	}
	return steps
}

func (s *step) tableID() TableID {
	if s.Grant != nil {
		return TableID(s.Grant.GetTable())
	}
	return s.result.Table
}

// fetchSlots fetches the slots of hash maps that a command's own bytes lead to.
func (c *Catalog) fetchSlots(s *step) {
	c.tables.Prefetch(s.tableID())
	c.slabPool.FetchSlot(&s.slab)
	switch g := s.Grant; {
	case g != nil:
		c.leases.byClaim.Prefetch(ClaimID{g.GetSession(), g.GetCall()}.hash())
	case s.Result != "":
		c.leases.byCounter.Prefetch(s.result.Token.Counter)
		page, _ := verdictSlot(s.result.Token.Counter)
		c.verdicts.pages.Prefetch(page + 1)
	}
}

// fetchRecords fetches what those slots point to.
func (c *Catalog) fetchRecords(s *step) {
	if s.Other != nil {
		return
	}
	c.slabPool.FetchSlab(&s.slab)
	if s.Result != "" {
		page, _ := verdictSlot(s.result.Token.Counter)
		open := c.leases.byCounter.Get(s.result.Token.Counter)
		s.job, s.verdicts = open.job, c.verdicts.page(page)
		prefetch.Object(s.verdicts)
		prefetch.Object(open.lease)
		prefetch.Object(open.job)
	}
	t := c.tables.Get(s.tableID())
	s.table = t
	switch {
	case t == nil:
	case s.Grant != nil || s.job != nil:
		prefetch.Fields(&t.reserved, &t.state.Garbage)
	default:
		prefetch.Fields(&t.image, &t.state.RunList)
	}
}

// fetchContents fetches the buffers that a command reads or appends to.
func (c *Catalog) fetchContents(s *step) {
	if s.verdicts != nil && s.verdicts.verdicts != nil {
		_, slot := verdictSlot(s.result.Token.Counter)
		prefetch.Object(&s.verdicts.verdicts[slot])
	}
	switch t := s.table; {
	case t == nil:
	case s.Grant != nil:
		s.slab.FetchRuns()
		prefetch.Slice(t.jobList[max(0, len(t.jobList)-1):])
		for _, position := range s.Grant.GetPositions() {
			t.reserved.prefetch(Position(position))
		}
	case s.job != nil:
		c.fetchJob(s)
	default:
		const factsBytes = 32
		s.slab.FetchRoom(len(s.result.Runs) + factsBytes)
		prefetch.Object(t.state.Retention)
		c.observer.Prefetch(s.slab.CellHash())
	}
}

func (c *Catalog) fetchJob(s *step) {
	j, t := s.job, s.job.Table
	// A job's result need not name its cell, so its slab is a pass behind.
	s.slab = runstore.FetchOf(uint64(t.state.TableID), j.spans[0].Cell)
	c.slabPool.FetchSlot(&s.slab)
	runstore.Prefetch(j.inputs)
	t.state.Garbage.PrefetchEnd()
	prefetch.String(j.build)
	prefetch.Slice(t.jobList[len(t.jobList)-1:])
	prefetch.Object(&t.jobList[j.listed])
	c.leases.byClaim.Prefetch(j.lease.claim.hash())
	for _, position := range j.positions {
		t.reserved.prefetch(position)
	}
}
