package catalog

import (
	"fmt"
	"math"

	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A commit may replace cells that its writer has read. The guard is each cell's "written": the version of its last
// change other than a merge. A position would not do, since a merge gives late rows an older one.
//
// A cell has no record of its own. Each run has the version that added it, a merge's runs take the greatest of their
// inputs', and the cell's is the greatest among its runs.

// The guard is checked in one step, so its size is bounded.
const (
	maxReplacedRuns = 50_000
	// Each partition in the range costs a search or two, whether or not it has a window there.
	maxReplacementSeeks = 2*rules.MaxReplacedCells + 1
)

func conflict(format string, args ...any) *wire.Outcome {
	return verdictOutcome(tampv1.VerdictKind_VERDICT_KIND_CONFLICT, 0, fmt.Sprintf(format, args...))
}

// judgeReplacement returns nil if the cells are as they were read, and otherwise the answer.
func (t *Table) judgeReplacement(r *tampv1.Replacement) *wire.Outcome {
	if TableID(r.GetTableId()) != t.table || r.GetIncarnation() != t.incarnation {
		return conflict("the cells were read from another table, or before a restore or an override: read them again")
	}
	now, ok := t.cellVersions(r.GetCells())
	if !ok {
		return invalid("the cells to replace have over %d runs, or lie among over %d partitions: replace fewer at a time", maxReplacedRuns, rules.MaxReplacedCells)
	}
	for i, read := range r.GetRead() {
		cell := rules.CellRead(read)
		switch {
		case i == len(now) || now[i].Compare(cell) > 0:
			return conflict("%s was emptied after it was read: read the cells again", cell.Describe())
		case now[i].Cell != cell || now[i].written != Version(read.GetWritten()):
			return now[i].conflict()
		}
	}
	if len(now) > len(r.GetRead()) {
		return now[len(r.GetRead())].conflict()
	}
	return nil
}

type cellVersion struct {
	Cell
	written Version
}

func (v cellVersion) conflict() *wire.Outcome {
	return conflict("%s was written to at version %d, after it was read: read the cells again", v.Describe(), v.written)
}

// cellVersions reports false if that would take too long.
func (t *Table) cellVersions(cells *tampv1.Cells) (versions []cellVersion, ok bool) {
	runs := 0
	visit := func(run *Run) bool {
		if t.Live(run) {
			if len(versions) == 0 || versions[len(versions)-1].Cell != run.Cell {
				versions = append(versions, cellVersion{Cell: run.Cell})
			}
			last := &versions[len(versions)-1]
			last.written = max(last.written, run.Facts().Written)
		}
		runs++
		return runs <= maxReplacedRuns
	}
	end := runstore.StretchEnd{Next: runstore.FirstPlaceIn(cells), More: true}
	for seeks := 0; end.More && runs <= maxReplacedRuns && seeks < maxReplacementSeeks; seeks++ {
		end = t.runs.Stretch(cells, math.MaxUint64, end.Next, visit)
	}
	return versions, !end.More
}

// dropReplaced precedes the adding of a result's runs.
func (c *Catalog) dropReplaced(t *Table, req *wire.Result, from Origin) {
	if len(req.Rare.GetReplace().GetRead()) == 0 {
		return
	}
	c.dropMarked(t, runstore.Mark{Cells: req.Rare.GetReplace().GetCells(), Successor: runstore.SuccessorIn(req.Runs, from)})
}
