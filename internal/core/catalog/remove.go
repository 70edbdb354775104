package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A refusal names this many paths.
	namedPaths = 10
)

// Retention returns how long the table keeps its windows, or nil.
func (t *tableState) Retention() *tampv1.Retention { return t.retention }

// UntiedWindowSeconds returns the length of windows that was given with the table's retention, or 0.
func (t *tableState) UntiedWindowSeconds() uint64 {
	return cmp.Or(t.retention.GetWindowSeconds(), t.unretainedWindowSeconds)
}

func (c *Catalog) setRetention(t *Table, r *tampv1.Retention) {
	if r.GetSeconds() == 0 {
		t.retention = nil
		c.retaining.Delete(t.table)
	} else {
		t.retention = r
		c.retaining.Insert(t.table)
	}
}

// retain searches the table only if the cutoff has passed its lowest window, since a search visits every partition.
// That search also finds the new lowest.
func (c *Catalog) retain(t *Table, r *tampv1.Retention) {
	c.touch(t)
	length := r.GetWindowSeconds()
	if t.cached.windowSeconds == 0 {
		length = cmp.Or(length, t.UntiedWindowSeconds())
	}
	c.setRetention(t, r)
	if t.unretainedWindowSeconds = 0; t.retention == nil && c.Level() >= wire.Level4 {
		t.unretainedWindowSeconds = length
	}
	if t.retention == nil || r.GetCutoff() == math.MinInt64 || (t.cutoff() <= t.lowestWindow && !t.Tidying()) {
		return
	}
	t.lowestWindow = math.MaxInt64
	c.dropCells(t, &tampv1.Cells{MaxWindow: new(t.cutoff() - 1)})
}

// expired says why the table takes no runs in a window, or "".
func (t *tableState) expired(window int64) string {
	if cutoff := t.cutoff(); t.retention != nil && window < cutoff {
		return fmt.Sprintf("window %d has expired: the table's retention keeps windows from %d (%s) on. Leave those rows out, or lengthen the retention",
			window, cutoff, time.Unix(cutoff, 0).UTC().Format(time.RFC3339))
	}
	return ""
}

func (s size) minus(less size) size {
	return size{
		s.runs - less.runs, s.files - less.files, s.bytes - less.bytes, s.rows - less.rows,
		s.untimedRuns - less.untimedRuns, s.overlaidRows - less.overlaidRows,
	}
}

// removeFile returns nil if the file is gone, and otherwise the answer.
func (c *Catalog) removeFile(t *Table, req *tampv1.FileRemoval, inputs *wire.FoundInputs) *wire.Outcome {
	run := t.runToRemove(req, inputs)
	if run.Record == "" && inputs.GetPosition() != 0 {
		return wire.Throttle(1, "the run with %q has just changed", req.GetPath())
	}
	if run.Record == "" {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_NOT_FOUND, "table %q has no live file %q: it may have been merged", t.spec.GetName(), req.GetPath())
	}
	files := Unpack(run.Record, t.root, t.table)[0].GetFiles()
	kept := run.AppendFiles(nil)
	i := slices.IndexFunc(files, func(f *tampv1.File) bool { return f.GetPath() == req.GetPath() })
	var hazards []string
	if !req.GetForce() {
		if inputs == nil {
			inputs = t.survey(&run, &kept[i], c.Level() >= wire.Level4)
		}
		hazards = hazardsOfRemoving(inputs, hasVersionColumn(t.spec))
	}
	if len(hazards) > 0 {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "%q is kept, because %s. %s",
			req.GetPath(), strings.Join(hazards, "; and because "), adviceOnKept(t, inputs))
	}
	if req.GetDryRun() {
		return &wire.Outcome{Table: t.Info()}
	}
	c.cancelIn(t, func(s Span) bool { return s.Cell == run.Cell && s.Holds(run.Position) })
	c.discard(t, c.leaving(string(runstore.AppendPartial(nil, run.Place, kept[i:i+1]))), Successor{})
	c.raiseVersion(t)
	facts := run.Facts()
	facts.Written = t.version
	rest := t.appendLive(nil, run.Place, facts, slices.Delete(kept, i, i+1))
	left := c.replaceRuns(t, run.Span(), rest)
	if IsGivenUp(c.GivenUpFiles(), req.GetPath()) {
		t.forgetCommits()
	}
	c.noteNoLongerListed(t, req.GetPath())
	c.observer.Freed(t, run.Span(), left)
	if len(left) > 0 {
		c.noteWritten(t, run.Cell)
	} else {
		c.noteEmptied(t, run.Cell, t.version, false)
	}
	return nil
}

// adviceOnKept never suggests forcing a removal that would lose rows which the store has.
func adviceOnKept(t *Table, inputs *wire.FoundInputs) string {
	if inputs.GetFiles() > 0 {
		return fmt.Sprintf(`Run "tamp table rebuild %s", which merges those again`, t.spec.GetName())
	}
	return "Replace it with a sound copy, or force its removal"
}

// noteWritten has a cell's newest run say that the cell changed in this version. An older run would not do:
// it can be merged to nothing while newer ones stay, and the cell's "written" would fall back.
func (c *Catalog) noteWritten(t *Table, cell Cell) {
	run := t.runs.Around(Place{Cell: cell, Position: math.MaxUint64}.Span(), 1, nil)[0]
	facts := run.Facts()
	if facts.Written == t.version {
		return
	}
	c.cancelIn(t, func(s Span) bool { return s.Cell == run.Cell && s.Holds(run.Position) })
	facts.Written = t.version
	c.observer.Freed(t, run.Span(), c.replaceRuns(t, run.Span(), t.appendLive(nil, run.Place, facts, run.AppendFiles(nil))))
}

// liveRunWith returns the live run in some cells that has a path, or the zero Run.
func (t *tableState) liveRunWith(path string, cells *tampv1.Cells) Run {
	for run := range t.liveRunsIn(cells) {
		if t.holds(run, path) {
			return *run
		}
	}
	return Run{}
}

// liveRunsIn yields the live runs of some cells. The Run is reused.
func (t *tableState) liveRunsIn(cells *tampv1.Cells) iter.Seq[*Run] {
	return func(yield func(*Run) bool) {
		more := true
		for end := (runstore.StretchEnd{Next: runstore.FirstPlaceIn(cells), More: true}); end.More && more; {
			end = t.runs.Stretch(cells, math.MaxUint64, end.Next, func(run *Run) bool {
				more = more && (!t.Live(run) || yield(run))
				return more
			})
		}
	}
}

// runToRemove returns the zero Run if there is none. It searches only if the door has not.
func (t *Table) runToRemove(req *tampv1.FileRemoval, found *wire.FoundInputs) Run {
	if found == nil {
		return t.liveRunWith(req.GetPath(), cmp.Or(req.GetIn(), &tampv1.Cells{}))
	}
	at := Place{Cell: Cell{Partition: req.GetIn().GetPartition(), Window: req.GetIn().GetMinWindow()}, Position: Position(found.GetPosition())}
	for _, run := range t.runs.Around(at.Span(), 0, nil) {
		if t.holds(&run, req.GetPath()) && t.Live(&run) {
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
		t.runs.Touch(run.Span())
		// The newest run that stays is written too.
		for _, newest := range t.runs.Around(endOf(run.Cell), 2, nil) {
			t.runs.Touch(newest.Span())
		}
		if !req.GetForce() && found == nil {
			t.needsOfInputs()
		}
	}
}

// Locate returns the cell of a removal's path, and all else that judging it would have to search for. It may read all that
// the table has, so it must not be called on the shard's loop.
func (im *Image) Locate(req *tampv1.FileRemoval) (in *tampv1.Cells, found *wire.FoundInputs) {
	run := im.liveRunWith(req.GetPath(), cmp.Or(req.GetIn(), &tampv1.Cells{}))
	found = &wire.FoundInputs{}
	if run.Record != "" && !req.GetForce() {
		for f := range run.EachFile() {
			if im.path(f.Origin, f.Name) == req.GetPath() {
				found = im.survey(&run, f, true)
			}
		}
	}
	cell := run.Detached()
	found.Position = uint64(run.Position)
	return &tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}, found
}

// hasVersionColumn reports whether a Parquet table's rows say which is newest, whatever the order of their runs.
func hasVersionColumn(spec *tampv1.TableSpec) bool {
	var options struct{ Version string }
	return spec.GetFormat() == "parquet" && json.Unmarshal([]byte(spec.GetFormatOptions()), &options) == nil && options.Version != ""
}

// survey finds a file's inputs, and the files whose rows it may hide. With a version column, later runs too may hold older values.
// The inputs of earlier merges, and unneeded ones, count too, except in a log of level 3.
func (t *tableState) survey(run *Run, f *File, earlierToo bool) *wire.FoundInputs {
	cell, token := run.Detached(), f.Origin
	found := t.inputsOf(earlierToo, func(by Successor) bool { return by.From == token || earlierToo && t.mayInherit(cell, token, by) })
	if !t.NewestWins() {
		return found
	}
	overlaps := keyFilter(&tampv1.ListFilesRequest{MinKey: []byte(f.MinKey), MaxKey: append([]byte{}, f.MaxKey...)})
	for other := range t.RunsIn(run.Cell) {
		if other.Place == run.Place {
			if hasVersionColumn(t.spec) {
				continue
			}
			break
		}
		for file := range other.EachFile() {
			if overlaps(file.MinKey, file.MaxKey) {
				found.Hidden++
			}
		}
	}
	return found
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
	for _, q := range t.queues() {
		q.Need(0, q.Last())
	}
}

// mayInherit reports whether a token's live file in a cell may have the rows of a successor's.
func (t *tableState) mayInherit(cell Cell, token Origin, by Successor) bool {
	if by = t.successorNow(by); by.In == nil && by.At.Cell != cell {
		return false
	}
	in, counter := t.heirsSince(by)
	return in != nil && cell.In(in) && token.Counter >= counter
}

// inputsOf returns the files that some successors replaced, and that are still in the store.
func (t *tableState) inputsOf(unneededToo bool, counts func(Successor) bool) *wire.FoundInputs {
	found := &wire.FoundInputs{}
	add := func(by Successor, files iter.Seq2[Origin, string]) {
		if by.Exists() && counts(by) {
			for from, name := range files {
				if found.Files++; found.Files <= namedPaths {
					found.Paths = append(found.Paths, t.path(from, name))
				}
			}
		}
	}
	for record := range t.garbage.All {
		add(record.By, record.Files)
	}
	if unneededToo {
		for record := range t.unneeded.All {
			add(record.By, record.Files)
		}
	}
	for k := range t.kept.all {
		by, _ := k.parse()
		add(by, k.files)
	}
	return found
}

// commitReplacement puts an ingest's run in the place of a quarantined run or file. It is judged as a merge of
// those which drops nothing, so a writer can mend a table this way but not take rows from it.
func (c *Catalog) commitReplacement(l *lease, req *wire.Result, from Origin) *wire.Outcome {
	if c.isRebuild(req) {
		return c.commitRebuild(l, req, from)
	}
	t, out := l.table, sumRuns(req.Runs)
	if out.runs != 1 || req.Producer != "" || req.Drops != (wire.Drops{}) {
		return invalid("a replacement is one run, with no producer and no drops")
	}
	i := slices.IndexFunc(t.jobList, func(j *Job) bool { return j.Trouble.GetQuarantined() && j.positionOf(req.Rare.GetReplaces()) != 0 })
	if i < 0 && req.Rare.GetRebuild() != tampv1.Rebuild_REBUILD_UNSPECIFIED {
		return c.refuseForGood(l, req, invalid(`a file can be rebuilt only once the upgrade is finished: see "tamp upgrade status"`))
	}
	if i < 0 {
		return c.refuseForGood(l, req, invalid("%q is in no quarantined run of this table", req.Rare.GetReplaces()))
	}
	j := t.jobList[i]
	in := c.leaving(j.inputs)
	// Where one file of a run is quarantined, the whole run may be given too.
	whole := t.runs.Around(j.spans[0], 0, nil)[0]
	replacesWhole := j.merge != nil && out.rows != in.rows && out.rows == whole.Facts().Rows
	if replacesWhole {
		in = c.leaving(whole.Record)
	}
	if fault := checkConservation(j, &in.contents, &out, wire.Drops{}); fault != nil {
		return c.refuseForGood(l, req, fault)
	}
	if fault := l.checkRefused(req); fault != nil {
		return fault
	}
	if reason := t.noWrites(); reason != "" {
		return c.endLate(l, reason)
	}
	c.closeAttempt(j)
	if replacesWhole {
		j.setInputs(whole.Record)
	}
	files := c.newFiles(new(runstore.First(req.Runs)), runstore.Maker{Origin: from}, runstore.FlagIf(in.tombstones == runstore.NoTombstones, runstore.Purged))
	markHidingDeleted(j.inputs, files, false)
	c.replaceInputs(j, in, files, from)
	return nil
}
