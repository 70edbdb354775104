package catalog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/quarrystone/tamp/internal/core/hashtrie"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// LedgerShard reserves the paths that the other shards are about to import. Each shard knows those that it has imported.
const LedgerShard = 0

const (
	ledgerEntryBytes  = 24
	ledgerPageEntries = 4096
)

// A ledger remembers imported paths for ever, by their hashes. If two tables could hold one object,
// releasing it from one would delete it under the other. A collision can only refuse a path.
type ledger struct {
	entries hashtrie.Trie
	sum     uint64 // See digest.go.
}

type ledgerEntry struct {
	table TableID
	// Of the whole run, to tell a repeat from another use of the path. For another shard's table it is
	// that shard's incarnation then, or 0 before level 4.
	fingerprint uint64
}

func init() {
	register[*wire.Command_ReservePaths]((*wire.Command).GetReservePaths, command[*wire.ReservePaths]{
		gate:  (*shardState).RefuseWrite,
		check: unchecked[*wire.ReservePaths], needs: (*lookahead).needsOfReservation, apply: (*applier).reservePaths,
	})
}

// HashInLedger returns what the ledger knows a path by.
func HashInLedger(path string) uint64 { return xxhash.Sum64String(path) }

func (l *ledger) find(hash uint64) (ledgerEntry, bool) {
	v := l.entries.Get(hash)
	return ledgerEntry{TableID(v[0]), v[1]}, v != hashtrie.Value{}
}

// get finds no path of a table whose import was undone.
func (l *ledger) get(path string) (ledgerEntry, bool) {
	e, ok := l.find(xxhash.Sum64String(path))
	if !ok || l.undone(e.table) {
		return ledgerEntry{}, false
	}
	return e, true
}

func (l *ledger) set(path string, e ledgerEntry) { l.put(xxhash.Sum64String(path), e) }

// put removes a hash if the entry is zero.
func (l *ledger) put(hash uint64, e ledgerEntry) {
	digest := func(v hashtrie.Value) uint64 {
		return table.FlagBits(v != hashtrie.Value{}) * table.Mix(hash, v[0], v[1])
	}
	v := hashtrie.Value{uint64(e.table), e.fingerprint}
	l.sum += digest(v) - digest(l.entries.Set(hash, v))
}

func (la *lookahead) needsOfReservation(req *wire.ReservePaths) {
	hashes := append(make([]uint64, 0, 1+len(req.GetPaths())), xxhash.Sum64String(undoMark(TableID(req.GetTable()))))
	for _, path := range req.GetPaths() {
		hashes = append(hashes, xxhash.Sum64String(path))
	}
	for _, hash := range la.tables.ledger.entries.Need(hashes) {
		if e, ok := la.tables.ledger.find(hash); ok {
			la.tables.ledger.undone(e.table)
		}
	}
}

func (l *ledger) frozen() ledger { return ledger{l.entries.Frozen(), l.sum} }

func (l *ledger) pages() uint64 { return (l.entries.Len() + ledgerPageEntries - 1) / ledgerPageEntries }

func (l *ledger) write(w *snapshotWriter, isRoot bool) {
	if isRoot {
		w.string(string(l.entries.AppendRoot(binary.LittleEndian.AppendUint64(nil, l.sum))))
		return
	}
	var page []byte
	left := l.entries.Len()
	l.entries.All(func(hash uint64, v hashtrie.Value) bool {
		for _, word := range [...]uint64{hash, v[0], v[1]} {
			page = binary.LittleEndian.AppendUint64(page, word)
		}
		left--
		if left == 0 || len(page) == ledgerPageEntries*ledgerEntryBytes {
			w.string(string(page))
			page = page[:0]
		}
		return w.err == nil
	})
}

func (ld *loader) loadLedger(from *snapshotReader, pages uint64) {
	if !from.isRoot {
		from.repeat(pages, ld.loadLedgerPage)
		return
	}
	r := runstore.NewReader(string(from.item()))
	ld.tables.ledger.sum = r.Fixed64()
	from.fail(ld.tables.ledger.entries.Open(r.Rest()))
}

func (ld *loader) loadLedgerPage(from *snapshotReader) error {
	r := runstore.NewReader(string(from.item()))
	if len(r.Rest())%ledgerEntryBytes != 0 {
		return errors.New("a page of imported paths is cut short")
	}
	for r.More() {
		ld.tables.ledger.put(r.Fixed64(), ledgerEntry{TableID(r.Fixed64()), r.Fixed64()})
	}
	ld.storage.ShedAtOnce(loadingBytes)
	return nil
}

// Reservation returns what an import must first get from LedgerShard, if its table is elsewhere.
func Reservation(req *tampv1.ImportRequest) *wire.ReservePaths {
	reservation := &wire.ReservePaths{Table: req.GetId()}
	if req.GetUndo() {
		reservation.Paths = []string{undoMark(TableID(req.GetId()))}
	}
	for _, run := range req.GetRuns() {
		for _, f := range run.GetFiles() {
			reservation.Paths = append(reservation.Paths, f.GetPath())
		}
	}
	return reservation
}

// JudgeReservation returns the refusal that a reservation would get, or nil.
func (ts *tableSet) JudgeReservation(req *wire.ReservePaths) *wire.Outcome {
	for _, path := range req.GetPaths() {
		if e, ok := ts.ledger.get(path); ok && e.table != TableID(req.GetTable()) && !ts.hasLapsed(e, req) {
			return ts.importedElsewhere(path, e.table)
		}
	}
	return nil
}

// JudgeOwnPaths refuses paths that this shard has given to another of its tables. Otherwise the outcome has its incarnation.
func (rd *Reader) JudgeOwnPaths(req *wire.ReservePaths) *wire.Outcome {
	own := slices.DeleteFunc(slices.Clone(req.GetPaths()), func(path string) bool {
		e, ok := rd.tables.ledger.get(path)
		return !ok || rd.tables.onlyReserves(e)
	})
	return cmp.Or(rd.RefuseRead(), rd.tables.JudgeReservation(&wire.ReservePaths{Table: req.GetTable(), Paths: own}), &wire.Outcome{Table: &tampv1.Table{Incarnation: rd.Incarnation()}})
}

// onlyReserves reports whether an entry is of another shard, which a door asks itself.
func (ts *tableSet) onlyReserves(e ledgerEntry) bool {
	return ts.Level() >= wire.Level4 && rules.ShardOfTableID(e.table) != ts.shard
}

// hasLapsed reports whether an entry reserves a path for an import that a recovery has lost, or shut out.
func (ts *tableSet) hasLapsed(e ledgerEntry, req *wire.ReservePaths) bool {
	now := incarnationFor(req, e.table)
	return ts.onlyReserves(e) && now != 0 && now != e.fingerprint
}

// incarnationFor returns that of a table's shard, or 0 if the request does not say.
func incarnationFor(req *wire.ReservePaths, table TableID) uint64 {
	if shard := int(rules.ShardOfTableID(table)); shard < len(req.GetIncarnations()) {
		return uint64(req.GetIncarnations()[shard])
	}
	return 0
}

func (ap *applier) reservePaths(req *wire.ReservePaths) *wire.Outcome {
	if refusal := ap.tables.JudgeReservation(req); refusal != nil {
		return refusal
	}
	reserved := ledgerEntry{table: TableID(req.GetTable())}
	if ap.tables.onlyReserves(reserved) {
		reserved.fingerprint = incarnationFor(req, reserved.table)
	}
	for _, path := range req.GetPaths() {
		if rules.ShardOfTableID(reserved.table) != ap.shard {
			ap.tables.ledger.set(path, reserved)
		} else if e, ok := ap.tables.ledger.get(path); ok && ap.tables.hasLapsed(e, req) {
			ap.tables.ledger.set(path, ledgerEntry{})
		}
	}
	return &wire.Outcome{}
}

func (ts *tableSet) importedElsewhere(path string, table TableID) *wire.Outcome {
	which := "another table"
	if t := ts.table(table); (t != nil && t.state.Dropped) || ts.forgotten(table) {
		which = "a table that was since dropped"
	}
	return wire.Refuse(tampv1.RefusalCode_REFUSAL_CODE_EXISTS,
		"%q was already imported into %s (id %d), and a path is imported only once: copy the object to a new path", path, which, table)
}
