package catalog

import (
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/hashtrie"
	"github.com/quarrystone/tamp/internal/core/rules"
)

// A rewind forgets later imports, as an undo does. Their objects are the user's again, and become no garbage. Only an
// exported table's stay taken, since a manifest names them.
//
// It also brings back imports that were undone or forgotten. An exported table of any shard may have taken those paths
// since, so both then count as borrowed, and neither can delete an object under the other.

// A ledgerChange is a key whose entry differs from that of a past state. Entries that an undo had voided by then are zero.
type ledgerChange struct {
	hash      uint64
	then, now ledgerEntry
}

func isUndoMark(hash uint64, e ledgerEntry) bool {
	return e.fingerprint == 0 && hash == xxhash.Sum64String(undoMark(e.table))
}

func (l *ledger) changesSince(earlier *ledger) iter.Seq[ledgerChange] {
	return func(yield func(ledgerChange) bool) {
		present, past, undone := l.frozen(), earlier.frozen(), map[TableID]bool{}
		visit := func(hash uint64, then, now hashtrie.Value) bool {
			change := ledgerChange{hash, ledgerEntry{TableID(then[0]), then[1]}, ledgerEntry{TableID(now[0]), now[1]}}
			table := change.then.table
			if _, known := undone[table]; !known {
				undone[table] = past.undone(table)
			}
			if undone[table] && !isUndoMark(hash, change.then) {
				change.then = ledgerEntry{}
			}
			return change.then == change.now || yield(change)
		}
		next, stop := iter.Pull2(past.entries.All)
		defer stop()
		had, then, more := next()
		for hash, now := range present.entries.All {
			var same hashtrie.Value
			for ; more && had <= hash; had, then, more = next() {
				if had == hash {
					same = then
				} else if !visit(had, then, hashtrie.Value{}) {
					return
				}
			}
			if !visit(hash, same, now) {
				return
			}
		}
		for more && visit(had, then, hashtrie.Value{}) {
			had, then, more = next()
		}
	}
}

// ReservedSince returns the other shards' tables that have reserved or given up paths here since a past state.
func (c *Catalog) ReservedSince(past *Catalog) []TableID {
	tables := map[TableID]bool{}
	if c.shard == LedgerShard {
		for change := range c.ledger.changesSince(&past.ledger) {
			if id := change.now.table; id != 0 && rules.ShardOfTableID(id) != c.shard {
				tables[id] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(tables))
}

// OutlastsRewind reports whether a table of this shard would be there after going back to a past state.
func (c *Catalog) OutlastsRewind(past *Catalog, id TableID) bool {
	old := past.peek(id)
	return old != nil && !old.dropped || c.isExported(id)
}

func (c *Catalog) isExported(id TableID) bool {
	t := c.peek(id)
	return t != nil && t.exported
}

// rewindImports follows the drops. It returns the tables whose later imports it has forgotten, and those that must count as borrowed.
func (c *Catalog) rewindImports(past *Catalog, goneElsewhere []TableID) (forgotten, borrowed map[TableID]bool) {
	forgotten, borrowed = map[TableID]bool{}, map[TableID]bool{}
	for change := range c.ledger.changesSince(&past.ledger) {
		id, next := change.now.table, change.then
		own := id != 0 && rules.ShardOfTableID(id) == c.shard
		_, gone := slices.BinarySearch(goneElsewhere, id)
		gone = gone || own && !c.OutlastsRewind(past, id)
		switch {
		case isUndoMark(change.hash, change.then):
			continue // What it had voided is removed.
		case id == 0 || id == next.table:
		case isUndoMark(change.hash, change.now):
			if borrowed[id] = true; gone {
				continue
			}
		case own && c.isExported(id):
			// A repeat must fail, since its runs would pass for present.
			next, borrowed[id] = ledgerEntry{id, mix(change.now.fingerprint, change.hash) | 1}, true
		case own:
			forgotten[id] = true
		case !gone:
			next = change.now
		}
		if change.then.table != id && change.then.table != 0 {
			next, borrowed[change.then.table] = change.then, true
		}
		c.ledger.put(change.hash, next)
		c.ShedAtOnce(loadingBytes)
	}
	for _, id := range slices.Sorted(maps.Keys(forgotten)) {
		if t := c.table(id); t != nil {
			c.forgetObjects(t)
			c.ShedAtOnce(loadingBytes)
		}
	}
	return forgotten, borrowed
}

// hasImported reports whether the ledger gives a path to a table.
func (c *Catalog) hasImported(id TableID, path string) bool {
	e, _ := c.ledger.get(path)
	return e.table == id
}

// forgetObjects takes the imported objects that are no longer a table's out of all that has left it.
func (c *Catalog) forgetObjects(t *Table) {
	var objects fileset.Set
	note := func(from Origin, path string) bool {
		if from.Counter == 0 && !c.hasImported(t.table, path) {
			objects.Add(path, 0)
		}
		return true
	}
	t.known(note)
	for record := range t.unneeded.All {
		record.Files(note)
	}
	c.touch(t)
	c.takeOutOfLeft(t, &objects, nil)
	c.noteIfSpent(t)
}
