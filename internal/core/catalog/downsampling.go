package catalog

import (
	"slices"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func init() {
	register[*wire.Command_DownsamplingStep]((*wire.Command).GetDownsamplingStep, command[*wire.DownsamplingStep]{
		gate: (*shardState).RefuseWrite, check: unchecked[*wire.DownsamplingStep], tableID: (*wire.DownsamplingStep).GetTable, apply: (*applier).downsamplingStep,
	})
}

// DownsamplingAfter yields the tables that have an age of downsampling, by rising id.
func (rd *Reader) DownsamplingAfter(id TableID) func(yield func(*Table) bool) {
	return rd.ahead.tablesOf(&rd.tables.downsampling, id)
}

func (ts *tableSet) indexDownsampling(t *Table) {
	if t.state.Spec.GetDownsampling().GetAgeSeconds() > 0 && !t.state.Dropped {
		ts.downsampling.Insert(t.state.TableID)
	} else {
		ts.downsampling.Delete(t.state.TableID)
		t.state.DownsamplingLeft = nil
	}
}

// withDownsampling returns a spec as a request, which may be nil, leaves it.
func withDownsampling(spec *tampv1.TableSpec, asked *tampv1.Downsampling) *tampv1.TableSpec {
	had := spec.GetDownsampling()
	if asked == nil || asked.AgeSeconds == 0 && had == nil {
		return spec
	}
	if spec = table.CloneMessage(spec); asked.AgeSeconds == 0 {
		spec.Downsampling.AgeSeconds, spec.Downsampling.Paused = 0, false
		return spec
	}
	next := table.CloneMessage(asked)
	next.Before, next.Edition, next.Paused = max(had.GetBefore(), asked.Before), had.GetEdition(), false
	if next.Edition == 0 || !next.FoldsLike(had) {
		next.Edition++
	}
	spec.Downsampling = next
	return spec
}

// downsampledAs is withDownsampling, with a rule that reaches only as far as its own age, whatever an earlier one reached.
func (ap *applier) downsampledAs(t *Table, spec *tampv1.TableSpec, asked *tampv1.Downsampling) *tampv1.TableSpec {
	had := spec.GetDownsampling()
	if spec = withDownsampling(spec, asked); ap.Level() < wire.Level4 || asked.GetAgeSeconds() == 0 {
		return spec
	}
	due := asked.Before
	if due == 0 && asked.AgeSeconds == had.GetAgeSeconds() {
		due = had.FoldsBefore() // A door gives a retry no time.
	}
	if had == nil || t.state.HasHadNoRows() {
		spec.Downsampling.Before = due
	}
	setFoldsBefore(spec.Downsampling, due)
	return spec
}

func setFoldsBefore(d *tampv1.Downsampling, due int64) {
	if d.Before, d.DueBefore = max(d.Before, due), nil; due < d.Before {
		d.DueBefore = &due
	}
}

func withDownsamplingPaused(spec *tampv1.TableSpec) *tampv1.TableSpec {
	if spec.GetDownsampling().GetAgeSeconds() > 0 {
		spec = table.CloneMessage(spec)
		spec.Downsampling.Paused = true
	}
	return spec
}

// noteDownsampling follows a change of a table's spec. A fold goes by one rule from its start to its end.
func (ap *applier) noteDownsampling(t *Table, had *tampv1.Downsampling) {
	ap.tables.indexDownsampling(t)
	t.state.DownsamplingLeft = nil
	goesOn := had.GetEdition() == t.state.Spec.GetDownsampling().GetEdition() && t.Downsamples()
	for _, m := range slices.Clone(t.merges) {
		if m.saved.GetRewrite() == wire.RewriteKind_REWRITE_KIND_FOLD && (!goesOn || ap.Level() >= wire.Level4 && !t.state.IsAged(m.Span().Cell)) {
			ap.giveUp(m)
		}
	}
}

func (ap *applier) downsamplingStep(step *wire.DownsamplingStep) *wire.Outcome {
	t := ap.tables.table(TableID(step.Table))
	if t == nil || !t.Downsamples() || step.AgeSeconds != t.state.Spec.Downsampling.AgeSeconds {
		return &wire.Outcome{}
	}
	ap.touch(t)
	if step.Before != 0 && step.Before > t.state.Spec.Downsampling.FoldsBefore() {
		spec := table.CloneMessage(t.state.Spec)
		setFoldsBefore(spec.Downsampling, step.Before)
		t.state.SetSpec(spec)
	}
	if step.Left != nil {
		t.state.DownsamplingLeft = step.Left
	}
	return &wire.Outcome{}
}
