package level2

import (
	"slices"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level2/runstore"
	"github.com/quarrystone/tamp/internal/legacy/level2/wire"
)

// Enough to find two workers that agree among a few that do not.
const maxBlames = 8

const expiryReason = "its lease expired"

// Each result that is too large for one commit makes the job's target size this many bits larger. Only after
// the last widening does it count as a failure, since the merger then seems to ignore the target.
const widenBits, maxWidenings = 3, 7

// endAttempt records why an attempt did not commit. What to do about it is the dispatcher's choice.
func (c *Catalog) endAttempt(j *Job, counter uint64, why *tampv1.ReleaseRequest) {
	trouble := clone(j.Trouble)
	forgotten := func(counter uint64) bool { return c.verdicts.lookUp(counter) != lateVerdict }
	trouble.Counters = append(slices.DeleteFunc(trouble.GetCounters(), forgotten), counter)
	switch cause := why.GetCause(); {
	case cause == tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK:
		trouble.Outages = 0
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
	c.startWait(trouble)
	c.setTrouble(j, trouble)
	c.wait(j)
}

// startWait dates a quarantine's long wait, so that a new leader does not start it again.
func (c *Catalog) startWait(trouble *wire.Trouble) {
	if trouble.GetQuarantined() && c.AtLevel2() {
		trouble.WaitsSinceMs = max(c.ageMs, 1)
	}
}

// positionOf returns the position of the input that holds a path, or 0.
func (j *Job) positionOf(path string) Position {
	for run := range runstore.Each(j.inputs) {
		if j.Table.holds(run, path) {
			return run.Position
		}
	}
	return 0
}

// narrow replaces a waiting job by smaller ones, or by one that is quarantined.
func (c *Catalog) narrow(req *wire.Narrow) *wire.Outcome {
	j, bad := c.waiting[JobID(req.GetJob())], req.GetQuarantine()
	if j == nil || (bad == 0 && j.Indivisible()) || (bad != 0 && !slices.Contains(j.positions, Position(bad))) {
		return NoJob()
	}
	var pieces []*Job
	switch {
	case j.merge == nil:
		pieces = c.narrowRuns(j, Position(bad))
	case bad == 0:
		pieces = c.splitPart(j)
	default:
		pieces = c.isolateFile(j, Position(bad), req.GetPath())
	}
	for _, piece := range pieces {
		trouble := clone(j.Trouble)
		// The attempts so far were at another job, so they stay late whatever becomes of this one.
		trouble.Counters, trouble.Strikes = nil, 0
		trouble.Narrowed, trouble.Quarantined = true, bad != 0
		trouble.Blames = slices.DeleteFunc(trouble.GetBlames(), func(b *wire.Blame) bool { return piece.positionOf(b.GetPath()) == 0 })
		piece.worker, piece.build = j.worker, j.build
		c.startWait(trouble)
		c.setTrouble(piece, trouble)
		c.wait(piece)
	}
	return &wire.Outcome{}
}

// narrowRuns replaces a job of whole runs by its two halves, or by the bad run if that is not 0.
func (c *Catalog) narrowRuns(j *Job, bad Position) (pieces []*Job) {
	half := len(j.positions) / 2
	parts := [][]Position{j.positions[:half], j.positions[half:]}
	if bad != 0 {
		parts = [][]Position{{bad}}
	}
	c.cancel(j)
	for _, part := range parts {
		pieces = append(pieces, c.reserve(j.Table, c.lastJob+1, j.spans[0].Cell, part))
	}
	return pieces
}

// splitPart replaces a pack by two with half of its islands each. An island cannot be halved, so each of its
// files is then rewritten in place, which shows whether one of them is at fault.
func (c *Catalog) splitPart(j *Job) (pieces []*Job) {
	islands := Islands(runsOf(j.inputs))
	var parts []*wire.Part
	if half := len(islands) / 2; half > 0 {
		parts = []*wire.Part{PackOf(islands[:half]), PackOf(islands[half:])}
	} else {
		for _, f := range islands[0].Files {
			parts = append(parts, f.InPlace(nil))
		}
	}
	c.endJob(j)
	drafts := c.drafts(j.merge)
	for _, part := range parts {
		pieces = append(pieces, c.addPart(j.merge, c.lastJob+1, part, drafts))
	}
	return pieces
}

// isolateFile gives a merge up, and holds the run of its bad file with a job that rewrites only that file.
// Without a path, the bad file is the run's first in the job.
func (c *Catalog) isolateFile(j *Job, position Position, path string) []*Job {
	t, part := j.Table, (*wire.Part)(nil)
	for run := range runstore.Each(j.inputs) {
		for f := range run.EachFile() {
			if run.Position == position && (part == nil || t.path(f.Origin, f.Name) == path) {
				part = &wire.Part{Position: uint64(position), MinKey: []byte(f.MinKey), MaxKey: []byte(f.MaxKey)}
			}
		}
	}
	c.giveUp(j.merge)
	m := c.startMerge(t, j.spans[0].Cell, []Position{position}, nil)
	m.saved.Ending = true
	return []*Job{c.addPart(m, c.lastJob+1, part, c.drafts(m))}
}

func runsOf(packed string) (runs []Run) {
	for run := range runstore.Each(packed) {
		runs = append(runs, *run)
	}
	return runs
}
