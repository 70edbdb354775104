package dispatch

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/catalog"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The picker chooses adjacent free runs of one cell. Those that a join has stacked go first (stacks.go). Then the first rule that gives any wins:
//
//  1. Space: in a newest-wins table, the oldest runs once the first is at most twice the rest, if that is likely to drop rows (space.go).
//     In a small cell this comes after the tiers.
//  2. Tiers: a cell numbers its ingested runs, and the numbers form aligned blocks of fan-in, its square, and so on.
//     A block merges once it is complete, whatever its bytes, so the order of commits changes nothing.
//     One that has waited for a slot takes its neighbours along (wider.go).
//  3. Forced, or quiet with a quarter as much above the oldest run in a newest-wins table: everything.
//  4. Quiet: the newest runs. Then, by itself, any run that a merge in parts has left with too many small files.
//  5. Purge: the runs under a tombstone that is nearly as old as the purge period (purge.go).
//  6. Shrinking: the oldest runs, once far smaller rows have lain above them for as long (shrinking.go).
//
// Rules 2 and 4 trim their choice: they leave out the oldest run while it is over twice the rest. So a byte is
// rewritten only when its run grows by half, and a quiet cell's runs are logarithmically few.

const (
	// DefaultPurgeMs is the purge period of a policy that gives none.
	DefaultPurgeMs = 24 * 3600 * 1000

	// A merge's run should stay within these, which leave room below what one import takes.
	maxRunFiles       = 8000
	maxRunPackedBytes = 1 << 20
	// A merge of more than two runs holds at most this much metadata.
	maxMergePackedBytes = 3 << 20
)

func purgePeriodMs(p *tampv1.Policy) int64 { return int64(cmp.Or(p.GetPurgeMs(), DefaultPurgeMs)) }

// purgeDueMs starts a purge a tenth of its period early, so that it ends in time.
func purgeDueMs(p *tampv1.Policy, tombstoneMs int64) int64 {
	return tombstoneMs + purgePeriodMs(p)*9/10
}

// widest is the most runs in a merge that was not widened.
func widest(p *tampv1.Policy) int { return max(40, 4*int(p.GetFanIn())) }

// pressed reports whether the table's writers are held back by its runs, so that no merge should wait for quiet.
func pressed(t *catalog.Table) bool { return t.Backlog() > t.Spec().GetPolicy().GetMaxBacklogRuns() }

// A seenRun is a run as the picker sees it.
type seenRun struct {
	catalog.Run
	catalog.Facts
	// A job has it for now.
	held bool
	// No merge may have it, or cross it.
	barred bool
	// It is full, so a merge of it may need cuts.
	forCutters bool
	// It divides its cell for the rules of tiers and of quiet, which apply on each side.
	divides bool
}

func weightOf(runs []seenRun) (w catalog.Weight) {
	for i := range runs {
		w.Bytes += runs[i].Bytes
		w.Rows += runs[i].Rows
	}
	return w
}

// A picker looks for one merge in one cell.
type picker struct {
	*Dispatcher
	table *table
	cell  *cell
	// The worker honours cut keys, so full runs may be merged. Otherwise wantedCuts says whether it met any.
	cuts, wantedCuts bool
	// The run that it saw last, or 0 at the start of a look.
	previous catalog.Position
}

func (p *picker) policy() *tampv1.Policy { return p.table.Spec().GetPolicy() }

func (p *picker) see(run *catalog.Run) seenRun {
	t, r := p.table, seenRun{Run: *run, Facts: run.Facts()}
	// The first run above a deletion's fence stands for the fence.
	r.barred = t.Quarantined(run.Position) || p.previous != 0 && t.Fenced(catalog.Span{Cell: run.Cell, First: p.previous, Last: run.Position})
	p.previous = run.Position
	r.held = !r.barred && (t.Reserved(run.Position) || t.tentative.Has(run.Position))
	// A run that counts in the backlog must be able to leave it, even if the policy has changed since.
	if r.forCutters = t.TooLarge(run.Bytes, run.PackedBytes()) && (r.Full || !pressed(t.Table)); r.forCutters {
		r.barred, p.wantedCuts = r.barred || !p.cuts, p.wantedCuts || !p.cuts
	}
	if r.Full {
		files, packedBytes := p.afterMerging(&r)
		r.divides = files > maxRunFiles/2 || packedBytes > maxRunPackedBytes/2
	}
	leftAlone := r.forCutters && p.policy().GetLeaveFullRuns() && !t.Forced(run.Place)
	r.divides = r.divides || r.barred || leftAlone
	if r.divides && p.cell != nil {
		p.cell.divided = true
	}
	return r
}

// afterMerging estimates what a run adds to a merge's metadata. Small files become fewer.
func (p *picker) afterMerging(r *seenRun) (files, packedBytes uint64) {
	files = min(r.Files, r.Bytes/max(1, p.policy().GetTargetFileBytes()/2)+1)
	return files, uint64(r.PackedBytes()) * files / r.Files
}

// look reads the runs around a position. They last until the next look.
func (p *picker) look(position catalog.Position, margin int) []seenRun {
	return p.lookAround(position, position, margin)
}

func (p *picker) lookAround(first, last catalog.Position, margin int) []seenRun {
	p.runs = p.table.Around(catalog.Span{Cell: p.cell.Cell, First: first, Last: last}, margin, p.runs)
	p.view, p.previous = p.view[:0], 0
	for i := range p.runs {
		p.view = append(p.view, p.see(&p.runs[i]))
	}
	return p.view
}

// allRuns starts a look through the whole cell.
func (p *picker) allRuns() func(yield func(*catalog.Run) bool) {
	p.previous = 0
	return p.table.RunsIn(p.cell.Cell)
}

// pick returns the cell's next merge. It strikes off what it has tried in vain, so it gives the same
// choice until that is taken. It may also stop for having missed too often.
func (p *picker) pick() (choice, bool) {
	c := p.cell
	if runs := p.stacked(); runs != nil {
		return choice{cell: c, since: c.since, inputs: runs}, true
	}
	if c.spaceUntried {
		if runs := p.space(); p.worthwhile(runs) {
			return choice{cell: c, since: c.since, inputs: runs, forSpace: true}, true
		}
		c.spaceUntried, c.smallSpaceUntried, c.bytesSinceSpace = false, p.table.NewestWins(), 0
	}
	for len(c.hints) > 0 {
		if p.misses >= maxMisses {
			return choice{}, false
		}
		if runs, all := p.tiers(c.hints[0]); p.worthwhile(runs) {
			return choice{cell: c, since: c.hints[0].since, inputs: p.widen(c.hints[0], runs), usesUpHint: all}, true
		}
		p.table.dropHint(c)
		p.misses++
	}
	if c.smallSpaceUntried {
		if runs := p.spaceOfSmallCell(); p.worthwhile(runs) {
			return choice{cell: c, since: c.since, inputs: runs, forSpace: true}, true
		}
		c.smallSpaceUntried = false
	}
	if c.aboveJobsUntried && p.quiet(p.table, c) {
		c.aboveJobsUntried, c.quietUntried = false, true
	}
	if c.quietUntried {
		quiet := p.quiet(p.table, c) || pressed(p.table.Table)
		if runs := p.settle(quiet); runs != nil {
			return choice{cell: c, since: c.since, inputs: runs}, true
		}
		if quiet {
			p.noteShrinking()
		}
		c.quietUntried = !quiet
	}
	if runs := p.purge(); runs != nil {
		return choice{cell: c, since: c.since, inputs: runs, purge: true}, true
	}
	runs := p.shrinking()
	return choice{cell: c, since: c.since, inputs: runs}, runs != nil
}

// worthwhile reports whether merging some runs would change anything. It would not if they are too many files
// to join, and none of those needs rewriting.
func (p *picker) worthwhile(runs []seenRun) bool {
	if len(runs) < 2 {
		return false
	}
	return !runs[0].Full || catalog.Joinable(&runs[0].Run, &runs[1].Run) || p.hasParts(runs)
}

// hasParts reports whether a merge of some runs would rewrite any file.
func (p *picker) hasParts(runs []seenRun) bool {
	round := firstRound(p.table.Table, &choice{inputs: runs}, p.cuts)
	return round == nil || len(round.GetParts()) > 0
}

// oldestFree returns the free runs at the start of the cell, as many as a merge may have, and what follows them.
func (p *picker) oldestFree() (free, rest []seenRun) {
	runs := p.look(0, widest(p.policy())+1)
	n := 0
	for n < min(len(runs), widest(p.policy())) && !runs[n].held && !runs[n].barred {
		n++
	}
	return runs[:n], runs[n:]
}

// fitting returns how many of some runs, from the first, stay within the limits on a merge's metadata.
func (p *picker) fitting(runs func(yield func(seenRun) bool)) (n int) {
	var files, packedAfter, packedNow uint64
	for r := range runs {
		f, packed := p.afterMerging(&r)
		files, packedAfter, packedNow = files+f, packedAfter+packed, packedNow+uint64(r.PackedBytes())
		if n > 0 && (files > maxRunFiles || packedAfter > maxRunPackedBytes || (n > 1 && packedNow > maxMergePackedBytes)) {
			break
		}
		n++
	}
	return n
}

// newest returns as many of the newest runs as a merge may have.
func (p *picker) newest(runs []seenRun) []seenRun {
	runs = runs[max(0, len(runs)-widest(p.policy())):]
	n := p.fitting(func(yield func(seenRun) bool) {
		for _, r := range slices.Backward(runs) {
			if !yield(r) {
				return
			}
		}
	})
	return runs[len(runs)-n:]
}

// firstOutweighs reports whether the first of some runs is over some times the rest.
func (p *picker) firstOutweighs(runs []seenRun, times uint64) bool {
	return p.table.Outweighs(weightOf(runs[:1]), weightOf(runs[1:]), times)
}

// trim returns the newest runs, less the oldest for as long as that is over twice the rest. It returns nil if under two remain.
func (p *picker) trim(runs []seenRun) []seenRun {
	for runs = p.newest(runs); len(runs) >= 2; runs = runs[1:] {
		if !p.firstOutweighs(runs, 2) {
			return runs
		}
	}
	return nil
}

// settle applies the rules for a forced or a quiet cell to each stretch between its dividing runs. What would merge
// with the output of a job is left until that job's end brings the cell up again.
func (p *picker) settle(quiet bool) []seenRun {
	t, width := p.table, widest(p.policy())
	forced := t.Forced(catalog.Place{Cell: p.cell.Cell})
	if !quiet && !forced {
		return nil
	}
	var toTidy []seenRun
	stretch, fromOldest := p.view[:0], true
	defer func() { p.view = stretch }()
	for run := range p.allRuns() {
		if forced && !t.Forced(run.Place) {
			// Runs that came after the request are left to the other rules.
			if runs := p.newest(stretch); p.worthwhile(runs) {
				return runs
			}
			if !quiet {
				return toTidy
			}
			forced = false
		}
		r := p.see(run)
		if toTidy == nil && !r.held && !r.barred && fragmented(t.Table, &r) && !p.staysUntidy(run) && !p.awaitsDeletion(run) && p.hasParts([]seenRun{r}) {
			toTidy = []seenRun{r}
		}
		switch {
		case r.held:
			return p.settleAboveJobs()
		case r.divides:
			if runs := p.settleStretch(stretch, forced, fromOldest); runs != nil {
				return runs
			}
			stretch, fromOldest = stretch[:0], false
		case len(stretch) == 2*width:
			stretch, fromOldest = append(slices.Delete(stretch, 0, width), r), false
		default:
			stretch = append(stretch, r)
		}
	}
	if runs := p.settleStretch(stretch, forced, fromOldest); runs != nil {
		return runs
	}
	return toTidy
}

// awaitsDeletion reports whether a run is under a deletion's fence. Tidying it would join the pieces that the deletion has
// cut around its keys, into a file that it must cut again.
func (p *picker) awaitsDeletion(run *catalog.Run) bool {
	return p.table.Fenced(catalog.Span{Cell: run.Cell, First: run.Position, Last: math.MaxInt64})
}

// settleAboveJobs returns a quiet cell's newest runs, if trimming would leave out the output of the jobs that run under them.
// A table that is only pressed has jobs enough.
func (p *picker) settleAboveJobs() []seenRun {
	if !p.quiet(p.table, p.cell) {
		p.cell.aboveJobsUntried = true
		return nil
	}
	runs := p.look(math.MaxInt64, 2*widest(p.policy()))
	free := len(runs)
	for free > 0 && !runs[free-1].held && !runs[free-1].divides && !p.table.Forced(runs[free-1].Place) {
		free--
	}
	held := free
	for held > 0 && runs[held-1].held {
		held--
	}
	chosen := p.trim(runs[free:])
	touchesJob := held < free && len(chosen) == len(runs)-free
	if touchesJob && !p.table.Outweighs(weightOf(runs[held:free]), weightOf(chosen), 2) || !p.worthwhile(chosen) {
		return nil
	}
	return chosen
}

func (p *picker) settleStretch(stretch []seenRun, forced, fromOldest bool) []seenRun {
	runs := p.newest(stretch)
	if len(runs) < 2 {
		return nil
	}
	wasteful := fromOldest && len(runs) == len(stretch) && p.table.NewestWins() && !p.firstOutweighs(runs, 4)
	if !forced && !wasteful {
		runs = p.trim(runs)
	}
	if !p.worthwhile(runs) {
		return nil
	}
	return runs
}
