package catalog

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The leader finds a deletion's files in Images, off its loop, some cells at a time. Each step may use a later Image than the last.

// A rewrite or a merge that it plans holds at most so many runs and, beyond two, so much of their metadata.
const maxRewriteRuns, maxRewritePackedBytes = 64, 16 << 20

// A Walk is a place in the cells that a table's deletions have left. The zero Walk is at their start.
type Walk struct {
	next  Place
	begun bool
}

// walk visits the live runs that some deletions may have rows in, until visit declines one, or until a cell ends after
// so many. It returns how many it read, and whether any may be left.
func (im *Image) walk(w *Walk, deletions []*wire.SavedDeletion, maxRuns int, visit func(*Run) bool) (read int, more bool) {
	if len(deletions) == 0 {
		return 0, false
	}
	cells, first, last := hullOf(deletions)
	if !w.begun || w.next.Compare(first) < 0 {
		*w = Walk{Place{Cell: first}, true}
	}
	for more = true; more && read < maxRuns; read += runsPerSeek {
		stopped, cell := false, w.next.Cell
		end := im.runs.Stretch(cells, fenceOf(deletions[len(deletions)-1]), w.next, func(run *Run) bool {
			more = last == nil || run.Compare(*last) <= 0
			stopped = !more || read >= maxRuns && run.Cell != cell || im.Live(run) && !visit(run)
			read, cell = read+1, run.Cell
			return !stopped
		})
		w.next = Place{Cell: end.Next.Detached(), Position: end.Next.Position}
		if more = more && end.More && (last == nil || w.next.Compare(*last) <= 0); stopped {
			break
		}
	}
	return read, more
}

// hullOf returns cells, and a range of them, that hold all which some deletions have left. The range may have no end.
func hullOf(deletions []*wire.SavedDeletion) (cells *tampv1.Cells, first Cell, last *Cell) {
	cells = &tampv1.Cells{Partition: reachOf(deletions[0]).Partition, MinWindow: new(int64(math.MaxInt64)), MaxWindow: new(int64(math.MinInt64))}
	var firsts, lasts []Cell
	for _, d := range deletions {
		of := reachOf(d)
		minWindow, maxWindow := runstore.WindowsOf(of)
		*cells.MinWindow, *cells.MaxWindow = min(*cells.MinWindow, minWindow), max(*cells.MaxWindow, maxWindow)
		if of.Partition == nil || of.GetPartition() != cells.GetPartition() {
			cells.Partition = nil
		}
		if first, last := endsOf(d.Left); d.Left != nil {
			firsts, lasts = append(firsts, first), append(lasts, last)
		} else {
			firsts = append(firsts, runstore.FirstPlaceIn(of).Cell)
		}
	}
	if len(lasts) == len(deletions) {
		last = new(slices.MaxFunc(lasts, Cell.Compare))
	}
	return cells, slices.MinFunc(firsts, Cell.Compare), last
}

// A Survey counts the files that may have rows of the deletions that were open when it began. The zero Survey is ready.
type Survey struct {
	at        Walk
	deletions []*wire.SavedDeletion
	progress  *wire.DeletionProgress
}

// Step reads about so many runs. It returns how many, and whether any are left.
func (s *Survey) Step(im *Image, maxRuns int) (read int, more bool) {
	if s.progress == nil {
		s.begin(im, im.deletions.GetOpen())
	}
	return im.walk(&s.at, s.deletions, maxRuns, func(run *Run) bool {
		for f := range run.EachFile() {
			for i, d := range s.deletions {
				if isLeft(d, run.Cell) && im.mayHaveRows(d, run.Place, f) {
					countFile(s.progress.Counts[i], run.Cell, f)
				}
			}
		}
		return true
	})
}

func (s *Survey) begin(im *Image, deletions []*wire.SavedDeletion) {
	s.deletions, s.progress = deletions, &wire.DeletionProgress{Table: uint64(im.table), Incarnation: im.incarnation, Version: uint64(im.version)}
	for _, d := range deletions {
		s.progress.Counts = append(s.progress.Counts, &wire.DeletionCount{Request: d.Shown.Request})
	}
}

func countFile(count *wire.DeletionCount, cell Cell, f *File) {
	if count.Cells == nil {
		count.Cells = &wire.CellRange{FirstPartition: cell.Detached().Partition, FirstWindow: cell.Window}
	}
	if count.Cells.LastWindow = cell.Window; count.Cells.LastPartition != cell.Partition {
		count.Cells.LastPartition = cell.Detached().Partition
	}
	count.Files, count.Rows, count.Bytes = count.Files+1, count.Rows+f.Rows, count.Bytes+f.Bytes
}

// Progress follows the last step. It returns what to log, or nil if the table says so already.
func (s *Survey) Progress() *wire.DeletionProgress {
	for i, d := range s.deletions {
		if count := s.progress.Counts[i]; count.Files == 0 || count.Files != d.Shown.GetFilesLeft() || count.Bytes != d.Shown.BytesLeft || !proto.Equal(count.Cells, d.Left) {
			return s.progress
		}
	}
	return nil
}

// Forecast describes the deletion that a request would make. It reads the whole table, unless goOn stops it.
func (im *Image) Forecast(req *wire.DeleteRows, goOn func() bool) *tampv1.Deletion {
	const runsPerStep = 1 << 16
	d, s := im.newDeletion(req), &Survey{}
	swept := &wire.Deletions{SweptFrom: im.deletions.GetSweptFrom(), SweptDrops: im.deletions.GetSweptDrops()}
	im.planSweep(d, swept)
	im = new(*im)
	im.deletions = swept
	s.begin(im, []*wire.SavedDeletion{d})
	for more := true; more && goOn(); {
		_, more = s.Step(im, runsPerStep)
	}
	count := s.progress.Counts[0]
	return &tampv1.Deletion{Cells: d.Shown.Cells, Description: d.Shown.Description, FilesLeft: &count.Files, RowsLeft: count.Rows, BytesLeft: count.Bytes}
}

// PlanDeletions returns about so many rewrites that the table's deletions need next, from reading about so many runs.
// Jobs may hold their runs. It also returns how many it read, and whether any are left.
func (im *Image) PlanDeletions(w *Walk, maxStarts, maxRuns int) (starts []*wire.RewriteStart, read int, more bool) {
	p := deletionPlanner{Image: im}
	read, more = im.walk(w, im.deletions.GetOpen(), maxRuns, func(run *Run) bool {
		beginsCell := p.deletions == nil || run.Cell != p.cell
		if beginsCell {
			p.endCell()
			p.cell, p.deletions = run.Detached(), im.deletionsIn(run.Cell, math.MaxUint64)
		}
		if len(p.starts) >= maxStarts && (beginsCell || !im.NewestWins()) {
			return false
		}
		if n := len(p.deletions); n > 0 && run.Position <= fenceOf(p.deletions[n-1]) {
			p.see(run)
		}
		return true
	})
	p.endCell()
	return p.starts, read, more
}

// A deletionPlanner takes the runs under each cell's fences, oldest first.
type deletionPlanner struct {
	*Image
	starts    []*wire.RewriteStart
	cell      Cell
	deletions []*wire.SavedDeletion
	// Those of a newest-wins cell, as far as one step could start merges of them.
	runs []plannedRun
}

type plannedRun struct {
	position    Position
	packedBytes int
	wanted      bool
}

func (p *deletionPlanner) see(run *Run) {
	seen := plannedRun{position: run.Position, packedBytes: run.PackedBytes()}
	for f := range run.EachFile() {
		seen.wanted = seen.wanted || slices.ContainsFunc(p.deletions, func(d *wire.SavedDeletion) bool { return p.mayHaveRows(d, run.Place, f) })
	}
	switch n := len(p.runs); {
	case !p.NewestWins() && seen.wanted:
		p.start(wire.RewriteKind_REWRITE_KIND_DELETE, []plannedRun{seen})
	case !p.NewestWins():
	case n < maxRewriteRuns*MaxOpenRewrites:
		p.runs = append(p.runs, seen)
	default:
		p.runs[n-1].wanted = p.runs[n-1].wanted || seen.wanted
	}
}

func (p *deletionPlanner) start(kind wire.RewriteKind, runs []plannedRun) {
	s := &wire.RewriteStart{Kind: kind, Partition: p.cell.Partition, Window: p.cell.Window}
	for _, run := range runs {
		s.Positions = append(s.Positions, uint64(run.position))
	}
	p.starts = append(p.starts, s)
}

// endCell plans for a newest-wins cell. The rewrite takes its runs up to the highest fence that it can. If later runs are wanted
// too, plain merges make those fewer meanwhile.
func (p *deletionPlanner) endCell() {
	anyWanted := func(runs []plannedRun) bool {
		return slices.ContainsFunc(runs, func(r plannedRun) bool { return r.wanted })
	}
	runs := p.runs
	n := fittingRuns(runs)
	for n > 0 && n < len(runs) && !p.parted(runs, n) {
		n--
	}
	if anyWanted(runs[:n]) {
		p.start(wire.RewriteKind_REWRITE_KIND_DELETE, runs[:n])
	}
	if p.runs = runs[:0]; !anyWanted(runs[n:]) {
		return
	}
	if anyWanted(runs[:n]) {
		runs = runs[n:]
	}
	for ; len(runs) > 0; runs = runs[n:] {
		fitting := fittingRuns(runs)
		for n = 1; n < fitting && !p.parted(runs, n); {
			n++
		}
		if n > 1 {
			p.start(wire.RewriteKind_REWRITE_KIND_NONE, runs[:n])
		}
	}
}

// parted reports whether a fence lies just before one of some runs.
func (p *deletionPlanner) parted(runs []plannedRun, i int) bool {
	return p.Fenced(Span{Cell: p.cell, First: runs[i-1].position, Last: runs[i].position})
}

// fittingRuns returns how many of some runs, from the first, one merge may hold.
func fittingRuns(runs []plannedRun) (n int) {
	for packedBytes := 0; n < min(len(runs), maxRewriteRuns); n++ {
		if packedBytes += runs[n].packedBytes; n >= 2 && packedBytes > maxRewritePackedBytes {
			break
		}
	}
	return n
}
