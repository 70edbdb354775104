package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"

	"github.com/quarrystone/tamp/internal/core/intact"
	"github.com/quarrystone/tamp/internal/core/runstore"
	"github.com/quarrystone/tamp/internal/core/table"
	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A table that nobody has used for a while goes to sleep: all that is left of it in memory is its packed header, on a
// shelf, and its id in the catalog's indexes. Looking it up wakes it, which takes no read. Each replica has its own sleepers.

// Packing more producers than this would hold up the loop. Those that are on disk do not count.
const maxProducersOfASleeper = 1024

// table returns a table, dropped or not, or nil.
func (ts *tableSet) table(id TableID) *Table {
	t := ts.wakeBriefly(id)
	if t != nil {
		t.used = true
	}
	return t
}

// wakeBriefly is table, except that it does not keep the next sweep from putting the table to sleep.
func (ts *tableSet) wakeBriefly(id TableID) *Table {
	t := ts.peek(id)
	if t != nil && t.asleep {
		ts.wake(t)
	}
	return t
}

// peek is table for a reader of many. It leaves a sleeper asleep, and gives a copy that must not be changed or kept.
func (ts *tableSet) peek(id TableID) *Table {
	if t := ts.awake.Get(id); t != nil {
		return t
	}
	return ts.copyOfSleeper(id)
}

func (ts *tableSet) hasTable(id TableID) bool {
	return ts.awake.Get(id) != nil || ts.shelves.header(id) != ""
}

func (ts *tableSet) copyOfSleeper(id TableID) *Table {
	packed := ts.shelves.header(id)
	if packed == "" {
		return nil
	}
	return ts.unpackSleeper(packed)
}

func (ts *tableSet) unpackSleeper(packed string) *Table {
	h := unpackHeader(packed)
	t := &Table{asleep: true, shelved: true}
	t.state.Load(h, ts.common())
	t.state.RunList = runstore.OpenList(ts.pager, t.state.LoadStored(h))
	return t
}

func (ts *tableSet) wake(t *Table) {
	ts.awake.Set(t.state.TableID, t)
	ts.awakeInOrder.Set(t.state.TableID, t)
	ts.sleepers.count(t, -1)
	ts.countProducers(t)
	t.asleep, t.digested, t.ranked = false, ts.digestOf(t), rankOf(t)
}

// maySleep reports whether a table's header says all there is to it, and nothing points to it.
func (lb *leaseBook) maySleep(t *Table) bool {
	busy := len(t.jobList)+len(t.merges)+lb.open.holders.byTable[t.state.TableID] > 0 || t.history != nil || t.Tidying()
	return !busy && t.state.RunList.Saved() && t.state.QueuesSaved() && t.producerBytes == 0 && t.state.Producers.InMemory() <= maxProducersOfASleeper && !lb.observer.Uses(t)
}

func (ts *tableSet) sleep(t *Table) {
	t.undigested = true // Damage must show in the digest before the header's hash vouches for it.
	ts.visit(t)
	if !t.shelved {
		ts.shelves.set(t.state.TableID, packHeader(t.state.StoredHeader()), t.Restless())
	}
	ts.awake.Delete(t.state.TableID)
	ts.awakeInOrder.Delete(t.state.TableID)
	ts.images.Delete(t.state.TableID)
	ts.sleepers.count(t, 1)
	// A stray pointer to the table, as in a B-tree's spare room, must not keep a view of the disk.
	t.asleep, t.image = true, nil
}

// A packed header starts with its hash, since it may lie in memory for months.
const headerHashBytes = 8

func packHeader(h *wire.TableHeader) string {
	b := make([]byte, headerHashBytes+h.SizeVT())
	_, _ = h.MarshalToSizedBufferVT(b[headerHashBytes:]) // Only a buffer that is too small makes it fail.
	binary.LittleEndian.PutUint64(b, xxhash.Sum64(b[headerHashBytes:]))
	return string(b)
}

func checkedHeader(packed string) string {
	r := runstore.NewReader(packed)
	sum := r.Fixed64()
	intact.Check("an idle table's records", xxhash.Sum64String(r.Rest()), sum)
	return r.Rest()
}

func unpackHeader(packed string) *wire.TableHeader {
	h := &wire.TableHeader{}
	if err := h.UnmarshalVT([]byte(checkedHeader(packed))); err != nil {
		panic(fmt.Sprintf("an idle table's header matches its hash, and cannot be read: %v", err))
	}
	return h
}

// TablesAfter yields the tables with higher ids, dropped ones too, by rising id. They are only for reading, at once.
func (ts *tableSet) TablesAfter(id TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		for id := range idsAfter(id, &ts.awakeInOrder, &ts.shelves, (*shelf).all) {
			if !yield(ts.peek(id)) {
				return
			}
		}
	}
}

// A prefix with more tables than this is not worth looking up by name, since each page of a walk would sort them all.
const maxTablesOfANarrowPrefix = 4096

// TablesUnder is TablesAfter for a reader that wants only the tables whose names start with a prefix, and no dropped one.
// It may yield others too.
func (rd *Reader) TablesUnder(prefix string, after TableID) func(yield func(*Table) bool) {
	ids, narrow := rd.idsUnder(prefix, after)
	if !narrow {
		return rd.tables.TablesAfter(after)
	}
	slices.Sort(ids)
	return func(yield func(*Table) bool) {
		for _, id := range ids {
			if !yield(rd.tables.peek(id)) {
				return
			}
		}
	}
}

// idsUnder returns the higher ids among a narrow prefix's tables, in no order.
func (rd *Reader) idsUnder(prefix string, after TableID) (ids []TableID, narrow bool) {
	if prefix == "" {
		return nil, false
	}
	tables := 0
	rd.tables.namesInOrder.Ascend(prefix, func(name string, id TableID) bool {
		if !strings.HasPrefix(name, prefix) {
			return false
		}
		if tables++; id > after {
			ids = append(ids, id)
		}
		return tables <= maxTablesOfANarrowPrefix
	})
	return ids, tables <= maxTablesOfANarrowPrefix
}

// IsAsleep reports whether this is a reader's copy of an idle table.
func (t *Table) IsAsleep() bool { return t.asleep }

// idsAfter yields the ids of the tables that are awake, and of some on shelves. Either set may change meanwhile.
func idsAfter[T any](id TableID, awake *btree.Map[TableID, T], s *shelves, among func(*shelf) shelfSet) func(yield func(TableID) bool) {
	return func(yield func(TableID) bool) {
		for id := id; ; {
			next := s.after(id, among)
			awake.Ascend(id+1, func(first TableID, _ T) bool {
				if next == 0 || first < next {
					next = first
				}
				return false
			})
			if id = next; id == 0 || !yield(id) {
				return
			}
		}
	}
}

// tablesOf is TablesAfter for those in an index.
func (la *lookahead) tablesOf(ids *btree.Set[TableID], after TableID) func(yield func(*Table) bool) {
	return func(yield func(*Table) bool) {
		ids.Ascend(after+1, func(id TableID) bool { return yield(la.tables.peek(id)) })
	}
}

// changeEachTable wakes only one sleeper at a time.
func (ap *applier) changeEachTable(change func(*Table)) {
	for t := range ap.tables.TablesAfter(0) {
		slept := t.asleep
		if slept {
			ap.tables.wake(t)
		}
		ap.touch(t)
		if change(t); slept && ap.leases.maySleep(t) {
			ap.tables.sleep(t)
		}
	}
}

// AwakeTables yields, by rising id, the tables that DescribeSleepers leaves out.
func (ts *tableSet) AwakeTables(yield func(*Table) bool) {
	ts.awakeInOrder.Scan(func(_ TableID, t *Table) bool { return yield(t) })
}

// sleepers sums the tables that are asleep.
type sleepers struct {
	tables, mergingPaused, deletingPaused, droppedAndPaused uint64
	backlog, bytes, overlaidRows, garbageBytes, backupBytes uint64
}

func (s *sleepers) count(t *Table, n int64) {
	var sizes tampv1.ShardStatus
	t.AddSizes(&sizes)
	merging, deleting := t.PausedByOperator()
	times := uint64(n) // The sums wrap around, and are right all the same.
	s.tables += times
	s.mergingPaused += times * table.FlagBits(merging && !t.state.Dropped)
	s.deletingPaused += times * table.FlagBits(deleting && !t.state.Dropped)
	s.droppedAndPaused += times * table.FlagBits(t.DroppedAndPaused())
	s.backlog += times * t.Backlog()
	s.bytes += times * sizes.Bytes
	s.overlaidRows += times * sizes.OverlaidRows
	s.garbageBytes += times * sizes.GarbageBytes
	s.backupBytes += times * sizes.BackupBytes
}

// DescribeSleepers returns the sizes, pauses and backlog of the tables that are asleep. None of them has a job, or is ready for one.
func (rd *Reader) DescribeSleepers() *tampv1.ShardStatus {
	s := &rd.tables.sleepers
	return &tampv1.ShardStatus{
		MergingPausedTables: s.mergingPaused, DeletingPausedTables: s.deletingPaused, PausedDroppedTables: s.droppedAndPaused, RestingBacklogRuns: s.backlog,
		Bytes: s.bytes, OverlaidRows: s.overlaidRows, GarbageBytes: s.garbageBytes, BackupBytes: s.backupBytes,
	}
}
