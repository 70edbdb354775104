package table

import (
	"github.com/quarrystone/tamp/internal/core/pager"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// An Image is one version of a table. It never changes.
type Image struct{ state State }

// ImageWith returns a copy that never changes. The runs must be frozen.
func (t *State) ImageWith(runs runstore.List) *Image {
	image := &Image{*t}
	image.state.RunList = runs
	image.freezeRest(t.Garbage.Queue().Pager().View())
	return image
}

func CellsOf(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	return &tampv1.Cells{Partition: filter.Partition, MinWindow: filter.MinWindow, MaxWindow: filter.MaxWindow}
}

// RunsIn yields the runs of some cells. The Run is reused.
func (im *Image) RunsIn(cells *tampv1.Cells, yield func(*runstore.Run) bool) {
	im.state.RunList.PackedIn(cells, func(packed string) bool {
		for run := range runstore.Each(packed) {
			if !yield(run) {
				return false
			}
		}
		return true
	})
}

// KeyFilter returns a test of a file's keys, or nil if all pass.
func KeyFilter(filter *tampv1.ListFilesRequest) func(minKey, maxKey string) bool {
	if filter.MinKey == nil && filter.MaxKey == nil {
		return nil
	}
	from, to := string(filter.GetMinKey()), string(filter.GetMaxKey())
	return func(minKey, maxKey string) bool { return maxKey >= from && (filter.MaxKey == nil || minKey <= to) }
}

// LiveSizes yields the path and the size of every file of the table.
func (t *State) LiveSizes(yield func(string, uint64) bool) {
	for run := range t.Runs {
		for f := range run.EachFile() {
			if !yield(t.Path(f.Origin, f.Name), f.Bytes) {
				return
			}
		}
	}
}

// WithDeletions returns the image that the table would have with other deletions.
func (im *Image) WithDeletions(deletions *wire.Deletions) *Image {
	other := *im
	other.state.Deletions = deletions
	return &other
}

// StoredImage returns that of a table which is asleep, from its header.
func StoredImage(h *wire.TableHeader, of ShardContext, view pager.View) *Image {
	im := &Image{}
	im.state.Load(h, of)
	im.state.RunList = runstore.OpenFrozen(view, im.state.LoadStored(h))
	im.freezeRest(view)
	return im
}

// ForgottenImage returns that of a dropped table of which nothing is left.
func ForgottenImage(root string, id wire.TableID) *Image {
	return &Image{State{Folder: Folder{root, id}, Dropped: true, RunList: runstore.NewList(nil)}}
}

const sketchRuns = 100

// SketchCell also enters each run that it shows under its position.
func (im *Image) SketchCell(cell runstore.CellSize, shown map[runstore.Position]*tampv1.RunSketch) *tampv1.CellSketch {
	out := &tampv1.CellSketch{Partition: cell.Partition, Window: cell.Window, Depth: cell.Depth, Bytes: cell.Bytes}
	for run := range im.state.RunsIn(cell.Cell) {
		if len(out.Runs) == sketchRuns {
			break
		}
		sketch := &tampv1.RunSketch{Bytes: run.Bytes, Files: run.Facts().Files, State: tampv1.RunState_RUN_STATE_FREE}
		if im.state.TooLarge(run.Bytes, run.PackedBytes()) {
			sketch.State = tampv1.RunState_RUN_STATE_FULL
		}
		out.Runs, shown[run.Position] = append(out.Runs, sketch), sketch
	}
	return out
}
