package dispatch

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/core/catalog"
	coretable "github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A job that keeps failing is halved until the run at fault is alone, and that is set apart, so that the rest can merge.
// A job that is only too large for its workers is halved too, but the halves' outputs must then merge, which is no smaller
// a job. So from two runs on it is divided by keys.

const (
	// A job is narrowed after this many failures, or interruptions, and its pieces after fewer.
	maxStrikes, maxInterruptions = 5, 3
	maxOfNarrowed                = 2
	// An island is cut only if it is over two parts, so this is the least that divides any job.
	partsOfNarrowed = 3
)

func (d *Dispatcher) narrow(n *wire.Narrow) {
	delete(d.retries.due, catalog.JobID(n.GetJob()))
	d.decisions = append(d.decisions, &wire.Command{Op: &wire.Command_Narrow{Narrow: n}})
}

// narrowing decides whether a job has gone wrong too often to be tried again as it is.
func (d *Dispatcher) narrowing(j *catalog.Job) *wire.Narrow {
	trouble := j.Trouble
	tooMany := func(n, limit uint32) bool { return n >= limit || (trouble.GetNarrowed() && n >= maxOfNarrowed) }
	switch handedBack := trouble.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK; {
	case handedBack && tooMany(trouble.GetInterruptions(), maxInterruptions):
		return d.smaller(j)
	case outgrowsScratch(j):
		return cmp.Or(d.smaller(j), setLargestApart(j))
	case handedBack || trouble.GetOutages() > 0:
		return nil // This attempt says nothing of the job, so it must not confirm those that were doubted.
	case trouble.GetSuspected() && d.failedOnSoundWorker(j):
		return setApart(j, true)
	case trouble.GetQuarantined():
		return nil
	}
	if n := d.narrowingToBlamedFile(j); n != nil {
		return n
	}
	switch blames := trouble.GetBlames(); {
	case !tooMany(trouble.GetStrikes(), maxStrikes) || d.doubts(j.Worker(), j):
		return nil
	case isUnfit(j) && len(blames) > 0: // Halving would not find a file that is sound by itself.
		return setFileApart(j, blames[len(blames)-1], true)
	case j.Indivisible():
		return setApart(j, d.failedOnSoundWorker(j))
	case j.LeaseRanOut() && !j.SplitsByRuns() && (j.Merge() == nil || j.Slice() != nil || len(catalog.Islands(j.Inputs())) == 1):
		// It may outlast its workers. Its files would each pass alone, and then be the same job again.
		if n := d.smaller(j); n != nil {
			return n
		}
	}
	return &wire.Narrow{Job: uint64(j.ID)}
}

func isUnfit(j *catalog.Job) bool {
	return j.Trouble.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_UNFIT_INPUT
}

// narrowingToBlamedFile sets apart a file that two workers have named, if there is one.
func (d *Dispatcher) narrowingToBlamedFile(j *catalog.Job) *wire.Narrow {
	blames := j.Trouble.GetBlames()
	for i, a := range blames {
		for _, b := range blames[:i] {
			if a.GetPath() == b.GetPath() && a.GetWorker() != b.GetWorker() && (!d.doubts(a.GetWorker(), j) || !d.doubts(b.GetWorker(), j)) {
				return setFileApart(j, a, isUnfit(j) || d.believes(j, a, b))
			}
		}
	}
	return nil
}

// setApart has a job's only run quarantined if it is known to be bad, and otherwise suspected.
func setApart(j *catalog.Job, bad bool) *wire.Narrow {
	return setFileApart(j, &wire.Blame{Position: uint64(j.Positions()[0])}, bad)
}

func setFileApart(j *catalog.Job, file *wire.Blame, bad bool) *wire.Narrow {
	return &wire.Narrow{Job: uint64(j.ID), Quarantine: file.GetPosition(), Path: file.GetPath(), Suspected: !bad}
}

// smaller returns how a job that is too large becomes smaller ones which get its merge further, or nil if none would.
func (d *Dispatcher) smaller(j *catalog.Job) *wire.Narrow {
	if j.Slice() != nil {
		return smallerSlice(j)
	}
	f := d.formatOf(j.Table)
	n := &wire.Narrow{Job: uint64(j.ID), PartBytes: j.Bytes()/partsOfNarrowed + 1, MayCut: f.lastClaimCuts}
	if j.SplitsByRuns() {
		return n
	}
	if n.MaySlice = d.declaresSlices(taker{declared: f.lastDeclared}, j.Table) && f.lastDeclared != nil; j.Merge() != nil {
		n.MaySlice = j.Merge().State().GetMaySlice()
	}
	return d.ifItDivides(j, n)
}

// ifItDivides returns a narrowing by keys, or nil if the rounds that it brings would have the same job again.
func (d *Dispatcher) ifItDivides(j *catalog.Job, n *wire.Narrow) *wire.Narrow {
	p := partPlanner{
		policy: j.Table.Spec().GetPolicy(), first: j.Positions()[0], drops: j.MayDropTombstones(), mayCut: n.GetMayCut(),
		newestWins: j.Table.NewestWins(), splitsKeys: j.Table.Spec().SplitsKeys(), fleet: fleet{maySlice: n.GetMaySlice()},
	}
	if m := j.Merge(); m != nil {
		state := m.State()
		if state.GetPartBytes() != 0 && state.GetNarrowedIn() != state.GetRounds() && n.GetPartBytes() >= state.GetPartBytes() {
			return nil // Smaller parts were asked for, and this is what came of it.
		}
		p = d.plannerOf(m)
		p.mayCut = state.GetMayCut()
	} else if p.policy.GetOwnPlanner() {
		return nil
	}
	p.partBytes = n.GetPartBytes()
	islands := j.Merge().Islands(j.Inputs())
	if parts := p.round(islands); len(parts) == 0 && !d.movesInstead(j, &p, islands) || p.inPlace || isOnePack(parts, islands) {
		return nil
	}
	return n
}

// movesInstead is for a job that would have no parts if those were smaller. It reports whether the job has outgrown its workers'
// disks and only joins files that are in order already, so that its merge can end by moving them into one run, unread.
//
// Setting one file apart would not do: that is rewritten alone, which succeeds, and the same job is then planned again.
// A job that was preempted, or lacks memory, is not moved: a later attempt or a larger worker can still make its files fewer.
func (d *Dispatcher) movesInstead(j *catalog.Job, p *partPlanner, islands []coretable.Island) bool {
	if !outgrowsScratch(j) || j.Trouble.GetNeedsMemoryBytes() != 0 || p.rewrites || p.purge || len(islands) == 0 || len(islands) == 1 && len(islands[0].Files) == 1 {
		return false
	}
	if len(j.Positions()) == 1 {
		d.habits.of(j.Table.ID(), j.Inputs()[0].Cell).untidy = j.Positions()[0]
	}
	return true
}

// staysUntidy reports whether joining a run's small files has already proved too large a job.
func (p *picker) staysUntidy(run *catalog.Run) bool {
	h := p.habits.find(p.table.ID(), run.Cell)
	return h != nil && h.untidy == run.Position
}
