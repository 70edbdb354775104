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
func (ap *applier) prefetchOwn() {
	prefetch.Object(ap.shardState)
	prefetch.Object(ap.cluster.Settings)
	prefetch.Object(ap.totals)
	prefetch.Object(ap.tables.spent)
	prefetch.Slice(ap.incarnations)
	prefetch.Object(ap.holds.backups.Backups)
}

// unpack empties a batch, takes the first pass, and returns its steps.
func (ss *shardState) unpack(b *batch) []step {
	steps := b.steps[:b.size]
	b.size = 0
	for i := range steps {
		steps[i].unpack()
		ss.fetchSlots(&steps[i])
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
func (ap *applier) prefetch(b *batch) []step {
	steps := ap.unpack(b)
	for i := range steps {
		ap.fetchRecords(&steps[i])
	}
	for i := range steps {
		ap.fetchContents(&steps[i])
	}
	for i := range steps {
		if steps[i].job != nil {
			ap.tables.slabPool.FetchSlab(&steps[i].slab)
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
func (ss *shardState) fetchSlots(s *step) {
	ss.tables.awake.Prefetch(s.tableID())
	ss.tables.slabPool.FetchSlot(&s.slab)
	switch g := s.Grant; {
	case g != nil:
		ss.leases.open.byClaim.Prefetch(ClaimID{g.GetSession(), g.GetCall()}.hash())
	case s.Result != "":
		ss.leases.open.byCounter.Prefetch(s.result.Token.Counter)
		page, _ := verdictSlot(s.result.Token.Counter)
		ss.leases.verdicts.pages.Prefetch(page + 1)
	}
}

// fetchRecords fetches what those slots point to.
func (ap *applier) fetchRecords(s *step) {
	if s.Other != nil {
		return
	}
	ap.tables.slabPool.FetchSlab(&s.slab)
	if s.Result != "" {
		page, _ := verdictSlot(s.result.Token.Counter)
		open := ap.leases.open.byCounter.Get(s.result.Token.Counter)
		s.job, s.verdicts = open.job, ap.leases.verdicts.page(page)
		prefetch.Object(s.verdicts)
		prefetch.Object(open.lease)
		prefetch.Object(open.job)
	}
	t := ap.tables.awake.Get(s.tableID())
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
func (ap *applier) fetchContents(s *step) {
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
		ap.fetchJob(s)
	default:
		const factsBytes = 32
		s.slab.FetchRoom(len(s.result.Runs) + factsBytes)
		prefetch.Object(t.state.Retention)
		ap.observer.Prefetch(s.slab.CellHash())
	}
}

func (ap *applier) fetchJob(s *step) {
	j, t := s.job, s.job.Table
	// A job's result need not name its cell, so its slab is a pass behind.
	s.slab = runstore.FetchOf(uint64(t.state.TableID), j.spans[0].Cell)
	ap.tables.slabPool.FetchSlot(&s.slab)
	runstore.Prefetch(j.inputs)
	t.state.Garbage.PrefetchEnd()
	prefetch.String(j.build)
	prefetch.Slice(t.jobList[len(t.jobList)-1:])
	prefetch.Object(&t.jobList[j.listed])
	ap.leases.open.byClaim.Prefetch(j.lease.claim.hash())
	for _, position := range j.positions {
		t.reserved.prefetch(position)
	}
}
