package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/tamp/internal/core/predicate"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table's spec says how it is downsampled, and before which time. That time is logged before any cell below it is folded, so
// what cannot be honoured there is refused with no read. folds.go has the jobs.

func init() {
	register[*wire.Command_DownsamplingStep]((*wire.Command).GetDownsamplingStep, command[*wire.DownsamplingStep]{
		gate: (*Catalog).RefuseWrite, check: unchecked[*wire.DownsamplingStep], tableID: (*wire.DownsamplingStep).GetTable, apply: (*Catalog).downsamplingStep,
	})
}

// DownsamplingAfter yields the tables that have an age of downsampling, by rising id.
func (c *Catalog) DownsamplingAfter(id TableID) func(yield func(*Table) bool) {
	return c.tablesOf(&c.downsampling, id)
}

func (c *Catalog) indexDownsampling(t *Table) {
	if t.spec.GetDownsampling().GetAgeSeconds() > 0 && !t.dropped {
		c.downsampling.Insert(t.table)
	} else {
		c.downsampling.Delete(t.table)
		t.unfolded = nil
	}
}

// Downsamples reports whether the table's downsampling goes on.
func (t *tableState) Downsamples() bool {
	d := t.spec.GetDownsampling()
	return d.GetAgeSeconds() > 0 && !d.GetPaused() && !t.dropped && t.Phase() == PhaseOpen
}

// withDownsampling returns a spec as a request, which may be nil, leaves it.
func withDownsampling(spec *tampv1.TableSpec, asked *tampv1.Downsampling) *tampv1.TableSpec {
	had := spec.GetDownsampling()
	if asked == nil || asked.AgeSeconds == 0 && had == nil {
		return spec
	}
	if spec = clone(spec); asked.AgeSeconds == 0 {
		spec.Downsampling.AgeSeconds, spec.Downsampling.Paused = 0, false
		return spec
	}
	next := clone(asked)
	next.Before, next.Edition, next.Paused = max(had.GetBefore(), asked.Before), had.GetEdition(), false
	if next.Edition == 0 || !next.FoldsLike(had) {
		next.Edition++
	}
	spec.Downsampling = next
	return spec
}

// downsampledAs is withDownsampling, with a rule that reaches only as far as its own age, whatever an earlier one reached.
func (c *Catalog) downsampledAs(t *Table, spec *tampv1.TableSpec, asked *tampv1.Downsampling) *tampv1.TableSpec {
	had := spec.GetDownsampling()
	if spec = withDownsampling(spec, asked); c.Level() < wire.Level4 || asked.GetAgeSeconds() == 0 {
		return spec
	}
	due := asked.Before
	if due == 0 && asked.AgeSeconds == had.GetAgeSeconds() {
		due = had.FoldsBefore() // A door gives a retry no time.
	}
	if had == nil || t.hasHadNoRows() {
		spec.Downsampling.Before = due
	}
	setFoldsBefore(spec.Downsampling, due)
	return spec
}

func (t *tableState) hasHadNoRows() bool { return t.lastPosition == 0 && t.Phase() == PhaseOpen }

func setFoldsBefore(d *tampv1.Downsampling, due int64) {
	if d.Before, d.DueBefore = max(d.Before, due), nil; due < d.Before {
		d.DueBefore = &due
	}
}

func withDownsamplingPaused(spec *tampv1.TableSpec) *tampv1.TableSpec {
	if spec.GetDownsampling().GetAgeSeconds() > 0 {
		spec = clone(spec)
		spec.Downsampling.Paused = true
	}
	return spec
}

// judgeDownsampling refuses a spec under which a folded row would leave its cell, or its place in the order.
// The door has checked the columns.
func (t *tableState) judgeDownsampling(spec *tampv1.TableSpec, req *tampv1.AlterTableRequest) *wire.Outcome {
	d, reason := spec.GetDownsampling(), ""
	if d == nil {
		return nil
	}
	if req.Downsampling != nil && req.CheckedVersion != nil && Version(req.GetCheckedVersion()) != t.version {
		return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_CONFLICT, "table %q has had files since this request was checked: try again", spec.GetName())
	}
	var options struct {
		SortBy []string `json:"sort_by"`
	}
	_ = json.Unmarshal([]byte(spec.GetFormatOptions()), &options) // Options that do not parse give no order.
	switch tied := tiesOf(spec); {
	case spec.GetFormat() != parquetFormat:
		if d.Transform == "" || d.StepSeconds != 0 || len(d.Columns) > 0 {
			reason = "it is not Parquet, so it takes a transform for its own mergers, and no step or columns"
		}
	case d.Transform != "" || d.StepSeconds == 0 || len(d.Columns) == 0:
		reason = "a Parquet table takes a step and some columns, and no transform"
	case tied.WindowBy == "" || len(options.SortBy) == 0 || slices.Index(options.SortBy, tied.WindowBy) != len(options.SortBy)-1:
		reason = "its windows must be tied to its last sort column"
	case tied.WindowSeconds%d.StepSeconds != 0:
		reason = fmt.Sprintf("its windows are %d s long, which is no multiple of the step, %d s", tied.WindowSeconds, d.StepSeconds)
	}
	if reason == "" {
		return nil
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_BAD_REQUEST, "table %q cannot be downsampled so: %s", spec.GetName(), reason)
}

// noteDownsampling follows a change of a table's spec. A fold goes by one rule from its start to its end.
func (c *Catalog) noteDownsampling(t *Table, had *tampv1.Downsampling) {
	c.indexDownsampling(t)
	t.unfolded = nil
	goesOn := had.GetEdition() == t.spec.GetDownsampling().GetEdition() && t.Downsamples()
	for _, m := range slices.Clone(t.merges) {
		if m.saved.GetRewrite() == wire.RewriteKind_REWRITE_KIND_FOLD && (!goesOn || c.Level() >= wire.Level4 && !t.isAged(m.Span().Cell)) {
			c.giveUp(m)
		}
	}
}

func (c *Catalog) downsamplingStep(step *wire.DownsamplingStep) *wire.Outcome {
	t := c.table(TableID(step.Table))
	if t == nil || !t.Downsamples() || step.AgeSeconds != t.spec.Downsampling.AgeSeconds {
		return &wire.Outcome{}
	}
	c.touch(t)
	if step.Before != 0 && step.Before > t.spec.Downsampling.FoldsBefore() {
		spec := clone(t.spec)
		setFoldsBefore(spec.Downsampling, step.Before)
		t.setSpec(spec)
	}
	if step.Left != nil {
		t.unfolded = step.Left
	}
	return &wire.Outcome{}
}

// lastFoldedWindow returns the last plain window that may have been downsampled.
func (t *tableState) lastFoldedWindow() int64 {
	return t.lastWindowBy(t.spec.GetDownsampling().GetBefore())
}

// lastWindowBy returns the last plain window that ends by a second.
func (t *tableState) lastWindowBy(second int64) int64 {
	length := max(1, t.cached.windowSeconds)
	return second - (second%length+length)%length - length
}

func (t *tableState) describeFolded() string {
	end := t.lastFoldedWindow() + max(1, t.cached.windowSeconds)
	return fmt.Sprintf("the table is downsampled before window %d (%s)", end, time.Unix(end, 0).UTC().Format(time.RFC3339))
}

// uncorrectable says why a newest-wins table takes no run in a cell, or "". The replacement may be nil.
func (t *tableState) uncorrectable(cell Cell, r *tampv1.Replacement) string {
	if t.spec.GetDownsampling() == nil || !t.NewestWins() || cell.Window > t.lastFoldedWindow() ||
		t.Phase() != PhaseOpen || r != nil && cell.In(r.GetCells()) {
		return ""
	}
	return fmt.Sprintf("%s, so a row of window %d could not overwrite one that was folded. Leave those rows out, or replace their cells", t.describeFolded(), cell.Window)
}

// undeletable says why a deletion could take only a part of a folded row, or "".
func (t *tableState) undeletable(req *wire.DeleteRows) string {
	d := t.spec.GetDownsampling()
	if minWindow, _ := runstore.WindowsOf(cmp.Or(req.Deletion.GetCells(), &tampv1.Cells{})); d == nil || minWindow > t.lastFoldedWindow() {
		return ""
	}
	const remedy = ". Keep the deletion to later windows, or "
	switch {
	case d.StepSeconds == 0:
		return t.describeFolded() + ", and Tamp cannot tell where its transform has put the rows" + remedy + "replace the cells"
	case len(req.Filter.GetKeys()) > 0:
		return t.describeFolded() + ", and a range of keys could part the rows of a step" + remedy + "give a predicate on the sort columns"
	case req.Filter.GetCondition() == nil:
		return ""
	}
	end := t.lastFoldedWindow() + max(1, t.cached.windowSeconds)
	for _, test := range predicate.TestsBefore(req.Filter.Condition, end) {
		if slices.ContainsFunc(d.Columns, func(c *tampv1.FoldedColumn) bool { return c.GetColumn() == test.GetColumn() }) {
			return fmt.Sprintf("%s, where column %q no longer has its rows' own values%stest other columns", t.describeFolded(), test.GetColumn(), remedy)
		}
		if test.GetIsWindow() && predicate.CutsStep(test, d.StepSeconds, end) {
			return fmt.Sprintf("%s, where a row stands for a step of %d s%scompare %q with the start of one, by >= or <", t.describeFolded(), d.StepSeconds, remedy, test.GetColumn())
		}
	}
	return ""
}
