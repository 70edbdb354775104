package table

import (
	"math"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// State is the part of a table that an Image copies.
type State struct {
	Folder
	CachedSpec   CachedSpec
	Version      runstore.Version
	Revision     uint64
	LastPosition runstore.Position
	// The revision at which the format options last changed, other than by added columns.
	OptionsRevision  uint64
	LowestWindow     int64                    // While the table is not tidying, no run has a lower one.
	Retention        *tampv1.Retention        // Nil if it is off. Replaced, never changed.
	Joining          *tampv1.Joining          // The same.
	DownsamplingLeft *tampv1.DownsamplingLeft // The same.
	Incarnation      uint32                   // The catalog's.
	Dropped          bool
	MergingPaused    bool
	DeletingPaused   bool
	Exported         bool // Only while deleting is paused.
	Size             Size
	Pairs            int64 // The backlog, as a PairCounter counts it.
	Importing        bool  // An import has more to add.
	// What writers and merges have committed, ever.
	IngestedBytes, MergedBytes uint64
	// See hashOfWrite.
	WritesSum uint64
	RunList   runstore.List

	Spec                       *tampv1.TableSpec // Replaced, never changed.
	JobCount, QuarantinedCount int64
	Builds                     []string // The catalog's, as of the last job to commit here.
	Garbage                    garbage.Log
	Condemned                  *wire.Condemned // Replaced, never changed.

	imports
	Producers   Producers
	Kept        KeptFiles
	Marked      MarkedRuns
	Emptied     EmptiedCells
	Deletions   *wire.Deletions // Replaced, never changed.
	DeletedRows uint64
	// These are replaced, never changed. See RememberAlter.
	ForcedMerges []*wire.ForcedMerge
	RecentAlters []uint64
	// When a dropped table is forgotten, or 0 while anything is left of it.
	ForgetMs int64
	// The length of windows, if the table declares one and has no retention.
	UnretainedWindowSeconds uint64
	// The version of the last change that makes earlier reads stale. See catalog/guarded.go.
	GuardedVersion runstore.Version
	// The incarnation in which it last took a commit with offsets while those were in doubt. See catalog/safepoints.go.
	ReadAgainIn uint32
	// The shard's last counter when the table was last changed while it took packed files. See PacksThrough.
	PacksEndedAt uint64
	// In a published table, files whose tokens have lower counters than this may lack a column. See catalog/addedcolumns.go.
	AddColumnsBefore uint64
	// No run above this position has rows of a file that is kept for a backup. See catalog/bridges.go.
	KeptRowsThrough runstore.Position
	// The highest counter among the tokens of the files that an operator has removed.
	LastRemovedCounter uint64
}

// CachedSpec repeats what every commit needs of a table's spec, which is two pointers away.
type CachedSpec struct {
	fullRunBytes                      uint64
	fanIn                             uint32
	AppendOnly, restoring, OwnPlanner bool
	Capabilities                      Capabilities
	WindowSeconds                     int64
	categories                        categories
}

func (t *State) SetSpec(spec *tampv1.TableSpec) {
	policy := spec.GetPolicy()
	t.Spec, t.CachedSpec = spec, CachedSpec{
		fullRunBytes: policy.GetFullRunBytes(), fanIn: policy.GetFanIn(), OwnPlanner: policy.GetOwnPlanner(), Capabilities: CapabilitiesOf(spec),
		AppendOnly: spec.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, restoring: spec.GetRestoring() != "",
		WindowSeconds: TiesOf(spec).WindowSeconds, categories: categoriesOf(spec),
	}
}

type Size struct{ Runs, Files, Bytes, Rows, UntimedRuns, OverlaidRows uint64 }

func (s *Size) Add(run *runstore.Run, facts *runstore.Facts) {
	s.Runs++
	s.Files += facts.Files
	s.Bytes += run.Bytes
	s.Rows += facts.Rows
	s.UntimedRuns += run.Untimed()
}

var FirstPlace = runstore.Place{Cell: runstore.Cell{Window: math.MinInt64}}

// ID returns the table's id.
func (t *State) ID() wire.TableID { return t.TableID }

// FanIn returns that of the table's policy, without reading the spec.
func (t *State) FanIn() uint64 { return uint64(t.CachedSpec.fanIn) }

// Merging reports whether the table's jobs may start.
func (t *State) Merging() bool { return !t.MergingPaused && !t.Dropped }

// Backlog returns about how many runs merging will still remove.
func (t *State) Backlog() uint64 { return Backlog(t.Pairs, t.QuarantinedCount) }

// AddSizes adds the table's part to the sizes in a shard's status.
func (t *State) AddSizes(to *tampv1.ShardStatus) {
	to.Bytes += t.Size.Bytes
	to.OverlaidRows += t.Size.OverlaidRows
	to.GarbageBytes += t.Garbage.Totals().Bytes
	to.BackupBytes += t.Kept.Bytes
}

// Bytes returns the size of the table's live files.
func (t *State) Bytes() uint64 { return t.Size.Bytes }

// A quarantined run cannot join either neighbour.
func Backlog(pairs, quarantined int64) uint64 { return uint64(max(0, pairs-2*quarantined)) }

// Runs yields every live run, in a listing's order. The Run is reused.
func (t *State) Runs(yield func(*runstore.Run) bool) {
	for run := range t.RunList.Stored(FirstPlace) {
		if t.Live(run) && !yield(run) {
			return
		}
	}
}

// StoredFrom yields the runs at or after a place, in a listing's order. So that a caller can bound its work,
// it also yields the dropped runs that are not tidied yet. The Run is reused.
func (t *State) StoredFrom(at runstore.Place) func(yield func(*runstore.Run) bool) {
	return t.RunList.Stored(at)
}

// Live reports whether a run from StoredFrom has not been dropped.
func (t *State) Live(run *runstore.Run) bool { return run.Position > t.RunList.MarkedThrough(run.Cell) }

// RunsIn yields the live runs of a cell, oldest first. The Run is reused.
func (t *State) RunsIn(cell runstore.Cell) func(yield func(*runstore.Run) bool) {
	return t.RunList.InCell(runstore.Place{Cell: cell})
}

func (t *State) StoredInfo() *tampv1.Table {
	return &tampv1.Table{
		LastDeletion: t.Deletions.GetLast(), OpenDeletions: uint64(len(t.Deletions.GetOpen())), DeletionBytesLeft: t.deletionBytesLeft(), DeletionsPaused: t.DeletionsPaused(),
		Id: uint64(t.TableID), Incarnation: t.Incarnation, Spec: t.Spec, Version: uint64(t.Version),
		Files: t.Size.Files, Runs: t.Size.Runs, Bytes: t.Size.Bytes, Rows: t.Size.Rows,
		BacklogRuns: t.Backlog(), Jobs: uint64(t.JobCount), UntimedRuns: t.Size.UntimedRuns,
		OverlaidRows: t.Size.OverlaidRows, GarbageBytes: t.Garbage.Totals().Bytes, BackupBytes: t.Kept.Bytes,
		IngestedBytes: t.IngestedBytes, MergedBytes: t.MergedBytes,
		GarbageFiles: t.Garbage.Totals().Files, HeldFiles: t.Garbage.Totals().HeldFiles,
		HeldByBackupUnixMs: t.NewestKeepingBackup(),
		Importing:          t.Importing, ImportName: t.ImportName, Borrowed: t.Borrowed, UnneededFiles: t.UnneededLog.Totals().Files,
		MergingPaused: t.MergingPaused, DeletingPaused: t.DeletingPaused, Exported: t.Exported, DroppedAfterExport: t.DroppedAfterExport(), Revision: t.Revision, Retention: t.Retention,
		Joining: t.Joining, DownsamplingLeft: t.DownsamplingLeft, UnretainedWindowSeconds: t.UnretainedWindowSeconds,
		GuardedVersion: uint64(t.GuardedVersion),
	}
}

// Measure counts from scratch what the table keeps running totals of.
func (t *State) Measure() (s Size, pairs int64) {
	var counter runstore.PairCounter
	over := -1
	for run := range t.RunList.Stored(FirstPlace) {
		// A run that came after a mark is in no pair with one under it.
		if m := t.RunList.MarkOver(run.Place); m != over {
			over = m
			counter.Interrupt()
		}
		facts := run.Facts()
		s.Add(run, &facts)
		counter.See(t.NewestWins(), run.Cell, run.Bytes, &facts)
	}
	s.OverlaidRows = counter.OverlaidRows
	return s, counter.Pairs
}

// MeasureRuns is measure for some adjacent runs.
func (t *State) MeasureRuns(runs []runstore.Run) (s Size, pairs int64) {
	var counter runstore.PairCounter
	for i := range runs {
		facts := runs[i].Facts()
		s.Add(&runs[i], &facts)
		counter.See(t.NewestWins(), runs[i].Cell, runs[i].Bytes, &facts)
	}
	s.OverlaidRows = counter.OverlaidRows
	return s, counter.Pairs
}

// A Folder is what a table's paths are made from.
type Folder struct {
	Root    string
	TableID wire.TableID
}

func (f Folder) Names() rules.Folder { return rules.Folder{Root: f.Root, Table: f.TableID} }

func (f Folder) Path(o runstore.Origin, name string) string { return f.Names().Path(o, name) }

// Files returns the number of the table's live files.
func (t *State) Files() uint64 { return t.Size.Files }

// Planned reports whether Tamp chooses the table's merges now.
func (t *State) Planned() bool { return t.Merging() && !t.CachedSpec.OwnPlanner }

// PausedByOperator reports which of a table's pauses someone is expected to end. Those of an exported table are meant to last.
func (t *State) PausedByOperator() (merging, deleting bool) {
	return t.MergingPaused && !t.Exported, t.DeletingPaused && !t.Exported
}

// DroppedAndPaused reports whether such a pause still holds back any file.
func (t *State) DroppedAndPaused() bool { return t.Dropped && t.DeletingPaused && t.ForgetMs == 0 }
