package rewrite

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The leader finds a deletion's files in Images, off its loop, some cells at a time. Each step may use a later Image than the last.

// A rewrite or a merge that it plans holds at most so many runs and, beyond two, so much of their metadata.
const maxRewriteRuns, maxRewritePackedBytes = 64, 16 << 20

// A Walk is a place in the cells that a table's deletions have left. The zero Walk is at their start.
type Walk struct {
	next  runstore.Place
	begun bool
}

// walkRuns visits the live runs that some deletions may have rows in, until visit declines one, or until a cell ends after
// so many. It returns how many it read, and whether any may be left.
func walkRuns(im *table.Image, w *Walk, deletions []*wire.SavedDeletion, maxRuns int, visit func(*runstore.Run) bool) (read int, more bool) {
	if len(deletions) == 0 {
		return 0, false
	}
	cells, first, last := table.HullOf(deletions)
	if !w.begun || w.next.Compare(first) < 0 {
		*w = Walk{runstore.Place{Cell: first}, true}
	}
	for more = true; more && read < maxRuns; read += table.RunsPerSeek {
		stopped, cell := false, w.next.Cell
		end := im.RunList().Stretch(cells, table.FenceOf(deletions[len(deletions)-1]), w.next, func(run *runstore.Run) bool {
			more = last == nil || run.Compare(*last) <= 0
			stopped = !more || read >= maxRuns && run.Cell != cell || im.Live(run) && !visit(run)
			read, cell = read+1, run.Cell
			return !stopped
		})
		w.next = runstore.Place{Cell: end.Next.Detached(), Position: end.Next.Position}
		if more = more && end.More && (last == nil || w.next.Compare(*last) <= 0); stopped {
			break
		}
	}
	return read, more
}

// A Survey counts the files that may have rows of the deletions that were open when it began. The zero Survey is ready.
type Survey struct {
	at        Walk
	deletions []*wire.SavedDeletion
	Counted   *wire.DeletionProgress
}

// Step reads about so many runs. It returns how many, and whether any are left.
func (s *Survey) Step(im *table.Image, maxRuns int) (read int, more bool) {
	if s.Counted == nil {
		s.begin(im, im.Deletions().GetOpen())
	}
	return walkRuns(im, &s.at, s.deletions, maxRuns, func(run *runstore.Run) bool {
		for f := range run.EachFile() {
			for i, d := range s.deletions {
				if table.IsLeft(d, run.Cell) && im.MayHaveRows(d, run.Place, f) {
					countFile(s.Counted.Counts[i], run.Cell, f)
				}
			}
		}
		return true
	})
}

func (s *Survey) begin(im *table.Image, deletions []*wire.SavedDeletion) {
	s.deletions, s.Counted = deletions, &wire.DeletionProgress{Table: uint64(im.ID()), Incarnation: im.Incarnation(), Version: uint64(im.Version())}
	for _, d := range deletions {
		s.Counted.Counts = append(s.Counted.Counts, &wire.DeletionCount{Request: d.Shown.Request})
	}
}

func countFile(count *wire.DeletionCount, cell runstore.Cell, f *runstore.File) {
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
		if count := s.Counted.Counts[i]; count.Files == 0 || count.Files != d.Shown.GetFilesLeft() || count.Bytes != d.Shown.BytesLeft || !proto.Equal(count.Cells, d.Left) {
			return s.Counted
		}
	}
	return nil
}

// Forecast describes the deletion that a request would make. It reads the whole table, unless goOn stops it.
func Forecast(im *table.Image, req *wire.DeleteRows, goOn func() bool) *tampv1.Deletion {
	const runsPerStep = 1 << 16
	d, s := im.NewDeletion(req), &Survey{}
	swept := &wire.Deletions{SweptFrom: im.Deletions().GetSweptFrom(), SweptDrops: im.Deletions().GetSweptDrops()}
	im.PlanSweep(d, swept)
	im = im.WithDeletions(swept)
	s.begin(im, []*wire.SavedDeletion{d})
	for more := true; more && goOn(); {
		_, more = s.Step(im, runsPerStep)
	}
	count := s.Counted.Counts[0]
	return &tampv1.Deletion{Cells: d.Shown.Cells, Description: d.Shown.Description, FilesLeft: &count.Files, RowsLeft: count.Rows, BytesLeft: count.Bytes}
}

// PlanDeletions returns about so many rewrites that the table's deletions need next, from reading about so many runs.
// Jobs may hold their runs. It also returns how many it read, and whether any are left.
func PlanDeletions(im *table.Image, w *Walk, maxStarts, maxRuns int) (starts []*wire.RewriteStart, read int, more bool) {
	p := deletionPlanner{Image: im}
	read, more = walkRuns(im, w, im.Deletions().GetOpen(), maxRuns, func(run *runstore.Run) bool {
		beginsCell := p.deletions == nil || run.Cell != p.cell
		if beginsCell {
			p.endCell()
			p.cell, p.deletions = run.Detached(), im.DeletionsIn(run.Cell, math.MaxUint64)
		}
		if len(p.starts) >= maxStarts && (beginsCell || !im.NewestWins()) {
			return false
		}
		if n := len(p.deletions); n > 0 && run.Position <= table.FenceOf(p.deletions[n-1]) {
			p.see(run)
		}
		return true
	})
	p.endCell()
	return p.starts, read, more
}

// A deletionPlanner takes the runs under each cell's fences, oldest first.
type deletionPlanner struct {
	*table.Image
	starts    []*wire.RewriteStart
	cell      runstore.Cell
	deletions []*wire.SavedDeletion
	// Those of a newest-wins cell, as far as one step could start merges of them. In an append-only cell, the latest neighbours.
	runs []plannedRun
}

type plannedRun struct {
	position    runstore.Position
	packedBytes int
	wanted      bool
}

func (p *deletionPlanner) see(run *runstore.Run) {
	seen := plannedRun{position: run.Position, packedBytes: run.PackedBytes()}
	for f := range run.EachFile() {
		seen.wanted = seen.wanted || slices.ContainsFunc(p.deletions, func(d *wire.SavedDeletion) bool { return p.MayHaveRows(d, run.Place, f) })
	}
	switch n := len(p.runs); {
	case !p.NewestWins():
		p.seeAppendOnly(run, seen)
	case n < maxRewriteRuns*table.MaxOpenRewrites:
		p.runs = append(p.runs, seen)
	default:
		p.runs[n-1].wanted = p.runs[n-1].wanted || seen.wanted
	}
}

// seeAppendOnly gathers neighbouring small runs that are all wanted. Each could be rewritten by itself, but while a backlog's
// runs are held for that, none can merge. If the next deletion came before the last had ended, none ever would.
func (p *deletionPlanner) seeAppendOnly(run *runstore.Run, seen plannedRun) {
	policy := p.Spec().GetPolicy()
	// A run in quarantine would keep a merge from starting, and so its neighbours from their rewrites.
	mayMerge := seen.wanted && run.Bytes <= policy.GetTargetFileBytes()/maxRewriteRuns && !policy.GetOwnPlanner() && p.QuarantinedCount() == 0
	if n := len(p.runs); n == maxRewriteRuns || n > 0 && (!mayMerge || p.Fenced(runstore.Span{Cell: p.cell, First: p.runs[n-1].position, Last: seen.position})) {
		p.endNeighbours()
	}
	if mayMerge {
		p.runs = append(p.runs, seen)
	} else if seen.wanted {
		p.start(wire.RewriteKind_REWRITE_KIND_DELETE, []plannedRun{seen})
	}
}

// endNeighbours merges the gathered runs first, if they are enough for a merge of the usual kind.
func (p *deletionPlanner) endNeighbours() {
	if len(p.runs) >= int(min(p.Spec().GetPolicy().GetFanIn(), maxRewriteRuns)) && fittingRuns(p.runs) == len(p.runs) {
		p.start(wire.RewriteKind_REWRITE_KIND_NONE, p.runs)
	} else {
		for i := range p.runs {
			p.start(wire.RewriteKind_REWRITE_KIND_DELETE, p.runs[i:i+1])
		}
	}
	p.runs = p.runs[:0]
}

func (p *deletionPlanner) start(kind wire.RewriteKind, runs []plannedRun) {
	s := &wire.RewriteStart{Kind: kind, Partition: p.cell.Partition, Window: p.cell.Window}
	for _, run := range runs {
		s.Positions = append(s.Positions, uint64(run.position))
	}
	p.starts = append(p.starts, s)
}

// endCell plans what is left of a cell. In a newest-wins one, the rewrite takes its runs up to the highest fence that it can. If later runs are wanted
// too, plain merges make those fewer meanwhile.
func (p *deletionPlanner) endCell() {
	if !p.NewestWins() {
		p.endNeighbours()
		return
	}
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
	return p.Fenced(runstore.Span{Cell: p.cell, First: runs[i-1].position, Last: runs[i].position})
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
