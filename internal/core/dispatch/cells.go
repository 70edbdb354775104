package dispatch

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
)

// A cell is what the leader knows of one cell that may have a merge, now or later. A cell at rest has none.
type cell struct {
	catalog.Cell
	// Its table, in both forms, so that most ingests need not read the first. They are nil once it is forgotten.
	table *table
	of    *catalog.Table
	// The number of its next run, and when its last arrived.
	nextNumber uint64
	arrivedMs  int64
	// No tombstone that needs a purge is older than this.
	tombstoneMs int64
	// purgeBlocked says that tombstoneMs leaves out some runs behind one that a job holds, or that no merge can cross.
	purgeBlocked bool
	purges       *purges

	// The position of the first run of the block that is filling, or 0 if that is not known.
	blockStart catalog.Position

	// About how many runs wait for a slot, and what the leader keeps while those are too many. See depth.go.
	waitingRuns int
	deep        *deepCell
	wasDeep     bool

	hints     []hint  // Oldest first.
	firstHint [1]hint // Room for them, since most cells have only one.
	// The rules for space, and for a quiet cell, are yet to be tried on its present runs.
	spaceUntried, smallSpaceUntried, quietUntried bool
	// The last were tried early, since the table was pressed, and so left out the runs above a job.
	aboveJobsUntried bool
	// It has had an ingest since its timer last ended, so the rule of space is to be tried at the next.
	spaceSoon bool
	// This leader has seen it have an ingest. Any other cell will soon be quiet, which bounds its dead rows too.
	written bool
	// The picker has met a run that divides it.
	divided         bool
	bytesSinceSpace uint64
	// Ingests cannot bring on that rule until they have used up either part of this. It holds only in one era of the table's scans.
	spaceRoom catalog.Weight
	spaceEra  int
	merges    []watchedMerge

	// It is ready while it has a place in its table's turns.
	links                [listKinds]links
	since                time.Duration
	depthSlot, timerSlot int
	rosterPlace          int
	// mates is set while its first hint is for a block that a packed file has filled.
	mates *packmates
	// It waits for its runs to be read.
	cold bool
	// The size of the merge that time or an operator has made possible, if that is known.
	readyBytes uint64
	wakesMs    int64
}

// A hint names a run whose blocks may have work.
type hint struct {
	position catalog.Position
	number   uint64
	// The position of the block's first run, if the hint is for a block that has just filled and that is known.
	blockStart catalog.Position
	// The smallest block to look at.
	size uint64
	// The run is the newest of that block, and all of the block is to be looked at.
	endsBlock bool
	// What the block holds, if the hint is for a block that has just filled.
	bytes uint64
	since time.Duration
}

// A workload counts what waits for a slot.
type workload struct {
	// Blocks that have filled, and other hints, which less often lead to a job.
	blocks, hints int
	readyCells    int
	jobs          int
	// Of the blocks, of the jobs, and of the cells' other merges.
	blockBytes, jobBytes, cellBytes int64
}

func (w *workload) add(n workload) {
	w.blocks, w.hints, w.readyCells, w.jobs = w.blocks+n.blocks, w.hints+n.hints, w.readyCells+n.readyCells, w.jobs+n.jobs
	w.blockBytes, w.jobBytes, w.cellBytes = w.blockBytes+n.blockBytes, w.jobBytes+n.jobBytes, w.cellBytes+n.cellBytes
}

func (w workload) negated() workload {
	return workload{-w.blocks, -w.hints, -w.readyCells, -w.jobs, -w.blockBytes, -w.jobBytes, -w.cellBytes}
}

// chances errs on the high side. An offer that is too large costs only claims that find no job.
func (w *workload) chances() int { return max(w.blocks+w.hints, w.readyCells) + w.jobs }

func (h hint) isBlock() bool { return h.bytes != 0 }

func (h hint) workload() workload {
	if !h.isBlock() {
		return workload{hints: 1}
	}
	return workload{blocks: 1, blockBytes: int64(h.bytes)}
}

func (t *table) count(n workload) {
	t.ready.add(n)
	t.format.ready.add(n)
}

// cells are those of one table. Its jobs go to three of the ready ones in turn, so that a backfill of
// many cells does not starve the one that is being written: the one that has waited longest, the one that last
// filled a block, and the one with the most hints. While the table has a deep cell, most of them go to the deepest.
type cells struct {
	known     map[catalog.Cell]*cell
	turns     cellList
	latest    []*cell            // It may also hold cells that are no longer ready.
	deepest   indexedHeap[*cell] // Only those with several hints.
	deepCells indexedHeap[*deepCell]
	timers    cellTimers
	coldCells int
	// The last cell's partition, which the next usually shares.
	label string
}

func newCells() cells {
	return cells{
		known: map[catalog.Cell]*cell{}, timers: newCellTimers(), deepCells: newDeepCells(),
		deepest: indexedHeap[*cell]{
			less: func(a, b *cell) bool { return len(a.hints) > len(b.hints) },
			slot: func(c *cell) *int { return &c.depthSlot },
		},
	}
}

func (d *Dispatcher) addCell(t *table, key catalog.Cell) *cell {
	if key.Partition != t.label {
		t.label = strings.Clone(key.Partition)
	}
	c := &cell{Cell: catalog.Cell{Partition: t.label, Window: key.Window}, table: t, of: t.Table, tombstoneMs: runstore.Never}
	c.hints = c.firstHint[:0]
	t.known[c.Cell] = c
	d.cellRoster.add(c)
	return c
}

// findCell returns a cell that has runs. If it was not known, it may have tombstones of any age.
func (d *Dispatcher) findCell(t *table, key catalog.Cell) *cell {
	c := t.known[key]
	if c != nil {
		return c
	}
	c = d.addCell(t, key)
	c.nextNumber = unknownNumber
	t.Try(c.learnNewest)
	if t.NewestWins() {
		c.tombstoneMs = runstore.LongAgo
	}
	return c
}

// unknownNumber is the next number of a cell whose newest run is yet to be read. By it, every block is complete.
const unknownNumber = math.MaxUint64

func (c *cell) learnNewest() {
	newest, _ := c.table.Newest(c.Cell)
	c.nextNumber, c.arrivedMs = newest.Last+1, newest.ArrivedMs
}

// Ingested implements catalog.Observer.
func (d *Dispatcher) Ingested(of *catalog.Table, at catalog.Place, bytes uint64, facts catalog.Facts) {
	if d.leading {
		d.crowding.noteIngest(of)
	}
	d.recent.Ingested(of, at, bytes, facts)
	d.notePauseBefore(of, at.Cell, facts.ArrivedMs)
	tombstones := facts.Tombstones.NeedPurge(facts.First == 0)
	if !of.Planned() || (facts.First == 0 && !tombstones) {
		return
	}
	c := d.cellForIngest(of, at.Cell)
	t := c.table
	c.nextNumber, c.arrivedMs, c.written = facts.Last+1, facts.ArrivedMs, true
	policy := of.Spec().GetPolicy()
	// A timer that is too early is set again when it ends, so most ingests leave it alone. One that waits out the cell's usual gaps is too late.
	trySpace := !c.fitsSpaceRoom(bytes, facts.Rows) && cellMayWasteSpace(of, at.Cell, spaceFloor(of))
	if !c.quietUntried || c.wakesMs > c.arrivedMs+int64(policy.GetQuietMs()) || (tombstones && c.tombstoneMs == runstore.Never) || (trySpace && !c.spaceSoon) {
		c.quietUntried, c.spaceSoon = true, trySpace
		if tombstones {
			c.tombstoneMs = min(c.tombstoneMs, facts.TombstoneMs)
		}
		d.setTimer(t, c)
	}
	d.countIngested(c, &facts, TargetRuns(policy))
	c.bytesSinceSpace += bytes
	if c.bytesSinceSpace >= policy.GetFullRunBytes()/16 && trySpace {
		c.spaceUntried = true
		d.makeReady(t, c)
		d.noteFresh(t, c)
	}
	fanIn := uint64(policy.GetFanIn())
	if facts.First%fanIn == 0 {
		c.blockStart = at.Position
	}
	if c.nextNumber%fanIn == 0 {
		// The block's other runs are taken to be like its last, which spares reading them.
		d.addHint(t, c, hint{position: at.Position, number: facts.First, blockStart: c.blockStart, size: fanIn, bytes: bytes * fanIn})
		c.blockStart = 0
		// A larger block usually has no work until that one has merged. But a run may divide it, and its older side need not wait.
		if size := largestBlockEndingAt(c.nextNumber, fanIn); size > fanIn {
			d.addHint(t, c, hint{position: at.Position, number: facts.First, size: size, endsBlock: true})
		}
		t.noteLatest(c)
		d.noteFresh(t, c)
	}
	if pressed(of) {
		t.enqueue()
	}
}

// fitsSpaceRoom takes a new run's part of the room, and reports whether any is left.
func (c *cell) fitsSpaceRoom(bytes, rows uint64) bool {
	room := &c.spaceRoom
	room.Bytes, room.Rows = room.Bytes-min(room.Bytes, bytes), room.Rows-min(room.Rows, rows)
	return room.Bytes > 0 && room.Rows > 0 && c.spaceEra == c.table.era
}

// Freed implements catalog.Observer.
func (d *Dispatcher) Freed(of *catalog.Table, s catalog.Span, around []catalog.Run) {
	if !of.Planned() {
		return
	}
	d.recent.Freed(of, s, around)
	t := d.table(of)
	known := t.known[s.Cell]
	if known != nil && len(known.merges) > 0 {
		d.learnFromMerges(t, known, s, around)
	}
	if len(around) == 0 || (len(around) == 1 && s.Holds(around[0].Position) && restsAlone(of, &around[0])) {
		if known != nil {
			d.forget(t, known)
		}
		return
	}
	c := d.findCell(t, s.Cell)
	c.spaceUntried, c.quietUntried = true, true
	if c.purgeBlocked {
		// The run that was in the way may be free now, so look at the tombstones behind it again.
		c.tombstoneMs, c.purgeBlocked = runstore.LongAgo, false
	}
	d.makeReady(t, c)
	// A deep backlog has the longest chain of merges. If each waited behind the table's other cells, the last would run alone.
	if c.wasDeep && d.ageMs()-c.arrivedMs >= writtenForMs {
		t.turns.pushFront(c)
	}
	// If no run is left in the span, its neighbours stand for the blocks that it was in.
	emptied := !slices.ContainsFunc(around, func(run catalog.Run) bool { return s.Holds(run.Position) })
	fanIn := uint64(of.Spec().GetPolicy().GetFanIn())
	for i := range around {
		run := &around[i]
		if !emptied && !s.Holds(run.Position) {
			continue
		}
		facts := run.Facts()
		if i == len(around)-1 && run.Position <= s.Last {
			c.nextNumber = facts.Last + 1
		}
		c.tombstoneMs = min(c.tombstoneMs, facts.TombstoneMs)
		if size := smallestSharedBlock(&facts, fanIn); !waitsForNext(of, around[i+1:], facts.First, size) {
			d.hintOnce(t, c, hint{position: run.Position, number: facts.First, size: size})
		}
		// A run that ends inside a later block was keeping that block's other runs waiting.
		if size := commonBlock(facts.First, facts.Last, fanIn); size > fanIn && (facts.Last+1)%size != 0 {
			d.hintOnce(t, c, hint{position: run.Position, number: facts.Last, size: fanIn})
		}
	}
	if len(c.hints) > 0 {
		d.noteFresh(t, c)
	}
}

// Reserved implements catalog.Observer.
func (d *Dispatcher) Reserved(of *catalog.Table, positions []catalog.Position) {
	if t := d.tables[of.ID()]; t != nil {
		for _, position := range positions {
			t.tentative.Set(position, false)
		}
	}
}

// hintOnce adds a hint, unless its block is yet to fill or the cell's last hint is for the same block.
func (d *Dispatcher) hintOnce(t *table, c *cell, h hint) {
	if (h.number/h.size+1)*h.size > c.nextNumber {
		return
	}
	if n := len(c.hints); n == 0 || c.hints[n-1].size != h.size || c.hints[n-1].number/h.size != h.number/h.size {
		d.addHint(t, c, h)
	}
}

func (d *Dispatcher) addHint(t *table, c *cell, h hint) {
	h.since = d.now
	c.hints = append(c.hints, h)
	t.count(h.workload())
	d.makeReady(t, c)
	if len(c.hints) > 1 {
		t.deepest.set(c)
	}
}

// dropHint drops a ready cell's first hint.
func (t *table) dropHint(c *cell) {
	t.count(c.hints[0].workload().negated())
	c.hints = c.hints[1:]
	c.leaveMates()
	if len(c.hints) > 1 && t.turns.has(c) {
		t.deepest.set(c)
	} else {
		t.deepest.remove(c)
	}
}

func (d *Dispatcher) makeReady(t *table, c *cell) {
	if !t.turns.has(c) {
		t.turns.pushBack(c)
		c.since = d.now
		t.count(workload{readyCells: 1})
	}
	t.enqueue()
}

func (t *table) setReadyBytes(c *cell, bytes uint64) {
	if bytes != c.readyBytes {
		t.count(workload{cellBytes: int64(bytes) - int64(c.readyBytes)})
		c.readyBytes = bytes
	}
}

func (t *table) makeUnready(c *cell) {
	c.waitingRuns = 0
	t.endDepth(c)
	t.setReadyBytes(c, 0)
	for len(c.hints) > 0 {
		t.dropHint(c)
	}
	t.leaveTurns(c)
}

func (t *table) leaveTurns(c *cell) {
	if t.turns.has(c) {
		t.deepest.remove(c)
		t.turns.remove(c)
		t.count(workload{readyCells: -1})
	}
}

func (t *table) noteLatest(c *cell) { t.latest = appendKept(t.latest, c) }

// latestCell returns the cell that last filled a block, of those that still have a hint, or nil.
func (t *table) latestCell() *cell {
	for n := len(t.latest); n > 0; n-- {
		if c := t.latest[n-1]; len(c.hints) > 0 && t.turns.has(c) {
			return c
		}
		t.latest = slices.Delete(t.latest, n-1, n)
	}
	return nil
}

// served sends a cell to the back of the turns.
func (t *table) served(c *cell) {
	t.turns.pushBack(c)
	t.setReadyBytes(c, 0)
}

// cellInTurn returns the ready cell that should have the table's next job, or nil.
func (t *table) cellInTurn() *cell {
	switch turn, latest, deep := t.grants%4, t.latestCell(), t.deepCells.top(); {
	case turn != 1 && t.grants%8 != 0 && deep != nil && t.turns.has(deep.cell):
		return deep.cell
	case turn == 1 && latest != nil:
		return latest
	case turn == 2 && t.deepest.Len() > 0:
		return t.deepest.top()
	}
	return t.turns.front
}

// nextInCells finds the table's next new merge for a claim or an offer.
func (d *Dispatcher) nextInCells(t *table, cuts bool) (choice, bool) {
	if t.searching {
		return d.lookThrough(t, cuts, func() *cell { return d.freshest(t) })
	}
	c, found := d.lookThrough(t, cuts, t.cellInTurn)
	if !found && d.misses >= maxMisses {
		d.overruns, d.doubtUntil = d.overruns+1, d.now+freshFor
		d.searchAtLength(t)
	}
	return c, found
}

// lookThrough finds a merge in the cells that next gives, and puts those that have none to rest.
func (d *Dispatcher) lookThrough(t *table, cuts bool, next func() *cell) (choice, bool) {
	for d.misses < maxMisses {
		d.resumeScans(t)
		c := next()
		if t.coldCells >= maxColdCells {
			c = d.freshest(t)
		} else if c == nil && pressed(t.Table) && !t.searching {
			c = d.hurryCell(t)
		}
		if c == nil {
			return choice{}, false
		}
		if found, ok := d.lookAt(t, c, cuts); ok {
			return found, true
		}
	}
	return choice{}, false
}

// hurryCell makes a cell ready that only waits for quiet, and returns it or nil. Writers wait, so no merge should.
func (d *Dispatcher) hurryCell(t *table) *cell {
	for c := range t.timers.all {
		if c.quietUntried && !c.cold {
			d.makeReady(t, c)
			return c
		}
	}
	d.hurryScan(t)
	return nil
}

// lookAt returns a ready cell's next merge. If it has none, the cell is put to rest.
func (d *Dispatcher) lookAt(t *table, c *cell, cuts bool) (found choice, ok bool) {
	p := picker{Dispatcher: d, table: t, cell: c, cuts: cuts}
	inMemory := t.Try(func() {
		if c.nextNumber == unknownNumber {
			c.learnNewest()
		}
		if found, ok = p.pick(); ok && !isSmallJob(t.Table, &found) {
			t.IsOldest(found.inputs[0].Place) // Its plan will ask.
		}
	})
	if p.wantedCuts {
		t.format.setAside(t.ID(), cellRange{first: c.Cell, last: c.Cell})
	}
	switch {
	case !inMemory:
		d.waitForRuns(t, c)
	case ok:
		return found, true
	case d.misses < maxMisses: // Otherwise the picker may have stopped early.
		t.makeUnready(c)
		d.setTimer(t, c)
	}
	d.misses++
	return choice{}, false
}

func (d *Dispatcher) forget(t *table, c *cell) {
	t.makeUnready(c)
	d.stopTimer(t, c)
	delete(t.known, c.Cell)
	d.cellRoster.remove(c)
	if c.cold {
		t.coldCells--
		t.enqueue() // Its other cells may have waited for that.
	}
	c.table, c.of = nil, nil
}

func (d *Dispatcher) forgetCells(t *table) {
	// Their order decides which other cells are forgotten later.
	for _, c := range slices.SortedFunc(maps.Values(t.known), func(a, b *cell) int { return b.rosterPlace - a.rosterPlace }) {
		d.forget(t, c)
	}
}
