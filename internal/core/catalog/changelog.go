package catalog

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The change log serves readers that follow many tables. Like a table's history, it says where tables changed, but not how.
// It is this replica's own, and no part of the replicated state. But every replica keeps one from the shard's first follower on,
// and all count by the index of the Raft log. So a reader can go on at a replica that it has never asked before.

const (
	// The log has the spans of this many changes, and of one more for every so many files of the shard. Of earlier changes it
	// knows only the tables, which a reader that is so far behind gets whole.
	minLoggedChanges, filesPerLoggedChange = 16384, 16
	// While readers need more than that from one batch to the next, it grows to three times their need, and up to this.
	maxLoggedChanges = 1 << 18
	// It knows of this many such tables, and two more for each live one. Past that, such a reader gets every table.
	minOlderTables = 1024
)

// A Progress names one state of a shard. The zero Progress names none.
type Progress struct {
	// Era changes when the indexes may be issued again, after a recovery or a cold start, and when the store moves.
	Era uint64
	// Index is that of the last entry of the Raft log that the state includes.
	Index uint64
}

// A ChangeKind says how much of a table a reader needs. Each kind includes those before it.
type ChangeKind uint8

const (
	// ChangedRuns needs the table's totals, and the runs in some spans.
	ChangedRuns ChangeKind = iota
	// ChangedSpec needs its spec too.
	ChangedSpec
	// ChangedWholly needs all its runs.
	ChangedWholly
	// ChangedByDrop needs only its name.
	ChangedByDrop
)

// A ChangedTable is one that has changed since some Progress.
type ChangedTable struct {
	ID    TableID
	Kind  ChangeKind
	Spans []table.ChangedSpan
	// DroppedName is set only for a dropped table, which the catalog may have forgotten.
	DroppedName string
}

type loggedChange struct {
	// after is the index of the state before the change.
	after       uint64
	table       TableID
	kind        ChangeKind
	hasSpan     bool
	span        Span
	droppedName string
}

type changeLog struct {
	applied uint64
	// recent has every change after the state at recentAfter, oldest first. older has each table's last one between the states at olderAfter and there.
	recent                  []loggedChange
	older                   map[TableID]loggedChange
	recentAfter, olderAfter uint64
	// needed is about the most changes that a reader has lately been behind.
	needed int
	// touched has the tables that the present entry has touched, as they were before it.
	touched []touchedTable
}

type touchedTable struct {
	*Table
	spec     *tampv1.TableSpec
	phase    table.Phase
	revision uint64
}

// SetApplied says, around each entry and before each read, the index of the last entry that the catalog includes.
func (c *Catalog) SetApplied(index uint64) {
	if c.state.changeLog != nil {
		c.state.changeLog.applied = index
	} else if c.state.holds.MayPromiseDelay() {
		c.state.changeLog = &changeLog{applied: index, recentAfter: index, olderAfter: index, older: map[TableID]loggedChange{}}
	}
}

// noteChange goes with every change of a table's listed runs.
func (ap *applier) noteChange(t *Table, s Span) {
	t.history.record(t, s)
	l := ap.changeLog
	if l == nil {
		return
	}
	n := len(l.recent)
	if n > 0 && !l.recent[n-1].hasSpan && l.recent[n-1].kind == ChangedRuns && l.recent[n-1].table == t.state.TableID {
		n-- // That is only the rise of the version, which this change implies.
	}
	if n > 0 && l.recent[n-1].span.Partition == s.Partition {
		s.Partition = l.recent[n-1].span.Partition
	} else {
		s.Cell = s.Detached()
	}
	l.recent = append(l.recent[:n], loggedChange{after: l.applied, table: t.state.TableID, hasSpan: true, span: s})
}

func (l *changeLog) note(t *Table, kind ChangeKind) {
	if l == nil {
		return
	}
	change := loggedChange{after: l.applied, table: t.state.TableID, kind: kind}
	if kind == ChangedByDrop {
		change.droppedName = t.state.Spec.GetName()
	}
	l.recent = append(l.recent, change)
}

// noteTouch precedes the opening of a table's checksum.
func (l *changeLog) noteTouch(t *Table) {
	if l != nil && !t.checksum.open {
		l.touched = append(l.touched, touchedTable{t, t.state.Spec, t.state.Phase(), t.state.Revision})
	}
}

// endEntry finds what else a reader must hear of by comparing, so that no command has to remember to tell it.
func (l *changeLog) endEntry(files int64, tables int) {
	if l == nil {
		return
	}
	for _, was := range l.touched {
		switch t, phase := was.Table, was.state.Phase(); {
		case phase == table.PhaseDropped:
			if was.phase != phase {
				l.note(t, ChangedByDrop)
			}
		// The reader may have been refused the table until now.
		case phase != was.phase && was.phase.Unfinished() != "", t.state.Spec != was.spec && table.MayListPacked(t.state.Spec) != table.MayListPacked(was.spec):
			l.note(t, ChangedWholly)
		case phase != was.phase, t.state.Spec != was.spec, t.state.Revision != was.revision:
			l.note(t, ChangedSpec)
		}
	}
	l.touched = slices.Delete(l.touched, 0, len(l.touched))
	if limit := max(minLoggedChanges+int(files/filesPerLoggedChange), min(3*l.needed, maxLoggedChanges)); len(l.recent) > limit {
		l.forgetSpans(len(l.recent)-limit*3/4, minOlderTables+2*tables)
		l.needed -= l.needed / 8
	}
}

func (l *changeLog) forgetSpans(changes, maxTables int) {
	for _, change := range l.recent[:changes] {
		l.older[change.table] = loggedChange{after: change.after, table: change.table, kind: max(change.kind, ChangedWholly), droppedName: change.droppedName}
	}
	l.recentAfter = l.recent[changes-1].after + 1
	if l.recent = slices.Delete(l.recent, 0, changes); cap(l.recent) > 4*len(l.recent) {
		l.recent = slices.Clone(l.recent)
	}
	if len(l.older) > maxTables {
		l.older, l.olderAfter = map[TableID]loggedChange{}, l.recentAfter
	}
}

// Progress names the present state. It is only for a read, once MayPromiseDelay.
func (hist *shardHistory) Progress() Progress {
	store := hist.Settings().GetStore()
	place := xxhash.Sum64String(store.GetEndpoint() + " " + store.GetRegion() + " " + store.GetBucket())
	return Progress{Era: table.Mix(uint64(hist.Incarnation()), hist.chain.GetEpoch().GetFirstCounter(), place), Index: hist.changeLog.applied}
}

// ChangedSince returns the tables that have changed since a state, by rising id. It reports false if it cannot tell.
// It is only for a read, once MayPromiseDelay.
func (rd *Reader) ChangedSince(since Progress) (_ []*ChangedTable, known bool) {
	l := rd.changeLog
	if since.Era != rd.history.Progress().Era || since.Index < l.olderAfter || since.Index > l.applied {
		return nil, false
	}
	byID := map[TableID]*ChangedTable{}
	add := func(change *loggedChange) {
		t := byID[change.table]
		if t == nil {
			t = &ChangedTable{ID: change.table}
			byID[t.ID] = t
		}
		if t.Kind = max(t.Kind, change.kind); change.kind == ChangedByDrop {
			t.DroppedName = change.droppedName
		}
		if change.hasSpan && t.Kind < ChangedWholly {
			t.Spans = append(t.Spans, table.ChangedSpan{Span: change.span})
		}
	}
	if since.Index < l.recentAfter {
		for _, change := range l.older {
			if change.after >= since.Index {
				add(&change)
			}
		}
	}
	for i := len(l.recent) - 1; i >= 0 && l.recent[i].after >= since.Index; i-- {
		add(&l.recent[i])
		l.needed = max(l.needed, len(l.recent)-i)
	}
	changed := make([]*ChangedTable, 0, len(byID))
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		changed = append(changed, byID[id])
	}
	return changed, true
}

// PeekTable is TableByID for a reader of many tables. It wakes none, and the table is only for reading, at once.
func (rd *Reader) PeekTable(id TableID) *Table { return rd.tables.peek(id) }
