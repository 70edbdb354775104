package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Job is reserved runs of one cell, or a part of a merge. It lasts from when it is planned until an attempt commits, or
// until it is cancelled. Between attempts it waits, and keeps its inputs.
type Job struct {
	ID    JobID
	Table *Table
	// What went wrong so far. Nil until an attempt ends without committing; replaced, never changed.
	Trouble *wire.Trouble

	inputs            string // Packed runs.
	inputsSum         uint64 // See checkedInputs.
	spans             []Span // More than one only in an append-only table.
	mayDropTombstones bool
	attempts          uint32
	worker, build     string
	lease             *lease // Nil while it waits.
	grantedMs         int64  // When its last attempt began. It is not saved, since only the leader that granted it asks.
	bytes             uint64
	listed            int // Its index in its table's jobList.
	positions         []Position
	ended             bool
	// Set for a part of a merge. Its inputs may then be only some files of their runs, and the merge holds the runs.
	merge *Merge
	part  *wire.Part
	terms uint64 // See rewriteKind.

	// Room for what an ordinary job points to, so that it is one allocation, which can be prefetched whole.
	ownLease     lease
	ownSpan      [1]Span
	ownPositions [table.DefaultFanIn]Position
}

func init() {
	register[*wire.Command_Claim]((*wire.Command).GetClaim, command[*wire.Claim]{check: rules.CheckClaim, frequent: true})
	register[*wire.Command_Grant]((*wire.Command).GetGrant, command[*wire.Grant]{work: (*lookahead).workOfGrant})
}

func (j *Job) setInputs(packed string) { j.inputs, j.inputsSum = packed, xxhash.Sum64String(packed) }

// checkedInputs is for telling a worker what to merge, and for making garbage of it. A job may have waited in memory for days.
func (j *Job) checkedInputs() string {
	intact.Check("a job's inputs", xxhash.Sum64String(j.inputs), j.inputsSum)
	return j.inputs
}

// Positions returns the positions of the job's inputs. They must not be changed.
func (j *Job) Positions() []Position { return j.positions }

// Merge returns the merge that the job is a part of, or nil.
func (j *Job) Merge() *Merge { return j.merge }

// HasCutKeys reports whether the job needs a worker that honours cuts.
func (j *Job) HasCutKeys() bool { return len(j.part.GetCutKeys()) > 0 }

// MayDropTombstones reports whether no older file has any of the job's keys.
func (j *Job) MayDropTombstones() bool { return j.mayDropTombstones }

// Indivisible reports whether the job cannot be split: it is one run or, in a merge, one file.
func (j *Job) Indivisible() bool {
	return len(j.positions) == 1 && (j.merge == nil || sumRuns(j.inputs).Files == 1)
}

// output returns the place of the run that the job's outputs become, or join.
func (j *Job) output(files int) Place {
	if j.lifts() {
		return j.spans[0].LastPlace()
	}
	if j.merge != nil && j.part.GetPosition() == 0 && !namesFiles(j.part) {
		return j.merge.placeOfPack(j, files)
	}
	return j.spans[0].FirstPlace()
}

// Bytes returns the size of the job's inputs.
func (j *Job) Bytes() uint64 { return j.bytes }

// Worker returns the name of the worker of the job's last attempt.
func (j *Job) Worker() string { return j.worker }

// LeaseRanOut reports whether the job's last failure was a lease that expired.
func (j *Job) LeaseRanOut() bool { return j.Trouble.GetReason() == expiryReason }

// WentSilent reports whether the job's last failure is one that no worker reported.
func (j *Job) WentSilent() bool { return j.LeaseRanOut() || j.Trouble.GetReason() == noProgressReason }

// Attempt returns the job of an open lease, or nil, and for how long it has run. That is 0 if it is not known.
func (rd *Reader) Attempt(counter uint64) (j *Job, ranMs int64) {
	l := rd.leases.open.find(counter)
	if l == nil || l.job == nil {
		return nil, 0
	}
	return l.job, rd.timeMs - cmp.Or(l.job.grantedMs, rd.timeMs)
}

// spec returns the table's spec as the job's next attempt should see it.
func (j *Job) spec() *tampv1.TableSpec {
	target := j.Table.state.Spec.GetPolicy().GetTargetFileBytes()
	switch widenings := j.Trouble.GetOversized(); {
	case widenings > 0:
		target = min(target, 1<<40) << (widenBits * widenings)
	case j.part.GetPosition() != 0 && !j.HasCutKeys():
		target = PieceBytes(j.Table.state.Spec.GetPolicy(), j.merge.saved.GetPartBytes())
	default:
		return j.Table.state.Spec
	}
	spec := table.CloneMessage(j.Table.state.Spec)
	spec.Policy.TargetFileBytes = target
	return spec
}

// An AttemptEnd says how an attempt ended.
type AttemptEnd struct {
	Committed bool
	// Why it did not commit. A cancelled attempt counts as handed back.
	Cause  tampv1.ReleaseCause
	TookMs int64
	// Its worker has vanished, or has handed it back.
	Interrupted bool
}

// Failed reports whether anything went wrong.
func (e AttemptEnd) Failed() bool { return e.Cause != tampv1.ReleaseCause_RELEASE_CAUSE_HANDED_BACK }

func (lb *leaseBook) reportEnd(j *Job, end AttemptEnd) {
	end.TookMs = lb.timeMs - j.grantedMs
	lb.observer.AttemptEnded(j, end)
}

// Waiting returns the job with this id if it needs an attempt, or nil.
func (rd *Reader) Waiting(id JobID) *Job { return rd.jobs.waiting[id] }

// WaitingJobs returns the jobs that need an attempt, oldest first.
func (rd *Reader) WaitingJobs() []*Job {
	return slices.SortedFunc(maps.Values(rd.jobs.waiting), byJobID)
}

func byJobID(a, b *Job) int { return cmp.Compare(a.ID, b.ID) }

// NoJob returns the outcome of a claim that got nothing.
func NoJob() *wire.Outcome {
	return &wire.Outcome{Refusal: &tampv1.Refusal{Code: tampv1.RefusalCode_REFUSAL_CODE_NO_JOB}}
}

func (ap *applier) grant(owner uint64, g *wire.Grant) *wire.Outcome {
	claim := ClaimID{g.GetSession(), g.GetCall()}
	if earlier := ap.leases.Granted(owner, claim); earlier != nil {
		return earlier
	}
	t := ap.tables.table(TableID(g.GetTable()))
	if t == nil || !t.Merging() || Blocked(ap.cluster.Settings, g.GetBuild()) {
		return NoJob()
	}
	var j *Job
	switch cell := (Cell{Partition: g.GetPartition(), Window: g.GetWindow()}); {
	case g.GetJob() != 0:
		if j = ap.jobs.waiting[JobID(g.GetJob())]; j == nil || g.GetCapability() != j.Needs() {
			return NoJob()
		}
		delete(ap.jobs.waiting, j.ID)
		j.fixTerms()
	case t.state.CachedSpec.OwnPlanner, g.GetCapability() != ap.NeededForFirstJob(t, g.GetRound()):
	case g.GetRound() != nil:
		j = ap.grantFirstPart(t, cell, g)
	default:
		j = ap.reserve(t, ap.jobs.lastJob+1, cell, wire.AppendConverted(make([]Position, 0, 4*table.DefaultFanIn), g.GetPositions()))
	}
	if j == nil {
		return NoJob()
	}
	j.attempts++
	j.grantedMs = ap.timeMs
	j.worker, j.build = g.GetWorker(), g.GetBuild()
	j.ownLease = lease{kind: wire.LeaseKind_LEASE_KIND_ATTEMPT, table: j.Table, owner: owner, job: j, claim: claim}
	return ap.openLease(&j.ownLease)
}

// reserve makes a job of the runs at some positions. It returns nil unless they are all live and
// unreserved and, where order matters, contiguous among all the cell's runs.
func (ap *applier) reserve(t *Table, id JobID, cell Cell, positions []Position) *Job {
	if len(positions) == 0 {
		return nil
	}
	s := Span{Cell: cell, First: positions[0], Last: positions[len(positions)-1]}
	t.state.RunList.Check(s)
	runs := t.state.RunList.Around(s, 1, ap.runs)
	ap.runs = runs
	// The inputs lie in these parts of runs.
	type part struct{ first, end int }
	parts := make([]part, 0, 4)
	matched := 0
	for i := range runs {
		if matched == len(positions) || runs[i].Position != positions[matched] || t.reserved.Has(runs[i].Position) {
			continue
		}
		if matched == 0 || parts[len(parts)-1].end != i {
			parts = append(parts, part{first: i})
		}
		parts[len(parts)-1].end = i + 1
		matched++
	}
	newestWins := t.NewestWins()
	if matched < len(positions) || (newestWins && len(parts) > 1) || t.Fenced(s) {
		return nil
	}

	j := &Job{ID: id, Table: t, mayDropTombstones: newestWins && parts[0].first == 0}
	j.positions, j.spans = append(j.ownPositions[:0], positions...), j.ownSpan[:0]
	ap.jobs.hold(t, j.positions)
	for _, p := range parts {
		j.setInputs(j.inputs + runstore.Join(runs[p.first:p.end]))
		for i := p.first; i < p.end; i++ {
			j.bytes += runs[i].Bytes
		}
		j.spans = append(j.spans, runstore.SpanOf(runs[p.first:p.end]))
	}
	ap.addJob(j)
	return j
}

// hold reserves runs.
func (jb *jobBoard) hold(t *Table, positions []Position) {
	for _, position := range positions {
		t.reserved.Set(position, true)
	}
	jb.observer.Reserved(t, positions)
}

func (ap *applier) addJob(j *Job) {
	j.listed = len(j.Table.jobList)
	j.Table.jobList = append(j.Table.jobList, j)
	ap.jobs.lastJob = max(ap.jobs.lastJob, j.ID)
	ap.countJob(j, 1)
}

// endJob forgets a job, and frees its runs unless a merge holds them.
func (ap *applier) endJob(j *Job) {
	t := j.Table
	j.ended = true
	if j.merge != nil {
		j.merge.dropPart(j)
	} else {
		for _, position := range j.positions {
			t.reserved.Set(position, false)
		}
	}
	last := len(t.jobList) - 1
	t.jobList[j.listed], t.jobList[last].listed = t.jobList[last], j.listed
	t.jobList = slices.Delete(t.jobList, last, last+1)
	if j.lease == nil {
		delete(ap.jobs.waiting, j.ID)
	}
	ap.countJob(j, -1)
}

func (ap *applier) countJob(j *Job, n int64) {
	ap.touch(j.Table)
	j.Table.state.JobCount += n
	ap.gauges.jobs += n
	if j.Trouble != nil {
		ap.jobs.countTroubled(j, n)
	}
	if j.Trouble.GetQuarantined() {
		j.Table.quarantinedRuns.Set(j.positions[0], n > 0)
		j.Table.state.QuarantinedCount += n
		ap.gauges.quarantined += n
	}
	if j.Trouble.GetSuspected() {
		j.Table.suspected += n
		ap.jobs.suspected += n
	}
}

func (ap *applier) setTrouble(j *Job, trouble *wire.Trouble) {
	ap.countJob(j, -1)
	j.Trouble = trouble
	ap.countJob(j, 1)
}

// closeAttempt makes a job's open attempt late, if it has one.
func (ap *applier) closeAttempt(j *Job) {
	if j.lease != nil {
		ap.closeLease(j.lease, lateVerdict)
		ap.leases.reportEnd(j, AttemptEnd{})
	}
}

// cancel ends a job in any state, and offers its inputs afresh. For a part, it gives up the whole merge.
func (ap *applier) cancel(j *Job) {
	switch {
	case j.ended:
	case j.merge != nil:
		ap.giveUp(j.merge)
	default:
		ap.closeAttempt(j)
		ap.endJob(j)
		for _, s := range j.spans {
			ap.reportFreed(j.Table, s)
		}
	}
}

// cancelIn ends the table's jobs and merges that hold a span which matches.
func (ap *applier) cancelIn(t *Table, match func(Span) bool) {
	for _, m := range slices.Clone(t.merges) {
		if match(m.Span()) {
			ap.giveUp(m)
		}
	}
	var matching []*Job
	for _, j := range t.jobList {
		if slices.ContainsFunc(j.spans, match) {
			matching = append(matching, j)
		}
	}
	ap.hiddenWork += len(t.jobList) / jobsPerWork
	slices.SortFunc(matching, byJobID)
	for _, j := range matching {
		ap.cancel(j)
	}
}

func (ap *applier) reportFreed(t *Table, s Span) {
	ap.runs = t.state.RunList.Around(s, 1, ap.runs)
	ap.observer.Freed(t, s, ap.runs)
}

func (jb *jobBoard) wait(j *Job) {
	jb.waiting[j.ID] = j
	jb.observer.JobWaits(j)
}

// jobsOf returns a table's jobs by rising id.
func jobsOf(t *Table) []*Job { return slices.SortedFunc(slices.Values(t.jobList), byJobID) }

func (ss *shardState) allJobs() []*Job { return slices.SortedFunc(ss.eachJob, byJobID) }

// status describes the job as it is now. The function that it returns adds the inputs, on any goroutine.
func (j *Job) status() func() *tampv1.JobStatus {
	s := &tampv1.JobStatus{
		Table: j.Table.state.Spec.GetName(), State: tampv1.JobState_JOB_STATE_WAITING,
		Job:    &tampv1.Job{Id: uint64(j.ID), Attempt: j.attempts, MayDropTombstones: j.mayDropTombstones, CutKeys: j.part.GetCutKeys(), Merge: uint64(j.merge.ID()), Slice: j.Slice().GetSlice()},
		Worker: j.worker, Build: j.build, Failures: j.Trouble.GetFailures(), LastFailure: j.Trouble.GetReason(),
	}
	if j.rewrite() != nil {
		s.Job.Rewrite = &tampv1.Rewrite{} // Its values are not for every reader.
	}
	switch {
	case j.lease != nil:
		s.State = tampv1.JobState_JOB_STATE_RUNNING
	case j.Trouble.GetSuspected():
		s.State = tampv1.JobState_JOB_STATE_SUSPECTED
	case j.Trouble.GetQuarantined():
		s.State = tampv1.JobState_JOB_STATE_QUARANTINED
	}
	if blames := j.Trouble.GetBlames(); len(blames) > 0 {
		s.BadPath = blames[len(blames)-1].GetPath()
	}
	inputs, root, table := j.inputs, j.Table.state.Root, j.Table.state.TableID
	return func() *tampv1.JobStatus {
		s.Job.Inputs = Unpack(inputs, root, table)
		return s
	}
}
