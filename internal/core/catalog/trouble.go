package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// Enough to find two workers that agree among a few that do not.
const maxBlames = 8

const (
	expiryReason      = "its lease expired"
	noProgressReason  = "it made no progress within the limit"
	interruptedReason = "its worker handed it back part-way"
)

// Each result that is too large for one commit makes the job's target size this many bits larger. Only after
// the last widening does it count as a failure, since the merger then seems to ignore the target.
const widenBits, maxWidenings = 3, 7

func init() {
	register[*wire.Command_Narrow]((*wire.Command).GetNarrow, command[*wire.Narrow]{
		work: (*lookahead).workOfNarrow, apply: (*applier).narrow,
	})
}

// endAttempt records why an attempt did not commit. What to do about it is the dispatcher's choice.
func (ap *applier) endAttempt(l *lease, why *tampv1.ReleaseRequest) {
	j := l.job
	trouble := table.CloneMessage(j.Trouble)
	forgotten := func(counter uint64) bool { return ap.leases.verdicts.lookUp(counter) != lateVerdict }
	trouble.Counters = append(slices.DeleteFunc(trouble.GetCounters(), forgotten), l.counter)
	switch cause := why.GetCause(); {
	case cause == tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK:
		trouble.Outages = 0
		if why != nil && l.progress != 0 && !trouble.GetQuarantined() {
			trouble.Interruptions++
			trouble.Reason = interruptedReason
		}
	case cause == tampv1.ReleaseCause_RELEASE_CAUSE_NO_ROOM:
		trouble.Outages++
		trouble.Reason, trouble.NeedsMemoryBytes = why.GetReason(), max(trouble.GetNeedsMemoryBytes(), why.GetNeedsMemoryBytes())
	case cause == tampv1.ReleaseCause_RELEASE_CAUSE_RESULT_TOO_LARGE && trouble.Oversized < maxWidenings:
		trouble.Oversized++
		trouble.Outages, trouble.Reason = 0, why.GetReason()
	case cause == tampv1.ReleaseCause_RELEASE_CAUSE_STORE_DOWN, cause == tampv1.ReleaseCause_RELEASE_CAUSE_WORKER_FAULT:
		trouble.Outages++
		trouble.Reason = why.GetReason()
	default:
		trouble.Failures++
		trouble.Strikes++
		trouble.Outages, trouble.Reason = 0, why.GetReason()
		if position := j.positionOf(why.GetBadPath()); position != 0 {
			blames := append(trouble.GetBlames(), &wire.Blame{Position: uint64(position), Path: why.GetBadPath(), Worker: j.worker})
			trouble.Blames = blames[max(0, len(blames)-maxBlames):]
		}
	}
	trouble.Cause = why.GetCause()
	ap.startWait(trouble)
	ap.setTrouble(j, trouble)
	interrupted := why != nil && (why.GetCause() == tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK || why.GetReason() == expiryReason)
	ap.leases.reportEnd(j, AttemptEnd{Cause: why.GetCause(), Interrupted: interrupted})
	ap.jobs.wait(j)
}

// startWait dates a quarantine's long wait, so that a new leader does not start it again.
func (ap *applier) startWait(trouble *wire.Trouble) {
	if trouble.GetQuarantined() {
		trouble.WaitsSinceMs = max(ap.ageMs, 1)
	}
}

// HasQuarantine reports whether any run is quarantined or suspected.
func (rd *Reader) HasQuarantine() bool { return rd.gauges.quarantined > 0 }

// positionOf returns the position of the input that holds a path, or 0.
func (j *Job) positionOf(path string) Position {
	for run := range runstore.Each(j.inputs) {
		if j.Table.state.Holds(run, path) {
			return run.Position
		}
	}
	return 0
}

// narrow replaces a waiting job by smaller ones, or by one that is quarantined.
func (ap *applier) narrow(req *wire.Narrow) *wire.Outcome {
	j, bad := ap.jobs.waiting[JobID(req.GetJob())], req.GetQuarantine()
	maySlice := req.GetMaySlice() && ap.Level() >= wire.Level5
	switch {
	case j == nil:
	case j.Slice() != nil && req.GetDivideInto() != 0:
		return ap.narrowSlice(j, req.GetDivideInto())
	case req.GetPartBytes() != 0 && (maySlice || !j.SplitsByRuns()):
		return ap.narrowByKeys(j, req)
	}
	if j == nil || (bad == 0 && j.Indivisible()) || (bad != 0 && !slices.Contains(j.positions, Position(bad))) {
		return NoJob()
	}
	var pieces []*Job
	switch {
	case j.merge == nil:
		pieces = ap.narrowRuns(j, Position(bad), req.GetPartBytes() != 0)
	case bad == 0:
		pieces = ap.splitPart(j)
	default:
		pieces = ap.isolateFile(j, Position(bad), req.GetPath())
	}
	for _, piece := range pieces {
		trouble := table.CloneMessage(j.Trouble)
		// The attempts so far were at another job, so they stay late whatever becomes of this one.
		trouble.Counters, trouble.Strikes, trouble.Interruptions = nil, 0, 0
		trouble.Narrowed, trouble.Quarantined, trouble.Suspected = true, bad != 0, bad != 0 && req.GetSuspected()
		if bad == 0 {
			trouble.NeedsMemoryBytes = 0
		}
		trouble.Blames = slices.DeleteFunc(trouble.GetBlames(), func(b *wire.Blame) bool { return piece.positionOf(b.GetPath()) == 0 })
		piece.worker, piece.build = j.worker, j.build
		ap.startWait(trouble)
		ap.setTrouble(piece, trouble)
		ap.jobs.wait(piece)
	}
	return &wire.Outcome{}
}

// narrowRuns replaces a job of whole runs by its two halves, or by the bad run if that is not 0. A half of one run
// serves only to show whether that is at fault, so a job that is just too large has none.
func (ap *applier) narrowRuns(j *Job, bad Position, tooLarge bool) (pieces []*Job) {
	half := len(j.positions) / 2
	parts := [][]Position{j.positions[:half], j.positions[half:]}
	if bad != 0 {
		parts = [][]Position{{bad}}
	} else if tooLarge && half == 1 {
		parts = parts[1:]
	}
	ap.cancel(j)
	for _, part := range parts {
		pieces = append(pieces, ap.reserve(j.Table, ap.jobs.lastJob+1, j.spans[0].Cell, part))
	}
	return pieces
}

// SplitsByRuns reports whether halving the job's runs leaves any to merge.
func (j *Job) SplitsByRuns() bool { return j.merge == nil && len(j.positions) > 2 }

// Inputs returns the job's runs. Those of a part have only its files, and no facts.
func (j *Job) Inputs() []Run { return runsOf(j.inputs) }

// narrowByKeys ends a job, and leaves its files to further rounds of its merge, or of a new one, with smaller parts.
func (ap *applier) narrowByKeys(j *Job, req *wire.Narrow) *wire.Outcome {
	m := j.merge
	if m != nil {
		ap.endPart(j)
	} else {
		ap.cancel(j)
		if m = ap.jobs.startMerge(j.Table, j.spans[0].Cell, j.positions, &wire.MergeRound{MayCut: req.GetMayCut(), MaySlice: req.GetMaySlice()}); m == nil {
			return &wire.Outcome{} // An own planner chose runs that are not adjacent.
		}
	}
	m.saved.PartBytes = min(req.GetPartBytes(), cmp.Or(m.saved.GetPartBytes(), math.MaxUint64))
	ap.planAgain(m)
	return &wire.Outcome{}
}

// planAgain gives a merge a further round, for files whose job has ended without a commit.
func (ap *applier) planAgain(m *Merge) {
	m.saved.NarrowedIn, m.saved.Ending = m.saved.GetRounds(), false
	if m.BetweenRounds() {
		ap.observer.RoundEnded(m)
	}
}

// PieceBytes returns the size of the files into which a merge breaks a large one, to learn of keys at which to cut.
// The size of its parts is 0 unless it has been narrowed.
func PieceBytes(p *tampv1.Policy, partBytes uint64) uint64 {
	if partBytes == 0 {
		return p.GetTargetFileBytes()
	}
	return min(p.GetTargetFileBytes(), partBytes/2+1)
}

// splitPart replaces a pack by two with half of its islands each. An island cannot be halved, so each of its
// files is then rewritten in place, which shows whether one of them is at fault. So is each file of a slice or a lift.
func (ap *applier) splitPart(j *Job) (pieces []*Job) {
	islands := Islands(runsOf(j.inputs))
	var parts []*wire.Part
	if half := len(islands) / 2; half > 0 && j.Slice() == nil && !j.lifts() {
		parts = []*wire.Part{PackOf(islands[:half]), PackOf(islands[half:])}
	} else {
		for i := range islands {
			for _, f := range islands[i].Files {
				f.SharesKey = ap.takesSplitKeys(j.Table) // The job's inputs may lack the neighbour.
				parts = append(parts, f.InPlace(nil))
			}
		}
	}
	ap.endPart(j)
	drafts := ap.drafts(j.merge)
	for _, part := range parts {
		pieces = append(pieces, ap.addPart(j.merge, ap.jobs.lastJob+1, part, drafts))
	}
	return pieces
}

// isolateFile gives a merge up, and holds the run of its bad file with a job that rewrites only that file.
// Without a path, the bad file is the run's first in the job.
func (ap *applier) isolateFile(j *Job, position Position, path string) []*Job {
	t, part := j.Table, (*wire.Part)(nil)
	for run := range runstore.Each(j.inputs) {
		for f := range run.EachFile() {
			if run.Position == position && (part == nil || t.state.Path(f.Origin, f.Name) == path) {
				part = table.FileOutline{Position: position, MinKey: f.MinKey, MaxKey: f.MaxKey, ID: f.ID(), SharesKey: ap.takesSplitKeys(t)}.InPlace(nil)
			}
		}
	}
	ap.giveUp(j.merge)
	m := ap.jobs.startMerge(t, j.spans[0].Cell, []Position{position}, nil)
	m.saved.Ending = true
	return []*Job{ap.addPart(m, ap.jobs.lastJob+1, part, ap.drafts(m))}
}

func runsOf(packed string) (runs []Run) {
	for run := range runstore.Each(packed) {
		runs = append(runs, *run)
	}
	return runs
}
