package catalog

import (
	"math"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/garbage"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Table is a named set of files. Its fields are in the order that lets prefetch.go fetch what a command needs in
// one piece: first those that only jobs use, and then those that ingests use too.
type Table struct {
	// The runs that are quarantined, and the jobs that have gone wrong, which is nil until one does.
	quarantinedRuns Positions
	troubled        *btree.Map[JobID, *Job]
	suspected       int64             // How many of those runs are only suspected.
	pins            btree.Set[uint64] // Their counters.
	merges          []*Merge          // By rising id.
	ranked          timed
	digested        uint64 // Its part of the sum over the tables.

	reserved Positions // The runs that jobs and merges hold.
	jobList  []*Job    // In no order.

	image      *Image   // Nil if the table has changed since the last was made.
	history    *history // Nil unless a reader follows the table on this replica.
	changedIn  uint64   // The last entry that raised the version.
	stale      bool     // It is in the catalog's stale list.
	undigested bool     // It is in the digests' list of changed tables.
	used       bool     // It was looked up or changed since the last sweep.
	unsaved    bool     // It is in the catalog's unsaved list.
	shelved    bool     // Its shelf has its header as it is.
	asleep     bool     // It is not the catalog's own, and must not change.
	seal       seal
	tableState
}

// tableState is the part of a table that an Image copies.
type tableState struct {
	folder
	cached       cachedSpec
	version      Version
	revision     uint64
	lastPosition Position
	// The revision at which the format options last changed, other than by added columns.
	optionsRevision uint64
	lowestWindow    int64                    // While the table is not tidying, no run has a lower one.
	retention       *tampv1.Retention        // Nil if it is off. Replaced, never changed.
	joining         *tampv1.Joining          // The same.
	unfolded        *tampv1.DownsamplingLeft // The same.
	incarnation     uint32                   // The catalog's.
	dropped         bool
	mergingPaused   bool
	deletingPaused  bool
	exported        bool // Only while deleting is paused.
	size            size
	pairs           int64 // The backlog, as a PairCounter counts it.
	importing       bool  // An import has more to add.
	// What writers and merges have committed, ever.
	ingestedBytes, mergedBytes uint64
	// See hashOfWrite.
	writesSum uint64
	runs      runstore.List

	spec              *tampv1.TableSpec // Replaced, never changed.
	jobs, quarantined int64
	builds            []string // The catalog's, as of the last job to commit here.
	garbage           garbage.Log
	condemned         *wire.Condemned // Replaced, never changed.

	imports
	producers   *btree.Map[string, producer]
	producerSum uint64 // For this and the other sums, see digest.go.
	summarySum  uint64
	kept        keptFiles
	marked      markedRuns
	emptied     emptiedCells
	deletions   *wire.Deletions // Replaced, never changed.
	deletedRows uint64
	// These are replaced, never changed. See rememberAlter.
	forced       []*wire.ForcedMerge
	recentAlters []uint64
	// When a dropped table is forgotten, or 0 while anything is left of it.
	forgetMs int64
	// The length of windows, if the table declares one and has no retention.
	unretainedWindowSeconds uint64
	// The version of the last change that makes earlier reads stale. See guarded.go.
	guardedVersion Version
}

// cachedSpec repeats what every commit needs of a table's spec, which is two pointers away.
type cachedSpec struct {
	fullRunBytes                      uint64
	fanIn                             uint32
	appendOnly, restoring, ownPlanner bool
	needs                             needs
	windowSeconds                     int64
	categories                        categories
}

func (t *tableState) setSpec(spec *tampv1.TableSpec) {
	policy := spec.GetPolicy()
	t.spec, t.cached = spec, cachedSpec{
		fullRunBytes: policy.GetFullRunBytes(), fanIn: policy.GetFanIn(), ownPlanner: policy.GetOwnPlanner(), needs: needsOf(spec),
		appendOnly: spec.GetMergeRule() != tampv1.MergeRule_MERGE_RULE_NEWEST_WINS, restoring: spec.GetRestoring() != "",
		windowSeconds: tiesOf(spec).WindowSeconds, categories: categoriesOf(spec),
	}
}

type size struct{ runs, files, bytes, rows, untimedRuns, overlaidRows uint64 }

func (s *size) add(run *Run, facts *Facts) {
	s.runs++
	s.files += facts.Files
	s.bytes += run.Bytes
	s.rows += facts.Rows
	s.untimedRuns += run.Untimed()
}

var firstPlace = Place{Cell: Cell{Window: math.MinInt64}}

// ID returns the table's id.
func (t *tableState) ID() TableID { return t.table }

// Spec returns the table's spec, with defaults filled in. It must not be changed.
func (t *tableState) Spec() *tampv1.TableSpec { return t.spec }

// FanIn returns that of the table's policy, without reading the spec.
func (t *tableState) FanIn() uint64 { return uint64(t.cached.fanIn) }

// Dropped reports whether only the table's garbage is left.
func (t *tableState) Dropped() bool { return t.dropped }

// Merging reports whether the table's jobs may start.
func (t *tableState) Merging() bool { return !t.mergingPaused && !t.dropped }

// Backlog returns about how many runs merging will still remove.
func (t *tableState) Backlog() uint64 { return backlog(t.pairs, t.quarantined) }

// AddSizes adds the table's part to the sizes in a shard's status.
func (t *tableState) AddSizes(to *tampv1.ShardStatus) {
	to.Bytes += t.size.bytes
	to.OverlaidRows += t.size.overlaidRows
	to.GarbageBytes += t.garbage.Totals().Bytes
	to.BackupBytes += t.kept.bytes
}

// Bytes returns the size of the table's live files.
func (t *tableState) Bytes() uint64 { return t.size.bytes }

// A quarantined run cannot join either neighbour.
func backlog(pairs, quarantined int64) uint64 { return uint64(max(0, pairs-2*quarantined)) }

// Runs yields every live run, in a listing's order. The Run is reused.
func (t *tableState) Runs(yield func(*Run) bool) {
	for run := range t.runs.Stored(firstPlace) {
		if t.Live(run) && !yield(run) {
			return
		}
	}
}

// Around returns the runs in s and up to margin more of the same cell on each side, reusing buf.
func (t *Table) Around(s Span, margin int, buf []Run) []Run {
	return t.runs.Around(s, margin, buf)
}

// StoredFrom yields the runs at or after a place, in a listing's order. So that a caller can bound its work,
// it also yields the dropped runs that are not tidied yet. The Run is reused.
func (t *tableState) StoredFrom(at Place) func(yield func(*Run) bool) { return t.runs.Stored(at) }

// Live reports whether a run from StoredFrom has not been dropped.
func (t *tableState) Live(run *Run) bool { return run.Position > t.runs.MarkedThrough(run.Cell) }

// RunsIn yields the live runs of a cell, oldest first. The Run is reused.
func (t *tableState) RunsIn(cell Cell) func(yield func(*Run) bool) {
	return t.runs.InCell(Place{Cell: cell})
}

// Newest returns the facts of a cell's newest run, if it has any.
func (t *Table) Newest(cell Cell) (Facts, bool) {
	var buf [32]Run
	runs := t.runs.Around(Place{Cell: cell, Position: math.MaxUint64}.Span(), 1, buf[:0])
	if len(runs) == 0 {
		return Facts{}, false
	}
	return runs[len(runs)-1].Facts(), true
}

// IsOldest reports whether no run of its cell is before a place.
func (t *Table) IsOldest(at Place) bool {
	for run := range t.RunsIn(at.Cell) {
		return !run.Less(at)
	}
	return true
}

// OpenMerges returns how many merges in parts the table has.
func (t *Table) OpenMerges() int { return len(t.merges) }

// Quarantined reports whether the run at a position is quarantined, or has a file that is.
func (t *Table) Quarantined(position Position) bool {
	return t.quarantined > 0 && t.quarantinedRuns.Has(position)
}

// Reserved reports whether a job holds the run at a position.
func (t *Table) Reserved(position Position) bool { return t.reserved.Has(position) }

// Info describes the table at once. While it has marks, the totals still count the runs under them: see Descriptions.
func (t *Table) Info() *tampv1.Table { return t.storedInfo() }

func (t *tableState) storedInfo() *tampv1.Table {
	return &tampv1.Table{
		LastDeletion: t.deletions.GetLast(), OpenDeletions: uint64(len(t.deletions.GetOpen())), DeletionBytesLeft: t.deletionBytesLeft(), DeletionsPaused: t.DeletionsPaused(),
		Id: uint64(t.table), Incarnation: t.incarnation, Spec: t.spec, Version: uint64(t.version),
		Files: t.size.files, Runs: t.size.runs, Bytes: t.size.bytes, Rows: t.size.rows,
		BacklogRuns: t.Backlog(), Jobs: uint64(t.jobs), UntimedRuns: t.size.untimedRuns,
		OverlaidRows: t.size.overlaidRows, GarbageBytes: t.garbage.Totals().Bytes, BackupBytes: t.kept.bytes,
		IngestedBytes: t.ingestedBytes, MergedBytes: t.mergedBytes,
		GarbageFiles: t.garbage.Totals().Files, HeldFiles: t.garbage.Totals().HeldFiles,
		HeldByBackupUnixMs: t.newestKeepingBackup(),
		Importing:          t.importing, ImportName: t.importName, Borrowed: t.borrowed, UnneededFiles: t.unneeded.Totals().Files,
		MergingPaused: t.mergingPaused, DeletingPaused: t.deletingPaused, Exported: t.exported, DroppedAfterExport: t.DroppedAfterExport(), Revision: t.revision, Retention: t.retention,
		Joining: t.joining, DownsamplingLeft: t.unfolded, UnretainedWindowSeconds: t.unretainedWindowSeconds,
		GuardedVersion: uint64(t.guardedVersion),
	}
}

// measure counts from scratch what the table keeps running totals of.
func (t *tableState) measure() (s size, pairs int64) {
	var counter runstore.PairCounter
	over := -1
	for run := range t.runs.Stored(firstPlace) {
		// A run that came after a mark is in no pair with one under it.
		if m := t.runs.MarkOver(run.Place); m != over {
			over = m
			counter.Interrupt()
		}
		facts := run.Facts()
		s.add(run, &facts)
		counter.See(t.NewestWins(), run.Cell, run.Bytes, &facts)
	}
	s.overlaidRows = counter.OverlaidRows
	return s, counter.Pairs
}

// measureRuns is measure for some adjacent runs.
func (t *tableState) measureRuns(runs []Run) (s size, pairs int64) {
	var counter runstore.PairCounter
	for i := range runs {
		facts := runs[i].Facts()
		s.add(&runs[i], &facts)
		counter.See(t.NewestWins(), runs[i].Cell, runs[i].Bytes, &facts)
	}
	s.overlaidRows = counter.OverlaidRows
	return s, counter.Pairs
}

func (c *Catalog) addTable(id TableID, spec *tampv1.TableSpec) *Table {
	t := &Table{}
	t.load(&wire.TableHeader{Id: uint64(id), Spec: spec, LowestWindow: math.MaxInt64}, c.common())
	t.runs = runstore.NewList(c.pager)
	c.tables.Set(id, t)
	c.tablesInOrder.Set(id, t)
	c.touch(t)
	return t
}

// touch precedes every change to a table's state. All replicas must call it alike: see undo.go.
func (c *Catalog) touch(t *Table) {
	undoing.of(c).noteTable(t)
	t.used = true
	c.digests.unseal(t)
	if !t.undigested {
		t.undigested = true
		c.digests.changed = append(c.digests.changed, t)
	}
	c.noteUnsaved(t)
}

// noteUnsaved goes with every change to a table's stored header.
func (c *Catalog) noteUnsaved(t *Table) {
	if t.asleep {
		panic("catalog: a table was changed without being woken")
	}
	if t.shelved = false; !t.unsaved && c.pager.HasDisk() {
		t.unsaved = true
		c.unsaved = append(c.unsaved, t)
	}
	c.dropImage(t)
}

func (c *Catalog) dropImage(t *Table) {
	t.image = nil
	if !t.stale {
		t.stale = true
		c.stale = append(c.stale, t)
		c.images.Delete(t.table)
	}
}

// raiseVersion gives the table a new version, once for each share.
func (c *Catalog) raiseVersion(t *Table) {
	c.touch(t)
	if t.changedIn != c.entries {
		t.changedIn = c.entries
		t.version = max(t.version, c.versionFloor()) + 1
		t.history.wake()
	}
}

func (c *Catalog) setSize(t *Table, s size, pairs int64) {
	c.gauges.files += int64(s.files - t.size.files)
	c.gauges.pairs += pairs - t.pairs
	t.size, t.pairs = s, pairs
}

// replaceRuns is how live runs change, except in a drop: those in s go, and packed ones come. It returns the
// new runs with up to one neighbour on each side, which last until it is next called.
func (c *Catalog) replaceRuns(t *Table, s Span, packed []byte) []Run {
	added := string(packed)
	runs := c.accountFor(t, s, added)
	t.runs.Splice(s.FirstPlace(), s.LastPlace(), added)
	return runs
}

// accountFor is replaceRuns for a caller that then changes the table's list itself.
func (c *Catalog) accountFor(t *Table, s Span, added ...string) []Run {
	c.runs = t.runs.Around(s, 1, c.runs)
	old := c.runs
	c.raiseVersion(t)
	t.history.record(t, s)
	first, end := 0, len(old)
	if first < end && old[first].Position < s.First {
		first++
	}
	if first < end && old[end-1].Position > s.Last {
		end--
	}
	runs := c.newRuns[:0]
	runs = append(runs, old[:first]...)
	for _, rest := range added {
		for rest != "" {
			runs = append(runs, Run{})
			rest = runs[len(runs)-1].Cut(rest)
		}
	}
	undoing.of(c).noteSwap(t, old[first:end], runs[first:])
	runs = append(runs, old[end:]...)
	sizeBefore, pairsBefore := t.measureRuns(old)
	sizeAfter, pairsAfter := t.measureRuns(runs)
	// The difference may wrap around, and the sum is right all the same.
	c.setSize(t, t.size.minus(sizeBefore.minus(sizeAfter)), t.pairs-pairsBefore+pairsAfter)
	c.newRuns = runs
	return runs
}

// Revision returns the number that rises each time the table is altered.
func (t *tableState) Revision() uint64 { return t.revision }

// Exported reports whether a manifest names the table's files.
func (t *tableState) Exported() bool { return t.exported }
