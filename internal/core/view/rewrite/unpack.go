package rewrite

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An UnpackWalk goes through a table's runs for packed files, off the loop. Each step may use a later Image than the last.
// The zero value is not ready.
type UnpackWalk struct {
	// Found is set once it has seen a packed file, and OldestMs is then the earliest time at which the run of one arrived.
	Found    bool
	OldestMs int64
	// Read counts the runs that it has read.
	Read int

	next runstore.Place
}

// NewUnpackWalk returns one that is at a table's start.
func NewUnpackWalk() *UnpackWalk { return &UnpackWalk{OldestMs: math.MaxInt64, next: table.FirstPlace} }

// startsPerStep bounds what a caller holds while its table has no room for more jobs.
const startsPerStep = 2 * table.MaxOpenRewrites

// Step reads about so many runs, or fewer if many are due. It returns a rewrite for each that has a packed file and arrived by a time, and whether any runs are left.
func (w *UnpackWalk) Step(im *table.Image, arrivedByMs int64, maxRuns int) (starts []*wire.RewriteStart, more bool) {
	limit := w.Read + maxRuns
	for more = true; more && w.Read < limit && len(starts) < startsPerStep; w.Read += table.RunsPerSeek {
		end := im.RunList().Stretch(&tampv1.Cells{}, math.MaxUint64, w.next, func(run *runstore.Run) bool {
			if w.Read >= limit || len(starts) == startsPerStep {
				return false
			}
			if w.Read++; !im.Live(run) || !hasPacked(run) {
				return true
			}
			facts := run.Facts()
			arrivedMs := facts.ArrivedMs
			if facts.First != facts.Last && !facts.Inherited {
				// A merge has moved the file unread, and the run has the time of its newest rows. Later moves could renew that for ever.
				arrivedMs = min(arrivedMs, arrivedByMs)
			}
			if w.Found, w.OldestMs = true, min(w.OldestMs, arrivedMs); arrivedMs <= arrivedByMs {
				cell := run.Detached()
				starts = append(starts, &wire.RewriteStart{Kind: wire.RewriteKind_REWRITE_KIND_UNPACK, Partition: cell.Partition, Window: cell.Window, Positions: []uint64{uint64(run.Position)}})
			}
			return true
		})
		w.next, more = runstore.Place{Cell: end.Next.Detached(), Position: end.Next.Position}, end.More
	}
	return starts, more
}

func hasPacked(run *runstore.Run) bool {
	for f := range run.EachFile() {
		if table.IsPacked(f) {
			return true
		}
	}
	return false
}
