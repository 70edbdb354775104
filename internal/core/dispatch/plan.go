package dispatch

import (
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/wire"
)

// A table with this many merges in parts starts no new job that is larger than one of them which has a part waiting.
const maxOpenMerges = 16

const missesForEachGrant = 4

// A taker is the worker that a job is sought for.
type taker struct {
	name        string
	memoryBytes uint64 // 0 if it does not say.
	slots       uint32 // The same.
	cuts        bool
	declared    []string       // Its formats and capabilities. Nil stands for any worker.
	tables      string         // The prefix of its pool, if it is in one.
	failing     *failingWorker // Nil unless it has lately failed.
	unheard     bool           // It has let a lease run out, and committed nothing since.
	// The table whose work for cutters this claim has brought back. Other workers have had their chance at that.
	broughtBack *table
}

// barred returns the kinds of a table's jobs that the worker may never have.
func (by taker) barred(t *catalog.Table) jobKind {
	if by.cuts {
		return by.undeclaredRewrites(t)
	}
	return by.undeclaredRewrites(t) | hasCutKeys
}

// serves reports whether a table is in the worker's pool.
func (by taker) serves(t *catalog.Table) bool {
	return strings.HasPrefix(t.Spec().GetName(), by.tables)
}

// A choice is a waiting job, or the inputs of a new merge.
type choice struct {
	table *table
	job   *waitingJob
	since time.Duration // When it became ready.

	cell   *cell
	inputs []seenRun
	// The rule that chose them, if it is one of these.
	purge, forSpace bool
	// The cell's first hint has nothing more to give.
	usesUpHint bool
	// It goes before its table's turn.
	isPackmate bool
}

func (c *choice) bytes() uint64 {
	if c.job != nil {
		return c.job.Bytes()
	}
	return weightOf(c.inputs).Bytes
}

func (c *choice) mates() *packmates {
	if c.cell == nil {
		return nil
	}
	return c.cell.mates
}

// next finds the job that should start next.
func (d *Dispatcher) next(f *format, by taker) (c choice, ok bool) {
	if w := d.choosyJobFor(f, by); w != nil {
		return choice{table: d.table(w.Table), job: w, since: w.since}, true
	}
	if c, ok := d.nextPackmate(f, by); ok {
		return c, true
	}
	return d.nextInQueue(f, by)
}

func (d *Dispatcher) nextInQueue(f *format, by taker) (c choice, ok bool) {
	var passed []*table
	for t := f.queue.next(by.tables); t != nil && len(passed) < maxPassed; t = f.queue.next(by.tables) {
		d.searchIfInDoubt(t)
		barred, paused := by.barred(t.Table), by.failing.paused(d.now, t.ID())
		if paused {
			barred |= isFailing
		}
		paused = paused || by.unheard
		if !paused || t == by.broughtBack || d.longestWait(t, barred) >= headStart {
			c, ok = d.nextOf(t, barred)
		}
		if ok || d.misses >= maxMisses {
			break
		}
		// A table whose runs are being read comes back with them. A worker that was told to stay away would find them gone again.
		if paused && t.coldCells == 0 {
			passed = append(passed, t)
		} else {
			d.setCutsAside(t)
			d.setRewritesAside(t)
		}
		f.queue.remove(t)
		f.granted = 0
	}
	for _, t := range passed {
		t.enqueue() // As if it had been idle, so that the next claim gets further.
	}
	d.passed = d.passed || len(passed) > 0
	if ok {
		f.noteWait(d.now, c.since)
	}
	return c, ok
}

// longestWait returns for how long a table may have had a job ready, not counting those of the barred kinds.
func (d *Dispatcher) longestWait(t *table, barred jobKind) time.Duration {
	since := d.now
	if w := d.dueJob(t, barred); w != nil {
		since = w.since
	}
	if first := t.turns.front; first != nil {
		since = min(since, first.since)
	} else if pressed(t.Table) {
		return headStart // Its cells merge without having been ready.
	}
	return d.now - since
}

// nextOf finds the job that a table should start next. Retries go first. New jobs go before the parts of large
// merges, which keeps cells shallow, but parts have one turn in four.
func (d *Dispatcher) nextOf(t *table, barred jobKind) (choice, bool) {
	w := d.dueJob(t, barred)
	if w == nil || (w.rank != 0 && t.grants%4 != 3) {
		c, ok := d.nextInCells(t, barred&hasCutKeys == 0)
		if w == nil || (ok && (c.bytes() < w.rank || t.hasRoomForMerges())) {
			c.table = t
			return c, ok
		}
	}
	return choice{table: t, job: w, since: w.since}, true
}

// hasRoomForMerges reports whether a new job may go before a smaller one that waits. Rewrites do not count: a chore
// keeps hundreds of them open, and they make no cell shallower.
func (t *table) hasRoomForMerges() bool {
	return t.OpenMerges() < maxOpenMerges || t.OpenMerges()-t.OpenRewrites() < maxOpenMerges
}

// Plan returns a grant for a claim, or nil. Its inputs count as reserved until Settle.
// The claim is one of a batch of the given size.
func (d *Dispatcher) Plan(claim *wire.Claim, batch int) *wire.Grant {
	poll := claim.GetPoll()
	by := taker{
		name: poll.GetWorker(), memoryBytes: poll.GetMemoryBytes(), slots: poll.GetSlots(), cuts: poll.GetHonoursCuts(), tables: poll.GetTables(),
		failing: d.failures.workers[poll.GetWorker()], declared: poll.GetFormats(),
	}
	_, by.unheard = d.failures.lostAt[poll.GetWorker()]
	d.turn++
	d.passed, d.packmates = false, 0
	for n := range poll.GetFormats() {
		i, found := d.findFormat(poll.GetFormats()[(d.turn+n)%len(poll.GetFormats())])
		if !found {
			continue
		}
		f := d.formats[i]
		f.lastClaimCuts, f.lastDeclared = by.cuts, by.declared
		f.noteRoom(d.now, by)
		f.connected.note(d.now, by.tables)
		if by.cuts {
			by.broughtBack = d.noteCutter(f)
		}
		f.bringRewritesBack(&by)
		for c, ok := d.next(f, by); ok; c, ok = d.next(f, by) {
			mates := c.mates()
			if g := d.take(&c, by); g != nil {
				d.noteStreak(by, mates, c.isPackmate)
				g.Session, g.Call, g.Worker, g.Build = claim.GetSession(), claim.GetCall(), poll.GetWorker(), poll.GetBuild()
				if g.Capability = d.catalog.NeededForFirstJob(c.table.Table, g.GetRound()); c.job != nil {
					g.Capability = c.job.Needs()
				}
				d.account(&c, claim, batch)
				by.failing.tries(d.now, c.table.ID())
				d.reviveForClaim(f, by.tables, true)
				return g
			}
			d.misses++
		}
		d.reviveForClaim(f, by.tables, false)
	}
	d.overtake(poll.GetFormats(), by)
	return nil
}

// take acts on a choice. It returns nil if that needs no worker.
func (d *Dispatcher) take(c *choice, by taker) *wire.Grant {
	t := c.table
	if c.job != nil {
		delete(d.retries.due, c.job.ID)
		t.removeWaiting(c.job)
		if n := d.shortening(c.job.Job, by); n != nil {
			d.narrow(n)
			return nil
		}
		return &wire.Grant{Table: uint64(t.ID()), Job: uint64(c.job.ID)}
	}
	positions := make([]catalog.Position, len(c.inputs))
	for i := range c.inputs {
		positions[i] = c.inputs[i].Position
		t.tentative.Set(positions[i], true)
	}
	if c.usesUpHint {
		t.dropHint(c.cell)
	}
	if len(c.inputs) > int(t.fanIn) {
		t.dropHintsOf(c.cell, c.inputs)
	}
	t.served(c.cell)
	d.countTaken(c.cell, len(c.inputs))
	if !c.purge {
		c.cell.watchMerge(c.inputs, c.forSpace)
	}
	round := d.firstRoundOf(c, by)
	if round != nil && len(round.GetParts()) == 0 {
		if c.purge && !t.IsOldest(c.inputs[0].Place) {
			d.noteSinking(t, plainRuns(c.inputs))
		}
		step := &wire.MergeStep{Table: uint64(t.ID()), Partition: c.cell.Partition, Window: c.cell.Window, Positions: wire.Convert[uint64](positions), Round: round}
		d.decisions = append(d.decisions, &wire.Command{Op: &wire.Command_MergeStep{MergeStep: step}})
		return nil
	}
	d.waited = d.now - c.since
	return &wire.Grant{Table: uint64(t.ID()), Partition: c.cell.Partition, Window: c.cell.Window, Positions: wire.Convert[uint64](positions), Round: round}
}

// account charges a grant to its table, and ends the table's turn if it has had enough.
func (d *Dispatcher) account(c *choice, claim *wire.Claim, batch int) {
	t, f := c.table, c.table.format
	if claim.GetClockFormat() == f.name && claim.GetPoll().GetTables() == "" {
		f.offset = max(f.offset, time.Duration(claim.GetClock())-f.queue.usualJob()-t.finish)
	}
	if !c.isPackmate && (c.job == nil || c.job.among == nil) { // Any other job has gone out of turn.
		f.queue.setClock(claim.GetPoll().GetTables(), t.tag-t.weighed(t.expected))
	}
	t.charge(min(c.bytes(), 2*t.Spec().GetPolicy().GetFullRunBytes()))
	// Each job leaves a few looks behind that find nothing, and a large batch of claims must not run out of them.
	d.misses -= missesForEachGrant
	t.unsettled++
	f.tentative++
	f.recent++
	if c.isPackmate {
		t.requeue()
		return
	}
	t.grants++
	f.granted++
	if f.granted >= turnLength(batch) {
		f.granted = 0
		t.requeue()
	}
}

// NoJob returns the outcome of the claim for which Plan has just had nothing. If there are jobs that are only not
// for its worker, it tells the door to offer them to others for a while.
func (d *Dispatcher) NoJob() *wire.Outcome {
	outcome := catalog.NoJob()
	if d.passed {
		outcome.Refusal.RetryAfterMs = uint64(firstPause.Milliseconds())
	}
	return outcome
}

// Waited returns how long the last new job had been ready when it was planned.
func (d *Dispatcher) Waited() time.Duration { return d.waited }

// turnLength is how many jobs a table gets in a row. Jobs from one table lie together in memory and
// cost far less, so turns lengthen while many slots are free at once, and come round quickly anyway.
func turnLength(batch int) int { return min(1+batch/3, 32) }
