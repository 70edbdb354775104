package catalog

import (
	"math"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A Table is a named set of files.
type Table struct {
	tableState
	reserved Positions
	jobList  []*Job                   // In no order.
	pins     btree.Set[uint64]        // Their counters.
	troubled *btree.Map[uint64, *Job] // Nil until a job goes wrong.
	rank     rank

	image      *Image   // Nil if the table has changed since the last was made.
	stale      bool     // It is in the catalog's stale list.
	undigested bool     // It is in the digests' list of changed tables.
	digested   uint64   // Its part of the sum over the tables.
	changedIn  uint64   // The last entry that raised the version.
	history    *history // Nil unless a reader follows the table on this replica.
}

// tableState is the part of a table that an Image copies.
type tableState struct {
	folder
	spec           *tampv1.TableSpec // Replaced, never changed.
	version        uint64
	revision       uint64
	lastPosition   uint64
	dropped        bool
	mergingPaused  bool
	deletingPaused bool
	exported       bool                // Only while deleting is paused.
	retention      *tampv1.Retention   // Nil if it is off. Replaced, never changed.
	forced         []*wire.ForcedMerge // Likewise.
	recentAlters   []uint64            // Likewise. See rememberAlter.
	// The revision at which the format options last changed, other than by added columns.
	optionsRevision uint64
	// When a dropped table is forgotten, or 0 while anything is left of it.
	forgetMs int64

	runs        runList
	producers   *btree.Map[string, producer]
	producerSum uint64 // See digest.go.
	garbage     garbageLog
	builds      []string // The catalog's, as of the last job to commit here.
	imports
	kept []keptRuns // Images share it, so it is only appended to or replaced.

	size size
	// Pairs of adjacent mergeable runs: merging them all would remove this many.
	pairs             int64
	jobs, quarantined int64
}

type size struct{ runs, files, bytes, rows, untimedRuns uint64 }

func (s *size) add(run *Run) {
	s.runs++
	s.bytes += run.Bytes
	s.untimedRuns += run.untimed()
	for f := range run.files() {
		s.files++
		s.rows += f.rows
	}
}

var firstPlace = Place{Cell: Cell{Window: math.MinInt64}}

// ID returns the table's id.
func (t *tableState) ID() uint64 { return t.table }

// Spec returns the table's spec, with defaults filled in. It must not be changed.
func (t *tableState) Spec() *tampv1.TableSpec { return t.spec }

// Dropped reports whether only the table's garbage is left.
func (t *tableState) Dropped() bool { return t.dropped }

// Merging reports whether the table's jobs may start.
func (t *tableState) Merging() bool { return !t.mergingPaused && !t.dropped }

// Backlog returns the number of runs that merging can still remove.
func (t *tableState) Backlog() uint64 { return backlog(t.pairs, t.quarantined) }

// HasPairs reports whether any two mergeable runs are adjacent. Backlog can be 0 although some are,
// since it takes every quarantined run to have two neighbours.
func (t *tableState) HasPairs() bool { return t.pairs > 0 }

// A quarantined run cannot join either neighbour.
func backlog(pairs, quarantined int64) uint64 { return uint64(max(0, pairs-2*quarantined)) }

// Mergeable reports whether a run is small enough to be an input, in bytes and in files.
func (t *tableState) Mergeable(run *Run) bool {
	p := t.spec.Policy
	return run.Bytes < p.FullRunBytes && len(run.record)*int(p.FanIn) <= maxJobPackedBytes
}

// Runs yields every live run, in a listing's order. The Run is reused.
func (t *tableState) Runs(yield func(*Run) bool) { t.runs.from(firstPlace)(yield) }

// Around returns the runs in s and up to margin more of the same cell on each side, reusing buf.
func (t *Table) Around(s Span, margin int, buf []Run) []Run {
	return t.runs.around(s, margin, buf)
}

// Reserved reports whether a job holds the run at a position.
func (t *Table) Reserved(position uint64) bool { return t.reserved.Has(position) }

// Info describes the table.
func (t *tableState) Info() *tampv1.Table {
	return &tampv1.Table{
		Id: t.table, Spec: t.spec, Version: t.version,
		Files: t.size.files, Runs: t.size.runs, Bytes: t.size.bytes, Rows: t.size.rows,
		BacklogRuns: t.Backlog(), Jobs: uint64(t.jobs), UntimedRuns: t.size.untimedRuns,
		GarbageFiles: t.garbage.files, HeldFiles: t.garbage.heldFiles,
		HeldByBackupUnixMs: t.newestKeepingBackup(),
		Importing:          t.importing, UnneededFiles: t.unneeded.files,
		MergingPaused: t.mergingPaused, DeletingPaused: t.deletingPaused, Exported: t.exported, Revision: t.revision, Retention: t.retention,
	}
}

func (t *tableState) pairsIn(runs []Run) (pairs int64) {
	previous := false
	for i := range runs {
		mergeable := t.Mergeable(&runs[i])
		if previous && mergeable {
			pairs++
		}
		previous = mergeable
	}
	return pairs
}

// measure counts from scratch what the table keeps running totals of.
func (t *tableState) measure() (s size, pairs int64) {
	var previous Run
	for run := range t.Runs {
		if s.runs > 0 && previous.Cell == run.Cell && t.Mergeable(&previous) && t.Mergeable(run) {
			pairs++
		}
		s.add(run)
		previous = *run
	}
	return s, pairs
}

func (c *Catalog) addTable(id uint64, spec *tampv1.TableSpec) *Table {
	t := &Table{tableState: tableState{
		folder: folder{c.settings.GetRoot(), id}, spec: spec,
		runs: newRunList(), producers: newProducers(),
	}}
	c.tables[id] = t
	c.tablesInOrder.Set(id, t)
	c.touch(t)
	return t
}

// touch precedes every change to a table's state.
func (c *Catalog) touch(t *Table) {
	t.image = nil
	if !t.undigested {
		t.undigested = true
		c.digests.changed = append(c.digests.changed, t)
	}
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
		t.version++
	}
}

func (c *Catalog) setSize(t *Table, s size, pairs int64) {
	c.gauges.files += int64(s.files - t.size.files)
	c.gauges.pairs += pairs - t.pairs
	t.size, t.pairs = s, pairs
	c.ranking.update(t)
}

// replaceRuns is how live runs change, except in a drop: those in s, of the given size, go, and packed ones come.
func (c *Catalog) replaceRuns(t *Table, s Span, removed size, packed []byte) {
	c.raiseVersion(t)
	if t.history != nil {
		t.history.record(t, s)
	}
	old := t.runs.around(s, 1, c.runs)
	first, end := 0, len(old)
	if first < end && old[first].Position < s.First {
		first++
	}
	if first < end && old[end-1].Position > s.Last {
		end--
	}
	runs, total, added := c.newRuns[:0], t.size, string(packed)
	runs = append(runs, old[:first]...)
	for rest := added; rest != ""; {
		runs = append(runs, Run{})
		rest = runs[len(runs)-1].cut(rest)
		total.add(&runs[len(runs)-1])
	}
	runs = append(runs, old[end:]...)
	c.setSize(t, total.minus(removed), t.pairs-t.pairsIn(old)+t.pairsIn(runs))
	t.runs.replace(s, old[first:end], added)
	c.runs, c.newRuns = old, runs
	c.observer.Freed(t, runs)
}

// Revision returns the number that rises each time the table is altered.
func (t *tableState) Revision() uint64 { return t.revision }
