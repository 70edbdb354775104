package catalog

import (
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// makingOf says what a job has done to its inputs.
func (ap *applier) makingOf(j *Job, drops wire.Drops) runstore.Making {
	m := runstore.Making{DroppedTombstones: drops.Tombstones > 0, DeletedRows: drops.Deleted > 0}
	if j.RewriteKind() == wire.RewriteKind_REWRITE_KIND_FOLD {
		rule := j.Table.state.Spec.GetDownsampling()
		encoded, _ := (&tampv1.Downsampling{StepSeconds: rule.GetStepSeconds(), Columns: rule.GetColumns(), Transform: rule.GetTransform()}).MarshalVT() // It cannot fail.
		m.Fold = string(encoded)
	}
	if m.DeletedRows && ap.Level() >= wire.Level6 {
		m.DeletedCount, m.Deletions = drops.Deleted, deletionsIn(j)
	}
	return m
}

// deletionsIn returns the deletions that a job carries out.
func deletionsIn(j *Job) (all []runstore.PastDeletion) {
	for _, d := range j.Table.state.DeletionsIn(j.spans[0].Cell, j.terms) {
		past := runstore.PastDeletion{Number: d.Shown.Number}
		for run := range runstore.Each(j.inputs) {
			if files := uint64(len(run.AppendFiles(nil))); run.Position <= table.FenceOf(d) {
				past.Covered += files
			} else {
				past.Spared += files
			}
		}
		if past.Covered > 0 {
			all = append(all, past)
		}
	}
	return all
}

// discardMerged is discard for the inputs of some outputs. From level 5, their record has what a rebuild needs to make any of
// those outputs again, and to know a lost input's rows when it finds them under another name.
func (ap *applier) discardMerged(t *Table, in *leavingRuns, outputs []File, making runstore.Making, by Successor) {
	if ap.Level() >= wire.Level5 {
		for i := 0; len(outputs) > 1 && i < len(outputs); i++ {
			making.OutputRows = append(making.OutputRows, outputs[i].Rows)
		}
		making.Offsets = string(in.offsets.Packed)
		var space [64]byte
		by.Making, by.Marks = string(runstore.AppendMaking(space[:0], making)), string(in.marks)
	}
	if ap.discard(t, in, by); ap.Level() >= wire.Level6 {
		ap.keepBridge(t, in, making, by)
	}
}
