package catalog

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

func init() {
	rewriteKinds[wire.RewriteKind_REWRITE_KIND_FOLD] = &rewriteKind{
		capability: "+fold",
		admits: func(t *Table, cell Cell) bool {
			return t.Downsamples() && t.state.IsAged(cell) && len(t.state.DeletionsIn(cell, math.MaxUint64)) == 0
		},
		inPlace:  func(*Table) bool { return false },
		terms:    func(m *Merge) uint64 { return m.Table.state.Spec.GetDownsampling().GetEdition() },
		wanted:   (*Merge).wantedByFold,
		describe: func(j *Job) *tampv1.Rewrite { return &tampv1.Rewrite{Fold: j.Table.state.Spec.GetDownsampling()} },
		stamp:    func(j *Job, outputs []File) { setFolded(outputs, j.terms) },
	}
}

func (m *Merge) wantedByFold() func(Position, *File) bool {
	t, s := m.Table, m.Span()
	// A row that is folded away would uncover any older one of its key, and one that is overwritten must not count.
	isSafe := !t.NewestWins() || !slices.ContainsFunc(t.Around(s, 1, nil), func(run Run) bool { return !s.Holds(run.Position) })
	edition, small := t.state.Spec.GetDownsampling().GetEdition(), t.state.Spec.GetPolicy().GetTargetFileBytes()/2
	// A small file may have a row of a late one's step, though their keys do not overlap.
	return func(_ Position, f *File) bool { return isSafe && (f.Folded != edition || f.Bytes < small) }
}

// inheritFolded gives a job's outputs what all its inputs had.
func (j *Job) inheritFolded(outputs []File) {
	edition := j.Table.state.Spec.GetDownsampling().GetEdition()
	if edition == 0 {
		return
	}
	for run := range runstore.Each(j.inputs) {
		for f := range run.EachFile() {
			if f.Folded != edition {
				return
			}
		}
	}
	setFolded(outputs, edition)
}

func setFolded(files []File, edition uint64) {
	for i := range files {
		files[i].Folded, files[i].Flags = edition, files[i].Flags|runstore.HasFolded
	}
}

// noteFolded makes a fold count as a write for the guard of a replacement.
func (ap *applier) noteFolded(j *Job, output *Facts) {
	if j.RewriteKind() == wire.RewriteKind_REWRITE_KIND_FOLD {
		ap.raiseVersion(j.Table)
		output.Written = j.Table.state.Version
	}
}
