package catalog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func (ts *tableSet) setRetention(t *Table, r *tampv1.Retention) {
	if r.GetSeconds() == 0 {
		t.state.Retention = nil
		ts.retaining.Delete(t.state.TableID)
	} else {
		t.state.Retention = r
		ts.retaining.Insert(t.state.TableID)
	}
}

// retain searches the table only if the cutoff has passed its lowest window, since a search visits every partition.
// That search also finds the new lowest.
func (ap *applier) retain(t *Table, r *tampv1.Retention) {
	ap.touch(t)
	length := r.GetWindowSeconds()
	if t.state.CachedSpec.WindowSeconds == 0 {
		length = cmp.Or(length, t.state.UntiedWindowSeconds())
	}
	ap.tables.setRetention(t, r)
	if t.state.UnretainedWindowSeconds = 0; t.state.Retention == nil && ap.Level() >= wire.Level4 {
		t.state.UnretainedWindowSeconds = length
	}
	if t.state.Retention == nil || r.GetCutoff() == math.MinInt64 || (t.state.Cutoff() <= t.state.LowestWindow && !t.Tidying()) {
		return
	}
	t.state.LowestWindow = math.MaxInt64
	ap.dropCells(t, &tampv1.Cells{MaxWindow: new(t.state.Cutoff() - 1)})
}

// removeFile returns nil if the file is gone, and otherwise the answer.
func (ap *applier) removeFile(t *Table, req *tampv1.FileRemoval, inputs *wire.FoundInputs) *wire.Outcome {
	run := t.runToRemove(req, inputs)
	if run.Record == "" && inputs.GetPosition() != 0 {
		return wire.Throttle(1, "the run with %q has just changed", req.GetPath())
	}
	if run.Record == "" {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "table %q has no live file %q: it may have been merged", t.state.Spec.GetName(), req.GetPath())
	}
	files := Unpack(run.Record, t.state.Root, t.state.TableID)[0].GetFiles()
	kept := run.AppendFiles(nil)
	i := slices.IndexFunc(files, func(f *tampv1.File) bool { return f.GetPath() == req.GetPath() })
	var hazards []string
	if !req.GetForce() {
		if inputs == nil {
			inputs = t.state.SurveyRemoval(&run, &kept[i], ap.Level() >= wire.Level4)
		}
		hazards = hazardsOfRemoving(inputs, table.HasVersionColumn(t.state.Spec))
	}
	if len(hazards) > 0 {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%q is kept, because %s. %s",
			req.GetPath(), strings.Join(hazards, "; and because "), adviceOnKept(t, inputs))
	}
	if req.GetDryRun() {
		return &wire.Outcome{Table: t.Info()}
	}
	ap.cancelIn(t, func(s Span) bool { return s.Cell == run.Cell && s.Holds(run.Position) })
	ap.discard(t, ap.holds.leaving(string(runstore.AppendPartial(nil, run.Place, kept[i:i+1]))), Successor{})
	if ap.raiseVersion(t); ap.Level() >= wire.Level6 {
		t.state.LastRemovedCounter = max(t.state.LastRemovedCounter, kept[i].Origin.Counter)
	}
	facts := run.Facts()
	facts.Written = t.state.Version
	rest := t.state.AppendLive(nil, run.Place, facts, slices.Delete(kept, i, i+1))
	left := ap.replaceRuns(t, run.Span(), rest)
	if ap.Level() >= wire.Level6 || IsGivenUp(ap.history.GivenUpFiles(), req.GetPath()) {
		ap.forgetCommits(t)
	}
	ap.history.noteNoLongerListed(t, req.GetPath())
	ap.observer.Freed(t, run.Span(), left)
	if len(left) > 0 {
		ap.noteWritten(t, run.Cell)
	} else {
		ap.noteEmptied(t, run.Cell, t.state.Version, false)
	}
	return nil
}

// adviceOnKept never suggests forcing a removal that would lose rows which the store has.
func adviceOnKept(t *Table, inputs *wire.FoundInputs) string {
	if inputs.GetFiles() > 0 {
		return fmt.Sprintf(`Run "tamp table rebuild %s", which merges those again`, t.state.Spec.GetName())
	}
	return "Replace it with a sound copy, or force its removal"
}

// noteWritten has a cell's newest run say that the cell changed in this version. An older run would not do:
// it can be merged to nothing while newer ones stay, and the cell's "written" would fall back.
func (ap *applier) noteWritten(t *Table, cell Cell) {
	run := t.state.RunList.Around(Place{Cell: cell, Position: math.MaxUint64}.Span(), 1, nil)[0]
	facts := run.Facts()
	if facts.Written == t.state.Version {
		return
	}
	ap.cancelIn(t, func(s Span) bool { return s.Cell == run.Cell && s.Holds(run.Position) })
	facts.Written = t.state.Version
	ap.observer.Freed(t, run.Span(), ap.replaceRuns(t, run.Span(), t.state.AppendLive(nil, run.Place, facts, run.AppendFiles(nil))))
}

// runToRemove returns the zero Run if there is none. It searches only if the door has not.
func (t *Table) runToRemove(req *tampv1.FileRemoval, found *wire.FoundInputs) Run {
	if found == nil {
		return t.state.LiveRunWith(req.GetPath(), cmp.Or(req.GetIn(), &tampv1.Cells{}))
	}
	at := Place{Cell: Cell{Partition: req.GetIn().GetPartition(), Window: req.GetIn().GetMinWindow()}, Position: Position(found.GetPosition())}
	for _, run := range t.state.RunList.Around(at.Span(), 0, nil) {
		if t.state.Holds(&run, req.GetPath()) && t.Live(&run) {
			return run
		}
	}
	return Run{}
}

func (t *Table) needsOfRemoval(req *tampv1.FileRemoval, found *wire.FoundInputs) {
	if found == nil {
		t.scanCells(cmp.Or(req.GetIn(), &tampv1.Cells{}), math.MaxInt, math.MaxInt)
	}
	if run := t.runToRemove(req, found); run.Record != "" {
		t.state.RunList.Touch(run.Span())
		// The newest run that stays is written too.
		for _, newest := range t.state.RunList.Around(endOf(run.Cell), 2, nil) {
			t.state.RunList.Touch(newest.Span())
		}
		if !req.GetForce() && found == nil {
			t.needsOfInputs()
		}
	}
}

// hazardsOfRemoving names what a file's removal may cost beyond its own rows.
func hazardsOfRemoving(inputs *wire.FoundInputs, anyOrder bool) (hazards []string) {
	if hidden := inputs.GetHidden(); hidden > 0 && anyOrder {
		hazards = append(hazards, fmt.Sprintf("other files overlap its keys (%d of them), so values of lower versions would show again", hidden))
	} else if hidden > 0 {
		hazards = append(hazards, fmt.Sprintf("older files overlap its keys (%d of them), so values that it overwrote or deleted would show again", hidden))
	}
	if inputs.GetFiles() > 0 {
		hazards = append(hazards, fmt.Sprintf("%d files that it was merged from would then be deleted, and may be the last copy of its rows (they start with %q)",
			inputs.GetFiles(), inputs.GetPaths()))
	}
	return hazards
}

func (t *Table) needsOfInputs() {
	for _, q := range t.state.Queues() {
		q.Need(0, q.Last())
	}
}

// commitReplacement puts an ingest's run in the place of a quarantined run or file. It is judged as a merge of
// those which drops nothing, so a writer can mend a table this way but not take rows from it.
func (ap *applier) commitReplacement(l *lease, req *wire.Result, from Origin) *wire.Outcome {
	if ap.isRebuild(req) {
		return ap.commitRebuild(l, req, from)
	}
	t, out := l.table, sumRuns(req.Runs)
	if out.Runs != 1 || req.Producer != "" || req.Drops != (wire.Drops{}) {
		return invalid("a replacement is one run, with no producer and no drops")
	}
	i := slices.IndexFunc(t.jobList, func(j *Job) bool { return j.Trouble.GetQuarantined() && j.positionOf(req.Rare.GetReplaces()) != 0 })
	if i < 0 && req.Rare.GetRebuild() != tampv1.Rebuild_REBUILD_UNSPECIFIED {
		return ap.refuseForGood(l, req, invalid(`a file can be rebuilt only once the upgrade is finished: see "tamp upgrade status"`))
	}
	if i < 0 {
		return ap.refuseForGood(l, req, invalid("%q is in no quarantined run of this table", req.Rare.GetReplaces()))
	}
	j := t.jobList[i]
	in := ap.holds.leaving(j.inputs)
	// Where one file of a run is quarantined, the whole run may be given too.
	whole := t.state.RunList.Around(j.spans[0], 0, nil)[0]
	replacesWhole := j.merge != nil && out.Rows != in.Rows && out.Rows == whole.Facts().Rows
	if replacesWhole {
		in = ap.holds.leaving(whole.Record)
	}
	if fault := checkConservation(j, &in.contents, &out, wire.Drops{}); fault != nil {
		return ap.refuseForGood(l, req, fault)
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	if reason := t.state.NoWrites(); reason != "" {
		return ap.endLate(l, reason)
	}
	ap.closeAttempt(j)
	if replacesWhole {
		j.setInputs(whole.Record)
	}
	files := ap.newFiles(new(runstore.First(req.Runs)), runstore.Maker{Origin: from}, runstore.FlagIf(in.tombstones == runstore.NoTombstones, runstore.Purged))
	markHidingDeleted(j.inputs, files, false)
	ap.replaceInputs(j, in, files, from, runstore.Making{})
	return nil
}
