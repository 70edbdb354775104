package table

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"time"

	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A refusal names this many paths.
const NamedPaths = 10

// UntiedWindowSeconds returns the length of windows that was given with the table's retention, or 0.
func (t *State) UntiedWindowSeconds() uint64 {
	return cmp.Or(t.Retention.GetWindowSeconds(), t.UnretainedWindowSeconds)
}

// Expired says why the table takes no runs in a window, or "".
func (t *State) Expired(window int64) string {
	if cutoff := t.Cutoff(); t.Retention != nil && window < cutoff {
		return fmt.Sprintf("window %d has expired: the table's retention keeps windows from %d (%s) on. Leave those rows out, or lengthen the retention",
			window, cutoff, time.Unix(cutoff, 0).UTC().Format(time.RFC3339))
	}
	return ""
}

func (s Size) Minus(less Size) Size {
	return Size{
		s.Runs - less.Runs, s.Files - less.Files, s.Bytes - less.Bytes, s.Rows - less.Rows,
		s.UntimedRuns - less.UntimedRuns, s.OverlaidRows - less.OverlaidRows,
	}
}

// LiveRunWith returns the live run in some cells that has a path, or the zero Run.
func (t *State) LiveRunWith(path string, cells *tampv1.Cells) runstore.Run {
	for run := range t.LiveRunsIn(cells) {
		if t.Holds(run, path) {
			return *run
		}
	}
	return runstore.Run{}
}

// LiveRunsIn yields the live runs of some cells. The Run is reused.
func (t *State) LiveRunsIn(cells *tampv1.Cells) iter.Seq[*runstore.Run] {
	return func(yield func(*runstore.Run) bool) {
		more := true
		for end := (runstore.StretchEnd{Next: runstore.FirstPlaceIn(cells), More: true}); end.More && more; {
			end = t.RunList.Stretch(cells, math.MaxUint64, end.Next, func(run *runstore.Run) bool {
				more = more && (!t.Live(run) || yield(run))
				return more
			})
		}
	}
}

// Locate returns the cell of a removal's path, and all else that judging it would have to search for. It may read all that
// the table has, so it must not be called on the shard's loop.
func (im *Image) Locate(req *tampv1.FileRemoval) (in *tampv1.Cells, found *wire.FoundInputs) {
	run := im.state.LiveRunWith(req.GetPath(), cmp.Or(req.GetIn(), &tampv1.Cells{}))
	found = &wire.FoundInputs{}
	if run.Record != "" && !req.GetForce() {
		for f := range run.EachFile() {
			if im.state.Path(f.Origin, f.Name) == req.GetPath() {
				found = im.state.SurveyRemoval(&run, f, true)
			}
		}
	}
	cell := run.Detached()
	found.Position = uint64(run.Position)
	return &tampv1.Cells{Partition: &cell.Partition, MinWindow: &cell.Window, MaxWindow: &cell.Window}, found
}

// HasVersionColumn reports whether a Parquet table's rows say which is newest, whatever the order of their runs.
func HasVersionColumn(spec *tampv1.TableSpec) bool {
	var options struct{ Version string }
	return spec.GetFormat() == "parquet" && json.Unmarshal([]byte(spec.GetFormatOptions()), &options) == nil && options.Version != ""
}

// SurveyRemoval finds a file's inputs, and the files whose rows it may hide. With a version column, later runs too may hold older values.
// The inputs of earlier merges, and unneeded ones, count too, except in a log of level 3.
func (t *State) SurveyRemoval(run *runstore.Run, f *runstore.File, earlierToo bool) *wire.FoundInputs {
	cell, token := run.Detached(), f.Origin
	found := t.inputsOf(earlierToo, func(by runstore.Successor) bool {
		return by.Has(token) || earlierToo && t.mayInherit(cell, token, by)
	})
	if !t.NewestWins() {
		return found
	}
	overlaps := KeyFilter(&tampv1.ListFilesRequest{MinKey: []byte(f.MinKey), MaxKey: append([]byte{}, f.MaxKey...)})
	for other := range t.RunsIn(run.Cell) {
		if other.Place == run.Place {
			if HasVersionColumn(t.Spec) {
				continue
			}
			break
		}
		for file := range other.EachFile() {
			if overlaps(file.MinKey, file.MaxKey) {
				found.Hidden++
			}
		}
	}
	return found
}

// mayInherit reports whether a token's live file in a cell may have the rows of a successor's.
func (t *State) mayInherit(cell runstore.Cell, token runstore.Origin, by runstore.Successor) bool {
	if by = t.successorNow(by); by.In == nil && by.At.Cell != cell {
		return false
	}
	in, counter := t.heirsSince(by)
	return in != nil && cell.In(in) && token.Counter >= counter
}

// inputsOf returns the files that some successors replaced, and that are still in the store.
func (t *State) inputsOf(unneededToo bool, counts func(runstore.Successor) bool) *wire.FoundInputs {
	found := &wire.FoundInputs{}
	add := func(by runstore.Successor, files iter.Seq2[runstore.Origin, string]) {
		if by.Exists() && counts(by) {
			for from, name := range files {
				if found.Files++; found.Files <= NamedPaths {
					found.Paths = append(found.Paths, t.Path(from, name))
				}
			}
		}
	}
	for record := range t.Garbage.All {
		add(record.By, record.Files)
	}
	if unneededToo {
		for record := range t.UnneededLog.All {
			add(record.By, record.Files)
		}
	}
	for k := range t.Kept.All {
		by, _ := k.Parse()
		add(by, k.Files)
	}
	return found
}
