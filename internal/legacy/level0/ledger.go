package level0

import (
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/legacy/level0/wire"
)

const (
	ledgerEntryBytes  = 24
	ledgerPageEntries = 4096
)

// A ledger remembers imported paths for ever, by their hashes. If two tables could hold one object,
// releasing it from one would delete it under the other. A collision can only refuse a path.
type ledger struct {
	entries btree.Map[uint64, ledgerEntry]
}

type ledgerEntry struct {
	table uint64
	// Of the whole run, to tell a repeat from another use of the path. 0 for another shard's table.
	fingerprint uint64
}

func (l *ledger) get(path string) (ledgerEntry, bool) { return l.entries.Get(xxhash.Sum64String(path)) }
func (l *ledger) set(path string, e ledgerEntry)      { l.entries.Set(xxhash.Sum64String(path), e) }
func (l *ledger) copy() ledger                        { return ledger{*l.entries.Copy()} }

func (l *ledger) pages() uint64 {
	return uint64((l.entries.Len() + ledgerPageEntries - 1) / ledgerPageEntries)
}

func (l *ledger) write(w *snapshotWriter) {
	var page []byte
	left := l.entries.Len()
	l.entries.Scan(func(hash uint64, e ledgerEntry) bool {
		for _, word := range [...]uint64{hash, e.table, e.fingerprint} {
			page = binary.LittleEndian.AppendUint64(page, word)
		}
		if left--; left == 0 || len(page) == ledgerPageEntries*ledgerEntryBytes {
			w.string(string(page))
			page = page[:0]
		}
		return w.err == nil
	})
}

func (l *ledger) loadPage(from *snapshotReader) error {
	r := reader{s: string(from.item())}
	if len(r.s)%ledgerEntryBytes != 0 {
		return errors.New("a page of imported paths is cut short")
	}
	for r.more() {
		l.entries.Load(r.fixed64(), ledgerEntry{r.fixed64(), r.fixed64()})
	}
	return nil
}

// JudgeReservation returns the refusal that a reservation would get, or nil.
func (c *Catalog) JudgeReservation(req *wire.ReservePaths) *refusal {
	for _, path := range req.GetPaths() {
		if e, ok := c.ledger.get(path); ok && e.table != req.GetTable() {
			return c.importedElsewhere(path, e.table)
		}
	}
	return nil
}

func (c *Catalog) reservePaths(req *wire.ReservePaths) *refusal {
	if refusal := c.JudgeReservation(req); refusal != nil {
		return refusal
	}
	if ShardOfTableID(req.GetTable()) != c.shard {
		for _, path := range req.GetPaths() {
			c.ledger.set(path, ledgerEntry{table: req.GetTable()})
		}
	}
	return nil
}

func (c *Catalog) importedElsewhere(path string, table uint64) *refusal {
	which := "another table"
	if t := c.tables[table]; t != nil && t.dropped {
		which = "a table that was since dropped"
	}
	return refuse("%q was already imported into %s (id %d), and a path is imported only once: copy the object to a new path", path, which, table)
}
