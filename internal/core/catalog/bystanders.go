package catalog

import (
	"math"
	"slices"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A deletion's rewrite reserves all of a newest-wins cell's runs, but reads only the islands that may have its rows. So it need
// not wait for a quarantined run that is in none of those. Ending a quarantine is always safe: the next merge finds the fault again.

// Quarantines returns the job that holds each run that is set apart.
func (t *Table) Quarantines() map[Position]JobID {
	jobs := map[Position]JobID{}
	for j := range t.Troubled {
		if j.Trouble.GetQuarantined() {
			jobs[j.positions[0]] = j.ID
		}
	}
	return jobs
}

// StartsPastQuarantines returns the commands that start those of a deletion's rewrites which only such runs are in the way of.
func (im *Image) StartsPastQuarantines(starts []*wire.RewriteStart, quarantines map[Position]JobID) (commands []*wire.Command) {
	for _, s := range starts {
		var cancels []*wire.Command
		for _, position := range s.GetPositions() {
			if job, held := quarantines[Position(position)]; held {
				cancel := &tampv1.CancelJobRequest{Table: im.spec.GetName(), Job: uint64(job)}
				cancels = append(cancels, &wire.Command{Op: &wire.Command_CancelJob{CancelJob: cancel}})
			}
		}
		if len(cancels) > 0 && s.GetKind() == wire.RewriteKind_REWRITE_KIND_DELETE && !im.readsAny(s, quarantines) {
			start := &wire.StartRewrites{Table: uint64(im.table), Starts: []*wire.RewriteStart{s}}
			commands = append(append(commands, cancels...), &wire.Command{Op: &wire.Command_StartRewrites{StartRewrites: start}})
		}
	}
	return commands
}

func (im *Image) readsAny(s *wire.RewriteStart, of map[Position]JobID) bool {
	cell, positions := Cell{Partition: s.GetPartition(), Window: s.GetWindow()}, s.GetPositions()
	runs := im.runs.Around(Span{Cell: cell, First: Position(positions[0]), Last: Position(positions[len(positions)-1])}, 0, nil)
	return slices.ContainsFunc(islandsOf(runs, im.wantedBy(cell, math.MaxUint64)), func(island Island) bool {
		return slices.ContainsFunc(island.Files, func(f FileOutline) bool { return f.Wanted }) &&
			slices.ContainsFunc(island.Files, func(f FileOutline) bool { return of[f.Position] != 0 })
	})
}

// wantedBy returns a test of a cell's files for the rows of the deletions up to a number.
func (t *tableState) wantedBy(cell Cell, last uint64) func(Position, *File) bool {
	deletions := t.deletionsIn(cell, last)
	return func(position Position, f *File) bool {
		return slices.ContainsFunc(deletions, func(d *wire.SavedDeletion) bool {
			return t.mayHaveRows(d, Place{Cell: cell, Position: position}, f)
		})
	}
}
