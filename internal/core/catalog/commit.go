package catalog

import (
	"cmp"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
)

func init() {
	register[*wire.Command_Result]((*wire.Command).GetResult, command[string]{})
}

// commit judges one result. Nothing changes unless all of it is sound. It then returns nil, and sets committedAt.
func (ap *applier) commit(owner uint64, result *wire.Result) *wire.Outcome {
	l, earlier, answer := ap.findLease(owner, result.Token)
	switch {
	case l == nil:
		return cmp.Or(ap.answerTo(earlier, result), answer)
	case l.kind == wire.LeaseKind_LEASE_KIND_PIN:
		return invalid("a pin has nothing to commit")
	case ap.faultOf(result, l.table) != "":
		return invalid("%s", ap.faultOf(result, l.table))
	case result.Rare.GetUnchanged() && !l.job.mayKeepInputs(result):
		return invalid("only a job that deletes rows can leave its inputs unchanged, and it then has no outputs and no drops")
	case result.Runs != "" && ap.Fenced():
		return ap.endLate(l, fencedReason)
	}
	from := Origin{Incarnation: ap.Incarnation(), Counter: l.counter}
	if in := (table.Folder{Root: result.Root, TableID: result.Table}); in.TableID != 0 && in != l.table.state.Folder {
		return invalid("the paths start with %q, and not with the lease's prefix, %q", in.Path(from, ""), l.table.state.Path(from, ""))
	}
	ap.noteReplayOfDeletedRows(l, result)
	if ap.isPacked(result) {
		if answer := ap.judgePacked(l, result, from); answer != nil {
			return answer
		}
	}
	var fault *wire.Outcome
	isJob := l.job != nil
	switch {
	case isJob:
		fault = ap.commitAttempt(l, result, from)
	case result.Rare.GetReplaces() != "":
		fault = ap.commitReplacement(l, result, from)
	default:
		fault = ap.commitIngest(l, result, from, nil)
	}
	if fault != nil {
		return fault
	}
	committed := committedVerdict(l.table.state.Version, wholeFingerprint(result))
	if isJob && ap.Level() >= wire.Level4 {
		committed.state |= ofJob
	}
	ap.closeLease(l, committed)
	ap.committedAt = l.table.state.Version
	return nil
}

// MergedRuns counts the runs that jobs have taken from the backlog since this copy was loaded. It is no part of the state.
func (rd *Reader) MergedRuns() uint64 { return rd.mergedRuns }

func (ap *applier) commitAttempt(l *lease, req *wire.Result, from Origin) *wire.Outcome {
	j, t, packed := l.job, l.table, req.Runs
	if Blocked(ap.Settings(), j.build) {
		return ap.endLate(l, "an operator has blocked the worker's build")
	}
	in, out := ap.leavingRuns.read(j.checkedInputs(), ap.holds.backups.InForce(), j), sumRuns(packed)
	switch {
	case out.Runs > 1:
		return invalid("a job's outputs are one run, not %d", out.Runs)
	case req.Producer != "" || req.Rare.GetReplaces() != "" || req.Rare.GetReplace() != nil:
		return invalid("only an ingest has a producer, or a path or cells to replace")
	case req.Rare.GetColumns() != nil || isGuarded(req):
		return invalid("only an ingest can declare columns, or give the version that it read")
	case req.InputsHash == 0 && ap.demandsInputsHash():
		return invalid("the result has no inputs_hash, so nothing shows that the worker read the job's own inputs: upgrade the worker, or have it give that hash")
	case req.InputsHash != 0 && req.InputsHash != in.inputsHash:
		return invalid("the worker was given other files than the job's inputs, so some machine's memory may be faulty")
	}
	if j.Slice() != nil {
		return ap.commitSlice(l, req, in.contents, out, from)
	}
	if fault := checkConservation(j, &in.contents, &out, req.Drops); fault != nil && !req.Rare.GetUnchanged() {
		return fault
	}

	if ap.leases.acceptAttempt(j); req.Rare.GetUnchanged() {
		ap.keepInputs(j)
		return nil
	}
	backlog := t.Backlog()
	ap.replaceInputs(j, in, ap.outputsOf(j, req, &in.contents, from), from, ap.makingOf(j, req.Drops))
	ap.countMerged(t, backlog, &in.contents, &out)
	t.state.DeletedRows += req.Drops.Deleted
	return nil
}

// acceptAttempt accounts for a result that is sound.
func (lb *leaseBook) acceptAttempt(j *Job) {
	lb.reportEnd(j, AttemptEnd{Committed: true})
	for _, counter := range j.Trouble.GetCounters() {
		lb.verdicts.supersede(counter)
	}
	lb.totals.CommittedJobs++
}

// outputsOf returns the files of a job's result as they will be listed. They last until newFiles is next called.
func (ap *applier) outputsOf(j *Job, req *wire.Result, in *contents, from Origin) []File {
	if req.Runs == "" {
		return nil
	}
	run := runstore.First(req.Runs)
	if _, files := run.Open(); !files.More() {
		return nil
	}
	flags := runstore.FlagIf(j.mayDropTombstones || in.tombstones == runstore.NoTombstones, runstore.Purged)
	files := ap.newFiles(&run, runstore.Maker{Origin: from, Build: ap.numberBuild(j.Table, j.build)}, flags)
	if j.stampOutputs(files); flags == 0 {
		markHidingDeleted(j.inputs, files, req.Drops.Overwritten > 0)
	}
	return files
}

// countMerged follows the replacement of some inputs in a table that had this backlog before.
func (ap *applier) countMerged(t *Table, backlog uint64, in, out *contents) {
	ap.mergedRuns += backlog - min(backlog, t.Backlog())
	ap.totals.RetiredFiles += in.Files - min(in.Files, out.Files)
	ap.totals.MergedBytes += out.Bytes
	t.state.MergedBytes += out.Bytes
}

// replaceInputs ends a job by putting new files in the place of its inputs.
func (ap *applier) replaceInputs(j *Job, in *leavingRuns, files []File, from Origin, making runstore.Making) {
	t, output := j.Table, j.output(len(files))
	ap.endJob(j)
	ap.discardMerged(t, in, files, making, Successor{From: from, At: output})
	if j.merge != nil {
		ap.commitPart(j, output, files)
		return
	}
	facts := in.facts
	facts.Last, facts.Probed = j.lastAdjacentNumber(facts.Last), j.mayDropTombstones && in.probe.Probed()
	ap.buf = t.state.AppendLive(ap.buf[:0], output, facts, files)
	around, replaced := ap.replaceCell(t, j.spans[0], in, ap.buf)
	if !replaced {
		around = ap.replaceRuns(t, j.spans[0], ap.buf)
	}
	ap.noteIfMergedAway(t, output.Cell, facts.Written, around)
	ap.observer.Freed(t, j.spans[0], around)
	for _, s := range j.spans[1:] {
		ap.observer.Freed(t, s, ap.replaceRuns(t, s, nil))
	}
}

// replaceCell is replaceRuns for inputs that are all of a cell and of its slab, as most are. They have just been checked and measured.
func (ap *applier) replaceCell(t *Table, s Span, in *leavingRuns, packed []byte) (runs []Run, replaced bool) {
	if len(packed) == 0 || len(undoing.of(ap.parts).epochs) > 0 {
		return nil, false
	}
	output, replaced := t.state.RunList.ReplaceCell(s.Cell, in.packed, packed)
	if !replaced {
		return nil, false
	}
	ap.raiseVersion(t)
	ap.noteChange(t, s)
	ap.newRuns = append(ap.newRuns[:0], output)
	before := in.Size
	before.OverlaidRows = in.pairs.OverlaidRows
	after, _ := t.state.MeasureRuns(ap.newRuns)
	ap.tables.setSize(t, t.state.Size.Minus(before.Minus(after)), t.state.Pairs-in.pairs.Pairs)
	return ap.newRuns, true
}

// lastAdjacentNumber returns the last number of the last input that no other run parts from the first. The output takes
// the numbers up to there. Only a job that an own planner submitted has several spans, and the runs between them may have
// gone since. A replica that loaded the job after that has fewer spans, so this goes by the runs that are live now.
func (j *Job) lastAdjacentNumber(ofLastInput uint64) uint64 {
	for i, s := range j.spans[1:] {
		before := j.spans[i]
		if len(j.Table.Around(Span{Cell: s.Cell, First: before.Last + 1, Last: s.First - 1}, 0, nil)) > 0 {
			return j.Table.Around(before.LastPlace().Span(), 0, nil)[0].Facts().Last
		}
	}
	return ofLastInput
}
