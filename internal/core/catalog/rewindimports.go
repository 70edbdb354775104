package catalog

import (
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/fileset"
	"github.com/quarrystone/tamp/internal/core/hashtrie"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
)

// This file says what a rewind (rewind.go) does with imported objects, which belong to the user and not to Tamp.
//
// An import that came after the past state is forgotten, as if it had been undone. Its objects do not become garbage,
// and their paths may be imported again. The exception is an exported table, whose paths stay taken because its
// manifest names them.
//
// A rewind can also bring back an import that was undone. Say that table A imported the object x and undid that, and
// that table B then imported x and was exported. After the rewind both tables list x. So both are marked as borrowing
// their objects, and neither ever deletes x.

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

// A Reserved is a path that LedgerShard keeps for another shard's table, or the mark that voids those.
type Reserved struct {
	hash  uint64
	table TableID
}

// ReservedSince returns, by the table's shard, those that a past state lacks.
func (off *Offline) ReservedSince(past *Catalog) map[uint32][]Reserved {
	all := map[uint32][]Reserved{}
	if off.shard == LedgerShard {
		for change := range off.tables.ledger.changesSince(&past.state.tables.ledger) {
			if id, shard := change.now.table, rules.ShardOfTableID(change.now.table); id != 0 && shard != off.shard {
				all[shard] = append(all[shard], Reserved{change.hash, id})
			}
		}
	}
	return all
}

// Unreserve precedes a rewind. It removes what their own shard will not have after going back from its head to its past.
func (off *Offline) Unreserve(reserved []Reserved, head, past *Catalog) {
	type fate struct{ stays, exported bool }
	fates := map[TableID]fate{}
	for _, r := range reserved {
		f, known := fates[r.table]
		if !known {
			f = fate{head.offline.outlastsRewind(past, r.table), head.offline.isExported(r.table)}
			fates[r.table] = f
		}
		had, _ := past.state.tables.ledger.find(r.hash)
		kept := f.exported || f.stays && had.table == r.table
		if isUndoMark(r.hash, ledgerEntry{table: r.table}) {
			kept = !f.stays
		}
		if !kept {
			off.tables.ledger.put(r.hash, ledgerEntry{})
			off.storage.ShedAtOnce(loadingBytes)
		}
		past.storage.ShedAtOnce(loadingBytes)
	}
}

func (off *Offline) outlastsRewind(past *Catalog, id TableID) bool {
	old := past.state.tables.peek(id)
	return old != nil && !old.state.Dropped || off.isExported(id)
}

func (off *Offline) isExported(id TableID) bool {
	t := off.tables.peek(id)
	return t != nil && t.state.Exported
}

// rewindImports follows the drops. It returns the tables whose later imports it has forgotten, and those that must count as borrowed.
func (off *Offline) rewindImports(past *Catalog) (forgotten, borrowed map[TableID]bool) {
	forgotten, borrowed = map[TableID]bool{}, map[TableID]bool{}
	for change := range off.tables.ledger.changesSince(&past.state.tables.ledger) {
		id, next := change.now.table, change.then
		switch {
		case isUndoMark(change.hash, change.then):
			continue // What it had voided is removed.
		case id == 0 || id == next.table:
		case rules.ShardOfTableID(id) != off.shard:
			next = change.now // Unreserve has left it.
		case isUndoMark(change.hash, change.now):
			if borrowed[id] = true; !off.outlastsRewind(past, id) {
				continue
			}
		case off.isExported(id):
			// A repeat must fail, since its runs would pass for present.
			next, borrowed[id] = ledgerEntry{id, table.Mix(change.now.fingerprint, change.hash) | 1}, true
		default:
			forgotten[id] = true
		}
		if change.then.table != id && change.then.table != 0 {
			next, borrowed[change.then.table] = change.then, true
		}
		off.tables.ledger.put(change.hash, next)
		off.storage.ShedAtOnce(loadingBytes)
	}
	for _, id := range slices.Sorted(maps.Keys(forgotten)) {
		if t := off.tables.table(id); t != nil {
			off.forgetObjects(t)
			off.storage.ShedAtOnce(loadingBytes)
		}
	}
	return forgotten, borrowed
}

// hasImported reports whether the ledger gives a path to a table.
func (ts *tableSet) hasImported(id TableID, path string) bool {
	e, _ := ts.ledger.get(path)
	return e.table == id
}

// forgetObjects takes the imported objects that are no longer a table's out of all that has left it.
func (off *Offline) forgetObjects(t *Table) {
	var objects fileset.Set
	note := func(from Origin, path string) bool {
		if from.Counter == 0 && !off.tables.hasImported(t.state.TableID, path) {
			objects.Add(path, 0)
		}
		return true
	}
	t.state.KnownFiles(note)
	for record := range t.state.UnneededLog.All {
		record.Files(note)
	}
	off.applier.touch(t)
	off.takeOutOfLeft(t, &objects, nil)
	off.applier.noteIfSpent(t)
}
