package dispatch

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/runstore"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An explanation reads at most this many runs and timers.
const maxExplained = 4096

const stillLooking = "The leader is still looking through the table's runs. Ask again in a moment."

type findings []*tampv1.Finding

func (f *findings) add(kind tampv1.FindingKind, format string, args ...any) {
	*f = append(*f, &tampv1.Finding{Kind: kind, Text: fmt.Sprintf(format, args...)})
}

// Explain says what the leader would do for a table, given a free slot. Its work is bounded.
func (d *Dispatcher) Explain(of *catalog.Table) []*tampv1.Finding {
	var found findings
	t := d.table(of)
	if !t.Merging() {
		found.add(tampv1.FindingKind_FINDING_KIND_PAUSED, `Merging is paused. "tamp resume" starts it again.`)
	}
	jobs, troubled, quarantined := t.JobCounts()
	if n := quarantined - t.Suspected(); n > 0 {
		found.add(tampv1.FindingKind_FINDING_KIND_QUARANTINED,
			`Quarantined runs: %d. No merge can cross them, and no tombstone after one can go. %s See "tamp jobs --failing".`,
			n, d.explainTrouble(t, true, false))
	}
	if n := t.Suspected(); n > 0 {
		found.add(tampv1.FindingKind_FINDING_KIND_FAILING,
			`Suspected runs: %d. The rest merges around them, and the fault may be that of the workers that tried them. %s See "tamp jobs --failing".`,
			n, d.explainTrouble(t, true, true))
	}
	if troubled > quarantined {
		found.add(tampv1.FindingKind_FINDING_KIND_FAILING, `Jobs that have failed: %d. %s See "tamp jobs --failing".`,
			troubled-quarantined, d.explainTrouble(t, false, false))
	}
	d.explainDepth(t, &found)
	d.explainDeletions(t, &found)
	foreseen := d.foresee(t)
	d.explainReady(t, &found)
	if jobs > troubled || t.OpenMerges() > quarantined {
		found.add(tampv1.FindingKind_FINDING_KIND_MERGING, "It is merging. Jobs under way: %d.%s", jobs-troubled, explainMerges(t))
	}
	explainJoins(t, &found)
	var rest string
	inMemory := d.explainSetAside(t, &found) && foreseen && t.Try(func() {
		if d.explainTimers(t, &found); len(found) == 0 {
			rest = d.explainRest(t)
		}
	})
	if !inMemory && len(found) == 0 {
		found.add(tampv1.FindingKind_FINDING_KIND_RESTING, stillLooking)
	}
	if t.Spec().GetPolicy().GetOwnPlanner() {
		found.add(tampv1.FindingKind_FINDING_KIND_OWN_PLANNER, "The table has its own planner, so it merges only the jobs that are submitted.")
	}
	if len(found) == 0 {
		found.add(tampv1.FindingKind_FINDING_KIND_NOTHING_TO_MERGE, "There is nothing to merge: %s.", rest)
	}
	return found
}

// foresee notes the first of the cells that the leader has put off, and reports whether those were in memory.
func (d *Dispatcher) foresee(t *table) bool {
	if _, ok := d.later.ofTable[t.ID()]; !ok {
		return true
	}
	_, end := d.scanTurn(newScan(t, futureWork, rangeOf(allCells)), d.noteRuns)
	return end != scanReads
}

func explainMerges(t *table) string {
	if t.OpenMerges() == 0 {
		return ""
	}
	return fmt.Sprintf(" Merges in parts: %d.", t.OpenMerges())
}

// explainReady looks for a job as an offer would.
func (d *Dispatcher) explainReady(t *table, found *findings) {
	c, ok := d.nextOf(t, 0)
	switch {
	case ok && c.job != nil && kindOfRewrite(c.job.Job) != 0:
		found.add(tampv1.FindingKind_FINDING_KIND_READY, "A job is ready, and waits for a free slot of a worker that declares %q.", c.job.Needs())
		(*found)[len(*found)-1].Capability = c.job.Needs()
	case ok && c.job != nil && c.job.HasCutKeys() && t.listedAside:
		found.add(tampv1.FindingKind_FINDING_KIND_RESTING,
			"A large merge waits for a worker that honours cut keys. If none asks within %v, it is planned again without cuts.",
			roundUp(max(0, t.format.cutterSeen+cutterPatience-d.now)))
	case ok && c.needsCuts():
		found.add(tampv1.FindingKind_FINDING_KIND_READY,
			"A job is ready, and waits for a free slot of a worker that honours cut keys, since it has runs of %s or more.",
			humanize.IBytes(t.Spec().GetPolicy().GetFullRunBytes()))
	case ok:
		found.add(tampv1.FindingKind_FINDING_KIND_READY, "A job is ready, and waits for a free slot.")
	case t.searching || t.coldCells > 0 || d.scanning(t):
		found.add(tampv1.FindingKind_FINDING_KIND_RESTING, stillLooking)
	}
}

func (c *choice) needsCuts() bool {
	for i := range c.inputs {
		if c.table.TooLarge(c.inputs[i].Bytes, c.inputs[i].PackedBytes()) {
			return true
		}
	}
	return c.job != nil && c.job.HasCutKeys()
}

// explainSetAside names a cell that would merge on a worker that honours cut keys. It reports whether its runs were in memory.
func (d *Dispatcher) explainSetAside(t *table, found *findings) bool {
	aside, ok := t.format.aside.Get(t.ID())
	if !ok {
		return true
	}
	var cells []catalog.Cell
	_, end := d.scanTurn(newScan(t, workForCutters, aside.all()), func(s *scan, runs []seenRun, _ bool) int {
		if !s.inCell {
			cells = append(cells, runs[0].Cell)
		}
		return cellWork
	})
	return end != scanReads && t.Try(func() {
		for _, c := range cells {
			p := picker{Dispatcher: d, table: t, cell: &cell{Cell: c}, cuts: true}
			if p.space() != nil || p.settle(true) != nil || p.hasTombstones() {
				found.add(tampv1.FindingKind_FINDING_KIND_RESTING,
					"Partition %q, window %d has runs of %s or more. They merge, or have a very large purge, only on a worker that honours cut keys, and none has asked for them.",
					c.Partition, c.Window, humanize.IBytes(p.policy().GetFullRunBytes()))
				return
			}
		}
	})
}

// isAside reports whether a cell may be among those that wait for a cutter.
func (t *table) isAside(c catalog.Cell) bool {
	aside, ok := t.format.aside.Get(t.ID())
	return ok && aside.all().first.Compare(c) <= 0 && !aside.all().endsBefore(c)
}

// explainTimers describes the next merge that only time holds up, of each kind. It tries the rules as they will then
// be tried, so that it promises no merge that will not happen.
func (d *Dispatcher) explainTimers(t *table, found *findings) {
	var quiet, purge *cell
	var quietRuns int
	policy := t.Spec().GetPolicy()
	left, runsLeft := maxExplained/widest(policy), maxExplained
	for c := range t.timers.all {
		if left == 0 {
			break
		}
		left--
		p := picker{Dispatcher: d, table: t, cell: c, cuts: !t.isAside(c.Cell)}
		if t.turns.has(c) {
			continue // It waits for a slot, and not for time.
		}
		if c.quietUntried && (quiet == nil || c.arrivedMs < quiet.arrivedMs) {
			if runs := p.settle(true); runs != nil {
				quiet, quietRuns = c, len(runs)
			}
		}
		if c.tombstoneMs != runstore.Never && (purge == nil || c.tombstoneMs < purge.tombstoneMs) && (p.hasTombstones() || p.maySink(&runsLeft)) {
			purge = c
		}
	}
	in := func(ms int64) time.Duration { return roundUp(time.Duration(max(0, ms-d.ageMs())) * time.Millisecond) }
	if c := quiet; c != nil && quietRuns == 1 {
		found.add(tampv1.FindingKind_FINDING_KIND_RESTING,
			"Partition %q, window %d has a run of many small files. If no more arrive, they are joined in %v.",
			c.Partition, c.Window, in(d.quietAtMs(t, c)))
	} else if c != nil {
		found.add(tampv1.FindingKind_FINDING_KIND_RESTING,
			"Partition %q, window %d has %d runs to merge, and a job starts after every %d ingests. If no more arrive, they merge in %v.",
			c.Partition, c.Window, quietRuns, policy.GetFanIn(), in(d.quietAtMs(t, c)))
	}
	if c := purge; c != nil {
		found.add(tampv1.FindingKind_FINDING_KIND_RESTING,
			`Partition %q, window %d may have deleted rows, and their purge starts within %v. "tamp table merge" starts it now.`,
			c.Partition, c.Window, in(purgeDueMs(policy, c.tombstoneMs)))
	}
	if later, ok := d.later.ofTable[t.ID()]; ok && quiet == nil && purge == nil && t.Files() > scanTurnWork {
		found.add(tampv1.FindingKind_FINDING_KIND_RESTING, "Some cells may wait to be quiet, or for a purge. The leader looks at them in %v.", in(later.atMs))
	}
}

func (p *picker) hasTombstones() bool {
	free, _ := p.oldestFree()
	return oldestTombstoneMs(p.table.Table, free) != runstore.Never
}

// maySink reports whether a tombstone lies above another run that is not barred. It counts down the runs that it may read.
func (p *picker) maySink(runsLeft *int) bool {
	aboveOne := false
	for run := range p.allRuns() {
		if *runsLeft--; *runsLeft < 0 {
			break
		}
		r := p.see(run)
		if r.held {
			break
		}
		if aboveOne && !r.barred && r.Tombstones.NeedPurge(false) {
			return true
		}
		aboveOne = !r.barred
	}
	return false
}

// explainRest says why a table that waits for nothing has the runs that it has.
func (d *Dispatcher) explainRest(t *table) string {
	if t.Tidying() {
		return "a large drop is being tidied, which takes a few seconds"
	}
	p := picker{Dispatcher: d, table: t, cuts: true}
	var previous seenRun
	several, read := false, 0
	for run := range t.Runs {
		r := p.see(run)
		if read > 0 && previous.Cell == r.Cell {
			if (r.forCutters || previous.forCutters) && p.policy().GetLeaveFullRuns() {
				return fmt.Sprintf(`partition %q, window %d has a run of the full size, which the table leaves alone. "tamp table merge" merges it anyway`, r.Partition, r.Window)
			} else if r.divides || previous.divides {
				return fmt.Sprintf("partition %q, window %d has a run that is left alone, since it has as many files as a run may", r.Partition, r.Window)
			}
			several = true
		}
		previous = r
		read++
		if read == maxExplained {
			break
		}
	}
	if several || read == maxExplained {
		return `where a cell has several runs, each is over twice the newer ones, so merging would cost more than it saves. "tamp table merge" does it anyway`
	}
	return "no cell has two runs"
}

// explainTrouble describes the table's oldest job that is quarantined, suspected, or has failed and is neither.
func (d *Dispatcher) explainTrouble(t *table, quarantined, suspected bool) string {
	for j := range t.Troubled {
		if j.Trouble.GetQuarantined() != quarantined || j.Trouble.GetSuspected() != suspected {
			continue
		}
		next := "is being tried again"
		if due := d.retries.due[j.ID]; staysUnmerged(j) {
			next = `waits for "tamp jobs retry"`
		} else if due > d.now && d.catalog.Waiting(j.ID) != nil {
			next = fmt.Sprintf("is tried again in %v", roundUp(due-d.now))
		} else if needs := j.Trouble.GetNeedsMemoryBytes(); needs != 0 && d.catalog.Waiting(j.ID) != nil {
			next = fmt.Sprintf("waits for a worker that can give it %s of memory", humanize.IBytes(needs))
		} else if d.catalog.Waiting(j.ID) != nil {
			next = "waits to be tried again"
		}
		return fmt.Sprintf("Job %d %s; it last failed with %q.", j.ID, next, j.Trouble.GetReason())
	}
	return ""
}

func roundUp(d time.Duration) time.Duration {
	return (max(d, 0) + time.Second - 1).Truncate(time.Second)
}

// DescribeReady fills in the work that waits only for a slot.
func (d *Dispatcher) DescribeReady(status *tampv1.ShardStatus) {
	for _, f := range d.formats {
		// Cells that nobody has looked at may have no job, so they count only beside one that has.
		if !f.offered {
			continue
		}
		ready := &tampv1.ReadyWork{
			Format: f.name, Jobs: uint64(max(1, max(f.ready.blocks, f.ready.readyCells)+f.ready.jobs)), Bytes: uint64(f.ready.blockBytes + f.ready.jobBytes + f.ready.cellBytes),
		}
		status.Ready = append(status.Ready, ready)
		status.ReadyJobs += ready.Jobs
		status.ReadyBytes += ready.Bytes
	}
}
