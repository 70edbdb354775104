package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/predicate"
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
	changes []change
	// Whether a reader asked since the last sweep.
	asked  bool
	signal Signal
	// columns is the hash for cursors, as of this spec.
	hashed  *tampv1.TableSpec
	columns uint64
}

type change struct {
	version Version
	Span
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
	h.changes = append(h.changes, change{t.version, s})
	if extra := len(h.changes) - minHistory - int(t.size.runs); extra > 0 {
		h.after, h.changes = h.changes[extra-1].version, h.changes[extra:]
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

// A Cursor names one version of one table. Ids and versions may be issued again after a loss of
// history, so it has the incarnation too. The zero Cursor names none.
type Cursor struct {
	incarnation uint32
	table       TableID
	version     Version
	// columns is a hash of the table's, which change without a new version. It is 0 while a member may not know of it.
	columns uint64
}

const cursorFormat = "%08x-%d-%d-%x"

func (c Cursor) String() string {
	return strings.TrimSuffix(fmt.Sprintf(cursorFormat, c.incarnation, c.table, c.version, c.columns), "-0")
}

// ParseCursor reads what String wrote. The empty string is the zero Cursor.
func ParseCursor(text string) (c Cursor, err error) {
	if text == "" {
		return c, nil
	}
	if _, err := fmt.Sscanf(text+"-0", cursorFormat, &c.incarnation, &c.table, &c.version, &c.columns); err != nil || c.String() != text {
		return c, fmt.Errorf("%.80q is not a cursor: give one from a listing, or set follow to get the first", text)
	}
	return c, nil
}

func (c *Catalog) cursorOf(t *Table) Cursor {
	cursor, h := Cursor{incarnation: c.Incarnation(), table: t.table, version: t.version}, t.history
	if h.hashed != t.spec {
		h.hashed, h.columns = t.spec, mix(xxhash.Sum64String(t.spec.GetFormatOptions()), xxhash.Sum64String(t.spec.GetSchema()))
	}
	if c.Level() >= wire.Level4 && t.spec.GetFormatOptions() != "" {
		cursor.columns = h.columns
	}
	return cursor
}

// An Update takes a follower from one version of a table to another. It may be used on any goroutine.
type Update struct {
	*Image
	Cursor Cursor
	// ChangesOnly is false if the follower needs the whole image.
	ChangesOnly bool
	// Pruner is set by a reader that has a filter of rows.
	Pruner *predicate.Pruner
	// MayEncode, if it is set, is asked before Encode works on some runs. It may wait.
	MayEncode func(packedBytes int) bool
	changes   []change
}

// Follow returns the update from a cursor to the present, and keeps the table's history from now on.
func (c *Catalog) Follow(t *Table, since Cursor) Update {
	return c.FollowFor(t, since, &tampv1.ListFilesRequest{})
}

// FollowFor is Follow for an update that is good only for listings with a filter.
func (c *Catalog) FollowFor(t *Table, since Cursor, filter *tampv1.ListFilesRequest) Update {
	if t.history == nil {
		t.history = &history{after: t.version}
		c.followed.tables = append(c.followed.tables, t)
	}
	h := t.history
	h.asked = true
	u := Update{Image: t.ImageFor(filter), Cursor: c.cursorOf(t)}
	// With other columns, a filter may choose other files of those that stayed.
	choosesAlike := since.columns == u.Cursor.columns || filter.GetFilter() == nil && filter.GetWhere() == ""
	u.ChangesOnly = choosesAlike && since.incarnation == c.Incarnation() && since.table == t.table && h.after <= since.version && since.version <= t.version
	if u.ChangesOnly {
		first, _ := slices.BinarySearchFunc(h.changes, since.version+1, func(c change, version Version) int { return cmp.Compare(c.version, version) })
		u.changes = h.changes[first:]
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

// joinSpans returns the union of the changes' spans, in a listing's order.
func joinSpans(changes []change) []Span {
	spans := make([]Span, len(changes))
	for i := range changes {
		spans[i] = changes[i].Span
	}
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Or(a.Compare(b.Cell), cmp.Compare(a.First, b.First)) })
	joined := spans[:0]
	for _, s := range spans {
		if n := len(joined) - 1; n >= 0 && joined[n].Cell == s.Cell && s.First <= joined[n].Last+1 {
			joined[n].Last = max(joined[n].Last, s.Last)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}
