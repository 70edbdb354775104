package catalog

import (
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// This file has all that other packages can read of a Table's state. Each method passes on the field or the method of that
// name, which table.State describes. What they return must not be changed.

func (t *Table) Dropped() bool                     { return t.state.Dropped }
func (t *Table) ForcedMerges() []*wire.ForcedMerge { return t.state.ForcedMerges }
func (t *Table) Joining() *tampv1.Joining          { return t.state.Joining }
func (t *Table) Retention() *tampv1.Retention      { return t.state.Retention }
func (t *Table) Revision() uint64                  { return t.state.Revision }
func (t *Table) Spec() *tampv1.TableSpec           { return t.state.Spec }

func (t *Table) AddSizes(to *tampv1.ShardStatus) { t.state.AddSizes(to) }

func (t *Table) Backlog() uint64 { return t.state.Backlog() }

func (t *Table) Bytes() uint64 { return t.state.Bytes() }

func (t *Table) DeletionsPaused() bool { return t.state.DeletionsPaused() }

func (t *Table) Downsamples() bool { return t.state.Downsamples() }

func (t *Table) DroppedAfterExport() bool { return t.state.DroppedAfterExport() }

func (t *Table) DroppedAndPaused() bool { return t.state.DroppedAndPaused() }

func (t *Table) FanIn() uint64 { return t.state.FanIn() }

func (t *Table) Fenced(s Span) bool { return t.state.Fenced(s) }

func (t *Table) Files() uint64 { return t.state.Files() }

func (t *Table) Forced(at Place) bool { return t.state.Forced(at) }

func (t *Table) HomeOf(cell Cell) (home Cell, seconds int64) { return t.state.HomeOf(cell) }

func (t *Table) ID() TableID { return t.state.ID() }

func (t *Table) IsJoined(cell Cell) bool { return t.state.IsJoined(cell) }

func (t *Table) JoinIsDue(unixSeconds int64) bool { return t.state.JoinIsDue(unixSeconds) }

func (t *Table) Known(yield func(string) bool) { t.state.Known(yield) }

func (t *Table) Live(run *Run) bool { return t.state.Live(run) }

func (t *Table) Merging() bool { return t.state.Merging() }

func (t *Table) NeededOfWorkers() string { return t.state.NeededOfWorkers() }

func (t *Table) NewestWins() bool { return t.state.NewestWins() }

func (t *Table) Outweighs(old Weight, newer Weight, times uint64) bool {
	return t.state.Outweighs(old, newer, times)
}

func (t *Table) PausedByOperator() (merging bool, deleting bool) { return t.state.PausedByOperator() }

func (t *Table) Phase() table.Phase { return t.state.Phase() }

func (t *Table) Planned() bool { return t.state.Planned() }

func (t *Table) Runs(yield func(*Run) bool) { t.state.Runs(yield) }

func (t *Table) RunsIn(cell Cell) func(yield func(*Run) bool) { return t.state.RunsIn(cell) }

func (t *Table) Sequence(name string) uint64 { return t.state.Sequence(name) }

func (t *Table) StoredFrom(at Place) func(yield func(*Run) bool) { return t.state.StoredFrom(at) }

func (t *Table) Tidying() bool { return t.state.Tidying() }

func (t *Table) TooLarge(bytes uint64, packedBytes int) bool {
	return t.state.TooLarge(bytes, packedBytes)
}

func (t *Table) Uncondemned(yield func(string) bool) { t.state.Uncondemned(yield) }

func (t *Table) WorkKind() string { return t.state.WorkKind() }
