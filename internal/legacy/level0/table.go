package level0

import (
	"math"

	"github.com/tidwall/btree"

	tampv1 "github.com/quarrystone/tamp/internal/legacy/api"
	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

// A Table is a named set of files.
type Table struct {
	tableState
	reserved Positions
	jobList  []*Job // In no order.

	changedIn uint64 // The last entry that raised the version.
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
	lastAlter      uint64              // The fingerprint of the request that made this revision.

	runs      runList
	producers *btree.Map[string, uint64]
	garbage   garbageLog
	builds    []string // The catalog's, as of the last job to commit here.
	imports
	kept []keptRuns // Images share it, so it is only appended to or replaced.

	size size
	// Pairs of adjacent mergeable runs: merging them all would remove this many.
	pairs             int64
	jobs, quarantined int64
}

type size struct{ runs, files, bytes, rows uint64 }

func (s *size) add(run *Run) {
	s.runs++
	s.bytes += run.Bytes
	for f := range run.files() {
		s.files++
		s.rows += f.rows
	}
}

var firstPlace = Place{Cell: Cell{Window: math.MinInt64}}

// Merging reports whether the table's jobs may start.
func (t *tableState) Merging() bool { return !t.mergingPaused && !t.dropped }

// Sequence returns a producer's last committed sequence, or 0.
func (t *tableState) Sequence(producer string) uint64 {
	sequence, _ := t.producers.Get(producer)
	return sequence
}

// Mergeable reports whether a run is small enough to be an input, in bytes and in files.
func (t *tableState) Mergeable(run *Run) bool {
	p := t.spec.Policy
	return run.Bytes < p.FullRunBytes && len(run.record)*int(p.FanIn) <= maxJobPackedBytes
}

// Runs yields every live run, in a listing's order. The Run is reused.
func (t *tableState) Runs(yield func(*Run) bool) { t.runs.from(firstPlace)(yield) }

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
		runs: newRunList(), producers: btree.NewMap[string, uint64](0),
	}}
	c.tables[id] = t
	return t
}

// raiseVersion gives the table a new version, once for each share.
func (c *Catalog) raiseVersion(t *Table) {
	if t.changedIn != c.entries {
		t.changedIn = c.entries
		t.version++
	}
}

func (c *Catalog) setSize(t *Table, s size, pairs int64) {
	c.gauges.files += int64(s.files - t.size.files)
	c.gauges.pairs += pairs - t.pairs
	t.size, t.pairs = s, pairs
}

// replaceRuns is how live runs change, except in a drop: those in s, of the given size, go, and packed ones come.
func (c *Catalog) replaceRuns(t *Table, s Span, removed size, packed []byte) {
	c.raiseVersion(t)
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
}
