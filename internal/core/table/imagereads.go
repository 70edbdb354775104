package table

import (
	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has all that the views and the catalog can ask of an Image. None of it changes the Image, so any goroutine may call it.
// Each method passes on the field or the method of that name, which State describes. What they return must not be changed either.

func (im *Image) Builds() []string           { return im.state.Builds }
func (im *Image) CachedSpec() CachedSpec     { return im.state.CachedSpec }
func (im *Image) DeletingPaused() bool       { return im.state.DeletingPaused }
func (im *Image) Deletions() *wire.Deletions { return im.state.Deletions }
func (im *Image) Dropped() bool              { return im.state.Dropped }
func (im *Image) Folder() Folder             { return im.state.Folder }
func (im *Image) Garbage() *garbage.Log      { return &im.state.Garbage }
func (im *Image) ImportedRuns() uint64       { return im.state.ImportedRuns }
func (im *Image) Incarnation() uint32        { return im.state.Incarnation }
func (im *Image) Joining() *tampv1.Joining   { return im.state.Joining }
func (im *Image) Kept() *KeptFiles           { return &im.state.Kept }
func (im *Image) QuarantinedCount() int64    { return im.state.QuarantinedCount }
func (im *Image) Root() string               { return im.state.Root }
func (im *Image) RunList() *runstore.List    { return &im.state.RunList }
func (im *Image) Spec() *tampv1.TableSpec    { return im.state.Spec }
func (im *Image) UnneededLog() *garbage.Log  { return &im.state.UnneededLog }
func (im *Image) Version() runstore.Version  { return im.state.Version }

func (im *Image) Backlog() uint64 { return im.state.Backlog() }

func (im *Image) CellsNearStart(filter *tampv1.ListFilesRequest) *tampv1.Cells {
	return im.state.cellsNearStart(filter)
}

func (im *Image) CheckOrder() error { return im.state.CheckOrder() }

func (im *Image) CheckRangeStart(cells *tampv1.Cells) (err error) {
	return im.state.CheckRangeStart(cells)
}

func (im *Image) DeletionsIn(cell runstore.Cell, last uint64) (found []*wire.SavedDeletion) {
	return im.state.DeletionsIn(cell, last)
}

func (im *Image) DeletionsPaused() bool { return im.state.DeletionsPaused() }

func (im *Image) EachProducer(yield func(string, Producer) bool) { im.state.Producers.All(yield) }

func (im *Image) EndsBy(cell runstore.Cell, second int64) bool { return im.state.endsBy(cell, second) }

func (im *Image) Fenced(s runstore.Span) bool { return im.state.Fenced(s) }

func (im *Image) HeirsSince(by runstore.Successor) (in *tampv1.Cells, counter uint64) {
	return im.state.heirsSince(by)
}

func (im *Image) HomeCell(cell runstore.Cell) runstore.Cell { return im.state.HomeCell(cell) }

func (im *Image) ID() wire.TableID { return im.state.ID() }

func (im *Image) IsJoined(cell runstore.Cell) bool { return im.state.IsJoined(cell) }

func (im *Image) JoinedAround(cell runstore.Cell) JoinedWindow { return im.state.joinedAround(cell) }

func (im *Image) JoinsToAtMost(seconds int64) bool { return im.state.joinsToAtMost(seconds) }

func (im *Image) Known(yield func(string) bool) { im.state.Known(yield) }

func (im *Image) KnownFiles(yield func(runstore.Origin, string) bool) { im.state.KnownFiles(yield) }

func (im *Image) LastWindowBy(second int64) int64 { return im.state.lastWindowBy(second) }

func (im *Image) Live(run *runstore.Run) bool { return im.state.Live(run) }

func (im *Image) LiveRunWith(path string, cells *tampv1.Cells) runstore.Run {
	return im.state.LiveRunWith(path, cells)
}

func (im *Image) LiveSizes(yield func(string, uint64) bool) { im.state.LiveSizes(yield) }

func (im *Image) MayHaveRows(d *wire.SavedDeletion, at runstore.Place, f *runstore.File) bool {
	return im.state.mayHaveRows(d, at, f)
}

func (im *Image) MayStartInside(filter *tampv1.ListFilesRequest) bool {
	return im.state.mayStartInside(filter)
}

func (im *Image) Measure() (s Size, pairs int64) { return im.state.Measure() }

func (im *Image) NewDeletion(req *wire.DeleteRows) *wire.SavedDeletion {
	return im.state.NewDeletion(req)
}

func (im *Image) NewestWins() bool { return im.state.NewestWins() }

func (im *Image) NextToAge(before int64) int64 { return im.state.NextToAge(before) }

func (im *Image) Path(o runstore.Origin, name string) string { return im.state.Path(o, name) }

func (im *Image) Phase() Phase { return im.state.Phase() }

func (im *Image) PlanSweep(d *wire.SavedDeletion, all *wire.Deletions) { im.state.PlanSweep(d, all) }

func (im *Image) RefuseDeletion(req *wire.DeleteRows) *wire.Outcome {
	return im.state.RefuseDeletion(req)
}

func (im *Image) Runs(yield func(*runstore.Run) bool) { im.state.Runs(yield) }

func (im *Image) SearchFor(s runstore.Successor) runstore.Successor { return im.state.searchFor(s) }

func (im *Image) Sequence(name string) uint64 { return im.state.Sequence(name) }

func (im *Image) StoredHeader() *wire.TableHeader { return im.state.StoredHeader() }

func (im *Image) SuccessorNow(s runstore.Successor) runstore.Successor {
	return im.state.successorNow(s)
}

func (im *Image) Uncondemned(yield func(string) bool) { im.state.Uncondemned(yield) }

func (im *Image) UntiedWindowSeconds() uint64 { return im.state.UntiedWindowSeconds() }

func (im *Image) WholeHeader() *wire.TableHeader { return im.state.WholeHeader() }

func (im *Image) Widened(cells *tampv1.Cells) *tampv1.Cells { return im.state.Widened(cells) }

func (im *Image) WindowSeconds() int64 { return im.state.windowSeconds() }

func (im *Image) WindowsAtEnds(cells *tampv1.Cells) [2]JoinedWindow {
	return im.state.windowsAtEnds(cells)
}
