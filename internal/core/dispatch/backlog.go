package dispatch

import (
	"cmp"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/catalog"
)

// Writers can make far more cells ready than workers take. Of those past its bounds, the leader keeps only a range for each
// table, and scans that as the table's other ready cells run out. If too many tables wait, it forgets some of them too,
// and brings those back in turn as the queue is served.

const (
	// Work that has waited this long is not wanted by any idle worker.
	unwantedAfter = time.Second
	// A cell with more hints than this stays, since finding them again would read too much.
	maxDeferredHints = 256
	// A forgotten table comes back for every so many grants, and so many for a pool's claim that finds no job.
	grantsPerRevival = 8
)

// A backlog stands for the ready cells of a table that the leader has forgotten.
type backlog struct {
	name string
	// What the next scan must cover, or nil. scanning says that one is under way.
	next     *cellRange
	scanning bool
	// About what they hold. It counts in the workload of the format.
	load   workload
	format *format
}

// dormantTables are those of a format that the leader has forgotten while they had a backlog.
type dormantTables struct {
	dormant *btree.BTreeG[namedTable]
	// For each pool: the last name that was brought back, and its grants since.
	revivals map[string]revival
}

type namedTable struct {
	name string
	id   catalog.TableID
}

type revival struct {
	after  namedTable
	grants int
}

func newDormantTables() dormantTables {
	less := func(a, b namedTable) bool {
		return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.id, b.id)) < 0
	}
	return dormantTables{btree.NewBTreeGOptions(less, btree.Options{NoLocks: true}), map[string]revival{}}
}

// readyCells counts those that the leader keeps.
func (d *Dispatcher) readyCells() int {
	n := -d.deferredCells
	for _, f := range d.formats {
		n += f.ready.readyCells
	}
	return n
}

func (d *Dispatcher) countDeferred(b *backlog, n workload) {
	b.load.add(n)
	b.format.ready.add(n)
	d.deferredCells += n.readyCells
}

func (d *Dispatcher) deferRange(t *table, cells cellRange) *backlog {
	b := d.backlogs[t.ID()]
	if b == nil {
		b = &backlog{name: strings.Clone(t.Spec().GetName()), format: t.format}
		d.backlogs[t.ID()] = b
	}
	b.next, t.backlog = new(cells.with(b.next)), b
	return b
}

// deferCell forgets a ready cell, if nobody wants it and a scan can find all that is known of it.
func (d *Dispatcher) deferCell(t *table, c *cell) (forgotten bool) {
	if d.now-c.since < unwantedAfter || d.ageMs()-c.arrivedMs < writtenForMs || len(c.hints) > maxDeferredHints || c.purges != nil || c.purgeBlocked ||
		c.deep != nil && c.deep == t.deepCells.top() && d.watched.tables[t.ID()] != nil {
		return false
	}
	b, had := d.deferRange(t, cellRange{first: c.Cell, last: c.Cell}), t.ready
	d.forget(t, c)
	had.add(t.ready.negated())
	d.countDeferred(b, had)
	return true
}

// deferTable forgets some of the ready cells of one that only waits in a long queue, and then takes it out of that.
func (d *Dispatcher) deferTable(t *table) {
	q := &t.format.queue
	if t.slot == 0 || q.Len() <= max(1, d.bounds.Tables/2) || t.isBusy() || t.openScans > len(t.pausedScans) || t.coldCells > 0 || d.now-t.joinedAt < unwantedAfter {
		return
	}
	for left := trimLooks; left > 0 && t.turns.len > 0; left-- {
		if !d.deferCell(t, t.turns.back) {
			return
		}
	}
	if t.turns.len > 0 || t.backlog == nil {
		return
	}
	for _, s := range t.pausedScans {
		d.deferRange(t, cellRange{s.next.Cell, s.last, s.toEnd})
		s.count(-1)
	}
	t.pausedScans, t.backlog.scanning = nil, false
	q.remove(t)
	t.format.dormant.Set(namedTable{t.backlog.name, t.ID()})
}

// scanBacklog is for a table that has room for more ready cells.
func (d *Dispatcher) scanBacklog(t *table) {
	b := t.backlog
	if b == nil || b.scanning {
		return
	}
	s := newScan(t, anyWork, *b.next)
	s.ofBacklog, s.forced = true, lastForced(t)
	b.next, b.scanning = nil, true
	t.format.dormant.Delete(namedTable{b.name, t.ID()})
	d.startScan(s)
}

// foundAgain follows a turn of a backlog's scan, which has made so many cells ready.
func (d *Dispatcher) foundAgain(t *table, cells int, ended bool) {
	b := t.backlog
	if all := b.load; cells > 0 && all.readyCells > 0 {
		share := func(n int64) int64 { return int64(float64(n) * min(1, float64(cells)/float64(all.readyCells))) }
		d.countDeferred(b, workload{
			blocks: int(share(int64(all.blocks))), hints: int(share(int64(all.hints))), readyCells: min(cells, all.readyCells),
			blockBytes: share(all.blockBytes), cellBytes: share(all.cellBytes),
		}.negated())
	}
	switch b.scanning = !ended; {
	case ended && b.next == nil:
		d.dropBacklog(t.ID())
	case ended:
		d.resumeScans(t)
	}
}

func (d *Dispatcher) dropBacklog(id catalog.TableID) {
	b := d.backlogs[id]
	if b == nil {
		return
	}
	d.countDeferred(b, b.load.negated())
	b.format.dormant.Delete(namedTable{b.name, id})
	delete(d.backlogs, id)
	if t := d.tables[id]; t != nil {
		t.backlog = nil
	}
}

// mayRevive reports whether a format's queue has room for a dormant table.
func (d *Dispatcher) mayRevive(f *format) bool {
	return f.dormant.Len() > 0 && f.queue.Len()+len(d.scans)+len(d.reading) <= d.bounds.Tables/4
}

func (d *Dispatcher) reviveTables() {
	for _, f := range d.formats {
		for n := 0; n < trimLooks && d.mayRevive(f); n++ {
			d.revive(f, "")
		}
	}
}

// reviveForClaim follows a claim from a pool, so that dormant tables have turns however long the queue stays.
func (d *Dispatcher) reviveForClaim(f *format, pool string, granted bool) {
	if f.dormant.Len() == 0 {
		return
	}
	if len(f.revivals) > maxPools {
		clear(f.revivals)
	}
	r := f.revivals[pool]
	switch r.grants++; {
	case granted && r.grants < grantsPerRevival:
		f.revivals[pool] = r
	case granted:
		d.revive(f, pool)
	case pool != "":
		for n := 0; n < grantsPerRevival && len(d.scans) < maxOpenScans && d.revive(f, pool); n++ {
			d.passed = true
		}
	}
}

// revive brings back the next dormant table of a pool, and reports whether there was one.
func (d *Dispatcher) revive(f *format, pool string) (found bool) {
	next := f.revivals[pool].after
	for _, from := range []namedTable{{max(next.name, pool), next.id + 1}, {name: pool}} {
		if !found {
			f.dormant.Ascend(from, func(t namedTable) bool {
				next, found = t, strings.HasPrefix(t.name, pool)
				return false
			})
		}
	}
	if !found {
		delete(f.revivals, pool)
		return false
	}
	f.revivals[pool] = revival{after: next}
	d.scanBacklog(d.table(d.catalog.TableByID(next.id)))
	return true
}
