package catalog

import (
	"slices"
	"sort"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	sketchBands = 256
	sketchCells = 32
	// A dashboard asks again and again, and most of a larger table would come from the disk.
	sketchedRuns = 1_000_000
)

// A JobImage is an Image that also knows which runs its jobs held. It never changes.
type JobImage struct {
	image *table.Image
	holds []hold
}

type hold struct {
	job       JobID
	state     tampv1.RunState
	positions []Position
}

// JobImage takes time in proportion to the table's jobs, however many runs it has.
func (t *Table) JobImage() *JobImage {
	holds := make([]hold, len(t.jobList))
	for i, j := range t.jobList {
		holds[i] = hold{j.ID, tampv1.RunState_RUN_STATE_WAITING, j.positions}
		if j.lease != nil {
			holds[i].state = tampv1.RunState_RUN_STATE_MERGING
		} else if j.Trouble.GetQuarantined() && !j.Trouble.GetSuspected() {
			holds[i].state = tampv1.RunState_RUN_STATE_QUARANTINED
		}
	}
	return &JobImage{t.Image(), holds}
}

// Sketch details the cells from firstCell on, or the deepest if that is nil. It reads many runs, so
// it must not be called on the shard's loop.
func (im *JobImage) Sketch(firstCell *uint64) *tampv1.Sketch {
	return im.sketch(firstCell, sketchedRuns)
}

func (im *JobImage) sketch(firstCell *uint64, runs int) *tampv1.Sketch {
	s := &tampv1.Sketch{CellsPerBand: 1}
	var chosen []runstore.CellSize
	s.Partial = im.image.RunList().EachCell(runs, func(cell runstore.CellSize) {
		if firstCell == nil {
			chosen = keepDeepest(chosen, cell)
		} else if s.CellCount >= *firstCell && len(chosen) < sketchCells {
			chosen = append(chosen, cell)
		}
		countCell(s, cell.Depth)
	})
	shown := map[Position]*tampv1.RunSketch{}
	for _, cell := range chosen {
		s.Cells = append(s.Cells, im.image.SketchCell(cell, shown))
	}
	for _, h := range im.holds {
		for _, position := range h.positions {
			if run := shown[position]; run != nil {
				run.Job, run.State = uint64(h.job), h.state
			}
		}
	}
	return s
}

// keepDeepest keeps the earlier of two equally deep cells.
func keepDeepest(deepest []runstore.CellSize, cell runstore.CellSize) []runstore.CellSize {
	if len(deepest) == sketchCells {
		if deepest[sketchCells-1].Depth >= cell.Depth {
			return deepest
		}
		deepest = deepest[:sketchCells-1]
	}
	at := sort.Search(len(deepest), func(i int) bool { return deepest[i].Depth < cell.Depth })
	return slices.Insert(deepest, at, cell)
}

// countCell adds a cell to the bands. The number of cells is not known ahead, so bands double when they run out.
func countCell(s *tampv1.Sketch, depth uint64) {
	if s.CellCount == sketchBands*s.CellsPerBand {
		for i := range sketchBands / 2 {
			s.BandDepths[i] = max(s.BandDepths[2*i], s.BandDepths[2*i+1])
		}
		s.BandDepths, s.CellsPerBand = s.BandDepths[:sketchBands/2], 2*s.CellsPerBand
	}
	if s.CellCount%s.CellsPerBand == 0 {
		s.BandDepths = append(s.BandDepths, 0)
	}
	last := &s.BandDepths[len(s.BandDepths)-1]
	*last = max(*last, depth)
	s.CellCount++
}
