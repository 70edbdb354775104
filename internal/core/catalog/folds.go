package catalog

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fold is the rewrite that downsamples. Its outputs are ordinary rows, which can be merged with late ones and folded again.
// So nothing has to know which rows are folded, and a file's Folded only spares work.

func init() {
	rewriteKinds[wire.RewriteKind_REWRITE_KIND_FOLD] = &rewriteKind{
		capability: "+fold",
		admits: func(t *Table, cell Cell) bool {
			return t.Downsamples() && t.isAged(cell) && len(t.deletionsIn(cell, math.MaxUint64)) == 0
		},
		inPlace:  func(*Table) bool { return false },
		terms:    func(m *Merge) uint64 { return m.Table.spec.GetDownsampling().GetEdition() },
		wanted:   (*Merge).wantedByFold,
		describe: func(j *Job) *tampv1.Rewrite { return &tampv1.Rewrite{Fold: j.Table.spec.GetDownsampling()} },
		stamp:    func(j *Job, outputs []File) { setFolded(outputs, j.terms) },
	}
}

// isAged reports whether all of a cell is old enough.
func (t *tableState) isAged(cell Cell) bool {
	return t.endsBy(cell, t.spec.GetDownsampling().FoldsBefore())
}

func (t *tableState) endsBy(cell Cell, second int64) bool {
	return t.joinedAround(cell).last <= t.lastWindowBy(second) && (t.cached.windowSeconds > 0 || cell.Untimed() == 0)
}

func (m *Merge) wantedByFold() func(Position, *File) bool {
	t, s := m.Table, m.Span()
	// A row that is folded away would uncover any older one of its key, and one that is overwritten must not count.
	isSafe := !t.NewestWins() || !slices.ContainsFunc(t.Around(s, 1, nil), func(run Run) bool { return !s.Holds(run.Position) })
	edition, small := t.spec.GetDownsampling().GetEdition(), t.spec.GetPolicy().GetTargetFileBytes()/2
	// A small file may have a row of a late one's step, though their keys do not overlap.
	return func(_ Position, f *File) bool { return isSafe && (f.Folded != edition || f.Bytes < small) }
}

// inheritFolded gives a job's outputs what all its inputs had.
func (j *Job) inheritFolded(outputs []File) {
	edition := j.Table.spec.GetDownsampling().GetEdition()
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
func (c *Catalog) noteFolded(j *Job, output *Facts) {
	if j.RewriteKind() == wire.RewriteKind_REWRITE_KIND_FOLD {
		c.raiseVersion(j.Table)
		output.Written = j.Table.version
	}
}

// A FoldWalk goes through a table's old cells, off the loop. Each step may use a later Image than the last.
type FoldWalk struct {
	// Left counts the files that wait, and Oldest is the least window that has one, if any does.
	Left   *tampv1.DownsamplingLeft
	Oldest int64

	minWindow, before int64
	next              Place
}

// NewFoldWalk returns one through the windows from one on, whose cells end by a second.
func NewFoldWalk(minWindow, before int64) *FoldWalk {
	return &FoldWalk{Left: &tampv1.DownsamplingLeft{}, Oldest: math.MaxInt64, minWindow: minWindow, before: before, next: Place{Cell: Cell{Window: minWindow}}}
}

// NextToAge returns a window at or before that of every cell which does not end by a second.
func (t *tableState) NextToAge(before int64) int64 {
	longest := t.cached.windowSeconds
	for _, j := range t.joining.GetJoined() {
		longest = max(longest, j.GetSeconds())
	}
	return t.lastWindowBy(before) - longest
}

// Step returns the folds that are due in the next cells, from reading about so many runs. Jobs may hold theirs.
// It also returns how many runs it read, and whether any are left.
func (w *FoldWalk) Step(im *Image, maxRuns int) (starts []*wire.RewriteStart, read int, more bool) {
	cells, seen := &tampv1.Cells{MinWindow: &w.minWindow, MaxWindow: new(im.lastWindowBy(w.before))}, agedCell{}
	for more = true; more && read < maxRuns; read += runsPerSeek {
		end := im.runs.Stretch(cells, math.MaxUint64, w.next, func(run *Run) bool {
			if seen.runs == 0 || run.Cell != seen.Cell {
				if starts = w.plan(im, &seen, starts); read >= maxRuns {
					return false
				}
				seen.Cell = run.Detached()
			}
			if read++; im.Live(run) {
				seen.add(run, im.spec.GetDownsampling().GetEdition())
			}
			return true
		})
		starts = w.plan(im, &seen, starts)
		w.next, more = Place{Cell: end.Next.Detached(), Position: end.Next.Position}, end.More
	}
	return starts, read, more
}

type agedCell struct {
	Cell
	runs, packedBytes int
	// positions has only as many as a rewrite can hold.
	positions                       []uint64
	rawFiles, rawBytes, foldedBytes uint64
}

func (a *agedCell) add(run *Run, edition uint64) {
	if a.runs, a.packedBytes = a.runs+1, a.packedBytes+run.PackedBytes(); a.runs <= maxRewriteRuns {
		a.positions = append(a.positions, uint64(run.Position))
	}
	for f := range run.EachFile() {
		if f.Folded == edition {
			a.foldedBytes += f.Bytes
		} else {
			a.rawFiles, a.rawBytes = a.rawFiles+1, a.rawBytes+f.Bytes
		}
	}
}

// A trickle of late rows must not have a large cell rewritten again and again. They stay as they are while the folded
// files are over refoldBytes, and so many times their size.
const refoldBytes, refoldRatio = 4 << 20, 16

// plan ends a cell. One that is too deep for a rewrite waits for ordinary merges.
func (w *FoldWalk) plan(im *Image, a *agedCell, starts []*wire.RewriteStart) []*wire.RewriteStart {
	defer func() { *a = agedCell{} }()
	if a.rawFiles == 0 || a.foldedBytes > max(refoldBytes, refoldRatio*a.rawBytes) || !im.endsBy(a.Cell, min(w.before, im.spec.GetDownsampling().FoldsBefore())) {
		return starts
	}
	w.Left.Files, w.Left.Bytes, w.Oldest = w.Left.Files+a.rawFiles, w.Left.Bytes+a.rawBytes, min(w.Oldest, a.Window)
	if a.runs > maxRewriteRuns || a.runs > 2 && a.packedBytes > maxRewritePackedBytes {
		return starts
	}
	return append(starts, &wire.RewriteStart{Kind: wire.RewriteKind_REWRITE_KIND_FOLD, Partition: a.Partition, Window: a.Window, Positions: a.positions})
}
