package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

const (
	// A history keeps this many changes, and one more for each of the table's runs. Beyond that a whole
	// listing is the smaller answer. A large table, which takes long to list, so has a long history.
	minHistory = 1024
	// A history ends between one and two of these after its last reader asked. One that returns later gets a whole listing.
	historyIdleMs = 300_000
)

// A history says where a table changed, but not how: a follower gets what stands in those places now.
// It is this replica's own, and no part of the replicated state.
type history struct {
	// Every change after this version is in changes, oldest first. Readers share the slice, so it is
	// only appended to or cut at the front.
	after   Version
	changes []table.ChangedSpan
	// Whether a reader asked since the last sweep.
	asked  bool
	signal Signal
	// columns is the hash for cursors, as of this spec.
	hashed  *tampv1.TableSpec
	columns uint64
}

// A Signal is fired once, during Apply, when its table changes.
type Signal interface{ Fire() }

func (h *history) record(t *Table, s Span) {
	if h == nil {
		return
	}
	if n := len(h.changes); n > 0 && h.changes[n-1].Partition == s.Partition {
		s.Partition = h.changes[n-1].Partition
	} else {
		s.Cell = s.Detached()
	}
	h.changes = append(h.changes, table.ChangedSpan{Version: t.state.Version, Span: s})
	if extra := len(h.changes) - minHistory - int(t.state.Size.Runs); extra > 0 {
		h.after, h.changes = h.changes[extra-1].Version, h.changes[extra:]
	}
	h.wake()
}

// restart forgets the changes up to a version, so that every follower gets a whole listing.
func (h *history) restart(version Version) {
	if h != nil {
		h.after, h.changes = version, nil
		h.wake()
	}
}

func (h *history) wake() {
	if h != nil && h.signal != nil {
		h.signal.Fire()
		h.signal = nil
	}
}

// followed holds the tables that have a history.
type followed struct {
	tables  []*Table
	sweptMs int64
}

func (f *followed) forget(timeMs int64) {
	if timeMs-f.sweptMs < historyIdleMs {
		return
	}
	f.sweptMs = timeMs
	f.tables = slices.DeleteFunc(f.tables, func(t *Table) bool {
		if t.history.asked {
			t.history.asked = false
		} else {
			t.history = nil
		}
		return t.history == nil
	})
}

// ParseCursor reads what String wrote. The empty string is the zero Cursor.
func ParseCursor(text string) (c table.Cursor, err error) {
	if text == "" {
		return c, nil
	}
	if _, err := fmt.Sscanf(text+"-0", table.CursorFormat, &c.Incarnation, &c.Table, &c.Version, &c.Columns); err != nil || c.String() != text {
		return c, fmt.Errorf("%.80q is not a cursor: give one from a listing, or set follow to get the first", text)
	}
	return c, nil
}

func (ts *tableSet) cursorOf(t *Table) table.Cursor {
	cursor, h := table.Cursor{Incarnation: ts.Incarnation(), Table: t.state.TableID, Version: t.state.Version}, t.history
	if h.hashed != t.state.Spec {
		h.hashed, h.columns = t.state.Spec, table.Mix(xxhash.Sum64String(t.state.Spec.GetFormatOptions()), xxhash.Sum64String(t.state.Spec.GetSchema()))
	}
	if ts.Level() >= wire.Level4 && t.state.Spec.GetFormatOptions() != "" {
		cursor.Columns = h.columns
	}
	return cursor
}

// Follow returns the update from a cursor to the present, and keeps the table's history from now on.
func (rd *Reader) Follow(t *Table, since table.Cursor) table.Update {
	return rd.tables.FollowFor(t, since, &tampv1.ListFilesRequest{})
}

// FollowFor is Follow for an update that is good only for listings with a filter.
func (ts *tableSet) FollowFor(t *Table, since table.Cursor, filter *tampv1.ListFilesRequest) table.Update {
	if t.history == nil {
		t.history = &history{after: t.state.Version}
		ts.followed.tables = append(ts.followed.tables, t)
	}
	h := t.history
	h.asked = true
	u := table.Update{Image: t.ImageFor(filter), Cursor: ts.cursorOf(t), Level: ts.Level()}
	// With other columns, a filter may choose other files of those that stayed.
	choosesAlike := since.Columns == u.Cursor.Columns || filter.GetFilter() == nil && filter.GetWhere() == ""
	u.ChangesOnly = choosesAlike && since.Incarnation == ts.Incarnation() && since.Table == t.state.TableID && h.after <= since.Version && since.Version <= t.state.Version
	if u.ChangesOnly {
		first, _ := slices.BinarySearchFunc(h.changes, since.Version+1, func(c table.ChangedSpan, version Version) int { return cmp.Compare(c.Version, version) })
		u.Changes = h.changes[first:]
	}
	return u
}

// Signal returns the signal of a followed table's next change, which is spare if it has none yet.
// All waiters share one, so a waiter that gives up leaves nothing behind.
func (t *Table) Signal(spare Signal) Signal {
	if t.history.signal == nil {
		t.history.signal = spare
	}
	return t.history.signal
}
