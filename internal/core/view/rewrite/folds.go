package rewrite

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A fold is the rewrite that downsamples. Its outputs are ordinary rows, which can be merged with late ones and folded again.
// So nothing has to know which rows are folded, and a file's Folded only spares work.

// A FoldWalk goes through a table's old cells, off the loop. Each step may use a later Image than the last.
type FoldWalk struct {
	// Left counts the files that wait, and Oldest is the least window that has one, if any does.
	Left   *tampv1.DownsamplingLeft
	Oldest int64

	minWindow, before int64
	next              runstore.Place
}

// NewFoldWalk returns one through the windows from one on, whose cells end by a second.
func NewFoldWalk(minWindow, before int64) *FoldWalk {
	return &FoldWalk{Left: &tampv1.DownsamplingLeft{}, Oldest: math.MaxInt64, minWindow: minWindow, before: before, next: runstore.Place{Cell: runstore.Cell{Window: minWindow}}}
}

// Step returns the folds that are due in the next cells, from reading about so many runs. Jobs may hold theirs.
// It also returns how many runs it read, and whether any are left.
func (w *FoldWalk) Step(im *table.Image, maxRuns int) (starts []*wire.RewriteStart, read int, more bool) {
	cells, seen := &tampv1.Cells{MinWindow: &w.minWindow, MaxWindow: new(im.LastWindowBy(w.before))}, agedCell{}
	for more = true; more && read < maxRuns; read += table.RunsPerSeek {
		end := im.RunList().Stretch(cells, math.MaxUint64, w.next, func(run *runstore.Run) bool {
			if seen.runs == 0 || run.Cell != seen.Cell {
				if starts = w.plan(im, &seen, starts); read >= maxRuns {
					return false
				}
				seen.Cell = run.Detached()
			}
			if read++; im.Live(run) {
				seen.add(run, im.Spec().GetDownsampling().GetEdition())
			}
			return true
		})
		starts = w.plan(im, &seen, starts)
		w.next, more = runstore.Place{Cell: end.Next.Detached(), Position: end.Next.Position}, end.More
	}
	return starts, read, more
}

type agedCell struct {
	runstore.Cell
	runs, packedBytes int
	// positions has only as many as a rewrite can hold.
	positions                       []uint64
	rawFiles, rawBytes, foldedBytes uint64
}

func (a *agedCell) add(run *runstore.Run, edition uint64) {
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
func (w *FoldWalk) plan(im *table.Image, a *agedCell, starts []*wire.RewriteStart) []*wire.RewriteStart {
	defer func() { *a = agedCell{} }()
	if a.rawFiles == 0 || a.foldedBytes > max(refoldBytes, refoldRatio*a.rawBytes) || !im.EndsBy(a.Cell, min(w.before, im.Spec().GetDownsampling().FoldsBefore())) {
		return starts
	}
	w.Left.Files, w.Left.Bytes, w.Oldest = w.Left.Files+a.rawFiles, w.Left.Bytes+a.rawBytes, min(w.Oldest, a.Window)
	if a.runs > maxRewriteRuns || a.runs > 2 && a.packedBytes > maxRewritePackedBytes {
		return starts
	}
	return append(starts, &wire.RewriteStart{Kind: wire.RewriteKind_REWRITE_KIND_FOLD, Partition: a.Partition, Window: a.Window, Positions: a.positions})
}
